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

func TestTheHeapGrowsOnlyWithWhatIsLive(t *testing.T) {
	const mib = 1 << 20
	for _, c := range []struct {
		name             string
		live, peak, want int64
	}{
		{name: "a small heap stays small", live: 10, peak: 10, want: 50},
		{name: "garbage may fill the least room", live: 128, peak: 128, want: 256},
		{name: "a large heap leaves garbage half as much", live: 400, peak: 400, want: 600},
		{name: "room that was needed once is used again", live: 200, peak: 400, want: 600},
	} {
		if got := c.live * (100 + percent(c.live*mib, c.peak*mib)) / 100; got != c.want {
			t.Errorf("%s: collected at %d MiB, want %d", c.name, got, c.want)
		}
	}
}
