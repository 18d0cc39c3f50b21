package index

import (
	"math"
	"math/rand/v2"
	"testing"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/codec"
	"depotledger.example/depot/internal/document"
	"depotledger.example/depot/internal/view/selector"
)

func newWindow(capacity int, retirements *causal.Retirements) *window {
	w := &window{capacity: capacity, retirements: func() *causal.Retirements { return retirements }}
	w.reset(newCatalog(nil))
	return w
}

func (w *window) apply(hash uint32, dot causal.Dot) {
	w.noteBatch(&causal.Batch{First: dot, Edits: make([]causal.Edit, 1)})
	w.note(hash, dot)
}

func (w *window) announce(clock causal.Clock) id {
	terms := appendAnnouncement(nil, w.catalog.id, clock)
	w.hear(&causal.Edit{Terms: terms})
	return parseAnnouncement(terms, w.catalog.id).id
}

func (w *window) says(hash uint32, named id) bool {
	r := w.reference(named)
	return r != nil && w.agrees(hash, r, 0)
}

// The model keeps every edit. References are earlier or later clocks, with some origins held back.
func TestAWindowNeverCallsAChangedKeyUnchanged(t *testing.T) {
	const origins, keys = 4, 40
	agreed, changed := 0, 0
	for seed := range uint64(200) {
		random, w := rand.New(rand.NewPCG(seed, 0)), newWindow(4<<(seed%6), nil)
		clock, edits, references := causal.Clock{}, map[uint32][]causal.Dot{}, map[id]causal.Clock{}
		for range 1500 {
			key, origin := uint32(random.IntN(keys))*32, causal.Origin(1+random.IntN(origins)) // many share a bucket
			switch roll := random.IntN(200); {
			case roll == 0:
				w.reset(w.catalog)
			case roll < 10 && !w.settled():
				w.settle(clock)
			case roll < 30:
				announced := clock.Clone()
				announced[origin] = uint64(max(int(clock[origin])+3-random.IntN(12), 1))
				references[w.announce(announced)] = announced
			case roll == 30 && len(w.ring) == w.capacity && w.listed < 1<<20: // the count soon wraps
				shift := -w.listed&^uint32(w.capacity-1) - uint32(w.capacity)
				for i := range w.buckets {
					w.buckets[i] += shift
				}
				for _, r := range w.references {
					r.covered += shift
				}
				w.listed += shift
			default:
				clock[origin]++
				edits[key] = append(edits[key], causal.Dot{Origin: origin, Counter: clock[origin]})
				w.apply(key, edits[key][len(edits[key])-1])
			}
			for _, r := range w.references {
				got, known := w.beyond(key, r)
				if !r.within(clock.Covers) || !known {
					continue
				}
				var want digest
				for _, dot := range edits[key] {
					if !references[r.id].Covers(dot) {
						want += digestOf(dot)
					}
				}
				if got != want || !clock.CoversAll(references[r.id]) {
					t.Fatalf("seed %d: at %v, the key with the edits %v is said to have %x beyond %v", seed, clock, edits[key], got, r.clock)
				} else if got == 0 {
					agreed++
				} else {
					changed++
				}
			}
		}
	}
	if agreed < 50_000 || changed < 50_000 {
		t.Errorf("only %d keys were said to be unchanged, and %d to have some edits", agreed, changed)
	}
}

// A member that was cut off or killed has edits that no reference covers until it has caught up.
func TestAWindowOutlastsEditsThatWereNeverSent(t *testing.T) {
	const own, other, capacity = 1, 2, 64
	w := newWindow(capacity, nil)
	for n := range uint64(5) {
		w.apply(0, causal.Dot{Origin: own, Counter: n + 11})
	}
	w.settle(causal.Clock{own: 15})
	for n := range uint64(20 * capacity) {
		if w.apply(uint32(n+1), causal.Dot{Origin: other, Counter: n + 1}); n%16 == 0 {
			named := w.announce(causal.Clock{own: 10, other: n + 1})
			if !w.says(math.MaxUint32, named) || w.says(0, named) {
				t.Fatalf("after %d edits, another key is unchanged: %t; its own: %t", n, w.says(math.MaxUint32, named), w.says(0, named))
			}
		}
	}
}

func TestAWindowTakesAClockWithoutARetiredOriginOnlyIfThatHasTheRetirement(t *testing.T) {
	const retired, retirer = 1, 2
	w := newWindow(64, (*causal.Retirements)(nil).With(causal.Retirement{
		By: causal.Dot{Origin: retirer, Counter: 7}, Ends: []causal.Dropped{{Dot: causal.Dot{Origin: retired, Counter: 3}}},
	}))
	w.settle(causal.Clock{retired: 3, retirer: 5})
	w.apply(1, causal.Dot{Origin: retirer, Counter: 6})
	w.apply(1, causal.Dot{Origin: retirer, Counter: 7})
	if before, after := w.announce(causal.Clock{retirer: 6}), w.announce(causal.Clock{retirer: 7}); w.says(0, before) || !w.says(0, after) {
		t.Errorf("a key is unchanged before the retirement: %t; after it: %t", w.says(0, before), w.says(0, after))
	}
}

func FuzzTerms(f *testing.F) {
	old, next := row{}, row{}
	old.cells[0].terms, old.cells[1].terms = []selector.Term{"\x30a", "\x30b"}, []selector.Term{"\x11"}
	next.cells[0] = cell{terms: []selector.Term{"\x30c"}, holder: document.PartID{Number: 2}, own: true}
	next.cells[1] = cell{terms: old.cells[1].terms, intricate: true}
	f.Add(appendChange(append(make([]byte, idBytes), 1), &old, &next, 2))
	f.Add(appendAnnouncement(nil, id{}, causal.Clock{1: 2, 3: 4}))
	f.Fuzz(func(t *testing.T, terms []byte) {
		parseAnnouncement(terms, id{})
		_, _, rows := splitTerms(terms)
		var c change
		r := codec.NewReader(rows)
		if c.read(r, string(rows), 2, causal.Dot{Origin: 1, Counter: 1}); r.Done() != nil {
			return
		}
		stored, err := parseRow(c.next.append(nil, 2), 2)
		if err != nil || !stored.sameCells(&c.next) {
			t.Fatalf("the row %+v is stored as %+v: %v", c.next, stored, err)
		}
		for terms := range c.next.entries(2) {
			if _, found := c.next.find(&terms, 2); !found {
				t.Fatalf("the row %+v lacks its entry %q", c.next, terms)
			}
		}
	})
}
