package wal

import (
	"math/rand/v2"
	"slices"
	"testing"
)

func TestAnOriginsRunsAreJustTheCountersThatWereAddedAndNotDropped(t *testing.T) {
	const counters = 64
	for seed := range uint64(500) {
		random := rand.New(rand.NewPCG(seed, 0))
		var o originLog
		var held [counters + 8]bool
		for o.last < counters {
			if at := uint64(max(int(o.last)+random.IntN(6)-3, 0)); random.IntN(4) > 0 {
				r := Run{at, at + 1 + random.Uint64N(3)}
				from := r.After
				if o.newest > 0 { // what a run repeats is not added again
					from = max(from, o.last)
				}
				for n := from + 1; n <= r.Last && r.Last > o.last; n++ {
					held[n] = true
				}
				o.add(r, 0)
			} else {
				through := random.Uint64N(at + 1)
				o.dropThrough(through)
				clear(held[:through+1])
			}
			runs := o.appendNewest(slices.Clone(o.earlier))
			for n, want := range held {
				listed := slices.ContainsFunc(runs, func(r Run) bool { return r.After < uint64(n) && uint64(n) <= r.Last })
				if listed != want || o.holds(uint64(n)) != want || o.newest == 0 && len(runs) > 0 {
					t.Fatalf("seed %d: %+v is wrong about %d", seed, o, n)
				}
			}
		}
	}
}
