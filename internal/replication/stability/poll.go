package stability

import (
	"slices"

	"depotledger.example/depot/internal/causal"
)

// A Poll compares the clock of a member that is waiting to answer with the reports that
// the others have made since it began to wait (R16). A member that is expired and does not
// know it is in none of its parts.
type Poll struct {
	// Others counts the other members.
	Others int
	// Waiting counts those that say they are waiting too, and so know no better.
	Waiting int
	// Covered counts the rest that have reported nothing beyond the clock.
	Covered int
	// Pending lists those that have reported more, or nothing yet, in order.
	Pending []causal.MemberID
}

// freshFrom is the first of a member's reports that counts in a poll. The one before
// may have lain at a neighbour for any time.
const freshFrom = 2

// A ballot is one member's part in a poll.
type ballot struct {
	heard int // reports since the wait began
	// first is the earliest fresh report that could vouch. Under load no clock covers the latest.
	first   *statement
	covered bool
}

func (b *ballot) hear(s statement) {
	if b.heard++; b.heard >= freshFrom && b.first == nil && !s.claims.waiting {
		b.first = &s
	}
}

// count reports whether a fresh report has been covered. The latest counts too, since the first may name edits that have since been lost with a disk.
func (b *ballot) count(latest statement, covers func(statement) bool) bool {
	b.covered = b.covered || b.first != nil && (covers(*b.first) || !latest.claims.waiting && covers(latest))
	return b.covered
}

// coverer returns the test of whether clock has all that a report claims.
func (t *Tracker) coverer(clock causal.Clock) func(statement) bool {
	total := clock.Total() + t.retiredEdits
	return func(s statement) bool {
		for d := range t.origins.dots(s.clock) {
			if !clock.Covers(d) {
				return false
			}
		}
		return total >= s.claims.delivered // its clock leaves out what is stable, or held back for a lease
	}
}

// noteWaiting opens a poll when this member begins to wait, and tells the others when that changes.
func (t *Tracker) noteWaiting(waiting bool) {
	if waiting != t.waiting {
		t.waiting, t.urgent = waiting, true
		for _, m := range t.members {
			m.ballot = ballot{}
		}
	}
}

// Poll returns the state of the poll. No report counts unless the last Round said Waiting.
func (t *Tracker) Poll(clock causal.Clock) Poll {
	p, covers := Poll{Others: len(t.members)}, t.coverer(clock)
	for id, m := range t.members {
		b := &m.ballot
		b.count(m.statement, covers)
		switch {
		case b.heard >= freshFrom && m.claims.waiting:
			p.Waiting++
		case m.Expired:
		case b.covered:
			p.Covered++
		default:
			p.Pending = append(p.Pending, id)
		}
	}
	slices.Sort(p.Pending)
	return p
}
