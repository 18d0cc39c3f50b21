package replication

import (
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/replication/stability"
	"depotledger.example/depot/internal/replication/standing"
)

// How long a peer may stay ahead while pushes trickle in; and while they pour
// in, when a replay would only add to what this member cannot keep up with.
const slowRounds, swampedRounds = 5, 30

// roundState is what one round leaves for the next. Gossip.mu guards it.
type roundState struct {
	clock, watermark causal.Clock // as last told to the links
	writers          causal.Clock // the entries that the last round raised, unless all its edits were old
	ownEdits         uint64       // made here in the last round
	watermarkMoved   time.Time
	lag              time.Duration
}

func (g *Gossip) keepRounds() {
	for due := time.Now().Add(g.Round); ; {
		if err := g.round(); err != nil {
			g.change(func(s *state) { s.stopped = true })
		}
		g.saveStanding()
		if !g.toTell.Await(g.ctx, time.Until(due)) {
			return
		}
		if late := time.Since(due); late >= 0 {
			g.Counters.Rounds.Add(1)
			due = due.Add(late.Truncate(g.Round) + g.Round) // missed rounds are not made up
		}
	}
}

// round moves the watermark, tells the neighbours what has changed, and looks
// for gaps.
func (g *Gossip) round() error {
	clock, err := g.Replica.RoutineClock(g.ctx)
	if err != nil {
		return err
	}
	// After the clock, so that no report is counted before whom it admitted.
	roster, err := g.Replica.CurrentRoster(g.ctx)
	if err != nil {
		return err
	}
	g.lender.expire(g)
	g.reviewPace()
	claim, stopped := g.lender.limit(clock), g.Replica.Volume().Full() || g.Replica.Failure() != nil

	g.mu.Lock()
	g.setRoster(roster)
	raised, reported := g.tracker.Step(stability.Round{
		Now: time.Now(), Wall: g.WallClock(), Clock: clock, Claim: claim, Watermark: g.Replica.Watermark(), Waiting: !g.Ready(), Stopped: stopped,
	})
	if reported {
		g.passOn(g.self)
	}
	if memory := g.tracker.Memory(); !memory.Equal(g.Standing.Get().Stability) {
		g.Standing.Change(func(s *standing.Standing) { s.Stability = memory })
	}
	for _, l := range g.links {
		if !g.state.resync && clock.CoversAll(l.watermark) {
			raised.Join(l.watermark)
			l.watermark = causal.Clock{}
		}
	}
	g.mu.Unlock()

	err = g.Replica.RaiseWatermark(g.ctx, raised)
	g.change(func(s *state) {
		s.stopped = stopped
		g.tell(clock)
	})
	return err
}

func (g *Gossip) tell(clock causal.Clock) {
	r, watermark := &g.rounds, g.Replica.Watermark()
	newEdits, newlyStable := clock.Beyond(r.clock), watermark.Beyond(r.watermark)
	edits := r.clock.Lacks(newEdits)
	if len(newlyStable) > 0 && r.watermark != nil || watermark.CoversAll(clock) {
		r.watermarkMoved = time.Now()
	}
	// What a transfer has landed is in no log here, so no push will carry it.
	jumped := g.state.landed != nil && clock.CoversAll(g.state.landed)
	if jumped {
		g.state.landed = nil
	}
	clockNews, watermarkNews := newEdits.Dots(), newlyStable.Dots()
	for _, l := range g.links {
		l.owe(clockNews, watermarkNews)
		l.owed.tooFar = l.owed.tooFar || jumped
		if l.ahead = l.ahead.Beyond(clock); l.lag.judge(l.ahead, clock, r.clock, time.Now().Before(g.state.patientUntil)) {
			g.toRepair.Send()
		}
	}
	origin := g.Replica.Origin() // once, since a write may renew it
	r.writers, r.ownEdits = nil, clock[origin]-r.clock[origin]
	if g.pushedLive.Swap(false) || r.ownEdits > 0 {
		r.writers = newEdits
	}
	r.clock, r.watermark, r.lag = clock, watermark, time.Duration(g.lag.Swap(0))*time.Millisecond
	g.state.busy = len(newEdits) > 0
	g.chooseLinger(edits)
	g.judgeSender()
	g.judgeDisk(clock)
	g.judgeJoining(clock)
}

// lag follows how far a peer is ahead, round by round. Being behind is normal,
// since edits are always on their way. Staying behind is not.
type lag struct {
	overdue   causal.Clock // what to repair, until it is covered
	lastRound causal.Clock
	oldest    causal.Clock
	rounds    int // for which oldest has not been covered
}

// judge reports whether pushes are failing to bring what the peer has: some
// origin has stood still for a whole round, or all are too slow.
func (l *lag) judge(ahead, clock, before causal.Clock, swamped bool) bool {
	if l.rounds++; clock.CoversAll(l.oldest) {
		l.oldest, l.rounds = ahead.Clone(), 0
	}
	failing := l.rounds >= swampedRounds || l.rounds >= slowRounds && !swamped
	for origin := range l.lastRound.Beyond(clock) {
		failing = failing || clock[origin] == before[origin] && !swamped
	}
	if l.lastRound = ahead.Clone(); failing {
		l.callDue(ahead)
	}
	return !clock.CoversAll(l.overdue)
}

// callDue says that pushes will not bring what the peer is ahead by.
func (l *lag) callDue(ahead causal.Clock) {
	l.overdue = ahead.Clone()
}
