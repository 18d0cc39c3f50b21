package stability

import (
	"cmp"
	"slices"

	"depotledger.example/depot/internal/causal"
)

// A Poll compares the clock of a member that is waiting to answer with the reports that
// the others have made since it began to wait (R16).
type Poll struct {
	// Others counts the other members.
	Others int
	// Waiting counts those that say they are waiting too, and so know no better.
	Waiting int
	// Covered counts the rest that have not expired, and have reported nothing beyond the clock. They vouch for it.
	Covered int
	// Pending lists those that have reported more, or nothing yet, in order.
	Pending []causal.MemberID
	// Unheard and Ahead list, in order, all who may hold what the clock lacks: those with no fresh report, and those
	// with none that it covers. A waiting or expired member may be among them, since its disk is no worse for that.
	Unheard, Ahead []causal.MemberID
}

// freshFrom is the first of a member's reports that counts in a poll of format 1, which has no echoes.
// The one before may have lain at a neighbour for any time. So may more, on a slow line (Upgrade1).
const freshFrom = 2

// A ballot is one member's part in a poll.
type ballot struct {
	heard int  // reports since the poll opened
	fresh bool // one of them was made since
	// holds is met by any fresh report, and vouches only by one whose author was not waiting.
	holds, vouches target
}

func (b *ballot) hear(s statement, nonce uint64) {
	if b.heard++; nonce == 0 && b.heard >= freshFrom || slices.ContainsFunc(s.claims.echoes, func(e Echo) bool { return e.nonce == nonce }) {
		b.fresh = true
		b.holds.hear(s)
		if !s.claims.waiting {
			b.vouches.hear(s)
		}
	}
}

// A target is some reports, of which a clock must cover one. Under load no clock covers the
// latest, and the first may name edits that have since been lost with a disk, so it keeps both.
type target struct {
	first, latest *statement
	covered       bool
}

func (t *target) hear(s statement) { t.first, t.latest = cmp.Or(t.first, &s), &s }

func (t *target) met(covers func(statement) bool) bool {
	t.covered = t.covered || t.first != nil && (covers(*t.first) || covers(*t.latest))
	return t.covered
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
		for origin, counter := range s.claims.withheld {
			if counter > clock[origin] && (t.origins.retired == nil || counter > t.origins.retired.Last(origin)) {
				return false
			}
		}
		return total >= s.claims.delivered // its clock leaves out what is stable
	}
}

// noteWaiting opens a poll when this member begins to wait, and tells the others when that changes.
// An empty disk learns of format 2 only from a peer, and then begins again.
func (t *Tracker) noteWaiting(r Round) {
	if t.newNonce = r.NewNonce; r.Waiting != t.waiting || r.Waiting && t.newNonce != nil && t.nonce == 0 {
		t.waiting, t.urgent = r.Waiting, true
		t.openPoll()
	}
}

func (t *Tracker) openPoll() {
	if t.nonce = 0; t.waiting && t.newNonce != nil {
		t.nonce = t.newNonce()
	}
	for _, m := range t.members {
		m.ballot = ballot{}
	}
}

// pollReport counts a member's latest report, which followed the claims before.
func (t *Tracker) pollReport(m *member, before summary) {
	if m.claims.waiting && !before.waiting || m.claims.delivered < before.delivered {
		t.pollHeirs(m)
	}
	m.ballot.hear(m.statement, t.nonce)
}

// pollHeirs is for a member that has been removed, or may have lost edits. Unless it had been covered, it may
// have passed the last copy of some to any other since that one reported, so all must report again.
func (t *Tracker) pollHeirs(of *member) {
	if !of.ballot.holds.covered {
		t.openPoll()
	}
}

// Poll returns the state of the poll. No report counts unless the last Round said Waiting.
func (t *Tracker) Poll(clock causal.Clock) Poll {
	p, covers := Poll{Others: len(t.members)}, t.coverer(clock)
	for id, m := range t.members {
		switch vouches := m.ballot.vouches.met(covers); {
		case m.ballot.fresh && m.claims.waiting:
			p.Waiting++
		case m.Expired:
		case vouches:
			p.Covered++
		default:
			p.Pending = append(p.Pending, id)
		}
		switch {
		case !m.ballot.fresh:
			p.Unheard = append(p.Unheard, id)
		case !m.ballot.holds.met(covers):
			p.Ahead = append(p.Ahead, id)
		}
	}
	slices.Sort(p.Pending)
	slices.Sort(p.Unheard)
	slices.Sort(p.Ahead)
	return p
}
