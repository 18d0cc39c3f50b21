package protocol

import (
	"slices"
	"time"

	"depotledger.example/depot/internal/causal"
)

// Arrears says how far this member is behind its neighbours, and whether it can catch up.
type Arrears struct {
	// Lag is how long ago a neighbour had the oldest edit that this member still lacks. It is zero under a round.
	Lag time.Duration
	// Needs is the bytes a second that other members' edits have lately come to, and Gets what this member has received.
	Needs, Gets float64
	// Falling says that it is losing ground, since it gets no more than those edits need.
	Falling bool
}

// arrears works that out from summaries and their delays, so it needs no wall clock, and holds while nothing can be delivered.
type arrears struct {
	c *Core
	Arrears
	// debts are what neighbours had and this member lacked at some rounds, oldest first.
	debts []debt
	// unread is how long summaries are waiting behind edits that this member is too slow to read.
	unread time.Duration

	// The rest is about the span that is being measured.
	began                   time.Time
	known                   causal.Clock // the edits that were known of when it began
	lagBefore, unreadBefore time.Duration
	received                uint64 // when it began
	edits, editBytes        int
	bytesPerEdit            float64 // as of the last span that brought any
	losing                  bool    // the span before lost ground
}

type debt struct {
	edits causal.Clock
	at    time.Time
}

// debtsApart is the share of the lag that lies between two debts, so that a lag of days takes about a hundred.
const debtsApart = 8

// Arrears returns them as of the last round.
func (c *Core) Arrears() Arrears { return c.arrears.Arrears }

// overdue is how long this member has known of an edit that it still lacks.
func (a *arrears) overdue() time.Duration { return a.Lag - a.unread }

// endRound is given the durable clock, and the bytes received so far.
func (a *arrears) endRound(clock causal.Clock, received uint64) {
	c := a.c
	// A thin peer is late by its own line.
	counts := func(l *link) bool { return l.ahead != nil && (!l.status.Thin || c.outlet.thin()) }
	owed, heard := c.offered(counts, clock), false
	a.unread = 0
	for _, l := range c.links {
		if counts(l) {
			heard = true
			if !l.flow.starved && !l.quiet && l.delay.latest >= c.Round {
				a.unread = max(a.unread, l.delay.latest)
			}
		}
	}
	for len(a.debts) > 0 {
		oldest := a.debts[0].edits
		if heard {
			oldest.Meet(owed) // edits may have been lost with a disk
		}
		if !clock.CoversAll(oldest) {
			break
		}
		a.debts = slices.Delete(a.debts, 0, 1)
	}
	if a.Lag = 0; len(a.debts) > 0 {
		a.Lag = c.now.Sub(a.debts[0].at)
	}
	if len(owed) > 0 && (len(a.debts) == 0 || c.now.Sub(a.debts[len(a.debts)-1].at) >= a.Lag/debtsApart) {
		a.debts = append(a.debts, debt{owed.Clone(), c.now})
	}
	a.Lag += a.unread
	if !heard {
		a.known, a.Falling, a.losing = nil, false, false
	} else if a.known == nil || c.now.Sub(a.began) >= c.Span {
		owed.Join(clock)
		a.endSpan(owed.Of(func(m causal.MemberID) bool { return m != c.Self }), received)
	}
}

// endSpan is given all the edits that other members are known to have made. One span that has lost ground proves
// nothing, since a link that comes back tells of many edits at once.
func (a *arrears) endSpan(known causal.Clock, received uint64) {
	const marginal = 0.9 // of what it gets: messages take the rest
	c := a.c
	if a.edits > 0 {
		a.bytesPerEdit = float64(a.editBytes) / float64(a.edits)
	}
	if seconds := c.now.Sub(a.began).Seconds(); a.known != nil {
		told := max(seconds-(a.unread-a.unreadBefore).Seconds(), c.Round.Seconds()) // the time that the span's summaries cover
		a.Needs, a.Gets = a.bytesPerEdit*float64(a.known.Lacks(known))/told, float64(received-a.received)/seconds
		losing := a.Lag >= 2*c.Round && (a.Lag > a.lagBefore || a.Falling) && a.Needs > marginal*a.Gets
		a.Falling, a.losing = losing && a.losing && a.Lag >= c.Span/2, losing
	}
	a.began, a.known, a.received, a.edits, a.editBytes = c.now, known, received, 0, 0
	a.lagBefore, a.unreadBefore = a.Lag, a.unread
}
