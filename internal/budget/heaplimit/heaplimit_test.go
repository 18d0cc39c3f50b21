package heaplimit

import (
	"runtime"
	"testing"
)

func TestLimit(t *testing.T) {
	const mib = 1 << 20
	for _, c := range []struct {
		name               string
		budget, live, want int64
	}{
		{name: "garbage may fill the budget", budget: 1024, live: 100, want: 1034},
		{name: "a budget that is too small yields to what is live", budget: 32, live: 100, want: 160},
		{name: "the smallest budget leaves room for garbage", budget: 16, live: 12, want: 58},
	} {
		if got := limit(c.budget*mib, c.live*mib) / mib; got != c.want {
			t.Errorf("%s: got %d MiB, want %d", c.name, got, c.want)
		}
	}
}

func TestMemoryIsReleasedOnceWhenABurstHasEnded(t *testing.T) {
	var a allocations
	for review, mib := range []uint64{100, 200, 300, 300, 300, 302, 302, 400, 400} {
		if got, want := a.worthReleasing(mib<<20), review == 3 || review == 8; got != want {
			t.Errorf("review %d, after %d MiB: got %t", review, mib, got)
		}
	}
}

func TestTheHeapGrowsSlowlyAndKeepsItsSizeThroughFlushes(t *testing.T) {
	const mib, step = 1 << 20, 40 << 20
	var g goal
	for second := range int64(300) {
		live, before := (60+second%30*5)*mib, g.bytes
		heap := live + live*int64(g.garbagePercent(live, uint64(second*step)))/100
		if second > 0 && (heap < before-live/100-1 || heap > max(before+step/growthShare, live*3/2)) {
			t.Fatalf("after %d s the heap went from %d MiB to %d, with %d live", second, before/mib, heap/mib, live/mib)
		} else if heap < live*3/2 {
			t.Fatalf("after %d s the heap has %d MiB, with %d live", second, heap/mib, live/mib)
		}
	}
	if want := int64(3 * 205 * mib); g.bytes != want {
		t.Errorf("the heap settled at %d MiB, want %d", g.bytes/mib, want/mib)
	}
}

func TestEveryCollectionIsFollowedByAReview(t *testing.T) {
	reviews := make(chan bool, 100)
	afterCollections(t.Context(), func() { reviews <- true })
	for range 3 {
		runtime.GC()
		<-reviews
	}
}
