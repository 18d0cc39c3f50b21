package replication

import (
	"cmp"
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/signal"
)

const (
	// largeGap is the fewest edits for which a state delta can beat a replay.
	largeGap = 100_000
	// longReplay is a replay during which so much more happened that another
	// should follow at once.
	longReplay = rewindEntriesMax / 8
	// For failedRounds after a replay from it has failed, a peer is asked last.
	failedRounds = 4
)

// CatchUp describes a repair in progress.
type CatchUp struct {
	Kind  string `json:"kind"` // replay, state_delta or full_resync
	Peer  string `json:"peer"`
	Done  uint64 `json:"done"`
	Total uint64 `json:"total"`
}

// keepRepairing closes gaps, one at a time.
func (g *Gossip) keepRepairing() {
	for g.toRepair.Send(); ; {
		select {
		case <-g.toRepair:
		case <-g.ctx.Done():
			return
		}
		if err := g.repair(); err != nil && g.ctx.Err() == nil {
			g.Logger.Debug("repair failed", "error", err)
			signal.Sleep(g.ctx, g.Round/4+rand.N(g.Round/2))
			g.toRepair.Send()
		}
	}
}

func (g *Gossip) repair() error {
	defer g.resumePushes()
	if stage := g.Replica.Stage(); stage != nil {
		return g.finishTransfer(stage, nil)
	}
	peers, best, gap, resync := g.whomToAsk(nil)
	if len(peers) == 0 {
		return nil
	}
	defer g.toRepair.Send() // another peer may still be ahead
	g.change(func(s *state) { s.repairing = true })
	defer g.change(func(s *state) { s.repairing, s.catchUp = false, nil })
	if resync {
		return g.transfer(peers, best, true)
	}
	records := g.Replica.Records()
	missed := g.Replica.Clock().Lacks(gap)
	if g.wideGap(missed, gap) {
		g.change(func(s *state) { s.joining, s.farBehind = true, true })
	}
	if missed <= max(records, largeGap) {
		if g.startPull(peers[0], gap) {
			return nil
		}
		if closed, err := g.replayGap(peers, gap, records); closed || err != nil {
			return err
		}
	}
	// A pass is dear, so it is worth looking again, and beyond those who are overdue.
	peers, best, _, resync = g.whomToAsk(gap)
	return g.transfer(peers, best, resync)
}

// resumePushes ends a pause for a wide gap, however the repair went.
func (g *Gossip) resumePushes() {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.state.farBehind {
		g.state.farBehind = false
		g.review()
	}
}

// wideGap reports whether a gap is an outage's: many edits, of most members.
func (g *Gossip) wideGap(missed uint64, gap causal.Clock) bool {
	return missed > longReplay && len(membersOf(gap)) > max(1, len(g.Replica.Roster().Members())/2)
}

// A candidate is a peer that has something which this member needs.
type candidate struct {
	peer causal.MemberID
	// fitness comes before all else. It is what a resync needs of its sender.
	fitness int
	worth   uint64
}

// whomToAsk returns the peers that have what this member needs, best first; how
// many of them would do as well as the first; and the gap to the first. It looks at
// those whose edits are overdue, and those that have nearly all that is wanted.
func (g *Gossip) whomToAsk(wanted causal.Clock) (peers []causal.MemberID, best int, gap causal.Clock, resync bool) {
	clock := g.Replica.Clock()
	g.mu.Lock()
	defer g.mu.Unlock()
	resync = g.state.resync
	var candidates []candidate
	for peer, l := range g.links {
		c := candidate{peer: peer}
		switch {
		case l.quiet || l.firstClock == nil || l.pull == pulling || g.needless(l) || g.state.stopped:
			continue
		case resync && !clock.CoversAll(l.watermark):
			c.fitness = 2 // only its like can end the refusal
		case !resync && (clock.CoversAll(l.lag.overdue) && !l.nearlyCloses(clock, wanted) || g.tracker.View(peer).Expired):
			continue
		}
		if l.mood&moodReady != 0 && resync {
			c.fitness++
		}
		c.worth = g.worthAsking(l, clock)
		candidates = append(candidates, c)
	}
	// Chance breaks ties, so that not everyone asks the same peer.
	rand.Shuffle(len(candidates), func(i, j int) { candidates[i], candidates[j] = candidates[j], candidates[i] })
	slices.SortStableFunc(candidates, func(a, b candidate) int {
		return cmp.Or(cmp.Compare(b.fitness, a.fitness), cmp.Compare(g.senders.Speed(b.peer), g.senders.Speed(a.peer)), cmp.Compare(b.worth, a.worth))
	})
	for _, c := range candidates {
		if peers = append(peers, c.peer); c.fitness == candidates[0].fitness {
			best++
		}
	}
	if len(peers) > 0 {
		gap = g.links[peers[0]].ahead.Beyond(clock)
		g.links[peers[0]].lag = lag{}
	}
	return peers, best, gap, resync
}

// nearlyCloses allows for news that is a little older than that which showed the gap.
func (l *link) nearlyCloses(clock, gap causal.Clock) bool {
	offered := gap.Clone()
	offered.Meet(l.ahead)
	return clock.Lacks(offered)*10 > clock.Lacks(gap)*9
}

// worthAsking is how much a peer would bring, so that each state delta brings as much
// as any could. A busy peer counts for less, and is asked first only for what others lack.
func (g *Gossip) worthAsking(l *link, clock causal.Clock) uint64 {
	const ample = 50 // percent of a core, which is more than a repair can use
	if g.askedLast(l, time.Now()) {
		return 0 // its link may work while calls do not, and the others would never be asked
	}
	worth := min(clock.Lacks(l.ahead), 1<<40) * (ample + min(l.spare, ample))
	if l.mood&moodShedding != 0 {
		worth /= 2
	}
	return worth
}

// replayGap tries to close a gap from logs: the first peer's, then others.
func (g *Gossip) replayGap(peers []causal.MemberID, gap causal.Clock, records uint64) (closed bool, err error) {
	// Pushes have been skipping these members, and can go on once the gap is closed.
	defer g.resubscribe(gap)
	began := time.Now()
	delivered, err := g.catchUp(peers[0], gap)
	for err == nil && delivered > longReplay {
		delivered, err = g.catchUp(peers[0], nil)
	}
	if err != nil {
		g.noteFailedReplay(peers[0], began, err)
		return false, err
	}
	if g.worthSearching(gap, records) {
		if err := g.searchLogs(gap, records); err != nil {
			return false, err
		}
	}
	return g.Replica.Clock().CoversAll(gap), g.ctx.Err()
}

// noteFailedReplay also renews the failures that counted when this replay began. A call
// can hang for longer than they are remembered, and two such peers would take turns.
func (g *Gossip) noteFailedReplay(peer causal.MemberID, began time.Time, err error) {
	if errors.Is(err, refusedBusy) {
		return
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	for _, l := range g.links {
		if l.peer == peer || g.askedLast(l, began) {
			l.replayFailed = time.Now()
		}
	}
}

func (g *Gossip) askedLast(l *link, at time.Time) bool {
	return at.Sub(l.replayFailed) < failedRounds*g.Round
}

func (g *Gossip) resubscribe(gap causal.Clock) {
	g.mu.Lock()
	defer g.mu.Unlock()
	members := maps.Keys(membersOf(gap))
	if g.state.joining {
		members = g.routes.Reachable
	}
	for _, l := range g.links {
		l.reconsider(members, true)
	}
}

func membersOf(c causal.Clock) map[causal.MemberID]bool {
	members := map[causal.MemberID]bool{}
	for origin := range c {
		members[origin.Member()] = true
	}
	return members
}

func (g *Gossip) showProgress(kind string, peer causal.MemberID, done, total uint64) {
	name := g.name(peer)
	g.mu.Lock()
	defer g.mu.Unlock()
	g.state.catchUp = &CatchUp{Kind: kind, Peer: name, Done: done, Total: max(done, total)}
}
