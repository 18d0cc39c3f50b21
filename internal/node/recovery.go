package node

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/replica"
	"depotledger.example/depot/internal/replication/nodestate"
	"depotledger.example/depot/internal/storage/envelope"
	"depotledger.example/depot/internal/storage/wal"
)

// recoveryRounds is how long a node puts off answering, so as to show all its own edits from the start.
const recoveryRounds = 10

// An editRecovery is the putting back of own edits from logs that were set aside.
type editRecovery struct {
	unfinished atomic.Bool
	urgent     atomic.Bool  // the node does not answer yet
	kept       atomic.Int64 // files that have been read, and may still hold the only copy of something

	// The rest belongs to the goroutine of Node.keep.
	roundsLeft int            // of being urgent
	blocked    []causal.Batch // each incarnation's first that the last pass left
	failed     bool
	remains    []*wal.Remains
}

func (s *editRecovery) begin(stale bool) {
	s.unfinished.Store(true)
	s.urgent.Store(true)
	if stale { // any other start answers at once
		s.roundsLeft = recoveryRounds
	}
}

// noteDeclared remembers, apart from the store, how many members there have been.
func (n *Node) noteDeclared(current *incarnation) {
	if declared := current.gossip.Declared(); declared > n.folder.nodeState.Get().Declared {
		n.folder.nodeState.Change(func(s *nodestate.State) { s.Declared = declared })
	}
}

// recoverOwnEdits restores the own edits that no peer had. It reads the logs
// again only when something that held an edit back has changed.
func (n *Node) recoverOwnEdits(ctx context.Context, current *incarnation) {
	s := &current.editRecovery
	defer n.discardRecovered(ctx, current)
	if !s.unfinished.Load() || s.failed {
		return
	}
	// An original that has spread may have been deleted since, and its copy would be shown until the delete came.
	pass := recoveryPass{ctx: ctx, replica: current.replica, self: n.Self().ID, remake: current.gossip.NoneHoldOwn(n.folder.nodeState.Get().Declared)}
	if s.blocked == nil || pass.remake || slices.ContainsFunc(s.blocked, pass.fits) {
		err := n.readQuarantined(&pass)
		if errors.Is(err, replica.ErrStaging) || errors.Is(err, replica.ErrDiskFull) || ctx.Err() != nil {
			return // next round
		} else if s.failed = err != nil; s.failed {
			n.opts.Logger.Error("some recovered edits are not put back, and will be tried again at the next start", "error", err)
		}
		s.blocked, s.remains = pass.blocked, pass.remains
		s.unfinished.Store(s.failed || s.blocked != nil)
	}
	s.roundsLeft--
	s.urgent.Store(s.roundsLeft > 0 && s.blocked != nil && !s.failed)
}

// readQuarantined makes one pass over the logs.
func (n *Node) readQuarantined(s *recoveryPass) error {
	for _, name := range n.folder.quarantined(quarantinedLogPrefix) {
		remains, err := wal.RecoverBatches(n.opts.FS, n.folder.path(name), s.self, s.putBack)
		if err != nil {
			return err
		}
		if s.blocked == nil {
			s.remains = append(s.remains, remains)
		}
	}
	return nil
}

// discardRecovered removes the files whose edits are all in the replica. One with edits that
// cannot be read stays until they come from a peer, or an operator removes it.
func (n *Node) discardRecovered(ctx context.Context, current *incarnation) {
	s := &current.editRecovery
	if len(s.remains) == 0 {
		return
	}
	clock, err := current.replica.DurableClock(ctx)
	if err != nil {
		return
	}
	kept := 0
	s.remains = slices.DeleteFunc(s.remains, func(r *wal.Remains) bool {
		left, err := r.Discard(clock)
		kept += left
		return left == 0 && err == nil
	})
	s.kept.Store(int64(kept))
}

// A recoveryPass is one pass over the quarantined logs.
type recoveryPass struct {
	ctx     context.Context
	replica *replica.Replica
	self    causal.MemberID
	remake  bool
	blocked []causal.Batch
	remains []*wal.Remains // of the logs that it has finished with

	// The stretch of copies being made.
	nextCopy, nextOriginal causal.Dot
}

func (s *recoveryPass) covers(d causal.Dot) (covered bool) {
	s.replica.Inspect(func(clock causal.Clock) { covered = s.replica.Origins().With(clock).Delivered(d) })
	return covered
}

func (s *recoveryPass) readiness(b causal.Batch) (readiness causal.Readiness) {
	s.replica.Inspect(func(clock causal.Clock) { readiness = s.replica.Origins().With(clock).Readiness(b) })
	return readiness
}

// fits reports whether a batch need wait no longer.
func (s *recoveryPass) fits(b causal.Batch) bool {
	readiness := s.readiness(b)
	return readiness == causal.Ready || readiness == causal.Duplicate
}

// putBack delivers a batch as itself if it can. One that follows a lost edit
// never can be (R2), so a copy is delivered in its place (R12).
// Another member's is delivered only as itself, in case its own disk has gone too.
func (s *recoveryPass) putBack(b causal.Batch) error {
	if b.Retires() { // if it has not spread, it is simply made again (R17)
		return nil
	}
	if b.First.Origin.Member() != s.self {
		if s.readiness(b) != causal.Ready {
			return nil
		}
		return s.deliver(b)
	}
	if has, err := s.replica.Has(s.ctx, b.Original(0)); has || err != nil {
		return err
	}
	remake := s.remake
	if remake && !s.covers(b.Needs) { // the dictionary's edit may be lost for good (R18)
		var err error
		if b.Needs, err = s.replica.Dictionaries().Supply(s.ctx, b); errors.Is(err, envelope.ErrUndecodable) {
			remake = false
		} else if err != nil {
			return err
		}
	}
	switch readiness := s.readiness(b); {
	case readiness != causal.Ready && !remake:
		if !slices.ContainsFunc(s.blocked, func(first causal.Batch) bool { return first.First.Origin == b.First.Origin }) {
			s.blocked = append(s.blocked, b)
		}
		return nil
	case readiness == causal.Early:
		b = s.copyOf(b)
	}
	for _, e := range b.Edits {
		for i, p := range e.Replaces {
			e.Replaces[i].Unseen = p.Unseen || !s.covers(p.Dot) // it may be lost for good, so nobody may wait for it (R4)
		}
	}
	return s.deliver(b)
}

func (s *recoveryPass) deliver(b causal.Batch) error {
	_, err := s.replica.Deliver(s.ctx, [][]byte{b.Append(nil)})
	return err
}

// copyOf returns the copy of a batch, which may itself be one. Each unbroken
// stretch of copies has an origin of its own, which no other pass takes up (R1).
func (s *recoveryPass) copyOf(b causal.Batch) causal.Batch {
	if b.Original(0) != s.nextOriginal {
		s.nextCopy = causal.Dot{Origin: replica.DrawOrigin(b.First.Origin.Member()), Counter: 1}
	}
	b.First, b.Of = s.nextCopy, b.Original(0)
	s.nextCopy, s.nextOriginal = b.Dot(len(b.Edits)), b.Original(len(b.Edits))
	return b
}
