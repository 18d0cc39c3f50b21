package node

import (
	"context"
	"errors"
	"fmt"
	"net"
	"sync/atomic"

	"depotledger.example/depot/internal/archive"
	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/datadir"
	"depotledger.example/depot/internal/edge/parent"
	"depotledger.example/depot/internal/engine"
	"depotledger.example/depot/internal/erase"
	"depotledger.example/depot/internal/files"
	"depotledger.example/depot/internal/lifecycle"
	"depotledger.example/depot/internal/overdue"
	"depotledger.example/depot/internal/replica"
	"depotledger.example/depot/internal/replication"
	"depotledger.example/depot/internal/replication/transport"
	"depotledger.example/depot/internal/roster"
	"depotledger.example/depot/internal/storage/disk"
	"depotledger.example/depot/internal/view/index"
)

// An incarnation is a replica and its gossip, from opening to closing.
type incarnation struct {
	replica  *replica.Replica
	gossip   *replication.Gossip
	indexes  *index.Set
	archives *archive.Service
	erasures *erase.Service
	expiries *overdue.Service
	parent   *parent.Parent
	files    *files.Site
	recovery *datadir.Recovery
	upkeep   upkeep
	trainer  *replica.Trainer // while this member is the one to train dictionaries
	stopped  causal.Dot       // the edit by which this member has said that it is leaving, if it has
	readOnly bool
	closed   atomic.Bool
}

var errListen = errors.New("listen for peers (--peer-listen says where)")

// open starts an incarnation, and makes it the node's.
// Only the first of a process accepts stale data: the operator has not been asked about what comes later.
func (n *Node) open(acceptStale bool) error {
	opts, custody := n.replicaOptions(), new(archive.Custody)
	opts.KeepsOwn = custody.Keeps
	if n.folder.State().Get().Stale != "" { // first, since an operator's word ends that at once
		files.NoteRestore(n.shelves)
	}
	opened, err := n.folder.OpenReplica(opts, acceptStale)
	if err != nil {
		return err
	}
	r := opened.Replica
	if disk := n.folder.State().Get(); disk.Overridden && !opened.ReadOnly {
		if err := r.StayUnattached(disk.Inherited()); err != nil {
			n.opts.Logger.Warn("cannot note that this disk began empty", "error", err)
		}
	}
	current := &incarnation{replica: r, recovery: opened.Recovery, readOnly: opened.ReadOnly}
	ln, err := listen(n, r.Roster())
	if err != nil {
		return errors.Join(fmt.Errorf("%w: %w", errListen, err), r.Close())
	}
	current.parent = parent.New(edgeHost{n, current}, r, n.opts.Identity.Signer(), &n.budget)
	current.gossip = replication.Start(replication.Options{
		Replica: r, Endpoint: n.endpoint, NodeState: n.folder.State(), Counters: &n.counters, Logger: n.opts.Logger, Release: n.opts.Version,
		Round: n.opts.GossipInterval, Retention: n.opts.Retention, Linger: n.opts.Linger, Neighbours: n.opts.Neighbours, AcceptStale: opened.AcceptStale, NotResumed: n.opts.NotResumed,
		RepairRate: n.opts.RepairRate, Budget: &n.budget, Idle: n.opts.Idle, WallClock: n.opts.WallClock,
		Time:            n.gaps,
		NoGoodCopy:      current.upkeep.repairer.Stuck,
		RecoveringEdits: opened.Recovery.Unfinished,
		SetAside:        opened.Recovery.Undelivered,
		Answer:          current.parent.Answer,
	}, ln)
	current.indexes = index.Open(r.Engine, r.KV(), n.opts.Logger)
	current.archives = archive.Start(archiveHost{current.gossip, n, current}, r, custody, n.opts.Logger)
	current.files = n.newFiles(current)
	current.erasures = n.startErasures(current)
	current.expiries = n.startExpiries(current)
	n.startUpkeep(current)
	n.incarnation.Store(current)
	current.parent.Start()
	current.files.Start()
	return nil
}

// followUnattached lets a disk that was filled only from empty ones join a later generation with them.
func followUnattached(n *Node, current *incarnation) {
	if disk := n.folder.State().Get(); disk.ExplainedAt != [2]uint64{} {
		_ = current.replica.FollowUnattached(disk.Inherited()) // each round tries again
	}
}

// listen takes peers' calls: unless told where, at the member's latest declared address.
func listen(n *Node, members *roster.Roster) (net.Listener, error) {
	if tcp, ok := n.opts.Network.(*transport.TCP); ok {
		self, _ := members.Member(n.Self().ID)
		tcp.Declared = self.Address
	}
	return n.opts.Network.Listen()
}

// replicaOptions leaves out those that the folder fills in.
func (n *Node) replicaOptions() replica.Options {
	simulated := n.opts.Simulated
	if n.incarnation.Load() != nil {
		simulated.Resumed = 0 // only the first incarnation
	}
	opts := engine.Options{
		Member: n.Self().ID, Simulated: simulated,
		LogLimit: n.opts.LogLimit, Memory: n.opts.Memory, Retention: n.opts.Retention, Round: n.opts.GossipInterval,
		Gaps: n.gaps, Budget: &n.budget, WallClock: n.opts.WallClock,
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
	return replica.Options{Options: opts, Founders: n.opts.Identity.Founders(), Banned: n.opts.Identity.Banned(), MaxSiblings: n.opts.MaxSiblings, KeepChanges: n.opts.KeepChanges}
}

func (in *incarnation) close() error {
	if in.closed.Swap(true) {
		return nil
	}
	// Gossip may be waiting for a disk that will never have room.
	in.replica.Interrupt()
	in.expiries.Close()
	in.erasures.Close()
	in.parent.Close()
	in.archives.Close()
	in.upkeep.close()
	in.files.Close()
	in.indexes.Close()
	in.gossip.NoteLevel()
	in.gossip.Close()
	return in.replica.Close()
}

func (in *incarnation) recoverEdits(ctx context.Context) {
	in.recovery.Step(ctx, in.gossip.Ready(), in.gossip)
}

func (in *incarnation) observe() lifecycle.Observed {
	failure := classify(in.replica.Failure())
	if in.replica.AwaitsRoom() {
		failure = lifecycle.NoRoom
	}
	return lifecycle.Observed{
		Failure: failure, Closed: in.closed.Load(), ReadOnly: in.readOnly,
		CaughtUp: in.gossip.Ready(), Recovering: in.recovery.Urgent(),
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
	return in.ready() && !in.recovery.Unfinished()
}

// reopen ends an incarnation and begins another. Unless damage is nil, it quarantines that in between.
func (n *Node) reopen(old *incarnation, damage error) error {
	_ = old.close() // it has failed already
	if damage != nil {
		if err := n.folder.Quarantine(damage); err != nil {
			return err
		}
	}
	return n.open(false)
}
