package node

import (
	"errors"
	"fmt"
	"net"
	"sync/atomic"
	"syscall"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/replica"
	"depotledger.example/depot/internal/replication"
	"depotledger.example/depot/internal/replication/transport"
	"depotledger.example/depot/internal/roster"
	"depotledger.example/depot/internal/storage/disk"
)

// An incarnation is a replica and its gossip, from opening to closing.
type incarnation struct {
	replica      *replica.Replica
	gossip       *replication.Gossip
	editRecovery editRecovery
	upkeep       upkeep
	trainer      *replica.Trainer // while this member is the one to train dictionaries
	stopped      causal.Dot       // the edit by which this member has said that it is leaving, if it has
	readOnly     bool
	closed       atomic.Bool
}

var errListen = errors.New("listen for peers (--peer-listen says where)")

// open starts an incarnation.
// Only the first of a process accepts stale data: the operator has not been asked about what comes later.
func (n *Node) open(acceptStale bool) error {
	err := openOnDisk(n, acceptStale)
	if !n.folder.readOnly && n.folder.nodeState.Get().Used && n.folder.unwritable(err) { // it has only now turned so
		n.folder.readOnly = true
		if err = openOnDisk(n, acceptStale); errors.Is(err, disk.ErrReadsFail) { // it is out altogether, which may pass
			n.folder.readOnly = false
		}
	}
	return err
}

func openOnDisk(n *Node, acceptStale bool) error {
	if f := &n.folder; f.readOnly && (!f.nodeState.Get().Used || len(f.quarantined(quarantinedLogPrefix)) > 0) {
		return syscall.EROFS // there may be edits to recover
	}
	r, err := n.openReplica(&n.folder)
	if err != nil {
		return err
	}
	if err := n.folder.noteLogHeld(r); err != nil {
		return errors.Join(fmt.Errorf("read the log that was set aside: %w", err), r.Close())
	}
	n.folder.noteLogsOwn(r)
	if acceptStale {
		n.folder.acceptStaleData()
	}
	n.folder.markUsed(r)
	if err := n.folder.saveNodeStateAtStart(); err != nil {
		return errors.Join(err, r.Close())
	}
	current := &incarnation{replica: r, readOnly: n.folder.readOnly}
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
	current.gossip = replication.Start(replication.Options{
		Replica: r, Endpoint: n.endpoint, NodeState: n.folder.nodeState, Counters: &n.counters, Logger: n.opts.Logger, Release: n.opts.Version,
		Round: n.opts.GossipInterval, Retention: n.opts.Retention, Linger: n.opts.Linger, Neighbours: n.opts.Neighbours, AcceptStale: acceptStale,
		RepairRate: n.opts.RepairRate, Budget: &n.budget, Idle: n.opts.Idle, WallClock: n.opts.WallClock, RecoveringEdits: current.editRecovery.unfinished.Load,
		SetAside: current.editRecovery.setAside,
	}, ln)
	n.startUpkeep(current)
	n.incarnation.Store(current)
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
	const attempts = 4 // the log may be found damaged, then the retired origins, and then the store
	for attempt := 1; ; attempt++ {
		err := f.clear()
		opts := n.replicaOptions(f)
		if err == nil {
			opts.Quarantine, err = f.quarantinedLogs()
		}
		if err != nil {
			return nil, err
		}
		r, err := f.openRebuilt(opts)
		if !errors.Is(err, disk.ErrDamaged) || attempt == attempts {
			return r, err
		} else if err := f.quarantine(err); err != nil {
			return nil, err
		}
	}
}

// openRebuilt is replica.Open, after rebuilding the retired origins if they have been found lost.
func (f *folder) openRebuilt(opts replica.Options) (*replica.Replica, error) {
	if f.originsLost {
		if err := replica.RebuildOrigins(opts); err != nil {
			return nil, err
		}
		f.originsLost = false
	}
	return replica.Open(opts)
}

func (n *Node) replicaOptions(f *folder) replica.Options {
	simulated := n.opts.Simulated
	if n.incarnation.Load() != nil {
		simulated.Resumed = 0 // only the first incarnation
	}
	return replica.Options{
		FS: f.opts.FS, Dir: n.opts.Dir, Member: n.Self().ID, Founders: n.opts.Identity.Founders(), Used: f.nodeState.Get().Used,
		LogLimit: n.opts.LogLimit, Memory: f.opts.Memory, MaxSiblings: n.opts.MaxSiblings, KeepChanges: n.opts.KeepChanges, Round: n.opts.GossipInterval,
		Simulated: simulated, ReadOnly: f.readOnly, Began: f.nodeState.Get().Began, Budget: &n.budget, WallClock: n.opts.WallClock,
		OnFailure: func(err error) {
			n.opts.Logger.Error("the replica has stopped taking edits", "error", err)
			n.failure.Send()
		},
		OnDamage: func(err error) {
			n.opts.Logger.Warn("part of the store is damaged, and will be repaired", "error", err)
		},
		OnWrite: func(edits int) { n.written.Add(uint64(edits)) },
	}
}

func (in *incarnation) close() error {
	if in.closed.Swap(true) {
		return nil
	}
	// Gossip may be waiting for a disk that will never have room.
	in.replica.Interrupt()
	in.upkeep.close()
	in.gossip.Close()
	return in.replica.Close()
}

// ready reports whether it may answer about keys. One that was opened read-only may not: its disk
// could not record that it is old, nor make sure of the end of its log.
func (in *incarnation) ready() bool {
	return in.gossip.Ready() && !in.editRecovery.urgent.Load() && !reopens(in.replica.Failure()) && !in.readOnly
}

// whyUnready is what a client is told once ready has been false. A disk that fails is not catching up.
func (in *incarnation) whyUnready() error {
	if failure := in.replica.Failure(); in.readOnly || errors.Is(failure, disk.ErrReadsFail) {
		return failure
	}
	return ErrSyncing
}

// reopens reports whether a replica that has failed in this way is about to be opened again.
func reopens(failure error) bool {
	return errors.Is(failure, disk.ErrDamaged) || errors.Is(failure, disk.ErrReadsFail)
}

// hasOwnEdits reports whether it has them all: none is still to come back, from a peer or from edit recovery.
func (in *incarnation) hasOwnEdits() bool { return in.ready() && !in.editRecovery.unfinished.Load() }

// reopen quarantines what is damaged, and begins another incarnation.
func (n *Node) reopen(damaged *incarnation, why error) error {
	_ = damaged.close() // its files are about to go
	if err := n.folder.quarantine(why); err != nil && !n.folder.refusesWrites(err) {
		return err
	}
	return n.open(false)
}
