package protocol

import (
	"maps"
	"slices"
	"time"

	"depotledger.example/depot/internal/causal"
)

// returns follows the members that come back in reach, until this one has the edits that they made while away.
// Those can take minutes to spread, and no summary tells of them beyond the first hop. Their authors' reports do.
type returns struct {
	away map[causal.MemberID]*awayMember
	// absences has the last of each member that is back, unless it was brief.
	absences map[causal.MemberID]spell
	// lackedSince is when the first of the members whose backlogs are lacked went out of reach, or zero.
	lackedSince time.Time
}

type spell struct{ leftAt, backAt time.Time }

type awayMember struct {
	spell
	backlog causal.Clock // nil until it is known to have one
}

// LacksBacklogSince returns when a member went out of reach that has come back, and whose offline edits have yet to
// arrive. It is zero if there is none.
func (c *Core) LacksBacklogSince() time.Time { return c.returns.lackedSince }

// judgeReturns is part of each look.
func (c *Core) judgeReturns() {
	r, back := &c.returns, map[causal.MemberID]*awayMember{}
	away := make(map[causal.MemberID]*awayMember, len(r.away))
	for _, member := range c.dialer.members {
		m := r.away[member]
		switch _, reachable := c.routes.To(member); {
		case !reachable && m == nil:
			away[member] = &awayMember{spell: spell{leftAt: c.now}}
		case !reachable:
			away[member] = &awayMember{spell: spell{leftAt: m.leftAt}}
		case m != nil:
			away[member], back[member] = m, m
		}
	}
	if r.away, r.lackedSince = away, (time.Time{}); len(back) == 0 {
		return
	}
	made := c.Tracker.Authored(maps.Keys(back))
	for _, l := range c.links {
		made.Join(l.ahead.Of(func(member causal.MemberID) bool { return back[member] != nil }))
	}
	clock, lacked := c.repair.clock(), map[causal.MemberID]causal.Clock{}
	for origin, counter := range (causal.Cover{Clock: clock, Retired: c.Retired}).Lacking(made) {
		if lacked[origin.Member()] == nil {
			lacked[origin.Member()] = causal.Clock{}
		}
		lacked[origin.Member()][origin] = counter
	}
	for member, m := range back {
		if m.backAt.IsZero() {
			m.backAt = c.now
			c.noteAbsence(member, m.spell)
		}
		if !c.awaitsBacklog(m, lacked[member], clock) {
			delete(r.away, member)
		} else if m.backlog != nil && (r.lackedSince.IsZero() || m.leftAt.Before(r.lackedSince)) {
			r.lackedSince = m.leftAt
		}
	}
}

// awaitsBacklog is given what is lacked of a member that is back, and reports whether it must still be followed.
// A few edits arrive before anyone could act on a warning.
func (c *Core) awaitsBacklog(m *awayMember, lacked, clock causal.Clock) bool {
	if m.backlog != nil {
		m.backlog.Meet(lacked) // it may also have lost them since
		return !clock.CoversAll(m.backlog)
	} else if clock.Lacks(lacked) > c.BacklogEdits/8 {
		m.backlog = lacked
		return true
	}
	return !c.lasted(m.backAt, 2*reportRounds)
}

func (c *Core) noteAbsence(member causal.MemberID, a spell) {
	if c.returns.absences == nil {
		c.returns.absences = map[causal.MemberID]spell{}
	}
	if c.lasted(a.leftAt, 2) {
		c.returns.absences[member] = a
	}
}

// lastAbsence ends now for a member that is not yet known to be back. It is zero if there has been none.
func (c *Core) lastAbsence(member causal.MemberID) spell {
	if m := c.returns.away[member]; m != nil && m.backAt.IsZero() {
		return spell{m.leftAt, c.now}
	}
	return c.returns.absences[member]
}

// InReach reports whether there is a route to a member.
func (c *Core) InReach(member causal.MemberID) bool {
	_, reachable := c.routes.To(member)
	return reachable
}

// sideAgainst returns this member and those that stayed in its reach while a peer was away, in order. They should lack
// much the same as it does. It returns nil if they are too few to share a state delta, or the gap has another cause.
func (c *Core) sideAgainst(l *link) []causal.MemberID {
	const membersMin, recentRounds = 4, 600
	split := c.lastAbsence(l.peer)
	if split.backAt.IsZero() || c.lasted(split.backAt, recentRounds) {
		return nil
	}
	middle := split.leftAt.Add(split.backAt.Sub(split.leftAt) / 2)
	side := []causal.MemberID{c.Self}
	for _, member := range c.dialer.members {
		if member != c.Self && c.lastAbsence(member).backAt.Before(middle) {
			side = append(side, member)
		}
	}
	if slices.Sort(side); len(side) < membersMin {
		return nil
	}
	return side
}
