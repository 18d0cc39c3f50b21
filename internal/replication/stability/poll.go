package stability

import (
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
	// First counts those of the Covered that know of no debut before this one, and Later says that some member does.
	First int
	Later bool
	// Unrecorded counts those that could not put this debut on record.
	Unrecorded int
}

// Excusing returns the poll without some members. If it is a debut before so many witnesses, it is
// left as it is rather than have a majority with no record of that, who would take the next disk for a new one.
// That disk may count only the witnesses that the excused know of, so the same must hold without those that joined later.
func (p Poll) Excusing(members []causal.MemberID, witnesses int, later []causal.MemberID) (_ Poll, allowed bool) {
	without := func(ids, some []causal.MemberID) []causal.MemberID {
		return slices.DeleteFunc(slices.Clone(ids), func(id causal.MemberID) bool { return slices.Contains(some, id) })
	}
	rest := p
	rest.Unheard, rest.Ahead = without(p.Unheard, members), without(p.Ahead, members)
	if witnesses == 0 || len(members) == 0 {
		return rest, true
	}
	unheard := without(p.Unheard, rest.Unheard)
	for _, unknown := range [][]causal.MemberID{nil, later} {
		if 2*(len(without(unheard, unknown))+p.Unrecorded) > witnesses-len(unknown) {
			return p, false
		}
	}
	return rest, true
}

// A ballot is one member's part in a poll.
type ballot struct {
	fresh bool // some report was made since the poll opened
	// holds is met by any fresh report, and vouches only by one whose author was not waiting.
	holds, vouches target
	expired        bool // the member was, when they came
	says           testimony
}

func (b *ballot) hear(s statement, nonce uint64) {
	if i := slices.IndexFunc(s.claims.echoes, func(e Echo) bool { return e.nonce == nonce }); i >= 0 {
		b.fresh, b.says = true, s.claims.echoes[i].says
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

func (t *target) hear(s statement) {
	if t.latest = &s; t.first == nil || !s.claims.undelivered.bearsOut(t.first.claims.undelivered) {
		t.first = &s
	}
}

func (t *target) either(test func(statement) bool) bool {
	return t.first != nil && (test(*t.first) || test(*t.latest))
}

func (t *target) met(covers func(statement) bool) bool {
	t.covered = t.covered || t.either(covers)
	return t.covered
}

// coverer returns the test of whether clock has all that a report claims.
//
// A report that echoes a poll has its author's whole clock, but for the retired origins. So the author's count of edits is
// tested too. Only edits that are known to be stable may make that up, since a copy of an expired member has others in their place.
func (t *Tracker) coverer(clock causal.Clock) func(statement) bool {
	stable := t.origins.stablePart(clock, t.untaken)
	stableTotal := stable.Total() + t.retiredEdits
	return func(s statement) bool {
		lacks := func(d causal.Dot) bool { return !clock.Covers(d) && !t.origins.isStable(d) }
		if !t.origins.stableOrIn(clock, s.leftOut) || slices.ContainsFunc(s.claims.whole, lacks) {
			return false
		}
		known := stableTotal
		for d := range t.origins.claimed(s.clock, s.claims.withheld) {
			if !clock.Covers(d) {
				return false
			}
			known += d.Counter - min(d.Counter, stable[d.Origin])
		}
		return known >= s.claims.delivered
	}
}

// noteWaiting opens a poll when this member begins to wait, and tells the others when that changes.
func (t *Tracker) noteWaiting(r Round) {
	if t.newNonce = r.NewNonce; r.Waiting != t.waiting || r.Debut != t.debut || t.nonce == 0 && (t.waiting || t.canvassing) {
		t.waiting, t.debut, t.urgent = r.Waiting, r.Debut, true
		t.OpenPoll()
	}
}

// waitBits are those of a nonce that name the wait, and so last until it ends or its member is started again.
// If all changed with each poll, two members that wait would take each other for new disks for ever.
const waitBits = 0xffffffff << 32

// Canvass opens a poll though this member answers clients, or ends that. No earlier report counts in it.
func (t *Tracker) Canvass(on bool) {
	t.canvassing, t.urgent, t.nonce = on, true, 0 // the next round draws one, if it is needed
	for _, m := range t.members {
		m.ballot = ballot{}
	}
}

// OpenPoll makes all report afresh, if this member is waiting or canvassing.
func (t *Tracker) OpenPoll() {
	switch {
	case !t.waiting && !t.canvassing:
		t.nonce = 0
	case t.newNonce == nil: // no round has run yet
	case t.nonce == 0:
		t.nonce = t.newNonce()
	default:
		t.nonce = t.nonce&waitBits | t.newNonce()&^waitBits
	}
	if t.nonce &^= debutBit; t.debut && t.nonce != 0 {
		t.nonce |= debutBit
	}
	for _, m := range t.members {
		m.ballot = ballot{}
	}
}

// pollReport counts a member's latest report, which followed the claims before.
func (t *Tracker) pollReport(m *member, before summary) {
	if m.claims.beganToWait(before) || m.claims.delivered < before.delivered {
		t.pollHeirs(m)
	}
	m.ballot.hear(m.statement, t.nonce)
}

// beganToWait reports whether the author waits, and did not before or has begun again, perhaps on another disk.
func (s summary) beganToWait(before summary) bool {
	again := s.nonce&waitBits != before.nonce&waitBits
	return s.waiting && (!before.waiting || again)
}

// pollHeirs is for a member that has been removed, or may have lost edits. Unless it had been covered, it may
// have passed the last copy of some to any other since that one reported, so all must report again.
func (t *Tracker) pollHeirs(of *member) {
	if !of.ballot.holds.covered {
		t.OpenPoll()
	}
}

// Poll returns the state of the poll. No report counts unless the last Round said Waiting.
func (t *Tracker) Poll(clock causal.Clock) Poll {
	p, covers := Poll{Others: len(t.members)}, t.coverer(clock)
	has := causal.Cover{Clock: clock, Retired: t.origins.retired}
	coversAll := func(s statement) bool { return covers(s) && len(has.Lacking(s.claims.undelivered.Edits)) == 0 }
	// This one is asked afresh each time, since what they await may yet come from another member, or from this one's own disk.
	noneToCome := len(has.Lacking(t.undelivered.Edits)) == 0 || t.undelivered.stuck(has)
	coversAllButStuck := func(s statement) bool { return noneToCome && s.claims.undelivered.stuck(has) && covers(s) }
	for id, m := range t.members {
		// The watermark passes an expired member, and may then make up the count of what only that one holds as stable.
		// So its reports count only if they have come since.
		if m.Expired != m.ballot.expired && !m.ballot.holds.covered {
			m.ballot = ballot{expired: m.Expired}
		}
		switch vouches := m.ballot.vouches.met(covers); {
		case m.ballot.fresh && m.claims.waiting:
			p.Waiting++
		case m.Expired:
		case vouches:
			if p.Covered++; m.ballot.says == first {
				p.First++
			}
		default:
			p.Pending = append(p.Pending, id)
		}
		if m.ballot.says == unrecorded {
			p.Unrecorded++
		}
		p.Later = p.Later || m.ballot.says == later
		switch {
		case !m.ballot.fresh:
			p.Unheard = append(p.Unheard, id)
		case !m.ballot.holds.met(coversAll) && !m.ballot.holds.either(coversAllButStuck):
			p.Ahead = append(p.Ahead, id)
		}
	}
	slices.Sort(p.Pending)
	slices.Sort(p.Unheard)
	slices.Sort(p.Ahead)
	return p
}

// Lacking returns the members, apart from expired ones, whose latest reports lack some edits that are not stable.
func (t *Tracker) Lacking(unstable causal.Clock) (ids []causal.MemberID) {
	for id, m := range t.members {
		has := causal.Clock{}
		for d := range t.origins.onDisk(m.statement) {
			has.Raise(d)
		}
		if !m.Expired && !has.CoversAll(unstable) {
			ids = append(ids, id)
		}
	}
	return ids
}
