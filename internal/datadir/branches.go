package datadir

import (
	"cmp"
	"context"
	"maps"
	"path/filepath"
	"slices"

	"golang.org/x/sync/errgroup"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/storage/wal"
)

const (
	// pollsMax is how many origins' keepers are asked at once.
	pollsMax = 8
	// checkRoundsMax bounds the pause between the checks of one log, which doubles.
	checkRoundsMax = 60
)

// Peers is what a Recovery needs of replication.
type Peers interface {
	// PollKeepers has the members that keep an origin's hashes, and hold the branch of
	// own, judge some earlier heads. pending says that a later call may learn more.
	PollKeepers(ctx context.Context, own causal.Head, heads []causal.Head) (findings []causal.Finding, pending bool)
	// NoteForkInLog is told of an origin of which a log holds another branch than the replica does.
	NoteForkInLog(causal.Origin)
}

// A branchCheck is how far a quarantined log has been compared with the replica's branches.
type branchCheck struct {
	open        []causal.Head    // the log's heads that are not settled
	read        bool             // open has been filled
	tried       bool             // an attempt has ended
	forked      bool             // one of them is of another branch, so the log stays
	verdicts    <-chan []verdict // of the attempt that is under way, or nil
	pause, wait int              // the rounds between attempts, and those that are left
}

func (c *branchCheck) settled() bool { return c.read && len(c.open) == 0 }

// A verdict is what one attempt has learnt of a head.
type verdict struct {
	head    causal.Head
	finding causal.Finding
	pending bool // a later attempt may learn more
}

// mayHoldBranch reports whether a log whose dots the replica covers must stay,
// since they may stand for other edits there. It is called once a round, and waits for no peer.
func (s *Recovery) mayHoldBranch(ctx context.Context, log *wal.Quarantined, peers Peers) bool {
	check := s.checks[log.Dir]
	if check == nil {
		check = &branchCheck{}
		s.checks[log.Dir] = check
	}
	if check.wait--; check.verdicts == nil && !check.forked && !check.settled() && check.wait <= 0 {
		check.pause = min(max(2*check.pause, 1), checkRoundsMax)
		check.wait = check.pause
		if !check.read {
			heads, err := lastHeads(ctx, log)
			if err != nil {
				return true // the next attempt reads it again
			}
			check.open, check.read = heads, true
		}
		check.verdicts = s.judge(ctx, check.open, peers)
	}
	select {
	case verdicts := <-check.verdicts:
		s.settle(check, verdicts, peers)
	default:
	}
	return !check.settled()
}

// Unjudged names the logs that stay only until a keeper of hashes has judged them.
func (s *Recovery) Unjudged() []string { return *s.unjudged.Load() }

func (s *Recovery) noteUnjudged(kept []*wal.Quarantined) {
	var names []string
	for _, log := range kept {
		if check := s.checks[log.Dir]; check != nil && check.tried && !check.forked && !check.settled() {
			names = append(names, filepath.Base(log.Dir))
		}
	}
	s.unjudged.Store(&names)
}

// settle reports each fork. It drops the heads that are confirmed, and those
// that no keeper can judge, unless their origin is known to have forked.
func (s *Recovery) settle(check *branchCheck, verdicts []verdict, peers Peers) {
	check.open, check.verdicts, check.tried = nil, nil, true
	for _, v := range verdicts {
		if v.finding == causal.Forked {
			check.forked = true
			peers.NoteForkInLog(v.head.Origin)
		}
		doubted := v.pending || slices.Contains(s.folder.nodeState.Get().Forked, v.head.Origin)
		if v.finding == causal.Forked || v.finding == causal.Unknown && doubted {
			check.open = append(check.open, v.head)
		}
	}
}

// judge compares heads of distinct origins with the replica's hashes, and has the keepers
// judge the rest in the background. The channel is sent all the verdicts, once.
func (s *Recovery) judge(ctx context.Context, heads []causal.Head, peers Peers) <-chan []verdict {
	local := s.replica.Salvager().Judge(heads)
	verdicts, done := make([]verdict, len(heads)), make(chan []verdict, 1)
	var polls []func() error
	for i, head := range heads {
		if verdicts[i] = (verdict{head: head, finding: local[head]}); local[head] != causal.Unknown {
			continue
		}
		own := s.replica.Salvager().Head(head.Origin)
		polls = append(polls, func() error {
			findings, pending := peers.PollKeepers(ctx, own, []causal.Head{head})
			verdicts[i] = verdict{head, findings[0], pending}
			return nil
		})
	}
	if len(polls) == 0 {
		done <- verdicts
		return done
	}
	go func() {
		var calls errgroup.Group
		calls.SetLimit(pollsMax)
		for _, poll := range polls {
			calls.Go(poll)
		}
		_ = calls.Wait() // a call that fails leaves its head pending
		done <- verdicts
	}()
	return done
}

// lastHeads returns the head of each origin's last batch that can be read in a log.
func lastHeads(ctx context.Context, log *wal.Quarantined) ([]causal.Head, error) {
	last := map[causal.Origin]causal.Head{}
	for e, err := range log.Entries() {
		if err = cmp.Or(err, ctx.Err()); err != nil {
			return nil, err
		} else if origin := e.First.Origin; e.Last().Counter > last[origin].Counter {
			last[origin] = causal.Head{Dot: e.Last(), Digest: causal.HashOf(e.Batch)}
		}
	}
	return slices.Collect(maps.Values(last)), nil
}
