package protocol

import (
	"slices"
	"time"

	"depotledger.example/depot/internal/causal"
)

// reportRounds is how long the reports of members that are back in reach take to follow their routes.
const reportRounds = 3

// An absence is a spell out of touch with the majority. It is kept until this member has what it missed.
type absence struct {
	endedAt time.Time
	// reported is what the members in reach had made by then, less any that they no longer claimed at reviewedAt.
	reported   causal.Clock
	reviewedAt time.Time
}

// CaughtUpAt returns a recent time at which this member had all that most of the cluster had. It returns
// false if there is none within some age, or if a gap is being closed. It goes by when the links' messages
// were sent, so it is right after a pause, and while they queue on a slow line.
func (c *Core) CaughtUpAt(now time.Time, age time.Duration) (at time.Time, recent bool) {
	if c.members <= 1 {
		return now, true
	}
	if at = c.majoritySentAt(latenessHops, func(l *link) time.Time { return l.heardAt }); now.Sub(at) > age {
		c.absence = &absence{endedAt: now}
		for _, l := range c.links {
			l.missed = nil
		}
		return at, false
	}
	if owedAt := now.Add(-c.arrears.overdue()); owedAt.Before(at) {
		at = owedAt
	}
	if c.absence != nil && !c.lacksMissed() && !c.lacksReported(now) {
		c.absence = nil
	}
	return at, c.absence == nil && c.Phase() == Live && !c.behind() && !c.CatchingUp() && !c.repair.delta.running &&
		now.Sub(at) <= age
}

// SurelyInTouchAt returns a time, no later than one that CaughtUpAt gave, before which no cut from the majority can have begun.
// The edits that the majority had told of by then have all been delivered.
func (c *Core) SurelyInTouchAt(caughtUpAt time.Time) time.Time {
	if c.members > 1 && !c.deliveredAt.IsZero() && c.deliveredAt.Before(caughtUpAt) {
		caughtUpAt = c.deliveredAt
	}
	direct := 1
	for _, l := range c.links {
		if !l.heardAt.Add(-l.delay.latest).Before(caughtUpAt) {
			direct++
		}
	}
	if 2*direct > c.members {
		return caughtUpAt
	}
	return caughtUpAt.Add(-Hearsay(c.Round, c.Timeout))
}

// summaries says when some of a link's summaries were sent.
type summaries struct {
	lastAt      time.Time
	awaited     debt      // one that named edits which this member lacked
	deliveredAt time.Time // the latest whose edits it is known to have
}

// noteDelivered moves deliveredAt on, given the durable clock at the end of a round.
func (c *Core) noteDelivered(clock causal.Clock) {
	for _, l := range c.links {
		if s := &l.summaries; clock.CoversAll(s.awaited.edits) {
			s.deliveredAt, s.awaited = s.awaited.at, debt{l.ahead.Beyond(clock), s.lastAt}
			if len(s.awaited.edits) == 0 {
				s.deliveredAt = s.lastAt
			}
		}
	}
	at := c.majoritySentAt(latenessHops, func(l *link) time.Time { return l.summaries.deliveredAt.Add(l.delay.latest) })
	if c.deliveredAt.IsZero() {
		c.deliveredAt = c.now
	} else if at.After(c.deliveredAt) {
		c.deliveredAt = at
	}
}

// Hearsay is how long a neighbour goes on speaking for the members beyond it: until it has noticed their silence, and that news has spread.
func Hearsay(round, timeout time.Duration) time.Duration { return timeout + reportRounds*round }

// majoritySentAt returns the latest time since which a majority have all sent a message that has arrived, given when each link
// last brought one. The members beyond a neighbour are taken to be as late as it has said, over so many hops.
func (c *Core) majoritySentAt(hops int, heardAt func(*link) time.Time) time.Time {
	type group struct {
		members int
		sentAt  time.Time
	}
	var groups []group
	for _, l := range c.links {
		sentAt, late := heardAt(l).Add(-l.delay.latest), time.Duration(0)
		if hops > 0 {
			late = l.lateness[hops-1]
		}
		if direct, beyond := c.routes.By(l.peer); !l.quiet {
			groups = append(groups, group{direct, sentAt}, group{beyond, sentAt.Add(-late)})
		}
	}
	slices.SortFunc(groups, func(a, b group) int { return b.sentAt.Compare(a.sentAt) })
	inTouch := 1
	for _, g := range groups {
		if inTouch += g.members; 2*inTouch > c.members {
			return g.sentAt
		}
	}
	return time.Time{}
}

// lacksMissed reports whether this member still lacks some of what its links had when it was back in touch.
func (c *Core) lacksMissed() (lacks bool) {
	c.Replica.Inspect(func(clock causal.Clock) {
		for _, l := range c.links {
			if l.missed == nil && l.ahead != nil {
				l.missed = l.ahead.Clone()
			}
			lacks = lacks || !l.quiet && !clock.CoversAll(l.missed)
		}
	})
	return lacks
}

// lacksReported is lacksMissed for the members that it reaches through others, which may have been cut off with it.
func (c *Core) lacksReported(now time.Time) (lacks bool) {
	a, direct := c.absence, 1
	for _, l := range c.links {
		if !l.quiet && l.missed != nil {
			direct++
		}
	}
	if 2*direct > c.members {
		return false
	} else if now.Sub(a.endedAt) < reportRounds*c.Round {
		return true
	}
	if now.Sub(a.reviewedAt) >= reportRounds*c.Round {
		reported := c.Tracker.Authored(c.routes.Reachable)
		if a.reported != nil {
			reported.Meet(a.reported)
		}
		a.reported, a.reviewedAt = reported, now
	}
	c.Replica.Inspect(func(clock causal.Clock) {
		lacks = len(causal.Cover{Clock: clock, Retired: c.Retired}.Lacking(a.reported)) > 0
	})
	return lacks
}
