package probe

import (
	"cmp"
	"slices"
	"time"
)

const (
	// An exchange that queued on one way only is out by half of that wait. So only the quickest of each window
	// counts, and only if it is within queuedMax of the quickest of all.
	windowExchanges = 20
	queuedMax       = 4 * time.Millisecond

	// outageMin is how many questions in a row must be lost for a link to count as cut.
	outageMin = 3
)

// A Link is what one machine learned by questioning another. Its times count from the start of the run.
type Link struct {
	To      int // the other machine
	Answers int
	Outages []Outage
	Offsets Offsets
}

// An Outage lasts from the last question that was answered before it, until the first after it or the last of all.
type Outage struct{ From, To time.Duration }

// An Offset is how far the other machine's clock was ahead at a moment.
type Offset struct{ At, By time.Duration }

// Offsets are in order. Clocks drift by milliseconds a minute, which would go into every delay that is measured
// between two machines. No clock is set: a report corrects the results.
type Offsets []Offset

// Link sums up the exchanges with one machine.
func (exchanges Exchanges) Link(to int, start time.Time) Link {
	link := Link{To: to}
	var answered Exchanges
	lost := 0
	for i, e := range exchanges {
		if e.Trip == 0 {
			lost++
		}
		if ends := e.Trip > 0 || i == len(exchanges)-1; ends && lost >= outageMin {
			from := exchanges[0].At
			if len(answered) > 0 {
				from = answered[len(answered)-1].At
			}
			link.Outages = append(link.Outages, Outage{from.Sub(start), e.At.Sub(start)})
		}
		if e.Trip > 0 {
			answered, lost = append(answered, e), 0
		}
	}
	link.Answers = len(answered)
	byTrip := func(a, b Exchange) int { return cmp.Compare(a.Trip, b.Trip) }
	for window := range slices.Chunk(answered, windowExchanges) {
		if e := slices.MinFunc(window, byTrip); e.Trip <= slices.MinFunc(answered, byTrip).Trip+queuedMax {
			link.Offsets = append(link.Offsets,
				Offset{e.At.Sub(start).Round(time.Second), e.Offset.Round(time.Microsecond)})
		}
	}
	return link
}

// At returns the offset at a moment, on the line between those on either side. With none, it is zero.
func (o Offsets) At(t time.Duration) time.Duration {
	i, _ := slices.BinarySearchFunc(o, t, func(o Offset, t time.Duration) int { return cmp.Compare(o.At, t) })
	if len(o) == 0 {
		return 0
	} else if i == 0 || i == len(o) {
		return o[min(i, len(o)-1)].By
	}
	before, after := o[i-1], o[i]
	share := float64(t-before.At) / float64(after.At-before.At)
	return before.By + time.Duration(share*float64(after.By-before.By))
}
