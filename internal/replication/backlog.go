package replication

import (
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/replica"
	"depotledger.example/depot/internal/signal"
)

// A backlog is the edits that a member made while it was away. Every other member
// must take and relay them on top of the live edits, so they are not pushed all
// at once: each neighbour pulls them at a pace. See journal/returning-depots.md.
const (
	// A member's unsent edits are a backlog if they are more than backlogMin, and
	// more than it makes in backlogRounds.
	backlogMin, backlogRounds = 2000, 4
	// While others write, a backlog comes at backlogRate edits a second, or at
	// backlogSpeed times the rate at which it was made if that is more. So it
	// always gains on its author.
	backlogRate, backlogSpeed = 2000, 8
	// A pushed edit that is older than liveRounds may be part of another backlog, and
	// is no sign that anyone still writes. Waiting for younger ones costs three rounds.
	liveRounds = 3 * backlogSpeed
)

// A pull is the state of a link's backlog. Gossip.mu guards it.
type pull int

const (
	notPulling pull = iota
	pulling
	pulledNothing // the peer's log is no help, so the next repair must look further
)

// startPull begins to pull a gap if it is peer's backlog. That can take minutes,
// so it does not hold up other repairs.
func (g *Gossip) startPull(peer causal.MemberID, gap causal.Clock) bool {
	own := g.Replica.Clock().Lacks(gap.OfMember(peer))
	g.mu.Lock()
	defer g.mu.Unlock()
	l := g.links[peer]
	if l == nil {
		return false
	}
	if l.pull == pulledNothing || own <= backlogMin || g.state.joining {
		l.pull = notPulling
		return false
	}
	l.pull = pulling
	g.workers.Go(func() {
		delivered, err := g.replay(peer, gap, g.paceBacklog(gap))
		g.Logger.Debug("pulled a backlog", "from", g.name(peer), "edits", delivered, "error", err)
		g.mu.Lock()
		if l.pull, l.lag = notPulling, (lag{}); delivered == 0 {
			l.pull = pulledNothing
		}
		g.mu.Unlock()
		g.resubscribe(gap)
	})
	return true
}

// paceBacklog returns what a pull does after each frame. Edits that came first by
// another way cost no time, so a late pull hurries to where the others are.
func (g *Gossip) paceBacklog(gap causal.Clock) func(replica.Tally) {
	began := time.Now()
	return func(t replica.Tally) {
		if g.othersWrite(gap) {
			made := time.Duration(t.Newest-t.Oldest) * time.Millisecond
			pause := min(time.Duration(t.Delivered)*time.Second/backlogRate, made/backlogSpeed, g.Round)
			signal.Sleep(g.ctx, pause-time.Since(began))
		}
		began = time.Now()
	}
}

// noteLive is told of each push. A wrong wall clock can only cost the pacing.
func (g *Gossip) noteLive(t replica.Tally) {
	if time.Since(time.UnixMilli(t.Newest)).Abs() < liveRounds*g.Round {
		g.pushedLive.Store(true)
	}
}

// othersWrite reports whether the last round brought live edits, and some that are no part of gap.
func (g *Gossip) othersWrite(gap causal.Clock) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	for origin := range g.rounds.writers {
		if gap[origin] == 0 {
			return true
		}
	}
	return false
}
