package engine

import (
	"slices"
	"testing"

	"depotledger.example/depot/internal/causal"
)

func TestARemovalIsPassedOnOnceForEachKey(t *testing.T) {
	dots := func(from, to uint64) (d []causal.Dot) {
		for n := from; n <= to; n++ {
			d = append(d, causal.Dot{Origin: 7, Counter: n})
		}
		return d
	}
	var r recentRemovals
	for _, c := range []struct {
		key         string
		given, want []causal.Dot
	}{
		{"k", dots(1, 6), dots(1, 6)},
		{"k", dots(3, 8), dots(7, 8)},
		{"other", dots(3, 8), dots(3, 8)},
		{"other", dots(3+removalSlots, 8+removalSlots), dots(3+removalSlots, 8+removalSlots)},
	} {
		if got := r.sift(c.key, c.given); !slices.Equal(got, c.want) {
			t.Errorf("%s is left to lose %v, want %v", c.key, got, c.want)
		}
	}
}
