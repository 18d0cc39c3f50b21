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
