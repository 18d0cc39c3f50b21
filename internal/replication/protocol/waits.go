package protocol

import (
	"slices"
	"time"

	"depotledger.example/depot/internal/causal"
)

// This file decides when an origin must move to another source (moves.go).

// overtakenRounds is how long a source may lack what another neighbour has. Its summary may be a round older.
const overtakenRounds = 2

// A wait follows one origin, round by round. Being behind is normal, since edits are always on their way.
// Staying behind is not.
type wait struct {
	has, wants        uint64
	movedAt, wantedAt time.Time // when has last changed, and when wants was set
}

// updateWaits is given what has been received, and what the neighbours have beyond that.
func (m *moves) updateWaits(has, owed causal.Clock) {
	c, before := m.c, m.waits
	parked := c.Replica.Parked()
	m.waits = make(map[causal.Origin]wait, len(owed))
	for origin, counter := range owed {
		w, known := before[origin]
		// A backlog is meant to take its time.
		paced := float64(has[origin])-float64(w.has) >= c.BacklogRate*c.Round.Seconds()/2
		// An origin that is parked waits for another, and no source could bring it sooner.
		if !known || w.has != has[origin] || parked[origin] > 0 {
			w.has, w.movedAt = has[origin], c.now
		}
		if w.has >= w.wants || paced || parked[origin] > 0 {
			w.wants, w.wantedAt = counter, c.now
		}
		m.waits[origin] = w
	}
}

// countFarBehind counts, for each source, the origins that have been behind for a few rounds.
func (m *moves) countFarBehind() map[causal.MemberID]int {
	far := map[causal.MemberID]int{}
	for origin, w := range m.waits {
		if m.c.lasted(w.wantedAt, overtakenRounds) {
			far[m.c.source(origin.Member())]++
		}
	}
	return far
}

// waitAgain gives the new sources of some members their time.
func (m *moves) waitAgain(chosen func(causal.MemberID) bool) {
	for origin, w := range m.waits {
		if chosen(origin.Member()) {
			w.movedAt = m.c.now
			if _, moved := m.active[origin.Member()]; moved {
				w.wantedAt = m.c.now
			}
			m.waits[origin] = w
		}
	}
}

// isOverdue reports whether an origin's source is failing to bring what some neighbour has.
func (m *moves) isOverdue(origin causal.Origin, w wait) bool {
	c := m.c
	source := c.link(c.source(origin.Member()))
	if source == nil || source.short[origin] > w.has {
		return true
	} else if c.repair.long[origin] > w.has && c.Delivers() {
		return false // a state delta is to bring them
	} else if _, moved := m.active[origin.Member()]; moved && !source.subscribed[origin.Member()].edits {
		return false // the last source has yet to send its last
	}
	patient := c.load.patient() || source.status.Thin && source.flow.busy(c.now)
	// A source may send all that it gets, and get it too slowly: after a split, a relay on this side lacks as much as
	// this member does, and waits for the same dependencies.
	overtaken := source.ahead[origin] < w.wants
	switch working := source.working(c.now, c.Round); {
	case c.crawling > 1 || c.crawling == 1 && patient:
		return false // a large frame may well hold them, and one more copy would only slow it
	case working && (!overtaken || source.status.Thin):
		return c.lasted(w.movedAt, c.PatientRounds) // they are in its queue
	case c.crawling == 1 || source.status.Thin && patient:
		return c.lasted(w.movedAt, c.LagRounds)
	case working && c.standing.manyBehind:
		// Each move costs the new source a pass over its log, and most sources are overtaken by some other.
		return c.lasted(w.movedAt, c.LagRounds)
	case overtaken && c.lasted(w.wantedAt, overtakenRounds):
		return true
	case patient:
		return c.lasted(w.movedAt, c.LagRounds)
	default:
		return !working && c.lasted(w.movedAt, 1)
	}
}

// isCrowded reports whether to leave a source that divides its rate among several replays or origins, for one that
// is idle. It does so only now and then, or all would leave together.
func (m *moves) isCrowded(origin causal.Origin, w wait, far map[causal.MemberID]int) bool {
	const odds = 4
	c := m.c
	source := c.link(c.source(origin.Member()))
	if !source.owes || !c.standing.lagging || c.standing.manyBehind || w.wants-w.has <= c.BacklogEdits {
		return false
	}
	idle := func(l *link) bool {
		return c.serves(l) && !l.owes && l.status.Serving == 0 && l.ahead[origin] >= w.wants && l.short[origin] <= w.has
	}
	shared := source.status.Serving > 0 || far[source.peer] > 1
	return shared && slices.ContainsFunc(c.links, idle) && c.rand.IntN(odds) == 0
}

// working reports whether a link has a queue of edits, and is getting on with it.
func (l *link) working(now time.Time, round time.Duration) bool {
	queued := l.owes || l.delay.latest > round/2
	return !l.dropped && (l.flow.unread || queued && now.Sub(l.appliedAt) < round)
}

// lasted reports whether so many rounds have passed, give or take the lateness of a round's end.
func (c *Core) lasted(since time.Time, rounds int) bool {
	return c.now.Sub(since) >= c.Round*time.Duration(rounds)-c.Round/4
}
