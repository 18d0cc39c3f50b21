package packed

import (
	"bytes"
	"fmt"
	"reflect"
	"runtime"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"depotledger.example/depot/internal/causal"
)

var anyDot = rapid.Custom(func(t *rapid.T) causal.Dot {
	member := rapid.SampledFrom([]causal.MemberID{1, 600, causal.MaxMemberID}).Draw(t, "member")
	origin := causal.NewOrigin(member, rapid.SampledFrom([]uint64{0, 1<<40 - 1}).Draw(t, "drawn"))
	return causal.Dot{Origin: origin, Counter: rapid.Uint64Range(1, 1<<61).Draw(t, "counter")}
})

var anyKey = rapid.OneOf(
	rapid.StringMatching(`(wagon|face)/[0-9]{3}(/part/[0-9a-f]{2})?`),
	rapid.StringMatching(`user/[a-gA-F0/]{1,90}`),
	rapid.Map(rapid.SliceOfN(rapid.Byte(), 1, 80), func(key []byte) string { return string(key) }),
)

var anyValue = rapid.Custom(func(t *rapid.T) []byte {
	start := rapid.SampledFrom([]string{"", "\xfd", "\xfdAAAA", "\xfdBBBB", "\xfdCCCC", "\xfdDDDD"}).Draw(t, "start")
	return append([]byte(start), rapid.SliceOfN(rapid.Byte(), 0, 200).Draw(t, "rest")...)
})

// anyBatch is made by reflection, so that a field which packing leaves out is noticed.
var anyBatch = rapid.Custom(func(t *rapid.T) causal.Batch {
	b := rapid.Make[causal.Batch]().Draw(t, "batch")
	b.First, b.Follows, b.Hash = anyDot.Draw(t, "first"), b.Follows>>8, 0
	b.Needs = rapid.SampledFrom([]causal.Dot{{}, {Origin: 1, Counter: 1}, b.First}).Draw(t, "needs")
	byline := causal.Byline{Name: "ann", Edge: "quarry", Label: b.First}.Encode()
	own := b.Author[:min(len(b.Author), causal.AuthorBytesMax)]
	b.Author = rapid.SampledFrom([][]byte{nil, []byte("ann"), byline, own}).Draw(t, "author")
	b.Edits = append(b.Edits, causal.Edit{})
	for i := range b.Edits {
		e := &b.Edits[i]
		e.Key, e.Value, e.Making = anyKey.Draw(t, "key"), anyValue.Draw(t, "value"), e.Making%(causal.Unmaking+1)
		if i > 0 && rapid.Bool().Draw(t, "repeats") {
			e.Value = b.Edits[i-1].Value
		}
		e.Author = e.Author[:min(len(e.Author), causal.AuthorBytesMax)]
		awaited := rapid.SliceOfNDistinct(anyDot, len(e.Awaits), len(e.Awaits), rapid.ID).Draw(t, "awaited")
		for j, d := range slices.SortedFunc(slices.Values(awaited), causal.Dot.Compare) {
			e.Awaits[j].Dot, e.Awaits[j].Effect = d, e.Awaits[j].Effect%(1<<causal.EffectBits)
		}
		// Those lists must be in order, and package causal tests their own encodings.
		e.Sums = causal.Counts{{Path: "/n", Amount: causal.Amount{Low: 5}}}[:min(len(e.Sums), 1)]
		e.Offsets = causal.Counts{{Path: "/n", Dot: b.First}}[:min(len(e.Offsets), 1)]
		e.Carried = causal.Counts{{Path: "/m", Dot: b.First}}[:min(len(e.Carried), 1)]
		bans := causal.Bans{{Selection: causal.Selection{Dots: causal.DotSet{causal.UpTo(b.First)}}}}
		e.Bans = bans[:min(len(e.Bans), 1)]
	}
	return b
})

// roundTrip packs a plain batch, and fails unless a copy of the codebook gives it back.
func roundTrip(t rapid.TB, p *Packer, plain []byte) (packed []byte) {
	t.Helper()
	first, edits, spanErr := causal.BatchSpan(plain)
	packed, follows, err := p.Pack([]byte("before"), plain)
	if (err != nil) != (spanErr != nil) {
		t.Fatalf("packing %x: %v, and its span: %v", plain, err, spanErr)
	} else if packed = bytes.TrimPrefix(packed, []byte("before")); err != nil {
		return nil
	}
	book, err := ParseCodebook(p.Codebook().Append(nil))
	if err != nil || book.ID() != p.Codebook().ID() {
		t.Fatalf("the codebook %+v reads back as %+v: %v", p.Codebook(), book, err)
	}
	if got, err := book.Unpack([]byte("kept"), packed, follows); err != nil || string(got) != "kept"+string(plain) {
		t.Fatalf("%x came back as %x: %v", plain, got, err)
	}
	if dot, n, err := book.Span(packed); err != nil || dot != first || n != edits || book.Origin(packed) != dot.Origin {
		t.Fatalf("%d edits from %s have the span of %d from %s: %v", edits, first, n, dot, err)
	}
	return packed
}

func isVerbatim(packed, plain []byte) bool { return bytes.HasSuffix(packed, plain) }

func TestAnyBatchComesBackUnderAnyCodebook(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		p := NewPacker(new(Codebook))
		for range 6 {
			plain := anyBatch.Draw(t, "batch").Append(nil)
			for range rapid.IntRange(1, usesMin).Draw(t, "uses") {
				if isVerbatim(roundTrip(t, p, plain), plain) {
					t.Fatalf("%x was not packed", plain)
				}
			}
			rapid.SampledFrom([]func(){p.Extend, p.Extend, p.Renew, func() {}}).Draw(t, "revision")()
			roundTrip(t, p, plain)
		}
	})
}

// A holder is a log or a link in the model: codebooks by their IDs, and batches that each name one.
type holder struct {
	books   map[uint64][]byte
	batches []heldBatch
}

type heldBatch struct {
	book    uint64
	packed  []byte
	follows causal.Hash
}

func (h *holder) add(book *Codebook, packed []byte, follows causal.Hash) {
	h.books[book.ID()] = book.Append(nil)
	h.batches = append(h.batches, heldBatch{book.ID(), packed, follows})
}

// Members number origins as they please, restart with no numbers, and adopt each other's. A relay copies a batch
// or packs it again. No member waits for a codebook, and all must come to the origin's chain of hashes (R15).
func TestMembersNeedNotAgreeOnNumbers(t *testing.T) {
	const members = 4
	rapid.Check(t, func(t *rapid.T) {
		var logs [members]holder
		var packers [members]*Packer
		var hashes []causal.Hash
		for m := range members {
			logs[m].books, packers[m] = map[uint64][]byte{}, NewPacker(new(Codebook))
		}
		pack := func(m int, plain []byte) {
			packed, follows, _ := packers[m].Pack(nil, plain)
			logs[m].add(packers[m].Codebook(), packed, follows)
		}
		anyMember := rapid.IntRange(0, members-1)
		t.Repeat(map[string]func(*rapid.T){
			"write": func(t *rapid.T) {
				for b := anyBatch.Draw(t, "batch"); len(hashes) == 0 || rapid.Bool().Draw(t, "again"); {
					if b.Follows = causal.FirstLink(1); len(hashes) > 0 {
						b.Follows = hashes[len(hashes)-1]
					}
					b.Seal()
					hashes = append(hashes, b.Hash)
					pack(0, b.Append(nil))
				}
			},
			"relay": func(t *rapid.T) {
				from, to := &logs[anyMember.Draw(t, "from")], anyMember.Draw(t, "to")
				copies := rapid.Bool().Draw(t, "copies")
				var follows causal.Hash // a link sends only the first
				for i := len(logs[to].batches); i < len(from.batches); i++ {
					held := from.batches[i]
					if follows == 0 {
						follows = held.follows
					}
					book, _ := ParseCodebook(from.books[held.book])
					plain, err := book.Unpack(nil, held.packed, follows)
					if err != nil || causal.HashOf(plain) != hashes[i] {
						t.Fatalf("batch %d comes to member %d with another hash: %v", i, to, err)
					} else if copies {
						logs[to].add(book, held.packed, follows)
					} else {
						pack(to, plain)
					}
					follows = causal.HashOf(plain)
				}
			},
			"extend":  func(t *rapid.T) { packers[anyMember.Draw(t, "member")].Extend() },
			"renew":   func(t *rapid.T) { packers[anyMember.Draw(t, "member")].Renew() },
			"restart": func(t *rapid.T) { packers[anyMember.Draw(t, "member")] = NewPacker(new(Codebook)) },
			"adopt": func(t *rapid.T) {
				packers[anyMember.Draw(t, "member")] = NewPacker(packers[anyMember.Draw(t, "from")].Codebook())
			},
		})
	})
}

func update(origin causal.MemberID, n int) causal.Batch {
	awaited := causal.Dot{Origin: causal.NewOrigin(1, 7), Counter: uint64(n + 1)}
	return causal.Batch{
		First: causal.Dot{Origin: causal.NewOrigin(origin, 7), Counter: uint64(1_000_000 + n)}, Time: int64(1<<40 + n),
		Needs: causal.Dot{Origin: 1, Counter: 1}, Author: fmt.Append(nil, "crew of ", origin), Follows: 9,
		Edits: []causal.Edit{{
			Key: fmt.Sprintf("wagon/%08d/part/%04d", n*7919%2_000_000, n%20), Value: []byte("\xfddict and a value"),
			Awaits: []causal.Awaited{{Dot: awaited, Effect: causal.Cuts, Cut: "\x06"}},
		}},
	}
}

// trained returns a packer that has seen the updates of some origins.
func trained(origins int) *Packer {
	p := NewPacker(new(Codebook))
	for n := range usesMin * origins {
		_, _, _ = p.Pack(nil, update(causal.MemberID(1+n%origins), n).Append(nil))
	}
	p.Renew()
	return p
}

func TestEveryListIsBoundedAndWhatItLacksIsSpeltOut(t *testing.T) {
	p := trained(originsMax + 100)
	if book := p.Codebook(); len(book.origins) != originsMax || len(book.authors) != authorsMax {
		t.Errorf("it lists %d origins and %d authors", len(book.origins), len(book.authors))
	}
	for n := range 3 * missesMax {
		b := update(causal.MemberID(1+n), n)
		b.Edits[0].Key = fmt.Sprintf("%c%c/x", 0x100+n, 'g')
		if plain := b.Append(nil); n%1000 == 0 {
			roundTrip(t, p, plain)
		} else {
			_, _, _ = p.Pack(nil, plain)
		}
	}
	most := max(len(p.origins.misses), len(p.authors.misses), len(p.patterns.misses), len(p.missed)/2)
	if most > missesMax {
		t.Errorf("it counts %d items that it has missed", most)
	}
}

func TestARenewalForgetsWhatIsNoLongerUsed(t *testing.T) {
	p := trained(10)
	if p.Extend(); len(p.Codebook().origins) != 10 {
		t.Errorf("an extension lists %d origins of 10", len(p.Codebook().origins))
	}
	if p.Renew(); !reflect.DeepEqual(p.Codebook(), new(Codebook)) {
		t.Errorf("it still lists %+v", p.Codebook())
	}
}

func TestAKeyTakesLittleMoreThanWhatVariesInIt(t *testing.T) {
	for format, bytesMax := range map[string]int{
		"wagon/%08[1]d/part/%04[1]d":                      7,
		"job/%08[1]x-%04[1]x-%04[1]x-%04[1]x-%012[1]x":    17,
		"staff/north/york/%[2]c%[2]cx":                    7,
		"staff/%[2]c/notes":                               10,
		"%070[1]d":                                        40,
		"a/long/name/that/has/no/digits/and/never/alters": 1,
	} {
		p, key := NewPacker(new(Codebook)), func(n int) []byte {
			return bytes.Split(fmt.Appendf(nil, format+"\n%[1]d%[2]c", n, 0x100+n), []byte("\n"))[0]
		}
		for n := range 100 {
			p.appendKey(nil, key(n))
		}
		if p.Renew(); len(p.appendKey(nil, key(777))) > bytesMax {
			t.Errorf("%s takes %d bytes, want at most %d", key(777), len(p.appendKey(nil, key(777))), bytesMax)
		}
	}
}

// Parsing takes a number that has needless bytes, and the hash covers those.
func TestAShortValueThatRepeatsIsSpeltOutTwiceAtMost(t *testing.T) {
	for _, value := range []string{"inspected", strings.Repeat("x", repeatBytesMax)} {
		b := causal.Batch{First: causal.Dot{Origin: 1, Counter: 1}}
		for i := range 100 {
			b.Edits = append(b.Edits, causal.Edit{Key: fmt.Sprint("wagon/", i), Value: []byte(value)})
		}
		packed, _, err := NewPacker(new(Codebook)).Pack(nil, b.Append(nil))
		if n := bytes.Count(packed, []byte(value)); err != nil || n != 2 {
			t.Errorf("%q is spelt out %d times: %v", value, n, err)
		}
	}
}

func TestABatchWithAPaddedNumberKeepsItsBytes(t *testing.T) {
	p, plain, kept := trained(3), update(2, 5).Append(nil), 0
	for at, b := range plain {
		if padded := slices.Concat(plain[:at], []byte{b | 0x80, 0}, plain[at+1:]); b < 0x80 {
			if _, err := causal.ParseBatch(padded); isVerbatim(roundTrip(t, p, padded), padded) && err == nil {
				kept++
			}
		}
	}
	if kept < 5 {
		t.Errorf("only %d paddings gave a sound batch that had to be kept as it was", kept)
	}
}

func TestUnpackingIsBoundedWhateverABatchClaims(t *testing.T) {
	p, b := NewPacker(new(Codebook)), update(1, 1)
	b.Edits[0] = causal.Edit{Key: string(bytes.Repeat([]byte("k"), patternBytesMax))}
	for range usesMin {
		roundTrip(t, p, b.Append(nil))
	}
	p.Renew()
	b.Edits = slices.Repeat(b.Edits, 2*BytesMax/patternBytesMax)
	packed, _, _ := p.Pack(nil, b.Append(nil))
	room := make([]byte, 0, BytesMax+1<<10)
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	_, err := p.Codebook().Unpack(room, packed, 0)
	if runtime.ReadMemStats(&after); err == nil || after.TotalAlloc-before.TotalAlloc > 1<<20 {
		t.Errorf("%d bytes took %d more to unpack: %v", len(packed), after.TotalAlloc-before.TotalAlloc, err)
	}
}

func FuzzPack(f *testing.F) {
	for n := range 20 {
		f.Add(anyBatch.Example(n).Append(nil))
	}
	f.Add(update(2, 5).Append(nil))
	book := trained(3).Codebook()
	f.Fuzz(func(t *testing.T, plain []byte) {
		p := NewPacker(book)
		for range usesMin {
			roundTrip(t, p, plain)
		}
		p.Extend()
		roundTrip(t, p, plain)
	})
}

func FuzzUnpack(f *testing.F) {
	p := trained(3)
	for _, b := range []causal.Batch{update(2, 5), update(9, 5), anyBatch.Example(1)} {
		f.Add(p.Codebook().Append(nil), roundTrip(f, p, b.Append(nil)))
	}
	f.Fuzz(func(t *testing.T, encodedBook, packed []byte) {
		book, err := ParseCodebook(encodedBook)
		if err != nil {
			return
		}
		book.Skim(packed)
		first, _, spanErr := book.Span(packed)
		if origin := book.Origin(packed); spanErr == nil && origin != first.Origin {
			t.Fatalf("its origin is %s, and its first dot %s", origin, first)
		}
		if plain, err := book.Unpack(nil, packed, 1); err == nil {
			roundTrip(t, NewPacker(book), plain)
		}
	})
}
