package protocol

import (
	"slices"
	"time"

	"depotledger.example/depot/internal/causal"
)

// This file keeps track of the edits that neighbours' logs lack, and decides when only a state delta can bring them.

// hearShort takes in the edits that a peer's log has turned out to lack.
func (m *moves) hearShort(l *link, dots []causal.Dot) {
	c := m.c
	if len(dots) == 0 || len(l.short) > originsMax {
		return
	}
	// Of an origin that is retired here, a peer that has yet to hear so may think that all is missing (R17).
	has := causal.Cover{Clock: c.received(), Retired: c.Retired}
	short := has.Lacking(causal.ClockOf(dots))
	short.Join(l.short)
	m.setShort(l, short, has.Clock)
	for _, d := range dots {
		member := d.Origin.Member()
		switch source := c.link(c.source(member)); {
		case !c.takesEdits() || c.Retired != nil && c.Retired.Last(d.Origin) >= d.Counter:
		case has.Covers(d):
			if source == l {
				l.reconsider(member, rewind)
			}
		case source == nil || source.short[d.Origin] > has.Last(d.Origin) ||
			source.ahead[d.Origin] <= has.Last(d.Origin):
			m.move(d.Origin, has.Last(d.Origin), d.Counter)
		}
	}
}

func (m *moves) setShort(l *link, short, has causal.Clock) {
	if len(short)+len(l.short) > 0 {
		l.short, l.shortEdits = short, has.Lacks(short)
		m.c.routes.SetShort(l.peer, membersOf(short))
	}
}

// judgeProgress begins the wait for logs again if that is paying: an origin that some log lacks has moved on since the
// last round, and this member lacks no more than when the wait began. A member that has fallen off the end of the logs
// can always get a few origins from their authors, while it loses ground in all.
func (m *moves) judgeProgress(has, owed causal.Clock) {
	anyShort, gaining := false, has.Lacks(owed) <= m.strandedGap
	for _, l := range m.c.links {
		for origin := range l.short {
			if w, known := m.waits[origin]; known && w.has < has[origin] && gaining {
				m.strandedAt = time.Time{}
				return
			}
			anyShort = true
		}
	}
	if !anyShort {
		m.strandedAt = time.Time{}
	}
}

// mayYetCome reports whether to wait for an origin's edits, though every log that is ahead lacks them. After a split,
// or state deltas all around, neighbours that lack them too are fetching them from the origin's own log. A state delta
// would stop this member's delivery, and leave a hole in its log that strands others. If only a few origins are
// lost, their authors are called too.
//
// A long gap is waited for only after a state delta. Edits that wait for each other at every hop (R3) come little
// faster than they were made, but those that were made while nobody delivered wait for nothing.
func (m *moves) mayYetCome(origin causal.Origin, has uint64) bool {
	c := m.c
	member := origin.Member()
	if author := c.link(member); member == c.Self || author != nil && c.serves(author) {
		return false
	}
	others := slices.ContainsFunc(c.links, func(l *link) bool { return c.serves(l) && l.short[origin] <= has })
	long := slices.ContainsFunc(c.links, func(l *link) bool { return l.shortEdits > c.WideEdits })
	if _, reachable := c.routes.To(member); reachable && m.fewAreLost(origin) {
		c.ready.Dial = append(c.ready.Dial, member) // a bridge, which is closed once it is no longer the nearest way
	} else if !others || long && c.now.Sub(c.repair.installedAt) > 2*c.repair.lastTook {
		return false
	}
	if m.strandedAt.IsZero() {
		received := c.received()
		m.strandedAt, m.strandedGap = c.now, received.Lacks(c.offered(c.serves, received))
	}
	patience := time.Duration(c.LagRounds) * c.Round
	if c.dialer.routesWithheld() { // they will be back in about the time that this member took
		patience = max(patience, c.repair.lastTook)
	}
	return c.now.Sub(m.strandedAt) < patience
}

// fewAreLost reports whether the logs that lack an origin's next edits all lack only a few others'.
func (m *moves) fewAreLost(origin causal.Origin) bool {
	c, lost := m.c, 0
	lacking := slices.DeleteFunc(slices.Clone(c.links), func(l *link) bool { return l.short[origin] == 0 })
	for other := range lacking[0].short {
		if !slices.ContainsFunc(lacking, func(l *link) bool { return l.short[other] == 0 }) {
			if lost++; lost > c.BridgesMax {
				return false
			}
		}
	}
	return true
}

// retryLogs forgets what the logs lack, after a state delta has failed. A log may only have been unreadable.
func (m *moves) retryLogs() {
	for _, l := range m.c.links {
		m.setShort(l, causal.Clock{}, nil)
	}
}
