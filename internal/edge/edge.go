// Package edge is a site that holds the records under some prefixes, and works with no link.
//
// An edge is in no clock, roster or watermark. It keeps a view, which is its records as a member, its parent, had them,
// and a durable outbox of its clients' operations, which it hands to members to make. Reads lay the pending operations
// over the view. It promises that:
//
//   - no acknowledged write is lost while its disk lasts, since an operation stays in the outbox until every member
//     has it;
//   - none is made twice, since only one member makes a stream's operations, and no label is ever used again;
//   - a client that keeps its session never goes backwards, since nothing is shown before it is durable.
//
// This package wires the parts together, takes writes and reports the status. Each part imports only those below it:
//
//   - view pulls, compares and reads;
//   - link calls the parents, and local has the disk and the state;
//   - view/overlay and outbox have the rules, with no I/O or clock.
package edge

import (
	"cmp"
	"context"
	"sync"
	"sync/atomic"
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/edge/link"
	"depotledger.example/depot/internal/edge/local"
	"depotledger.example/depot/internal/edge/view"
	"depotledger.example/depot/internal/files"
	"depotledger.example/depot/internal/storage/vfs"
	"depotledger.example/depot/internal/timegap"
)

// The errors that callers tell apart.
var (
	ErrNotHeld       = local.ErrNotHeld
	ErrFilling       = local.ErrFilling
	ErrForeignFolder = local.ErrForeignFolder
)

// What an operator reads of a data folder.
type (
	Outbox = local.Outbox
	Entry  = local.Entry
	Orphan = local.Orphan
)

// ReadOutbox opens the outbox in a data folder, and changes nothing there. It must be closed.
func ReadOutbox(files vfs.FS, dir string) (*Outbox, error) { return local.ReadOutbox(files, dir) }

// An Edge is safe for concurrent use.
type Edge struct {
	*view.Reader

	opts    Options
	started time.Time
	written atomic.Uint64

	store  *local.Store
	spares *local.Spares
	link   *link.Link
	puller *view.Puller
	pusher *pusher
	files  *files.Site

	ctx     context.Context // ends when the edge closes
	stop    context.CancelFunc
	workers sync.WaitGroup
}

// Open opens or makes the edge's data folder, and begins to call its parents. It needs no link.
func Open(opts Options) (*Edge, error) {
	opts.setDefaults()
	grant, err := opts.readGrant()
	if err = cmp.Or(opts.Check(), err); err != nil {
		return nil, err
	}
	e, gaps := &Edge{opts: opts, started: time.Now()}, timegap.New(opts.WallClock, opts.Hardware)
	e.ctx, e.stop = context.WithCancel(context.Background())
	e.workers.Go(func() { gaps.Run(e.ctx) })
	e.store, err = local.Open(e.ctx, local.Options{
		Folder: local.Folder{FS: opts.FS, Dir: opts.Dir}, Owner: local.Owner{Name: opts.Name, Cluster: opts.Cluster},
		MemtableBytes: opts.memtableBytes(), LogLimit: opts.LogLimit, AcceptStaleData: opts.AcceptStaleData,
		Logger: opts.Logger, Random: opts.Random, Gaps: gaps,
	}, grant)
	if err != nil {
		e.stop()
		e.workers.Wait()
		return nil, err
	}
	st, clock := e.store.State(), e.store.Clock() // before any pull
	e.link = link.New(e.ctx, link.Options{
		Parents: opts.Parents, Transport: opts.Transport, Random: opts.Random, Logger: opts.Logger,
		Token:      func() string { return e.store.Grant().Token },
		SavePolicy: e.savePolicy,
		Address:    st.Address, Parent: st.Parent, Policy: link.Policy{Revoked: st.Revoked, Declared: st.Declared},
	})
	e.link.Calendar.Hear(e.store.LastAlive())
	e.Reader, e.spares = view.NewReader(e.ctx, e.store, e.link, opts.Memory), local.NewSpares(e.store)
	e.pusher, e.files = newPusher(e.store, e.link), e.newFiles()
	e.puller = &view.Puller{
		Store: e.store, Spares: e.spares, Link: e.link, WallClock: opts.WallClock,
		Linked:    func() { e.pusher.noteLink(); e.files.Rerouted() },
		Installed: func() { e.pusher.wake.Send(); e.files.Review() },
	}
	e.files.Start()
	for _, work := range []func(){
		func() { e.hearParents(clock) }, func() { e.link.Follow(e.ctx, e.puller.Pull) }, func() { e.pusher.run(e.ctx) },
		func() { e.link.KeepReporting(e.ctx, e.report) }, e.keepPolicy, e.maintain, e.TakeCensuses,
	} {
		e.workers.Go(work)
	}
	return e, nil
}

// Close stops the edge. A crash is just as safe.
func (e *Edge) Close() error {
	e.stop()
	e.store.Stop()
	e.files.Close()
	e.workers.Wait()
	return e.store.Close()
}

// WrittenAt names the edge or the member that accepted a version from its client.
func (e *Edge) WrittenAt(v *causal.Version) string {
	if by := causal.ParseByline(v.Author); by.Edge != "" {
		return by.Edge
	}
	return e.store.State().MemberName(v.Dot.Origin.Member())
}
