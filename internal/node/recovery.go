package node

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync/atomic"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/replica"
	"depotledger.example/depot/internal/replication/nodestate"
	"depotledger.example/depot/internal/replication/stability"
	"depotledger.example/depot/internal/storage/disk"
	"depotledger.example/depot/internal/storage/wal"
)

// recoveryRounds is the pause before a pass is made again.
const recoveryRounds = 10

// An editRecovery is the putting back of own edits from logs that were set aside.
type editRecovery struct {
	unfinished atomic.Bool
	urgent     atomic.Bool  // the node does not answer yet
	kept       atomic.Int64 // files that have been read, and may hold or have held the only copy of something
	held       causal.Clock // the last own edits that the logs are known to have held; it never changes
	// others is the last edits of other members that can be read in the logs. It is nil until a pass has read them to their ends.
	others atomic.Pointer[causal.Clock]
	// undelivered is what a later pass may yet put back, for the members that wait to answer (R16).
	undelivered atomic.Pointer[stability.Undelivered]
	// putBack is the last edits that the passes have delivered. It has each before undelivered ceases to.
	putBack atomic.Pointer[causal.Clock]

	// The rest belongs to the goroutine of Node.keep.
	logs        []wal.Quarantined // until no pass is left to make
	acceptStale bool
	begun       bool // a pass has ended
	pause       int  // rounds until the next pass, unless the node has caught up since the last
	caughtUp    bool // as of the last pass
	remains     []*wal.Remains
	noted       bool // the node state says which of their edits are back
}

func (s *editRecovery) begin(r *replica.Replica, acceptStale bool) {
	s.logs, s.acceptStale, s.held = r.Quarantined().Logs, acceptStale, r.Quarantined().Own
	s.unfinished.Store(len(s.logs) > 0)
	s.urgent.Store(len(s.logs) > 0)
	s.undelivered.Store(&stability.Undelivered{Edits: r.Quarantined().All})
	if len(s.logs) == 0 {
		s.others.Store(&causal.Clock{})
	}
}

func (s *editRecovery) setAside() (_ stability.Undelivered, putBack causal.Clock) {
	return *s.undelivered.Load(), *cmp.Or(s.putBack.Load(), &causal.Clock{})
}

// unblocked reports whether an edit has come that the last pass lacked for another member's.
func (s *editRecovery) unblocked(r *replica.Replica) bool {
	awaits := s.undelivered.Load().Awaits
	return len(awaits) > 0 && len(delivered(r).Lacking(awaits)) < len(awaits)
}

// noteLogHeld remembers all that the disk had, if a log that has just been set aside says so exactly (R16).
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

// recoverOwnEdits delivers the edits of the logs that were set aside, each as itself or not at all. The node answers only
// after a pass that it has made when caught up. Another is made whenever an edit has come that the last one lacked.
func (n *Node) recoverOwnEdits(ctx context.Context, current *incarnation) {
	s := &current.editRecovery
	defer s.notePutBack(ctx, &n.folder, current.replica)
	defer s.discard(ctx, current.replica)
	if len(s.logs) == 0 || n.folder.nodeState.Get().Refill {
		return
	}
	s.pause--
	caughtUp := current.gossip.Ready()
	pass := recoveryPass{ctx: ctx, replica: current.replica, logs: s.logs, self: n.Self().ID}
	wanted := !s.begun || caughtUp || s.unblocked(current.replica)
	if !wanted || s.pause > 0 && caughtUp == s.caughtUp {
		return
	}
	remains, err := pass.run()
	_, before := s.setAside()
	pass.delivered.Join(before)
	pass.delivered.Meet(current.replica.Clock())
	s.putBack.Store(new(pass.delivered))
	if passing(err) || ctx.Err() != nil {
		return // next round
	}
	if remains != nil {
		s.others.Store(new(pass.others))
		s.undelivered.Store(&stability.Undelivered{Edits: pass.left, Awaits: pass.awaits})
	}
	if err = errors.Join(err, pass.refused); err != nil {
		n.opts.Logger.Error("some recovered edits are not put back, and will be tried again", "error", err)
	}
	s.begun, s.caughtUp, s.pause = true, caughtUp, recoveryRounds
	s.unfinished.Store(err != nil || pass.blocked)
	// What cannot be delivered is as good as unreadable, and is not waited for.
	s.urgent.Store(s.urgent.Load() && !(caughtUp && (remains != nil || s.acceptStale)))
	if !s.urgent.Load() { // it answers without the rest, and so may the others
		s.undelivered.Store(&stability.Undelivered{})
	}
	if caughtUp && !s.unfinished.Load() {
		s.logs, s.remains = nil, remains
	}
}

// notePutBack remembers which edits are back from the logs that stay, for a rebuilding of the retired origins (R17).
// The store must have those first, since the log in use may be set aside too.
func (s *editRecovery) notePutBack(ctx context.Context, f *folder, r *replica.Replica) {
	if len(s.remains) == 0 || s.noted {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, f.opts.GossipInterval) // each round tries again
	defer cancel()
	carriers, err := r.Origins().PutBack()
	if s.noted = err == nil && (f.nodeState.Get().LogsPutBack.CoversAll(carriers) || r.Damage().Save(ctx) == nil); s.noted {
		carriers.Join(f.nodeState.Get().LogsPutBack)
		f.nodeState.Change(func(s *nodestate.State) { s.LogsPutBack = carriers })
	}
}

// unsent counts the own edits that no other member is known to hold, with those that are still to be put back.
func (s *editRecovery) unsent(r *replica.Replica, delivered stability.Unsent) uint64 {
	if !s.unfinished.Load() {
		return delivered.Edits
	}
	own := r.Clock().OfMember(r.Origin().Member())
	own.Join(r.Origins().With(own).Lacking(s.held))
	return delivered.Held.Lacks(own)
}

// othersOutside counts the edits of other members that the logs hold and the replica lacks. Logs that are yet to be read count as one.
func (s *editRecovery) othersOutside(r *replica.Replica) uint64 {
	others := s.others.Load()
	if others == nil {
		return 1
	}
	clock := r.Clock()
	return clock.Lacks(r.Origins().With(clock).Lacking(*others))
}

// passing reports whether an error says only that the replica takes no edits just now.
func passing(err error) bool {
	return errors.Is(err, replica.ErrStaging) || errors.Is(err, replica.ErrDiskFull) || errors.Is(err, replica.ErrOverloaded) || errors.Is(err, disk.ErrReadsFail)
}

// discard removes the files whose edits are all in the replica. One with edits that cannot be read stays until
// they come from a peer, or an operator removes it. And as with the log in use, all stay while the store has
// a hole, or is the only other place that has some of their edits (R14).
func (s *editRecovery) discard(ctx context.Context, r *replica.Replica) {
	if len(s.remains) == 0 {
		return
	}
	clock, err := r.DurableClock(ctx)
	if err != nil {
		return
	}
	kept, here, spare := 0, r.Origins().With(clock), len(r.Damage().Ranges()) > 0 || r.Unsent().Among(s.held)
	s.remains = slices.DeleteFunc(s.remains, func(log *wal.Remains) bool {
		if kept += log.Needed(here); spare {
			return false
		}
		left, err := log.Discard(here)
		return left == 0 && err == nil
	})
	s.kept.Store(int64(kept))
}

// A recoveryPass is one pass over the quarantined logs.
type recoveryPass struct {
	ctx     context.Context
	replica *replica.Replica
	logs    []wal.Quarantined
	self    causal.MemberID
	blocked bool         // it has left some own edit for a later pass
	refused error        // why the replica would not take one
	others  causal.Clock // the last edits of other members that it has read
	// left is the last of those that it has left for a later pass, and awaits the first of each origin that they lack.
	left, awaits causal.Clock
	delivered    causal.Clock // the last edits of any member that it has handed to the replica

}

// run returns what is left of the logs, unless it could not read them to their ends.
func (s *recoveryPass) run() (all []*wal.Remains, _ error) {
	s.others, s.left, s.awaits, s.delivered = causal.Clock{}, causal.Clock{}, causal.Clock{}, causal.Clock{}
	for _, log := range s.logs {
		remains, err := log.Recover(s.putBack)
		if err != nil {
			return nil, err
		}
		all = append(all, remains)
	}
	return all, nil
}

// putBack delivers a batch if it can. One that follows a lost edit never can be.
func (s *recoveryPass) putBack(_ wal.Entry, b causal.Batch) error {
	if b.Retires() { // if it has not spread, it is simply made again (R17)
		return nil
	}
	if b.First.Origin.Member() != s.self {
		s.others.Raise(b.Last())
	}
	if !s.fits(b) {
		return nil
	}
	return s.deliver(b)
}

// fits reports whether a batch is to be put back now. If it is left for later, it notes what that lacks.
func (s *recoveryPass) fits(b causal.Batch) bool {
	var readiness causal.Readiness
	lacked := causal.Dot{Origin: b.First.Origin, Counter: b.First.Counter - 1}
	s.replica.Inspect(func(clock causal.Clock) {
		has := s.replica.Origins().With(clock)
		if readiness = has.Readiness(b); readiness == causal.Dependent {
			lacked, _ = has.Dependency(b)
		}
	})
	if readiness == causal.Duplicate || readiness == causal.Ready {
		return readiness == causal.Ready
	}
	s.left.Raise(b.Last())
	s.blocked = s.blocked || b.First.Origin.Member() == s.self
	s.awaits[lacked.Origin] = min(lacked.Counter, cmp.Or(s.awaits[lacked.Origin], lacked.Counter))
	return false
}

// deliver goes on past a batch that the replica refuses, so that it holds back no other.
func (s *recoveryPass) deliver(b causal.Batch) error {
	s.delivered.Raise(b.Last())
	_, err := s.replica.DeliverLocal(s.ctx, [][]byte{b.Append(nil)})
	if err == nil || passing(err) || s.ctx.Err() != nil || s.replica.Failure() != nil {
		return err
	}
	if b.First.Origin.Member() == s.self {
		s.refused = err
	}
	return nil
}
