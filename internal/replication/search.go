package replication

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"depotledger.example/depot/internal/causal"
)

const (
	// recordsPerCall is about how many records a pass reads in the time that
	// one more member can be asked for a replay.
	recordsPerCall = 40_000
	// passCallsMin is what a pass costs, in calls, however small the store.
	passCallsMin = 24
	// callsMin logs that lack a large gap show that all have rolled alike.
	callsMin = 3
	// callsAtOnce keeps a search of other logs to a few round trips.
	callsAtOnce = 12
	// For waveRounds after a state delta has landed, the logs around are known to
	// be short. Others are then tried only for a gap under a smallGapShare-th of the
	// store, and only if the author of most of it still holds that part.
	waveRounds, smallGapShare = 8, 100
)

// A search is a hunt through other members' logs for what the first one lacked.
// It saves a pass over a store only if it closes the whole gap.
type search struct {
	records, missed uint64 // when it began
	calls           int
}

func (s search) passCalls() int { return passCallsMin + int(s.records/recordsPerCall) }

// callsLeft says how many more calls are worth making, given the edits that are
// still missing. A search gets more on trust the more of a pass would be wasted,
// and earns the same share of a pass's cost as it has closed of the gap. Merely
// bringing something is not enough: after a long outage every author's log gives
// a few edits, and then one that waits for another's.
func (s search) callsLeft(missing uint64) int {
	if missing == 0 {
		return 0
	}
	pass := uint64(s.passCalls())
	trusted, earned := callsMin+s.records/s.missed, pass*(s.missed-missing)/s.missed
	return int(min(trusted+earned, pass)) - s.calls
}

// searchLogs asks the members who made the missing edits, then the other
// neighbours, and goes round again while that helps.
func (g *Gossip) searchLogs(gap causal.Clock, records uint64) error {
	missing := func() uint64 { return g.Replica.Clock().Lacks(gap) }
	s := search{records: records, missed: missing()}
	for before := s.missed + 1; missing() < before; {
		before = missing()
		authors, neighbours := g.otherLogs(gap.Beyond(g.Replica.Clock()), s.passCalls()-s.calls)
		for _, others := range [][]causal.MemberID{authors, neighbours} {
			for len(others) > 0 {
				n := min(len(others), callsAtOnce, s.callsLeft(missing()))
				if n <= 0 {
					return nil
				}
				if err := g.replayFromAll(others[:n], gap); err != nil {
					return err
				}
				s.calls, others = s.calls+n, others[n:]
			}
		}
	}
	return nil
}

// worthSearching reports false if a state delta has just landed, and another is likely to be needed anyway.
func (g *Gossip) worthSearching(gap causal.Clock, records uint64) bool {
	g.mu.Lock()
	inWave := time.Since(g.state.landedAt) < waveRounds*g.Round
	g.mu.Unlock()
	clock := g.Replica.Clock()
	if missed := clock.Lacks(gap); !inWave || missed == 0 || missed > records/smallGapShare {
		return !inWave
	}
	most := slices.MaxFunc(gap.Beyond(clock).Entries(), func(a, b causal.Dot) int {
		return cmp.Compare(a.Counter-clock[a.Origin], b.Counter-clock[b.Origin])
	})
	if authors, _ := g.otherLogs(causal.Clock{most.Origin: most.Counter}, 1); len(authors) > 0 {
		_, _ = g.catchUp(authors[0], gap) // the clock tells how it went
	}
	return g.Replica.Clock().Covers(most)
}

// replayFromAll asks several members at once, since most will have nothing. The
// only errors are refusals that say to try again later.
func (g *Gossip) replayFromAll(members []causal.MemberID, gap causal.Clock) error {
	var calls errgroup.Group
	for _, m := range members {
		calls.Go(func() error {
			if _, err := g.catchUp(m, gap); errors.Is(err, refusedResync) || errors.Is(err, refusedBusy) {
				return err
			}
			return nil
		})
	}
	return calls.Wait()
}

// otherLogs returns who may still hold the missing edits: their authors, unless
// there are more than calls, and the neighbours who have delivered some.
func (g *Gossip) otherLogs(missing causal.Clock, calls int) (authors, neighbours []causal.MemberID) {
	made := membersOf(missing)
	g.mu.Lock()
	defer g.mu.Unlock()
	for m := range made {
		if _, reachable := g.routes.To(m); reachable && m != g.self && len(made) <= calls && !g.tracker.View(m).Expired {
			authors = append(authors, m)
		}
	}
	for peer, l := range g.links {
		holdsSome := len(l.ahead.Of(func(m causal.MemberID) bool { return made[m] })) > 0
		if holdsSome && !l.quiet && !slices.Contains(authors, peer) && !g.tracker.View(peer).Expired {
			neighbours = append(neighbours, peer)
		}
	}
	return authors, neighbours
}
