package replica

import (
	"fmt"
	"slices"
	"testing"

	"depotledger.example/depot/internal/causal"
)

func TestConcurrentEditsEachRemoveWhatOnlyTheyHadSeen(t *testing.T) {
	a, b, c := newDepot(t, 1), newDepot(t, 2), newDepot(t, 3)
	for i := range 2 * contendedFrom {
		a.put(wagon, fmt.Sprint(i), causal.Context{})
	}
	b.replay(a)
	b.put(wagon, "b", b.get(wagon).Context)
	a.put(wagon, "late", causal.Context{})
	a.put(wagon, "a", a.get(wagon).Context)

	c.deliver(a.batches(1)[:2*contendedFrom]...)
	c.replay(b)
	c.want(wagon, "b")
	c.replay(a)
	c.want(wagon, "a", "b")
	c.crash().want(wagon, "a", "b")
}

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
