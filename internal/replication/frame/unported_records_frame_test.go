//go:build unported

package frame

import (
	"fmt"
	"testing"

	"pgregory.net/rapid"
)

// The batches are made by reflection, so that a field which a frame leaves out is noticed.
func TestAnyBatchesComeOutAsTheyWentIn(t *testing.T) {
	dot := rapid.Custom(func(t *rapid.T) causal.Dot {
		return causal.Dot{Origin: causal.Origin(rapid.IntRange(1, 3).Draw(t, "origin")), Counter: rapid.Uint64Range(1, 1<<61).Draw(t, "counter")}
	})
	text := rapid.SliceOfN(rapid.ByteRange('a', 'b'), 0, 100)
	batch := rapid.Custom(func(t *rapid.T) causal.Batch {
		b := rapid.Make[causal.Batch]().Draw(t, "batch")
		optional := rapid.OneOf(rapid.Just(causal.Dot{}), dot)
		b.Follows = rapid.SampledFrom([]causal.Link{0, causal.LinkTo(0), causal.LinkTo(7), causal.FirstLink(1)}).Draw(t, "link")
		b.First, b.Of, b.Needs = dot.Draw(t, "first"), optional.Draw(t, "of"), optional.Draw(t, "needs")
		b.Author, b.Edits = b.Author[:min(len(b.Author), 2)], append(b.Edits, causal.Edit{Value: text.Draw(t, "value")})
		for i := range b.Edits {
			b.Edits[i].Key = "k" + string(text.Draw(t, "key"))
			for j := range b.Edits[i].Replaces {
				b.Edits[i].Replaces[j].Dot = dot.Draw(t, "replaced")
				b.Edits[i].Replaces[j].Mark = causal.Mark(rapid.OneOf(rapid.Uint64Max(1<<16-1), rapid.Uint64Range(1<<32, 1<<56-1)).Draw(t, "mark"))
			}
		}
		return b
	})
	rapid.Check(t, func(t *rapid.T) {
		var e Encoder
		var d Decoder
		for range 3 {
			carry(t, &e, &d, rapid.SliceOfN(batch, 0, 4).Draw(t, "batches")...)
		}
	})
}

func update(origin causal.Origin, n int) causal.Batch {
	return causal.Batch{
		First: causal.Dot{Origin: origin << 40, Counter: uint64(1_000_000 + n)}, Time: int64(1<<40 + 20*n), Needs: causal.Dot{Origin: 1, Counter: 1},
		Author: fmt.Append(nil, "crew of ", origin), Follows: causal.LinkTo(int64(1<<40 + 20*(n-1))),
		Edits: []causal.Edit{{
			Key: fmt.Sprintf("wagon/%08d/part/%04d", n*7919%2_000_000, n%20), Value: []byte("head and a value"),
			Replaces: []causal.Replaced{{Dot: causal.Dot{Origin: 1 << 40, Counter: uint64(n + 1)}}},
		}},
	}
}

func TestALinkByHashTakesNoBytesAfterTheFirst(t *testing.T) {
	var e, plainE Encoder
	var d, plainD Decoder
	follows := causal.FirstLink(1)
	for n := range 5 {
		b := update(1, n)
		plain := carry(t, &plainE, &plainD, b)
		b.Follows = follows
		if size := carry(t, &e, &d, b); n > 0 && size != plain {
			t.Errorf("batch %d takes %d bytes, and %d in format 1", n, size, plain)
		}
		b.Seal()
		follows = b.Link()
	}
}

func TestAUsualUpdateTakesFewBytesBesideItsValue(t *testing.T) {
	var e Encoder
	var d Decoder
	size := 0
	for n := range 1000 {
		size += carry(t, &e, &d, update(causal.Origin(1+n%10), n/10))
	}
	if beside := size/1000 - len("head and a value"); beside > 12 {
		t.Errorf("it takes %d", beside)
	}
}

func TestBothEndsForgetTheirNamesTogether(t *testing.T) {
	var e Encoder
	var d Decoder
	for n := range 3 * namesMax {
		carry(t, &e, &d, update(causal.Origin(1+n), n), update(1, n))
	}
	if max(len(e.origins), len(e.authorNumbers), len(d.sources), len(d.authors)) > namesMax+3 {
		t.Errorf("they remember %d origins and %d authors", len(d.sources), len(d.authors))
	}
}

func TestPartOfABatchIsRefused(t *testing.T) {
	frame := new(Encoder).Append(nil, update(1, 1).Append(nil))
	for cut := 1; cut < len(frame); cut++ {
		if _, err := new(Decoder).Batches(frame[:cut]); err == nil {
			t.Errorf("%d of its %d bytes were accepted", cut, len(frame))
		}
	}
}

func FuzzFrames(f *testing.F) {
	var e Encoder
	f.Add(e.Append(e.Append(nil, update(1, 1).Append(nil)), update(1, 2).Append(nil)))
	f.Fuzz(func(t *testing.T, frame []byte) {
		batches, _ := new(Decoder).Batches(frame)
		for _, encoded := range batches {
			if b, err := causal.ParseBatch(encoded); err == nil {
				carry(t, new(Encoder), new(Decoder), b)
			}
		}
	})
}
