package causal_test

import (
	"testing"

	"pgregory.net/rapid"

	"depotledger.example/depot/internal/causal"
)

func TestASumIsTheSameHoweverItsEntriesRose(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		clock, digests := causal.Clock{}, map[string]bool{causal.Clock{}.Digest(): true}
		var sum causal.Sum
		for range 20 {
			d := causal.Dot{Origin: causal.Origin(rapid.IntRange(1, 4).Draw(t, "origin")), Counter: rapid.Uint64Range(1, 9).Draw(t, "counter")}
			rises := !clock.Covers(d)
			sum.Raise(d, clock[d.Origin])
			if clock.Raise(d); sum.Digest() != clock.Digest() || sum.Edits != clock.Total() || digests[sum.Digest()] == rises {
				t.Fatalf("%v has the sum %v", clock, sum)
			}
			digests[sum.Digest()] = true
		}
	})
}
