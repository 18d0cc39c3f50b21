package node

import (
	"errors"
	"fmt"
	"net"
	"slices"
	"sync/atomic"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/edge/parent"
	"depotledger.example/depot/internal/engine"
	"depotledger.example/depot/internal/lifecycle"
	"depotledger.example/depot/internal/replica"
	"depotledger.example/depot/internal/replication"
	"depotledger.example/depot/internal/replication/stability"
	"depotledger.example/depot/internal/replication/transport"
	"depotledger.example/depot/internal/roster"
	"depotledger.example/depot/internal/storage/disk"
	"depotledger.example/depot/internal/storage/store"
)

// An incarnation is a replica and its gossip, from opening to closing.
type incarnation struct {
	replica      *replica.Replica
	gossip       *replication.Gossip
	parent       *parent.Parent
	editRecovery editRecovery
	upkeep       upkeep
	trainer      *replica.Trainer // while this member is the one to train dictionaries
	stopped      causal.Dot       // the edit by which this member has said that it is leaving, if it has
	readOnly     bool
	withoutStore bool // it is read-only, and its store is too damaged to use
	closed       atomic.Bool
}

var errListen = errors.New("listen for peers (--peer-listen says where)")

// open starts an incarnation. If the disk refuses a write that this takes, it starts one that only sends.
// Only the first of a process accepts stale data: the operator has not been asked about what comes later.
func (n *Node) open(acceptStale bool) error {
	f := &n.folder
	acceptStale, f.acceptLater = acceptStale || f.acceptLater, false
	if f.full {
		f.readOnly, f.full, f.storeUnusable = false, false, false
	}
	err := openOnDisk(n, acceptStale)
	if f.readOnly || !f.refusesWrites(err) || !f.hasServed() {
		return err
	}
	f.readOnly, f.full = true, disk.NoSpace(err)
	f.opts.Logger.Error("the disk takes no writes, so this member starts only to send its edits to the others", "error", err)
	if err = openOnDisk(n, acceptStale); errors.Is(err, disk.ErrReadsFail) { // it is out altogether, which may pass
		f.readOnly = false
	}
	return err
}

func openOnDisk(n *Node, acceptStale bool) error {
	if n.folder.full { // the word is for the incarnation that can answer
		n.folder.acceptLater, acceptStale = acceptStale, false
	}
	r, err := n.openReplica(&n.folder)
	if err != nil {
		return err
	}
	if err := n.folder.noteLogHeads(r); err != nil {
		return errors.Join(fmt.Errorf("read a log that was set aside: %w", err), r.Close())
	}
	if !n.folder.readOnly {
		if err := n.folder.noteOpened(r, acceptStale); err != nil {
			return errors.Join(err, r.Close())
		}
	}
	current := &incarnation{replica: r, readOnly: n.folder.readOnly, withoutStore: slices.Contains(n.folder.without(), replica.StoreDir)}
	current.editRecovery.begin(r, acceptStale)
	return startIncarnation(n, current, acceptStale)
}

// startIncarnation gives one that has a replica its gossip, and makes it the node's.
func startIncarnation(n *Node, current *incarnation, acceptStale bool) error {
	r := current.replica
	ln, err := listen(n, r.Roster())
	if err != nil {
		return errors.Join(fmt.Errorf("%w: %w", errListen, err), r.Close())
	}
	current.parent = parent.New(edgeHost{n, current}, r, n.opts.Identity.Signer(), &n.budget)
	current.gossip = replication.Start(replication.Options{
		Replica: r, Endpoint: n.endpoint, NodeState: n.folder.nodeState, Counters: &n.counters, Logger: n.opts.Logger, Release: n.opts.Version,
		Round: n.opts.GossipInterval, Retention: n.opts.Retention, Linger: n.opts.Linger, Neighbours: n.opts.Neighbours, AcceptStale: acceptStale, NotResumed: n.opts.NotResumed,
		RepairRate: n.opts.RepairRate, Budget: &n.budget, Idle: n.opts.Idle, WallClock: n.opts.WallClock,
		NoGoodCopy:      current.upkeep.repairer.Stuck,
		RecoveringEdits: func() bool { return current.editRecovery.unfinished(r) },
		SetAside:        func() (stability.Undelivered, causal.Clock) { return current.editRecovery.undelivered(r) },
		Answer:          current.parent.Answer,
	}, ln)
	n.startUpkeep(current)
	n.incarnation.Store(current)
	current.parent.Start()
	return nil
}

// listen takes peers' calls: unless told where, at the member's latest declared address.
func listen(n *Node, members *roster.Roster) (net.Listener, error) {
	if tcp, ok := n.opts.Network.(*transport.TCP); ok {
		self, _ := members.Member(n.Self().ID)
		tcp.Declared = self.Address
	}
	return n.opts.Network.Listen()
}

// openReplica sets aside whatever it finds damaged.
func (n *Node) openReplica(f *folder) (*replica.Replica, error) {
	const attempts = 4 // the log may be found damaged, then the store unusable, and then the store damaged
	for attempt := 1; ; attempt++ {
		err := f.clear()
		opts := n.replicaOptions(f)
		if err == nil {
			opts.Quarantine, err = f.quarantinedLogs()
		}
		if err != nil {
			return nil, err
		}
		r, err := replica.Open(opts)
		if f.readOnly && store.IsHole(err) && !f.storeUnusable {
			f.doWithoutStore()
		} else if !errors.Is(err, disk.ErrDamaged) || attempt == attempts {
			return r, err
		} else if err := f.quarantine(err); err != nil {
			return nil, err
		}
	}
}

func (n *Node) replicaOptions(f *folder) replica.Options {
	simulated := n.opts.Simulated
	if n.incarnation.Load() != nil {
		simulated.Resumed = 0 // only the first incarnation
	}
	opts := engine.Options{
		FS: f.opts.FS, Dir: n.opts.Dir, Member: n.Self().ID, Used: f.nodeState.Get().Used,
		LogLimit: n.opts.LogLimit, Memory: f.opts.Memory, Retention: n.opts.Retention, Round: n.opts.GossipInterval,
		Simulated: simulated, ReadOnly: f.readOnly, AwaitsRoom: f.full, Without: f.without(),
		Gaps: n.gaps, Began: f.nodeState.Get().Began, Budget: &n.budget, WallClock: n.opts.WallClock,
		Explained: func(o causal.Origin) bool { return slices.Contains(f.nodeState.Get().Explained, o) },
		OnFailure: func(err error) {
			if errors.Is(err, replica.ErrTimeGap) {
				n.opts.Logger.Warn("the writes in progress are discarded, and the replica is opened again", "because", err)
			} else {
				n.opts.Logger.Error("the replica has stopped taking edits", "error", err)
			}
			n.failure.Send()
		},
		OnDamage: func(err error) {
			n.opts.Logger.Warn("part of the store is damaged, and will be repaired", "error", err)
		},
		OnWrite: func(edits int) { n.written.Add(uint64(edits)) },
	}
	return replica.Options{Options: opts, Founders: n.opts.Identity.Founders(), MaxSiblings: n.opts.MaxSiblings, KeepChanges: n.opts.KeepChanges}
}

func (in *incarnation) close() error {
	if in.closed.Swap(true) {
		return nil
	}
	// Gossip may be waiting for a disk that will never have room.
	in.replica.Interrupt()
	in.parent.Close()
	in.upkeep.close()
	in.gossip.Close()
	return in.replica.Close()
}

func (in *incarnation) observe() lifecycle.Observed {
	failure := classify(in.replica.Failure())
	if in.replica.AwaitsRoom() {
		failure = lifecycle.NoRoom
	}
	return lifecycle.Observed{
		Failure: failure, Closed: in.closed.Load(), ReadOnly: in.readOnly,
		CaughtUp: in.gossip.Ready(), Recovering: in.editRecovery.urgent.Load(),
	}
}

func classify(failure error) lifecycle.Failure {
	switch {
	case failure == nil:
		return lifecycle.None
	case errors.Is(failure, disk.ErrDamaged):
		return lifecycle.Damaged
	case errors.Is(failure, disk.ErrReadsFail):
		return lifecycle.ReadsFail
	case errors.Is(failure, replica.ErrTimeGap):
		return lifecycle.TimeGap
	}
	return lifecycle.NoWrites
}

// ready reports whether it may answer about keys.
func (in *incarnation) ready() bool { return lifecycle.CanServe(in.observe()) }

// whyUnready is what a client is told once ready has been false. A disk that fails is not catching up.
func (in *incarnation) whyUnready() error {
	if in.replica.AwaitsRoom() {
		return replica.ErrDiskFull
	} else if failure := in.replica.Failure(); in.readOnly || errors.Is(failure, disk.ErrReadsFail) {
		return failure
	}
	return ErrSyncing
}

// hasOwnEdits reports whether it has them all: none is still to come back, from a peer or from a log that was set aside.
func (in *incarnation) hasOwnEdits() bool {
	return in.ready() && !in.editRecovery.unfinished(in.replica)
}

// reopen ends an incarnation and begins another. Unless damage is nil, it quarantines that in between.
func (n *Node) reopen(old *incarnation, damage error) error {
	_ = old.close() // it has failed already
	if damage != nil {
		if err := n.folder.quarantine(damage); err != nil && !n.folder.refusesWrites(err) {
			return err
		}
	}
	return n.open(false)
}
