package replication

import (
	"context"
	"slices"
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/replica"
)

// AwaitOthers returns once every other member has all that this one has now, and this one has all that they had by then.
// Meanwhile it calls waiting with those that it lacks. With inReach, it does without those that there is no route to.
// Calls take turns.
func (g *Gossip) AwaitOthers(ctx context.Context, inReach bool, waiting func([]causal.MemberID) error) error {
	if err := g.canvassing.LockContext(ctx); err != nil {
		return err
	}
	defer g.canvassing.Unlock()
	defer g.change(func() { g.tracker.Canvass(false) })
	sent := g.Replica.Clock()
	// The second poll opens only once all have those edits, so its reports have all that their authors did before then.
	for range 2 {
		g.change(func() { g.tracker.Canvass(true) })
		for g.toTell.Send(); ; {
			unstable := g.Replica.Origins().With(g.Replica.Watermark()).Lacking(sent)
			lacking := g.unheard(inReach, unstable)
			if len(lacking) == 0 {
				break
			} else if err := waiting(lacking); err != nil {
				return err
			}
			select {
			case <-time.After(g.Round / 2):
			case <-ctx.Done():
				return context.Cause(ctx)
			case <-g.ctx.Done():
				return replica.ErrClosed
			}
		}
	}
	return nil
}

// unheard returns the members that have not answered the poll, have edits that this one lacks, or lack some unstable ones.
func (g *Gossip) unheard(inReach bool, unstable causal.Clock) []causal.MemberID {
	g.mu.Lock()
	defer g.mu.Unlock()
	poll, reachable := g.tracker.Poll(g.rounds.clock), reach(g.core)
	excused := func(id causal.MemberID) bool { return inReach && !reachable(id) }
	unheard := slices.Concat(poll.Unheard, poll.Ahead, g.tracker.Lacking(unstable))
	slices.Sort(unheard)
	return slices.DeleteFunc(slices.Compact(unheard), excused)
}
