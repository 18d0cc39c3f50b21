package node

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"path/filepath"
	"slices"
	"sync/atomic"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/replica"
	"depotledger.example/depot/internal/replication/nodestate"
	"depotledger.example/depot/internal/replication/stability"
	"depotledger.example/depot/internal/storage/disk"
	"depotledger.example/depot/internal/storage/wal"
)

const (
	// recoveryRounds is the pause before a pass is made again though nothing has come, since a sector may recover.
	recoveryRounds = 10
	// recoveryRoundsMax bounds that pause as it doubles.
	recoveryRoundsMax = 4000
)

// An editRecovery puts back the edits of the logs that were set aside, each as itself or not at all.
//
// An edit that follows a lost one waits, since the lost one may yet come from a peer. The node answers only after
// a pass that it has made when caught up. What that pass leaves stays in its folder, for `depot salvage`.
type editRecovery struct {
	// urgent says that the node does not answer yet.
	urgent atomic.Bool
	// kept has the logs whose folders are still there.
	kept atomic.Pointer[[]*wal.Quarantined]
	// left is what the last pass could read and not deliver. It is nil until one has read the logs to their ends.
	left atomic.Pointer[stability.Undelivered]
	// putBack is the last edits that the passes have delivered. It has each before left ceases to.
	putBack atomic.Pointer[causal.Clock]

	// The rest belongs to the goroutine of Node.keep.
	acceptStale bool
	pause, wait int  // the rounds between such passes, and those that are left
	failed      bool // the last pass did
}

func (s *editRecovery) begin(r *replica.Replica, acceptStale bool) {
	logs := r.Quarantined().Logs
	s.acceptStale = acceptStale
	s.kept.Store(&logs)
	s.putBack.Store(&causal.Clock{})
	if s.urgent.Store(len(logs) > 0); len(logs) == 0 {
		s.left.Store(&stability.Undelivered{})
	}
}

// undelivered returns what a later pass may yet put back, for the members that wait to answer, and what the passes have.
// Once this member answers without the rest, so may the others.
func (s *editRecovery) undelivered(r *replica.Replica) (undelivered stability.Undelivered, putBack causal.Clock) {
	if s.urgent.Load() {
		undelivered = *cmp.Or(s.left.Load(), &stability.Undelivered{Edits: r.Quarantined().All})
	}
	return undelivered, *s.putBack.Load()
}

// outside returns the last edits that the logs may be able to give, and that the replica lacks.
func (s *editRecovery) outside(r *replica.Replica) causal.Clock {
	if left := s.left.Load(); left != nil && len(*s.kept.Load()) > 0 {
		return delivered(r).Lacking(left.Edits)
	} else if left != nil {
		return nil
	}
	return delivered(r).Lacking(r.Quarantined().All)
}

// unfinished reports whether some own edits may be only in a log that was set aside.
func (s *editRecovery) unfinished(r *replica.Replica) bool {
	return s.left.Load() == nil || len(s.outside(r).OfMember(r.Origin().Member())) > 0
}

// unsent counts the own edits that no other member is known to hold, with those that are only in the logs.
func (s *editRecovery) unsent(r *replica.Replica, unsent stability.Unsent) uint64 {
	self := r.Origin().Member()
	own := r.Clock().OfMember(self)
	own.Join(s.outside(r).OfMember(self))
	return max(unsent.Edits, unsent.Held.Lacks(own))
}

// othersOutside counts the edits of other members that the logs hold and the replica lacks.
func (s *editRecovery) othersOutside(r *replica.Replica) uint64 {
	outside, clock := s.outside(r), r.Clock()
	return clock.Lacks(outside) - clock.Lacks(outside.OfMember(r.Origin().Member()))
}

// stranded returns the folders that have, or may have had, edits which the replica is answering without.
// It also counts the own ones among those, readable or not.
func (s *editRecovery) stranded(r *replica.Replica) (folders []string, own uint64) {
	if s.urgent.Load() {
		return nil, 0
	}
	had, lacking := delivered(r), causal.Clock{}
	for _, log := range *s.kept.Load() {
		if beyond := had.Lacking(log.Last); len(beyond) > 0 || log.EndUnknown {
			folders = append(folders, filepath.Base(log.Dir))
			lacking.Join(beyond)
		}
	}
	for origin, last := range lacking.OfMember(r.Origin().Member()) {
		own += last - had.Last(origin)
	}
	return folders, own
}

// noteLogHeld remembers all that the disk had, if a log that has just been set aside says so exactly.
// The member then need not hear from every other before it answers.
func (f *folder) noteLogHeld(r *replica.Replica) error {
	logs := r.Quarantined().Logs
	if state := f.nodeState.Get(); state.Used || state.Stale != nodestate.DamagedLog || len(logs) == 0 {
		return nil
	}
	held, err := logs[len(logs)-1].Held(r.Log().Head())
	if held != nil {
		held.Join(r.Clock())
		f.nodeState.Change(func(s *nodestate.State) { s.LogHeld = held })
	}
	return err
}

// noteLogHeads has peers judge the own edits that only the logs have. If those are of a second life, the replica
// would otherwise be refilled with the first life's under the same dots, and the logs be taken for delivered.
func (f *folder) noteLogHeads(r *replica.Replica) error {
	self, last := f.opts.Identity.Self().ID, map[causal.Origin]causal.Head{}
	skipped := r.Quarantined().All.Of(func(m causal.MemberID) bool { return m != self })
	skipped.Join(r.Clock())
	for _, log := range r.Quarantined().Logs {
		for e, err := range log.EntriesBeyond(r.Origins().With(skipped)) {
			if err != nil {
				return err
			} else if origin := e.First.Origin; origin.Member() == self && e.Last().Counter > last[origin].Counter {
				last[origin] = causal.Head{Dot: e.Last(), Digest: causal.HashOf(e.Batch)}
			}
		}
	}
	if len(last) > 0 {
		f.nodeState.Change(func(s *nodestate.State) { s.NoteUnchecked(slices.Collect(maps.Values(last))) })
	}
	return nil
}

// recoverEdits is a round's work on the logs that were set aside.
func (n *Node) recoverEdits(ctx context.Context, current *incarnation) {
	s, r := &current.editRecovery, current.replica
	if len(*s.kept.Load()) == 0 || n.folder.nodeState.Get().Refill {
		return
	}
	caughtUp, left := current.gossip.Ready(), s.left.Load()
	unblocked := left != nil && len(delivered(r).Lacking(left.Awaits)) < len(left.Awaits)
	wanted := left == nil || unblocked || caughtUp && s.urgent.Load()
	if s.wait--; wanted && !s.failed || s.wait <= 0 {
		err := s.pass(ctx, r)
		if passing(err) || ctx.Err() != nil {
			return // next round
		} else if forked, ok := errors.AsType[replica.ForkError](err); ok {
			s.failed = true
			current.gossip.NoteForkInLog(forked.Origin)
		} else if s.failed = err != nil; s.failed {
			n.opts.Logger.Error("cannot read a log that was set aside, and will try again", "error", err)
		}
		s.pause = min(max(2*s.pause, recoveryRounds), recoveryRoundsMax)
		s.wait = s.pause
		if caughtUp && (err == nil || s.acceptStale) {
			s.urgent.Store(false)
		}
	}
	if !s.urgent.Load() {
		s.discard(ctx, r)
	}
}

// survey is the one pass of a replica that takes no edits. It ends at the first batch that could be delivered. If there is
// none it learns what the rest wait for, and members that lack that too then need not wait for this disk to be mended.
func (s *editRecovery) survey(ctx context.Context, current *incarnation) {
	if s.left.Load() == nil && !s.failed && !current.withoutStore {
		s.failed = s.pass(ctx, current.replica) != nil
	}
}

// pass delivers every batch in the logs that can be.
func (s *editRecovery) pass(ctx context.Context, r *replica.Replica) error {
	left, putBack := stability.Undelivered{Edits: causal.Clock{}, Awaits: causal.Clock{}}, s.putBack.Load().Clone()
	defer func() { s.putBack.Store(&putBack) }()
	logs := slices.Clone(*s.kept.Load())
	for i, old := range logs {
		log, err := wal.OpenQuarantined(r.Volume(), old.Dir, r.Origin().Member()) // afresh, in case more can be read
		if err != nil {
			return err
		}
		log.Last.Join(old.Last)
		logs[i] = log
		for e, err := range log.EntriesBeyond(delivered(r)) {
			if err != nil {
				return err
			}
			lacks, taken, err := r.PutBack(ctx, e.Batch)
			switch {
			case err != nil:
				return err
			case taken:
				putBack.Raise(e.Last())
			default:
				if left.Edits.Raise(e.Last()); lacks.Counter > 0 {
					left.Awaits[lacks.Origin] = min(lacks.Counter, cmp.Or(left.Awaits[lacks.Origin], lacks.Counter))
				}
			}
		}
	}
	s.kept.Store(&logs)
	s.putBack.Store(&putBack)
	s.left.Store(&left)
	return nil
}

// passing reports whether an error says only that the replica takes no edits just now.
func passing(err error) bool {
	return errors.Is(err, replica.ErrStaging) || errors.Is(err, replica.ErrDiskFull) ||
		errors.Is(err, replica.ErrOverloaded) || errors.Is(err, disk.ErrReadsFail)
}

// discard removes each log whose edits are all in the replica. As with the log in use, it stays while the store
// has a hole, or is the only other place that has some of its own edits. It also forgets one that the operator has removed.
func (s *editRecovery) discard(ctx context.Context, r *replica.Replica) {
	clock, err := r.DurableClock(ctx)
	if err != nil {
		return
	}
	had, files := r.Origins().With(clock), r.Volume()
	kept := slices.DeleteFunc(slices.Clone(*s.kept.Load()), func(log *wal.Quarantined) bool {
		needed := len(had.Lacking(log.Last)) > 0 || log.EndUnknown || r.Unsent().Among(log.Last)
		return !disk.Exists(files, log.Dir) || !needed && disk.RemoveAll(files, log.Dir) == nil
	})
	s.kept.Store(&kept)
}
