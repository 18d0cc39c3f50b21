package protocol

import (
	"math"
	"time"

	"depotledger.example/depot/internal/causal"
)

// An intake is this member's subscription in one link's catch-up lane. It is a share of
// a replay, a returning neighbour's backlog, or the feed of a spool.
type intake struct {
	Subscription
	edits             uint64 // that it asks for
	received, granted uint64
	heardAt           time.Time
	cancelled         bool

	// A backlog may bring rate edits a second, and allowed so far.
	rate, allowed float64
	pacedAt       time.Time
}

func (in *intake) isBacklog() bool { return in != nil && in.rate > 0 }
func (in *intake) isSpool() bool   { return in != nil && in.Endless() }
func (in *intake) isReplay() bool  { return in != nil && !in.isBacklog() && !in.isSpool() }

func (r *repair) subscribe(l *link, s Subscription) {
	r.lastID++
	s.ID = r.lastID
	l.intake = &intake{Subscription: s, edits: s.From.Lacks(s.Until), heardAt: r.c.now}
	l.owed.Message.Subscribe, l.owed.Message.Grant, l.woken = &s, Grant{}, true
	if !s.Endless() {
		r.c.ready.Replays++
	}
}

// cancel asks the senders of the chosen subscriptions to end them.
func (r *repair) cancel(chosen func(*intake) bool) {
	for _, l := range r.c.links {
		if l.intake != nil && !l.intake.cancelled && chosen(l.intake) {
			if l.cancel(); l.intake.isReplay() {
				r.interrupted = true
			}
		}
	}
}

func (l *link) cancel() { l.intake.cancelled, l.owed.Message.Grant.Cancel, l.woken = true, true, true }

// grant gives credit. The shares of a replay depend on each other, so one that is ahead
// must be parked (R3). Each may run a window ahead of the one that has least in the parking,
// which bounds that memory, and always leaves one share free to go on.
func (r *repair) grant() {
	c, shares, least := r.c, uint64(0), uint64(math.MaxUint64)
	parked := make([]uint64, len(c.links))
	c.Replica.Inspect(func(clock causal.Clock) {
		for i, l := range c.links {
			if in := l.intake; in.isReplay() {
				parked[i] = in.received - min(in.received, in.edits-min(in.edits, clock.Lacks(in.Until)))
				shares, least = shares+1, min(least, parked[i])
			}
		}
	})
	for i, l := range c.links {
		switch in := l.intake; {
		case in.isReplay():
			window := c.Window / shares
			l.grant(in.received-parked[i]+least+window, window/8)
		case in.isBacklog():
			l.grant(min(in.received+c.Window, uint64(in.allowed)), 0)
		case in.isSpool():
			l.grant(in.received+c.Window, c.Window/8)
		}
	}
}

// grant leaves out a rise of no more than step, unless the sender is waiting.
func (l *link) grant(credit, step uint64) {
	if in := l.intake; credit > in.granted+step || credit > in.granted && in.received >= in.granted {
		in.granted, l.owed.Message.Grant.Edits, l.woken = credit, credit, true
	}
}

// reviewBacklog is told whether a peer is the source of its own edits. If it has many
// from while it was away, they go in the catch-up lane. Every member must take and relay
// them on top of the live edits, so they come at a pace. That lasts some seconds, and holds
// up no other repair. See journal/catching-up.md.
func (r *repair) reviewBacklog(l *link, wanted bool) {
	c := r.c
	if !wanted && l.intake.isBacklog() {
		l.cancel()
	}
	if !wanted || l.intake != nil {
		return
	}
	clock, own := r.clock(), l.ahead.OfMember(l.peer)
	if l.pastBacklog = clock.Lacks(own) <= c.BacklogEdits || c.Phase() != Live; !l.pastBacklog {
		r.takeBacklog(l, clock, own)
	}
}

func (r *repair) takeBacklog(l *link, clock, until causal.Clock) {
	r.subscribe(l, Subscription{From: clock, Until: until, Whole: true})
	c, in := r.c, l.intake
	in.rate, in.pacedAt = max(c.BacklogRate, float64(in.edits)/c.BacklogSpread.Seconds()), c.now.Add(-c.HedgeTick)
	r.paceBacklogs()
}

// backlogEnded hands a peer's edits back to the live lane. But if a returning peer's have stopped
// short, they wait for those of members that were away with it (R3), so it asks for all of them together.
func (r *repair) backlogEnded(l *link, in *intake, failed bool) {
	clock := r.clock()
	all := l.ahead.Beyond(clock)
	onlyOwn := func(c causal.Clock) bool { return len(c.OfMember(l.peer)) == len(c) }
	if !failed && !in.cancelled && in.received < in.edits && l.status.Phase != Live && onlyOwn(in.Until) && !onlyOwn(all) {
		r.takeBacklog(l, clock, all)
		return
	}
	l.lag, l.pastBacklog = lag{}, failed || !in.cancelled
	r.c.resubscribe(l.peer)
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
			othersWrite = othersWrite || counter > c.round.before[origin] && origin.Member() != l.peer
		}
	})
	if in.allowed = min(in.allowed, float64(in.granted+1)) + in.rate*c.now.Sub(in.pacedAt).Seconds(); !othersWrite {
		in.allowed = float64(in.edits)
	}
	in.pacedAt = c.now
}

// hearSubscription takes in what a peer wants of the catch-up lane.
func (c *Core) hearSubscription(l *link, m *Message) {
	out := &l.owed
	if s := m.Subscribe; s != nil {
		if c.Refused() && !s.Endless() {
			c.assumeRetired(s)
		}
		// An endless one feeds a spool, and a state delta is always allowed.
		has := causal.Cover{Clock: s.From, Retired: c.Retired}
		out.Refused = !s.Endless() && (c.refuses(l.peer) || len(has.Lacking(c.Replica.Watermark())) > 0)
		// Nobody else has a returning member's own edits, and the subscriber paces them.
		out.Urgent = s.Endless() || c.joining && len(s.Until.OfMember(c.Self)) > 0
		out.Serve, out.Grant, l.serving = s, Grant{}, s.ID
	}
	out.Grant = Grant{max(out.Grant.Edits, m.Grant.Edits), out.Grant.Cancel || m.Grant.Cancel}
	l.woken = l.woken || m.Subscribe != nil || m.Grant != Grant{}
}

// assumeRetired takes it that a subscriber has the origins that it does not mention. A refused member
// may have missed their retirement (R17). If that is wrong, the subscriber only parks what depends on them.
func (c *Core) assumeRetired(s *Subscription) {
	s.From = s.From.Clone()
	c.Replica.Inspect(func(clock causal.Clock) {
		for origin, counter := range clock {
			if s.From[origin] == 0 && s.Until[origin] == 0 {
				s.From[origin] = counter
			}
		}
	})
}
