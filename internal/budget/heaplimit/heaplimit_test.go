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

func TestGarbageGrowsTheHeapSlowly(t *testing.T) {
	const mib = 1 << 20
	h := Heap{percentMax: roomyPercent}
	for _, c := range []struct {
		name                string
		live, reviews, want int64
	}{
		{name: "a small heap stays small, and saves up no growth", live: 10, reviews: 1000, want: 50},
		{name: "garbage may fill the least room", live: 100, reviews: 1, want: 257},
		{name: "and then a little more at each review", live: 100, reviews: 10, want: 267},
		{name: "what is live gets room at once", live: 400, reviews: 1, want: 600},
		{name: "and garbage has it afterwards", live: 200, reviews: 2, want: 602},
		{name: "in the end only GOGC holds it", live: 200, reviews: 1000, want: 1000},
		{name: "even before a review has narrowed the room", live: 100, reviews: 0, want: 500},
	} {
		for range c.reviews {
			h.room = widen(h.room, c.live*mib)
		}
		if got := c.live * (100 + h.gcPercent(c.live*mib)) / 100; got != c.want {
			t.Errorf("%s: collected at %d MiB, want %d", c.name, got, c.want)
		}
	}
}
