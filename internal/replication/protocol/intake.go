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
