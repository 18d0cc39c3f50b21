package datadir

import (
	"cmp"
	"context"
	"errors"
	"path/filepath"
	"slices"
	"sync/atomic"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/replica"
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

// A Recovery puts back the edits of the logs that were set aside, each as itself or not at all.
//
// An edit that follows a lost one waits, since the lost one may yet come from a peer. The node answers only after
// a pass that it has made when caught up. What that pass leaves stays in its folder, for `depot salvage`.
type Recovery struct {
	folder  *Folder
	replica *replica.Replica

	// urgent says that the node does not answer yet.
	urgent atomic.Bool
	// kept has the logs whose folders are still there.
	kept atomic.Pointer[[]*wal.Quarantined]
	// left is what the last pass could read and not deliver. It is nil until one has read the logs to their ends.
	left atomic.Pointer[stability.Undelivered]
	// putBack is the last edits that the passes have delivered. It has each before left ceases to.
	putBack atomic.Pointer[causal.Clock]
	// unjudged names the logs that stay only until a keeper of hashes has judged them.
	unjudged atomic.Pointer[[]string]

	// The rest belongs to the one caller of Step and Survey.
	withoutStore bool // the replica is read-only, and its store is too damaged to use
	acceptStale  bool
	pause, wait  int  // the rounds between such passes, and those that are left
	failed       bool // the last pass did

	checks map[string]*branchCheck // by the log's folder
}

func (f *Folder) newRecovery(r *replica.Replica, acceptStale bool) *Recovery {
	s := &Recovery{folder: f, replica: r, acceptStale: acceptStale, withoutStore: slices.Contains(f.without(), replica.StoreDir)}
	s.checks = map[string]*branchCheck{}
	logs := r.Quarantined().Logs
	s.kept.Store(&logs)
	s.putBack.Store(&causal.Clock{})
	s.unjudged.Store(new([]string))
	if s.urgent.Store(len(logs) > 0); len(logs) == 0 {
		s.left.Store(&stability.Undelivered{})
	}
	return s
}

// Urgent reports whether the member must not answer until more has been recovered.
func (s *Recovery) Urgent() bool { return s.urgent.Load() }

// delivered returns all that the replica has delivered.
func (s *Recovery) delivered() causal.Cover { return s.replica.Origins().With(s.replica.Clock()) }

// Undelivered returns what a later pass may yet put back, for the members that wait to answer, and what the passes have.
// Once this member answers without the rest, so may the others.
func (s *Recovery) Undelivered() (undelivered stability.Undelivered, putBack causal.Clock) {
	if s.urgent.Load() {
		undelivered = *cmp.Or(s.left.Load(), &stability.Undelivered{Edits: s.replica.Quarantined().All})
	}
	return undelivered, *s.putBack.Load()
}

// outside returns the last edits that the logs may be able to give, and that the replica lacks.
func (s *Recovery) outside() causal.Clock {
	if left := s.left.Load(); left != nil && len(*s.kept.Load()) > 0 {
		return s.delivered().Lacking(left.Edits)
	} else if left != nil {
		return nil
	}
	return s.delivered().Lacking(s.replica.Quarantined().All)
}

// Unfinished reports whether some own edits may be only in a log that was set aside.
func (s *Recovery) Unfinished() bool {
	return s.left.Load() == nil || len(s.outside().OfMember(s.replica.Origin().Member())) > 0
}

// Unsent counts the own edits that no other member is known to hold, with those that are only in the logs.
func (s *Recovery) Unsent(unsent stability.Unsent) uint64 {
	self := s.replica.Origin().Member()
	own := s.replica.Clock().OfMember(self)
	own.Join(s.outside().OfMember(self))
	return max(unsent.Edits, unsent.Held.Lacks(own))
}

// OthersOutside counts the edits of other members that the logs hold and the replica lacks.
func (s *Recovery) OthersOutside() uint64 {
	outside, clock := s.outside(), s.replica.Clock()
	return clock.Lacks(outside) - clock.Lacks(outside.OfMember(s.replica.Origin().Member()))
}

// Stranded returns the folders that have, or may have had, edits which the replica is answering without.
// It also counts the own ones among those, readable or not.
func (s *Recovery) Stranded() (folders []string, own uint64) {
	if s.urgent.Load() {
		return nil, 0
	}
	had, lacking := s.delivered(), causal.Clock{}
	for _, log := range *s.kept.Load() {
		if beyond := had.Lacking(log.Last); len(beyond) > 0 || log.EndUnknown {
			folders = append(folders, filepath.Base(log.Dir))
			lacking.Join(beyond)
		}
	}
	for origin, last := range lacking.OfMember(s.replica.Origin().Member()) {
		own += last - had.Last(origin)
	}
	return folders, own
}

// Step is a round's work on the logs that were set aside. caughtUp says that the replica has all that its peers can give.
func (s *Recovery) Step(ctx context.Context, caughtUp bool, peers Peers) {
	if len(*s.kept.Load()) == 0 || s.folder.nodeState.Get().Refill {
		return
	}
	left := s.left.Load()
	unblocked := left != nil && len(s.delivered().Lacking(left.Awaits)) < len(left.Awaits)
	wanted := left == nil || unblocked || caughtUp && s.urgent.Load()
	if s.wait--; wanted && !s.failed || s.wait <= 0 {
		err := s.pass(ctx)
		if passing(err) || ctx.Err() != nil {
			return // next round
		} else if forked, ok := errors.AsType[replica.ForkError](err); ok {
			s.failed = true
			peers.NoteForkInLog(forked.Origin)
		} else if s.failed = err != nil; s.failed {
			s.folder.opts.Logger.Error("cannot read a log that was set aside, and will try again", "error", err)
		}
		s.pause = min(max(2*s.pause, recoveryRounds), recoveryRoundsMax)
		s.wait = s.pause
		if caughtUp && (err == nil || s.acceptStale) {
			s.urgent.Store(false)
		}
	}
	if !s.urgent.Load() {
		s.discard(ctx, peers)
	}
}

// Survey is the one pass of a replica that takes no edits. It ends at the first batch that could be delivered. If there is
// none it learns what the rest wait for, and members that lack that too then need not wait for this disk to be mended.
func (s *Recovery) Survey(ctx context.Context) {
	if s.left.Load() == nil && !s.failed && !s.withoutStore {
		s.failed = s.pass(ctx) != nil
	}
}

// pass delivers every batch in the logs that can be.
func (s *Recovery) pass(ctx context.Context) error {
	left, putBack := stability.Undelivered{Edits: causal.Clock{}, Awaits: causal.Clock{}}, s.putBack.Load().Clone()
	defer func() { s.putBack.Store(&putBack) }()
	logs := slices.Clone(*s.kept.Load())
	for i, old := range logs {
		log, err := wal.OpenQuarantined(s.replica.Volume(), old.Dir, s.replica.Origin().Member()) // afresh, in case more can be read
		if err != nil {
			return err
		}
		log.Last.Join(old.Last)
		logs[i] = log
		for e, err := range log.EntriesBeyond(s.delivered()) {
			if err != nil {
				return err
			}
			lacks, taken, err := s.replica.PutBack(ctx, e.Batch)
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
// A clock cannot tell two branches of an origin apart, so the log's heads are judged first.
func (s *Recovery) discard(ctx context.Context, peers Peers) {
	clock, err := s.replica.DurableClock(ctx)
	if err != nil {
		return
	}
	had, files := s.replica.Origins().With(clock), s.replica.Volume()
	kept := slices.DeleteFunc(slices.Clone(*s.kept.Load()), func(log *wal.Quarantined) bool {
		needed := len(had.Lacking(log.Last)) > 0 || log.EndUnknown || s.replica.Unsent().Among(log.Last)
		return !disk.Exists(files, log.Dir) || !needed && !s.mayHoldBranch(ctx, log, peers) && disk.Discard(files, log.Dir) == nil
	})
	s.kept.Store(&kept)
	s.noteUnjudged(kept)
}
