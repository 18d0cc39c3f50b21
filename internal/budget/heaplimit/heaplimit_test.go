package heaplimit

import "testing"

func TestLimit(t *testing.T) {
	const mib = 1 << 20
	for _, c := range []struct {
		name               string
		budget, live, want int64
	}{
		{name: "garbage may fill the budget", budget: 1024, live: 100, want: 1034},
		{name: "a budget that is too small yields to what is live", budget: 32, live: 100, want: 160},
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
