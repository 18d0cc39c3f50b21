package protocol

import (
	"slices"
	"time"

	"depotledger.example/depot/internal/causal"
)

// This file takes in a backlog: the edits that a returning peer, and any members that were cut off with it,
// made while they were away. Every member must take and relay those on top of the live edits, so the
// peer's neighbours take them in the catch-up lane, at a pace. See journal/backlogs-once.md.
//
//   - A group's edits depend on each other (R3), so they come as one stream, in the order of the peer's log.
//   - Meanwhile the live lane brings none of the group's edits, unless they are hedged.
//   - All neighbours keep the same pace, whenever they begin. One that fell behind would hold up the
//     live edits that depend on the backlog, and every member below it would hedge.
//   - It is a heavy stream, so only a few neighbours take it, and it spreads by a narrow tree.
//
// A link whose intake is a backlog always has that backlog.

// A backlog is the edits that a peer's first summary showed, and this member lacked.
type backlog struct {
	until    causal.Clock
	members  map[causal.MemberID]bool // who made them
	extended bool                     // by a later summary
}

func newBacklog(until causal.Clock) *backlog {
	b := &backlog{until: until, members: map[causal.MemberID]bool{}}
	for origin := range until {
		b.members[origin.Member()] = true
	}
	return b
}

// pastClocks remembers this member's clock from between one and two BacklogSpreads ago, which is before any backlog that is under way.
type pastClocks struct {
	older, newer causal.Clock
	newerAt      time.Time
}

func (p *pastClocks) note(now time.Time, clock causal.Clock, every time.Duration) {
	if p.newer == nil {
		p.older, p.newer, p.newerAt = clock, clock, now
	} else if now.Sub(p.newerAt) >= every {
		p.older, p.newer, p.newerAt = p.newer, clock, now
	}
}

// inBacklog reports whether a member's edits are coming as part of some link's backlog.
func (r *repair) inBacklog(member causal.MemberID) bool {
	return slices.ContainsFunc(r.c.links, func(l *link) bool { return l.intake.isBacklog() && l.backlog.members[member] })
}

// findBacklog looks for one in a link's first summary.
func (r *repair) findBacklog(l *link) {
	c := r.c
	// A member of a group counts as live until it has heard a summary, but it offers the only routes to the rest.
	until := l.ahead.Of(func(m causal.MemberID) bool { return m == l.peer || l.status.Phase != Live || c.isSource(l, m) })
	if edits := r.clock().Lacks(until); edits > c.BacklogEdits && !r.overflows(l, edits) && c.Phase() == Live {
		l.backlog = newBacklog(until)
		for member := range l.backlog.members {
			c.heavy.add(member)
		}
		c.priceLink(l)
	}
}

// reviewBacklog takes a link's backlog for as long as the link is the source of one of its members.
func (r *repair) reviewBacklog(l *link) {
	var wanted, coming bool
	for member := range l.backlog.members {
		if r.c.isSource(l, member) {
			wanted, coming = true, coming || r.inBacklog(member)
		}
	}
	switch {
	case !wanted && l.intake.isBacklog() && !l.intake.cancelled:
		l.cancel()
	case wanted && !coming && l.intake == nil && r.c.Phase() == Live:
		r.takeBacklog(l)
	}
}

func (r *repair) takeBacklog(l *link) {
	c, clock := r.c, r.clock()
	until := l.backlog.until.Beyond(clock)
	if len(until) == 0 {
		return
	}
	r.subscribe(l, Subscription{From: clock, Until: until, Whole: true})
	whole := c.round.past.older.Lacks(until) // with the part that other neighbours have passed on already
	l.intake.rate, l.intake.pacedAt = max(c.BacklogRate, float64(whole)/c.BacklogSpread.Seconds()), c.now.Add(-c.HedgeTick)
	if c.heavy.has(l.peer) {
		l.intake.rate = min(l.intake.rate, c.BacklogRateMax)
	}
	for member := range l.backlog.members {
		c.resubscribe(member)
	}
	r.pace(l)
	r.grant()
}

// backlogEnded hands a backlog's members back to the live lane. It first extends the backlog, once, if they have
// made many more edits meanwhile, or if it has stopped short for the edits of a member that it left out (R3).
func (r *repair) backlogEnded(l *link, in *intake, failed bool) {
	for member := range l.backlog.members {
		r.c.resubscribe(member)
	}
	clock, short := r.clock(), in.received < in.edits
	// A link that returns after the group's others finds its peer live again. The rest of the group is then known by how far ahead that is.
	rest := l.ahead.Beyond(clock).Of(func(m causal.MemberID) bool {
		return l.backlog.members[m] || l.status.Phase != Live || short && clock.Lacks(l.ahead.OfMember(m)) > r.c.BacklogEdits
	})
	extend := clock.Lacks(rest) > r.c.BacklogEdits
	if short {
		extend = len(rest.Of(func(m causal.MemberID) bool { return !l.backlog.members[m] })) > 0
	}
	switch {
	case in.cancelled && !failed:
	case extend && !failed && !l.backlog.extended:
		l.backlog = newBacklog(rest)
		l.backlog.extended = true
		r.takeBacklog(l)
	default:
		r.forgetBacklog(l)
	}
}

// forgetBacklog leaves what remains of one to the live lane and to repair. The link's next message prices it again.
func (r *repair) forgetBacklog(l *link) { l.backlog, l.lag = nil, lag{} }

// judgeBacklog forgets one that is left to come another way, unless it has come at half its least pace in the round that ends with clock.
func (r *repair) judgeBacklog(l *link, clock causal.Clock) {
	c := r.c
	if l.backlog == nil || l.intake.isBacklog() {
		return
	}
	left := clock.Lacks(l.backlog.until)
	slow := float64(c.round.clock.Lacks(l.backlog.until))-float64(left) < c.BacklogRate*c.Round.Seconds()/2
	if left == 0 || slow && c.now.Sub(l.opened) > c.Round {
		r.forgetBacklog(l)
	}
}

func (r *repair) paceBacklogs() {
	for _, l := range r.c.links {
		if l.intake.isBacklog() && !l.intake.cancelled {
			r.pace(l)
			r.grant()
		}
	}
}

// pace raises what a backlog is allowed: by its rate while others write, and else to all of it.
func (r *repair) pace(l *link) {
	c, in, othersWrite := r.c, l.intake, false
	c.Replica.Inspect(func(clock causal.Clock) {
		if clock.CoversAll(in.Until) && in.received < in.edits { // a hedge has brought the rest
			l.cancel()
		}
		for origin, counter := range clock {
			member := origin.Member() // a heavy stream may be another backlog, and two must not pace each other
			othersWrite = othersWrite || counter > c.round.before[origin] && !l.backlog.members[member] && !c.heavy.has(member)
		}
	})
	if in.allowed = min(in.allowed, float64(in.granted+1)) + in.rate*c.now.Sub(in.pacedAt).Seconds(); !othersWrite {
		in.allowed = float64(in.edits)
	}
	in.pacedAt = c.now
}
