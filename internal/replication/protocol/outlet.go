package protocol

import (
	"cmp"
	"slices"
	"time"

	"depotledger.example/depot/internal/causal"
)

// An outlet gets a member's edits out over a line that carries one copy of them, and not one for each neighbour.
//
// Peers acknowledge the bytes of each link. Once those are queueing on most links, either way, the line is thin.
// Nothing else makes it so: a member may be late for many reasons, and one link would cure none of the others.
// The member then
// names one neighbour as its outlet, and asks the rest to spare the line: they take nothing from it while they have
// another route to it. The outlet takes all that the member has, so everything still spreads.
//
// The member takes what it can from the outlet too. Several senders would overflow the line's queue, and the
// packets that are then lost include the acknowledgements and subscriptions that its own edits depend on.
// See journal/one-outlet.md.
type outlet struct {
	c    *Core
	peer causal.MemberID // zero while no neighbour will do
	// strikes counts the looks at which the line has crawled, since most links were last clear.
	strikes   int
	thinUntil time.Time
	lookedAt  time.Time
}

// A flow follows the bytes of one link, in both directions.
type flow struct {
	Traffic // as of the last look
	// told is how many of the bytes received have been acknowledged.
	told uint64
	// starved says that the reader spent most of the last look waiting for bytes, and busy that many came in this round.
	starved   bool
	busyUntil time.Time
	// unread says that the reader was not keeping up at the last look, and overdue that the bytes sent were held up.
	unread, overdue bool

	acked, ackedBefore uint64 // by the peer: now, and at the last look
	peerStarved        bool
	// The first mark bytes had been written at markedAt. It is moved once they have arrived.
	mark     uint64
	markedAt time.Time
}

func (f *flow) queued() uint64          { return f.Sent - min(f.Sent, f.acked) }
func (f *flow) busy(now time.Time) bool { return now.Before(f.busyUntil) }
func (f *flow) reached() bool           { return f.acked+ackBytes > f.mark }

const (
	// ackBytes are acknowledged at the next look. Fewer wait for a message that is due anyway.
	ackBytes = 2 << 10
	// abortBytes in a queue cost the line more than a new link does.
	abortBytes = 8 << 10
	// strikesMax is more than a fast line needs to clear what a short cut has held up.
	strikesMax = 2
)

func (o *outlet) thin() bool { return o.c.now.Before(o.thinUntil) }

// overdue reports whether a link's bytes, or their acknowledgements, are held up though both ends are ready for them.
func (o *outlet) overdue(l *link) bool {
	f := &l.flow
	return !f.reached() && f.starved && f.peerStarved && o.c.now.Sub(f.markedAt) >= o.c.QueuedAfter
}

// look judges the line, a few times a round.
func (o *outlet) look(traffic func(causal.MemberID) Traffic) {
	c := o.c
	elapsed := c.now.Sub(o.lookedAt)
	o.lookedAt = c.now
	var overdue int
	var carried uint64
	var moving bool
	for _, l := range c.links {
		f, now := &l.flow, traffic(l.peer)
		// A look that is late shows that the process was held up, and its readers may have waited for the core and not for bytes.
		f.starved = now.Waited-f.Waited > elapsed/2 && elapsed < 2*c.Round/looksPerRound
		carried += now.Received - f.Received
		f.unread = !f.starved && c.now.Sub(l.opened) > elapsed
		arriving := now.Received > f.Received
		if f.Traffic = now; f.Received >= f.told+ackBytes {
			l.woken, f.busyUntil = true, c.now.Add(c.Round)
		}
		if was := f.overdue; o.overdue(l) != was {
			f.overdue, l.woken = !was, true
		}
		if inbound := l.status.Queued && f.starved; f.overdue || inbound {
			overdue, moving = overdue+1, moving || f.overdue && f.acked > f.ackedBefore || inbound && arriving
		}
		carried, f.ackedBefore = carried+f.acked-f.ackedBefore, f.acked
		if f.reached() {
			f.mark, f.markedAt = f.Sent, c.now
		}
	}
	switch {
	case overdue <= max(1, len(c.links)/2) || float64(carried) > c.ThinRate*elapsed.Seconds():
		o.strikes = 0
	case moving: // or else the line is cut
		o.strikes++
	}
	if o.strikes >= strikesMax {
		if !o.thin() {
			o.reset()
		}
		o.thinUntil = c.now.Add(c.ThinFor)
	}
}

// review keeps an outlet for as long as the line is thin. It follows every event.
func (o *outlet) review() {
	c, before := o.c, o.peer
	if l := c.link(o.peer); l == nil || !o.thin() {
		o.peer = 0
	}
	if o.thin() && (o.peer == 0 || !o.fit(c.link(o.peer))) {
		o.peer = cmp.Or(o.best(), o.peer)
	}
	if o.peer != before {
		for _, l := range c.links {
			l.woken = true
			c.priceLink(l)
		}
	}
}

// reset ends the links that have a queue, when the line becomes thin. Bytes that have been written cannot be taken back,
// at either end, and would fill the line for long. The outlet's link is not spared: after so much loss, TCP can keep to
// a quarter of the line for many seconds.
func (o *outlet) reset() {
	c := o.c
	for _, l := range c.links {
		if l.flow.queued() >= abortBytes || l.delay.latest > c.SlowAfter && l.flow.busy(c.now) {
			c.ready.Abort = append(c.ready.Abort, l.peer)
		}
	}
}

// fit bears a short silence, which is usual on a line that is full.
func (o *outlet) fit(l *link) bool {
	return l.status.Phase == Live && (!l.quiet || l.silence < o.c.SpareWait)
}

// best returns the fittest neighbour, or zero. The link with least in its queue has been sent the most.
// A hash breaks ties, so that thin members do not all choose the same.
func (o *outlet) best() causal.MemberID {
	c := o.c
	fit := slices.DeleteFunc(slices.Clone(c.links), func(l *link) bool { return l.quiet || !o.fit(l) })
	if len(fit) == 0 {
		return 0
	}
	rank := func(l *link) []uint64 {
		var burdened uint64
		if l.status.Thin || l.status.Behind || l.status.Load >= c.Overloaded {
			burdened = 1
		}
		return []uint64{burdened, l.flow.queued() / ackBytes, mix(uint64(c.Self), uint64(l.peer))}
	}
	return slices.MinFunc(fit, func(a, b *link) int { return slices.Compare(rank(a), rank(b)) }).peer
}

// avoids reports whether this member's line is thin, and another link is its outlet.
func (o *outlet) avoids(l *link) bool { return o.peer != 0 && o.peer != l.peer }

// statusFor returns this member's status as one link is told it.
func (c *Core) statusFor(l *link) Status {
	s := c.status
	s.Spare, s.Queued, s.Limits = s.Thin && l.peer != c.outlet.peer, l.flow.overdue, c.limitsFor(l)
	if l.wasOwed {
		s.Serving-- // the peer knows of its own
	}
	return s
}

// spares reports whether this member takes nothing by a link, since its peer has asked that and has another way here.
func (c *Core) spares(l *link) bool {
	route, _ := c.routes.To(l.peer)
	return l.status.Spare && route.Via != l.peer
}
