package protocol

import (
	"math"
	"slices"
	"time"
)

// An intake follows how long the messages of a member's links wait to be read. One late link is that link's trouble,
// so it goes by the wait that most of them have.
//
// A member whose edits wait shows them little later for a longer linger, and frames are most of what it can be spared.
// So it asks for a linger of twice the wait, both ways. That only ever lowers the work, here and at its neighbours.
// See journal/short-of-a-core.md.
type intake struct {
	c    *Core
	wait time.Duration
	// peak is the longest wait that came with a busy core. It fades, since a longer linger hides the need for one.
	peak       time.Duration
	measuredAt time.Time
	delays     []time.Duration // only memory for measure
}

func (in *intake) measure() {
	c := in.c
	in.wait, in.delays = 0, in.delays[:0]
	for _, l := range c.links {
		if l.backlog == nil {
			in.delays = append(in.delays, max(l.delay.latest, l.unreadFor))
		}
	}
	if others := max(1, len(c.links)/2); len(in.delays) > others {
		slices.Sort(in.delays)
		in.wait = in.delays[len(in.delays)-1-others]
	}
	halvings := float64(c.now.Sub(in.measuredAt)) / float64(c.WaitHalfLife)
	in.peak, in.measuredAt = time.Duration(float64(in.peak)*math.Exp2(-max(0, halvings))), c.now
	// At a member that is nearly idle, a short wait is only the jitter of its line.
	if in.wait > c.LateAfter || c.load.cores >= float64(c.Occupied) {
		in.peak = max(in.peak, min(in.wait, c.WaitMax))
	}
}

// linger returns Status.Linger. It is some whole lingers, so that it seldom changes.
func (in *intake) linger() time.Duration {
	c := in.c
	if in.peak <= c.WaitMin || c.Phase() != Live || c.outlet.thin() {
		return 0
	}
	return min(2*in.peak, c.LingerSaturated).Truncate(c.Linger())
}

// AskedLinger returns Status.Linger, as the links are told it.
func (c *Core) AskedLinger() time.Duration { return c.status.Linger }
