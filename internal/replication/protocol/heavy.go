package protocol

import (
	"time"

	"depotledger.example/depot/internal/causal"
)

// heavyStreams finds the members whose edits come so fast that they must spread by a narrow tree, as
// in an import or a backlog. In a tree of two hops each relay sends a copy to nearly every neighbour,
// and would fill its line. Every member judges for itself, within a round of the others. See journal/two-hops.md.
type heavyStreams struct {
	c     *Core
	until map[causal.MemberID]time.Time
}

// endRound judges by what the clock has gained since before.
func (h *heavyStreams) endRound(before, gained causal.Clock) {
	c := h.c
	all := before.Lacks(gained)
	for origin, counter := range gained {
		edits := counter - before[origin]
		if float64(edits) >= c.NarrowRate*c.Round.Seconds() && h.dominates(edits, all) && !c.behind() {
			h.add(origin.Member())
		}
	}
	for member, until := range h.until {
		if c.now.After(until) || h.thin(member) {
			delete(h.until, member)
			c.routes.Narrow(member, 1)
		}
	}
}

// dominates reports whether one origin has so many of all edits that relaying it to every neighbour would double what
// a member sends. A load that is high all over, or a catch-up, thus changes no route.
func (h *heavyStreams) dominates(edits, all uint64) bool {
	return edits*uint64(len(h.c.dialer.neighbours)) >= all
}

func (h *heavyStreams) add(member causal.MemberID) {
	c := h.c
	if neighbours := len(c.dialer.neighbours); neighbours > c.NarrowLinks && !h.thin(member) {
		h.until[member] = c.now.Add(c.Calm)
		c.routes.Narrow(member, float64(c.NarrowLinks)/float64(neighbours))
	}
}

// thin reports whether a member's edits cross a thin line, here or there. They must then keep to its outlet.
func (h *heavyStreams) thin(member causal.MemberID) bool {
	return h.c.outlet.thin() || h.c.Peer(member).Thin
}

func (h *heavyStreams) has(member causal.MemberID) bool { return !h.until[member].IsZero() }
