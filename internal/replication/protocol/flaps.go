package protocol

import (
	"maps"
	"time"

	"depotledger.example/depot/internal/causal"
)

// flaps finds the neighbours that come and go. Each time that one goes, all that it relays stands still until its link
// is judged quiet. So one that has failed twice within FlapWindow is avoided as a relay, until it has not failed for that
// long. A single failure changes nothing, so the routes after a split or a restart are the shortest at once.
// See journal/flapping.md.
type flaps struct {
	c     *Core
	peers map[causal.MemberID]flap
	// many says that most links flap. The trouble is then this member's, and no other route would be better.
	many bool
}

// A flap is a neighbour's recent failures.
type flap struct {
	failedAt time.Time // when the last began
	again    bool      // there has been more than one
}

// failed is told of a link that is quiet, or has gone down.
func (f *flaps) failed(l *link) {
	c := f.c
	// While edits queue all around, a silence says nothing of one link. One that has had no summary has relayed nothing.
	// A link may stutter as it comes back, which is part of the same failure.
	isNew := c.now.Sub(l.failedAt) > c.Round+c.Round/2
	if l.failedAt = c.now; isNew && !c.load.patient() && l.ahead != nil && !c.dialer.stranger(l.peer) {
		_, again := f.peers[l.peer]
		f.peers[l.peer] = flap{c.now, again}
	}
}

// look forgets the neighbours whose last failure is old.
func (f *flaps) look() {
	c, flapping := f.c, 0
	maps.DeleteFunc(f.peers, func(_ causal.MemberID, p flap) bool { return c.now.Sub(p.failedAt) > c.FlapWindow })
	for _, p := range f.peers {
		if p.again {
			flapping++
		}
	}
	f.many = 3*flapping > 2*len(c.dialer.neighbours)
}

func (f *flaps) has(peer causal.MemberID) bool { return f.peers[peer].again && !f.many }
