package frame

import (
	"bytes"
	"fmt"
	"runtime"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"depotledger.example/depot/internal/causal"
)

// carry sends batches in one frame, and returns its size.
func carry(t rapid.TB, e *Encoder, d *Decoder, batches ...causal.Batch) int {
	t.Helper()
	var frame []byte
	var sent [][]byte
	for _, b := range batches {
		sent = append(sent, b.Append(nil))
		frame = e.Append(frame, sent[len(sent)-1])
	}
	if got, err := d.Batches(frame); err != nil || !slices.EqualFunc(got, sent, bytes.Equal) {
		t.Fatalf("%x came as %x, %v", sent, got, err)
	}
	return len(frame)
}

func TestAFrameOfZerosCostsNoMemoryToRefuse(t *testing.T) {
	zeros := make([]byte, 4<<20)
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	_, err := new(Decoder).Batches(zeros)
	runtime.ReadMemStats(&after)
	if spent := after.TotalAlloc - before.TotalAlloc; err == nil || spent > uint64(len(zeros)) {
		t.Errorf("it took %d bytes, and gave: %v", spent, err)
	}
}

func TestAFrameThatBorrowsItsValuesHasTheSameBytesAndNoCopyOfThem(t *testing.T) {
	b := causal.Batch{First: causal.Dot{Origin: causal.NewOrigin(1, 1), Counter: 1}}
	for i, bytes := range []int{1 << 20, 10, 1 << 20} {
		b.Edits = append(b.Edits, causal.Edit{Key: string(rune('a' + i)), Value: slices.Repeat([]byte{byte(i / 2)}, bytes)})
	}
	var copying, lending Encoder
	encoded := b.Append(nil)
	for range 2 {
		frame := lending.Lend(nil, encoded)
		if whole := slices.Concat(lending.Pieces(frame)...); len(frame) > 100 || !slices.Equal(whole, copying.Append(nil, encoded)) {
			t.Errorf("%d bytes were copied, and the frame has %d", len(frame), len(whole))
		}
	}
}

// The batches are made by reflection, so that a field which a frame leaves out is noticed.
func TestAnyBatchesComeOutAsTheyWentIn(t *testing.T) {
	dot := rapid.Custom(func(t *rapid.T) causal.Dot {
		return causal.Dot{Origin: causal.Origin(rapid.IntRange(1, 3).Draw(t, "origin")), Counter: rapid.Uint64Range(1, 1<<61).Draw(t, "counter")}
	})
	text := rapid.SliceOfN(rapid.ByteRange('a', 'b'), 0, 100)
	batch := rapid.Custom(func(t *rapid.T) causal.Batch {
		b := rapid.Make[causal.Batch]().Draw(t, "batch")
		optional := rapid.OneOf(rapid.Just(causal.Dot{}), dot)
		b.Follows, b.Hash = rapid.SampledFrom([]causal.Hash{0, 7, 1 << 50}).Draw(t, "link"), 0
		b.First, b.Needs = dot.Draw(t, "first"), optional.Draw(t, "needs")
		b.Author, b.Edits = b.Author[:min(len(b.Author), 2)], append(b.Edits, causal.Edit{Value: text.Draw(t, "value")})
		for i := range b.Edits {
			e := &b.Edits[i]
			e.Key, e.Making = "k"+string(text.Draw(t, "key")), e.Making%(causal.Unmaking+1)
			awaited := rapid.SliceOfNDistinct(dot, len(e.Awaits), len(e.Awaits), rapid.ID).Draw(t, "awaited")
			for j, d := range slices.SortedFunc(slices.Values(awaited), causal.Dot.Compare) {
				e.Awaits[j].Dot, e.Awaits[j].Effect = d, e.Awaits[j].Effect%(1<<causal.EffectBits)
			}
			// Those lists must be in order, and package causal tests their own encodings.
			e.Sums = causal.Counts{{Path: "/n", Amount: causal.Amount{Low: 5}}}[:min(len(e.Sums), 1)]
			e.Offsets = causal.Counts{{Path: "/n", Dot: b.First}}[:min(len(e.Offsets), 1)]
			e.Carried = causal.Counts{{Path: "/m", Dot: b.First}}[:min(len(e.Carried), 1)]
			e.Bans = causal.Bans{{Selection: causal.Selection{Dots: causal.DotSet{causal.UpTo(b.First)}}}}[:min(len(e.Bans), 1)]
		}
		return b
	})
	rapid.Check(t, func(t *rapid.T) {
		short := rapid.Bool().Draw(t, "short")
		e, d := Encoder{Short: short}, Decoder{Short: short}
		for range 3 {
			carry(t, &e, &d, rapid.SliceOfN(batch, 0, 4).Draw(t, "batches")...)
		}
	})
}

func update(origin causal.Origin, n int) causal.Batch {
	return causal.Batch{
		First: causal.Dot{Origin: origin << 40, Counter: uint64(1_000_000 + n)}, Time: int64(1<<40 + 20*n), Needs: causal.Dot{Origin: 1, Counter: 1},
		Author: fmt.Append(nil, "crew of ", origin),
		Edits: []causal.Edit{{
			Key: fmt.Sprintf("wagon/%08d/part/%04d", n*7919%2_000_000, n%20), Value: []byte("head and a value"),
			Awaits: []causal.Awaited{{Dot: causal.Dot{Origin: 1 << 40, Counter: uint64(n + 1)}, Effect: causal.Drops, Stamp: 1<<40 - 86_400_000}},
		}},
	}
}

func TestALinkByHashTakesNoBytesAfterTheFirst(t *testing.T) {
	var e, unlinkedE Encoder
	var d, unlinkedD Decoder
	follows := causal.Hash(7)
	for n := range 5 {
		b := update(1, n)
		b.Follows = 9
		unlinked := carry(t, &unlinkedE, &unlinkedD, b)
		b.Follows = follows
		if size := carry(t, &e, &d, b); n > 0 && size != unlinked-len(follows.Append(nil)) {
			t.Errorf("batch %d takes %d bytes, and %d with a hash that must be spelled out", n, size, unlinked)
		}
		follows = causal.HashOf(b.Append(nil))
	}
}

func TestAUsualUpdateTakesFewBytesBesideItsValue(t *testing.T) {
	var e Encoder
	var d Decoder
	size, heads := 0, map[causal.Origin]causal.Hash{}
	for n := range 1000 {
		b := update(causal.Origin(1+n%10), n/10)
		b.Follows = heads[b.First.Origin]
		size, heads[b.First.Origin] = size+carry(t, &e, &d, b), causal.HashOf(b.Append(nil))
	}
	// Of those, four are the stamp of a version that was written a day before.
	if beside := size/1000 - len("head and a value"); beside > 12+4 {
		t.Errorf("it takes %d", beside)
	}
}

func TestKeysOfAnyKindsComeOutAsTheyWentIn(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var e Encoder
		var d Decoder
		key := bytes.Repeat([]byte("0"), 2*maskedBytes)
		length := rapid.OneOf(rapid.IntRange(1, len(key)), rapid.IntRange(maskedBytes-1, maskedBytes+1))
		for n, b := length.Draw(t, "length"), update(1, 1); rapid.IntRange(0, 30).Draw(t, "more") > 0; {
			switch rapid.IntRange(0, 9).Draw(t, "step") {
			case 0:
				n = length.Draw(t, "length")
			case 1:
				e.Reset()
				d = Decoder{}
			}
			for _, at := range rapid.SliceOf(rapid.IntRange(0, n-1)).Draw(t, "places") {
				key[at] = rapid.SampledFrom([]byte("0123456789?\x00\xff")).Draw(t, "byte")
			}
			b.Edits[0].Key = string(key[:n])
			carry(t, &e, &d, b)
		}
	})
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
			if again, err := new(Encoder).Try(nil, encoded); err == nil {
				if got, _ := new(Decoder).Batches(again); len(got) != 1 || !bytes.Equal(got[0], encoded) {
					t.Fatalf("%x came as %x", encoded, got)
				}
			}
		}
	})
}
