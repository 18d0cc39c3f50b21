// Package node is one running member: it wires a data folder, its replica and its gossip
// together. It is what the API serves.
//
// The disk and the network are parameters, so whole clusters of this code can
// run inside one test.
package node

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"depotledger.example/depot/internal/budget"
	"depotledger.example/depot/internal/datadir"
	"depotledger.example/depot/internal/files/shelf"
	"depotledger.example/depot/internal/lifecycle"
	"depotledger.example/depot/internal/peercall"
	"depotledger.example/depot/internal/repair"
	"depotledger.example/depot/internal/replica"
	"depotledger.example/depot/internal/replication"
	"depotledger.example/depot/internal/replication/transport"
	"depotledger.example/depot/internal/roster"
	"depotledger.example/depot/internal/signal"
	"depotledger.example/depot/internal/storage/disk"
	"depotledger.example/depot/internal/timegap"
)

// What a client can be told, beside the replica's errors.
var (
	ErrSyncing         = errors.New("this member is catching up, and cannot answer about keys yet")
	ErrRemoved         = replica.ErrLeaving
	ErrNoSuchMember    = errors.New("there is no such member")
	ErrMemberExists    = errors.New("that member's name or ID is taken")
	ErrClusterFull     = fmt.Errorf("the cluster has all the %d members that it can", roster.MembersMax)
	ErrExcusesMajority = replication.ErrExcusesMajority
	ErrRemoveSelf      = errors.New("a member cannot vouch for its own removal: ask another member")
)

// A Node is safe for concurrent use.
type Node struct {
	opts      Options
	started   time.Time
	folder    *datadir.Folder
	endpoint  *transport.Endpoint
	counters  replication.Counters
	absences  absences
	budget    budget.Budget
	gaps      *timegap.Watch
	salvaging atomic.Bool
	written   atomic.Uint64
	repairs   repair.Counters
	shelves   *shelf.Store
	volume    atomic.Pointer[disk.Volume] // of the latest incarnation, even before that is the node's
	// overdueDeleted counts the documents that this member's sweeps have deleted.
	overdueDeleted atomic.Uint64
	// exporting says that it was removed before its start, and the operator has accepted that.
	exporting atomic.Bool

	// incarnation is replaced if the replica is found damaged. A closed one stays until
	// then, and answers only with errors.
	incarnation atomic.Pointer[incarnation]
	failure     signal.Nudge
	stop        context.CancelFunc
	keeper      sync.WaitGroup
}

// Start opens the data folder and joins the cluster.
func Start(opts Options) (*Node, error) {
	if err := opts.Check(); err != nil {
		return nil, err
	}
	var devices timegap.Devices
	if opts.Hardware == nil {
		devices = timegap.OpenDevices()
		opts.Hardware = devices
	}
	opts = opts.withDefaults()
	n := &Node{budget: budget.Budget{Cores: opts.Cores, Used: opts.Used, Live: opts.Scheduler}, opts: opts, started: time.Now(), failure: signal.NewNudge()}
	connectTimeout := max(opts.GossipInterval*19/10, 500*time.Millisecond) // it ends in time for the next round's calls
	n.endpoint = &transport.Endpoint{
		Identity: opts.Identity, Network: opts.Network,
		NewSpill:       func(bytes int) transport.Spill { return disk.Scratch(opts.FS, opts.Dir, bytes) },
		ConnectTimeout: connectTimeout,
		ConnectEvery:   2 * opts.GossipInterval, // the bound on convergence is in rounds, however short
		AnswerTimeout:  max(5*opts.GossipInterval, time.Second),
		Timeout:        max(5*opts.GossipInterval, 3*time.Second),
	}
	n.endpoint.FitMemory(opts.Memory)
	ctx, stop := context.WithCancel(context.Background())
	n.stop, n.gaps = stop, timegap.New(opts.WallClock, opts.Hardware)
	n.keeper.Go(func() {
		defer devices.Close()
		n.gaps.Run(ctx)
	})
	if err := n.start(ctx); err != nil {
		stop()
		n.keeper.Wait()
		return nil, err
	}
	n.logRaise(ctx)
	n.keeper.Go(func() { n.keep(ctx) })
	return n, nil
}

func (n *Node) start(ctx context.Context) (err error) {
	if n.folder, err = datadir.Open(ctx, n.opts.folder()); err != nil {
		return err
	}
	n.shelves = n.openShelves()
	if err := n.open(n.opts.AcceptStaleData); err != nil {
		return errors.Join(err, n.folder.Unlock())
	}
	n.exporting.Store(n.opts.AcceptStaleData && n.removed()) // the incarnation's workers are running already
	return nil
}

// Close stops the node. Calls in progress return errors.
func (n *Node) Close() error {
	n.endOrigin(n.incarnation.Load())
	n.stop()
	n.incarnation.Load().replica.Interrupt()
	n.keeper.Wait()
	return errors.Join(n.incarnation.Load().close(), n.folder.Close())
}

// keep looks after the node until it closes.
func (n *Node) keep(ctx context.Context) {
	var log conditionLog
	for {
		began, current := time.Now(), n.incarnation.Load()
		var err error
		switch lifecycle.Next(n.observe(current)) {
		case lifecycle.Quarantine:
			err = n.reopen(current, current.replica.Failure())
		case lifecycle.Reopen:
			err = n.reopen(current, nil)
		case lifecycle.SendOnly: // the gossip does the sending
			current.recovery.Survey(ctx)
		case lifecycle.CatchUp:
			n.folder.ReleaseRestored(current.replica)
			current.recoverEdits(ctx)
		case lifecycle.Serve:
			current.recoverEdits(ctx)
			listUndeclared(ctx, n, current)
			nameRemovedFounders(ctx, n, current)
			recordBans(ctx, n, current)
			followUnattached(n, current)
			drain(ctx, n, current)
			n.train(ctx, current)
			n.tendOrigins(ctx, current)
			n.folder.ReleaseRestored(current.replica)
		}
		if err != nil {
			n.opts.Logger.Error("cannot open the replica again, and will go on trying", "error", err)
		}
		n.folder.Tend()
		log.update(n)
		if !n.failure.Await(ctx, n.opts.GossipInterval-time.Since(began)) {
			return
		}
	}
}

// observe is incarnation.observe, with what takes a look at the disk.
func (n *Node) observe(current *incarnation) lifecycle.Observed {
	o := current.observe()
	o.HasRoom = o.Failure == lifecycle.NoRoom && n.folder.HasRoom()
	return o
}

// Self returns the member that this node runs.
func (n *Node) Self() roster.Member { return n.opts.Identity.Self() }

// Replica returns the node's replica, for a simulation to look into. Clients must
// go through the node, which knows whether the replica may answer.
func (n *Node) Replica() *replica.Replica { return n.incarnation.Load().replica }

// Peers returns the calls to and from other members, for a simulation to use. They end with the incarnation.
func (n *Node) Peers() peercall.Network { return n.incarnation.Load().gossip }

// Ready reports whether the node answers about keys.
func (n *Node) Ready() bool { return n.mayServe(n.incarnation.Load()) == nil }

// mayServe returns why an incarnation must show no records now, if it must not. Reads, edges and the status all go by it.
func (n *Node) mayServe(in *incarnation) error {
	if n.Withdrawn() {
		return ErrRemoved
	} else if !in.gossip.Greeting.Over() || !in.ready() {
		return in.whyUnready()
	}
	return nil
}

// AwaitGreeting returns once a start has asked the peers in reach about its disk, which
// takes two seconds at most, unless a call has connected by then. Calls about keys wait for that too.
func (n *Node) AwaitGreeting() { n.incarnation.Load().gossip.Greeting.Wait() }
