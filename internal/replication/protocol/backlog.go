package protocol

import (
	"time"

	"depotledger.example/depot/internal/causal"
)

// A backlog is the edits that a returning peer, and any members that were cut off with it, made while they were away.
// Every member must take and relay those on top of the live edits, so the peer's neighbours ask for them at a pace.
// See journal/backlogs-once.md.
//
//   - All neighbours keep the same pace, whenever they begin. One that fell behind would hold up the
//     live edits that depend on the backlog, and every member below it would hedge.
//   - A few members' backlog is a heavy stream, so only a few neighbours take it, and it spreads by a narrow tree.
type backlog struct {
	until causal.Clock
	sizes map[causal.MemberID]uint64 // in edits
	// rate is the edits a second of the whole, and share how much of that is this link's to bring.
	rate, share float64
	// yields says that others are writing. Otherwise it may come as fast as credit allows.
	yields bool
	// extended says that it has taken in what its members have made since, or that would come in one burst.
	extended bool
}

// pace returns the edits a second at which b may come, or zero for any. b may be nil.
func (b *backlog) pace() uint64 {
	if b == nil || !b.yields {
		return 0
	}
	return uint64(b.rate*b.share) + 1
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

// findBacklog looks for one in a link's first summary.
func (c *Core) findBacklog(l *link, clock causal.Clock) {
	// The rest of the peer's group is known by how far ahead it is.
	until := l.ahead.Of(func(m causal.MemberID) bool { return m == l.peer || l.status.Behind })
	for origin, counter := range l.ahead {
		if counter > clock[origin]+c.BacklogEdits/8 {
			until[origin] = counter
		}
	}
	if clock.Lacks(until) <= c.BacklogEdits || c.behind() || !c.Delivers() {
		return
	}
	all, sizes := clock.Lacks(until), map[causal.MemberID]uint64{}
	for _, d := range until.Beyond(clock).Dots() {
		// With the part that other neighbours have passed on already.
		sizes[d.Origin.Member()] += d.Counter - min(c.round.past.older[d.Origin], d.Counter)
		if c.heavy.dominates(d.Counter-clock[d.Origin], all) {
			c.heavy.add(d.Origin.Member())
		}
	}
	rate := max(c.BacklogRate, float64(c.round.past.older.Lacks(until))/c.BacklogSpread.Seconds())
	if c.heavy.has(l.peer) {
		rate = min(rate, c.BacklogRateMax)
	}
	l.backlog = &backlog{until: until, sizes: sizes, rate: rate}
	c.reviewBacklog(l)
}

// reviewBacklog forgets a link's backlog once it has come, or this member has no live edits to protect.
func (c *Core) reviewBacklog(l *link) {
	b := l.backlog
	if b == nil {
		return
	}
	paceBefore, all, own := b.pace(), uint64(0), uint64(0)
	for member, edits := range b.sizes {
		if all += edits; c.source(member) == l.peer {
			own += edits
		}
	}
	if b.share = 1; own > 0 {
		b.share = float64(own) / float64(all)
	}
	c.Replica.Inspect(func(clock causal.Clock) {
		b.yields = false
		for origin, counter := range clock {
			member := origin.Member() // a heavy stream may be another backlog, and two must not pace each other
			b.yields = b.yields || counter > c.round.before[origin] && b.sizes[member] == 0 && !c.heavy.has(member)
		}
		if !b.extended && clock.CoversAll(b.until) {
			b.until, b.extended = l.ahead.Of(func(m causal.MemberID) bool { return b.sizes[m] > 0 }), true
		}
		if clock.CoversAll(b.until) || c.behind() {
			l.backlog = nil
		}
	})
	l.woken = l.woken || l.backlog.pace() != paceBefore
}
