package stability

import (
	"maps"
	"time"

	"depotledger.example/depot/internal/causal"
)

// This file says whether this member's disk may go. That takes more than its own edits having left: it may
// have the last copy of anyone's, and a member that is out of reach may have lost what it last reported.

// arrivals keeps a clock that reports have had time to catch up with.
type arrivals struct {
	earlier, later causal.Clock
	laterAt        time.Time
}

func (a *arrivals) note(r Round, wait time.Duration) {
	if a.laterAt.IsZero() {
		a.earlier, a.later, a.laterAt = r.Clock, r.Clock, r.Now
	} else if r.Now.Sub(a.laterAt) >= wait {
		a.earlier, a.later, a.laterAt = a.later, r.Clock, r.Now
	}
}

// NoteReach is due each round. A member that has been out of reach must report again before Unshared takes its word.
func (t Copies) NoteReach(inReach func(causal.MemberID) bool) {
	for id, m := range t.members {
		m.inTouch = m.inTouch && inReach(id)
	}
}

// Unshared counts the edits in a clock, whoever made them, that no member in reach is known to hold. With those of retired origins, it has total.
//
// In a busy cluster no report ever has the latest. So an author that is in reach and whole is taken
// to hold those of its edits that have only just come, since they left it only once they were on its disk.
func (t Copies) Unshared(clock causal.Clock, total uint64, inReach func(causal.MemberID) bool) uint64 {
	witnesses := maps.Clone(t.members)
	maps.DeleteFunc(witnesses, func(id causal.MemberID, m *member) bool {
		return !m.inTouch || !inReach(id) || m.Expired || !m.isCopy() || !m.holds.reported
	})
	if len(witnesses) == 0 {
		return total
	}
	held, own, others := t.origins.watermark.Clone(), causal.Clock{}, causal.Clock{}
	for origin, counter := range clock {
		if author := witnesses[origin.Member()]; author != nil && !author.claims.waiting {
			counter = min(counter, t.arrivals.earlier[origin])
		}
		switch d := (causal.Dot{Origin: origin, Counter: counter}); {
		case t.origins.isStable(d):
		case origin.Member() == t.self:
			own.Raise(d)
		default:
			others.Raise(d)
		}
	}
	for id, m := range witnesses {
		held.Join(m.holds.own)
		held.Join(t.sending.stableAt[id])
	}
	for _, m := range witnesses {
		if held.CoversAll(others) { // as a rule the first few reports are enough
			break
		}
		for d := range t.origins.onDisk(m.statement) {
			held.Raise(d)
		}
	}
	return held.Lacks(own) + held.Lacks(others)
}
