package node

import (
	"context"
	"errors"
	"fmt"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/replica"
	"depotledger.example/depot/internal/replication/nodestate"
	"depotledger.example/depot/internal/replication/stability"
	"depotledger.example/depot/internal/storage/disk"
	"depotledger.example/depot/internal/storage/vfs"
)

const (
	// fullRounds is how long a disk must have been full before a shadow is made, since each may cost a stretch of copies.
	fullRounds = 3
	// listenRounds is how long a shadow must have had a link before it makes copies, so that its neighbours have told of any fork.
	listenRounds = 3
	// unlinkedRounds is how long a shadow waits for a link, if the disk could answer reads meanwhile.
	unlinkedRounds = 10
	// shadowMemoryMin is below what a shadow does not halve the budget, since the largest batch must fit. Any process is allowed four times that.
	shadowMemoryMin = 64 << 20
	// doublingsMax keeps the pauses between shadows under a quarter of an hour.
	doublingsMax = 8
)

// A shadow is the data folder with its changes kept in memory. It is for own edits that can leave only once a log has been
// set aside, or they have been recovered, or a branch has been renamed, on a disk that takes no writes. That is done in the
// shadow, whose replica is then opened read-only. It answers nothing and vouches for nothing, since the disk stays as it was.
type shadow struct {
	n           *Node
	folder      folder
	full        bool  // the disk only lacks room
	roomWanted  int64 // is more than this
	holds       edits // are the disk's own replica's, if that can be opened
	answered    bool  // that replica did
	acceptStale bool  // for the disk's next incarnation
	// sent is nil, unless the work has outgrown the memory. The store is then left out, and the own
	// edits in the logs go as copies, as many at a time as fit. It has those that have gone.
	sent                 causal.Clock
	cut                  bool // the last pass did not put back them all
	waits                bool // to make copies, until it has listened
	hearsay              replica.Hearsay
	rounds, linkedRounds int
	linkedAt             int // the last of the rounds that had a link
}

// shadowing is what a node remembers from one shadow to the next. It belongs to the goroutine of Node.keep.
type shadowing struct {
	heldFor, clearFor int   // rounds for which own edits have been held back for room, and have not
	left              int   // shadows, since all was last clear for long
	handedOver        edits // as of the last shadow that sent them all
	renameRoom        int64 // replica.Options.RenameRoom
}

// edits counts the own ones in a replica, and in the logs that it has set aside.
type edits struct{ delivered, quarantined uint64 }

func ownEdits(r *replica.Replica) edits {
	return edits{r.Clock().OfMember(r.Origin().Member()).Total() + 1, r.Quarantined().Own.Total()} // never the zero value
}

// pause returns some rounds, doubled for each shadow that has lately been left, so that no disk makes a member go to and fro.
func (s *shadowing) pause(rounds int) int { return rounds << min(s.left, doublingsMax) }

// needed reports whether own edits are held back by a write that the disk will not take. It is asked each round.
func (s *shadowing) needed(n *Node, current *incarnation) bool {
	r, fork := current.replica, current.replica.Branches().Postponed()
	recovers := current.editRecovery.urgent.Load() && current.editRecovery.unfinished.Load()
	if failure := r.Failure(); reopens(failure) { // which this round's recovery may have met
		return false
	} else if errors.Is(failure, replica.ErrDiskFailed) {
		return recovers || fork != nil || r.Origins().Unusable() // without which it makes no link
	}
	// Recovery waits for a refill, which may not fit. And under a forked origin's dots, peers may have reported the other life's edits.
	recovers = recovers && (r.Volume().Full() || current.gossip.View().NoRoom != nil)
	renames := fork != nil && r.Volume().Room() <= s.renameRoom && (fork.Origin.Member() == n.Self().ID || current.gossip.View().Unsent.Edits > 0)
	if recovers || renames {
		s.heldFor, s.clearFor = s.heldFor+1, 0
		return s.heldFor >= s.pause(fullRounds) && s.handedOver != ownEdits(r)
	}
	if s.heldFor, s.clearFor = 0, s.clearFor+1; s.clearFor == fullRounds<<doublingsMax {
		s.left = 0
	}
	return false
}

// enterShadow ends an incarnation on the disk, and begins one in a shadow.
func enterShadow(n *Node, old *incarnation) error {
	r := old.replica
	s := &shadow{n: n, full: r.Failure() == nil, roomWanted: 2 * r.Volume().Room(), holds: ownEdits(r), answered: old.ready()}
	n.shadowing.heldFor = 0
	_ = old.close() // its disk has failed, or is full
	return s.begin()
}

// begin drops all that was in memory, and starts an incarnation.
func (s *shadow) begin() error {
	n, opts, state := s.n, s.n.opts, s.n.folder.nodeState.Get()
	if s.sent == nil {
		n.opts.Logger.Error("the disk takes no writes, so this member mends its data in memory, only to send its edits to the others")
	} else {
		state.Stale, state.Used, state.Refill, state.Clear = nodestate.Damaged, false, true, replicaFolders(true)
	}
	if s.folder.opts != nil { // the closed incarnation would keep it until the next is open
		_ = s.folder.opts.FS.RemoveAll(opts.Dir)
	}
	opts.Memory = max(opts.Memory/2, min(opts.Memory, shadowMemoryMin)) // for its files, and as much for its replica
	opts.FS = vfs.Overlay(opts.FS, opts.Memory)
	s.folder = folder{opts: &opts, nodeState: nodestate.New(opts.FS, opts.Dir, state), hearsay: &s.hearsay, originsLost: n.folder.originsLost}
	return s.orWithoutStore(s.open())
}

// orWithoutStore begins again after an error, unless that would end the same way.
func (s *shadow) orWithoutStore(err error) error {
	if err == nil || s.sent != nil || errors.Is(err, disk.ErrReadsFail) || errors.Is(err, errListen) {
		return err
	}
	s.n.opts.Logger.Warn("cannot mend the store in memory, so only this member's edits in its log are sent", "error", err)
	s.sent = causal.Clock{}
	return s.begin()
}

// open puts back the own edits, and then starts an incarnation that only sends.
func (s *shadow) open() error {
	current := &incarnation{readOnly: true, shadow: s}
	if err := s.recoverEdits(&current.editRecovery); err != nil {
		return err
	}
	opts := s.n.replicaOptions(&s.folder)
	opts.ReadOnly, opts.AwaitsRoom, opts.OnFailure = true, s.full, func(error) {} // it has stopped from the start
	var err error
	if current.replica, err = replica.Open(opts); err != nil {
		return err
	}
	return startIncarnation(s.n, current, false)
}

// recoverEdits does not wait for originals, since none can come from a peer. What it has put back before any error is still sent.
func (s *shadow) recoverEdits(outcome *editRecovery) error {
	r, err := s.n.openReplica(&s.folder)
	if err != nil {
		return err
	}
	defer r.Close()
	s.folder.noteProvenance(r)
	s.folder.markUsed(r)
	pass := recoveryPass{ctx: context.Background(), replica: r, logs: r.Quarantined().Logs, self: s.n.Self().ID, remake: s.linkedRounds >= listenRounds, sent: s.sent}
	pass.salvage = r.NewSalvage(pass.eachOwn, true)
	asked := s.hearsay.Questions()
	if err := pass.salvage.Heed(); err != nil {
		return err
	} else if s.hearsay.Questions() > asked { // so it listens again
		pass.remake, s.linkedRounds = false, 0
	}
	remains, err := pass.run()
	_, unsynced := r.DurableClock(pass.ctx)
	if err = errors.Join(err, unsynced); errors.Is(err, disk.ErrReadsFail) {
		return err
	}
	s.cut, s.waits, outcome.held = err != nil, pass.blocked && !pass.remake, r.Quarantined().Own
	outcome.unfinished.Store(s.cut || pass.blocked || pass.refused != nil)
	if outcome.undelivered.Store(&stability.Undelivered{Edits: r.Quarantined().All}); remains != nil {
		outcome.undelivered.Store(pass.undelivered())
	}
	for _, log := range remains {
		had := delivered(r)
		had.Clock.Join(s.sent)
		outcome.kept.Add(int64(log.Needed(had)))
	}
	return nil
}

// tend is a round's work. It goes back to the disk once that has room, or can answer reads and has nothing left to send, or nobody to send it to.
func (s *shadow) tend(ctx context.Context, current *incarnation) error {
	n, r := s.n, current.replica
	if current.closed.Load() { // and what was to follow has failed
		return n.open(s.acceptStale)
	}
	view, fork, copied := current.gossip.View(), r.Branches().Postponed(), r.Branches().Copied()
	allSent := view.Unsent.Edits == 0 && !s.waits
	if view.Links > 0 {
		s.linkedRounds, s.linkedAt = s.linkedRounds+1, s.rounds
	}
	switch s.rounds++; {
	case s.full && s.rounds >= n.shadowing.pause(1) && n.folder.hasRoom(ctx, s.roomWanted):
	case s.full && s.answered && s.rounds-s.linkedAt > n.shadowing.pause(unlinkedRounds): // the next meeting will find the fork again
	case fork != nil && (s.sent == nil || fork.Carries()):
		noteRenaming(n, current, *fork)
		_ = current.close() // it has written nothing
		if err := replica.Rename(n.replicaOptions(&s.folder), *fork); err != nil {
			return s.orWithoutStore(fmt.Errorf("rename a branch: %w", err))
		}
		return s.orWithoutStore(s.open())
	case s.waits && s.linkedRounds >= listenRounds:
		_ = current.close()
		return s.orWithoutStore(s.open())
	case allSent && s.cut && (s.sent == nil || !s.sent.CoversAll(copied)):
		_ = current.close()
		copied.Join(s.sent)
		copied.Join(r.Clock())
		s.sent = copied
		return s.begin()
	case allSent && s.full && s.holds != (edits{}) && view.Links > 0:
		n.shadowing.handedOver = s.holds
	default:
		return nil
	}
	n.shadowing.left++
	_ = current.close()
	return n.open(s.acceptStale)
}

// hasRoom reports whether the disk takes writes again. It may have bytes to spare, and no inode or quota.
func (f *folder) hasRoom(ctx context.Context, wanted int64) bool {
	if disk.NewVolume(ctx, f.opts.FS, f.opts.Dir).Room() <= wanted {
		return false
	}
	f.nodeState.Change(func(*nodestate.State) {})
	return f.nodeState.Save() == nil
}
