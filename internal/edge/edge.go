// Package edge is a site that holds the records under some prefixes, and works with no link.
//
// An edge is in no clock, roster or watermark. It keeps a view, which is its records as a member, its parent, had them
// (pull.go, compare.go), and a durable outbox of its clients' operations (write.go, outbox.go), which it hands to members
// to make (push.go). Reads lay the pending operations over the view (overlay.go). It promises that:
//
//   - no acknowledged write is lost while its disk lasts, since an operation stays in the outbox until every member has it;
//   - none is made twice, since only one member makes a stream's operations, and no label is ever used again;
//   - a client that keeps its session never goes backwards, since nothing is shown before it is durable.
package edge

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/edge/db"
	"depotledger.example/depot/internal/signal"
	"depotledger.example/depot/internal/storage/disk"
	"depotledger.example/depot/internal/storage/lsm"
	"depotledger.example/depot/internal/timegap"
)

// An Edge is safe for concurrent use.
type Edge struct {
	opts    Options
	db      *db.DB
	lock    io.Closer
	gaps    *timegap.Watch
	started time.Time

	state     atomic.Pointer[state]
	committed signal.Broadcast // a new state has been published
	touched   touchedKeys
	grant     atomic.Pointer[grant] // changes only with the write lock
	reading   *semaphore.Weighted   // held to read records, each of which is whole in memory before its size is known
	merging   signal.Mutex          // held while a large document is merged
	sparing   signal.Mutex          // held to drop spares, and by an install, which keeps no orphan of one that it will send again
	garbage   atomic.Int64          // the bytes of large records that have been read since the last collection

	clock causal.Clock // the view's; it changes with a commit, and is read as the tree is

	// These need the write lock.
	open      map[lane]causal.Dot // the last label of each lane's stream
	gapsAtRun timegap.Gaps
	runBegun  bool // by this process

	link    link
	pusher  pusher
	vetted  vetted
	weighed weighed
	census  atomic.Pointer[census]

	lastRunBegan uint64      // as the disk had it at the start
	heeded       atomic.Bool // a session has shown that the disk was restored
	caughtUp     atomic.Bool // some pull has had a commit
	cramped      atomic.Bool // a pull has lacked room since the last round of maintenance
	skipReplay   atomic.Bool // the next pull is to compare, though it could resume

	pendingBytes atomic.Int64 // written since nothing was last pending

	written, delivered, damageFound atomic.Uint64

	ctx     context.Context // ends when the edge closes
	stop    context.CancelFunc
	workers sync.WaitGroup
}

// Open opens or makes the edge's data folder, and begins to call its parents. It needs no link.
func Open(opts Options) (_ *Edge, err error) {
	opts.setDefaults()
	e := &Edge{opts: opts, started: time.Now(), reading: semaphore.NewWeighted(opts.readersMax()), open: map[lane]causal.Dot{}}
	e.merging, e.sparing = signal.NewMutex(), signal.NewMutex()
	g, err := opts.readGrant()
	if err = cmp.Or(opts.Check(), err); err != nil {
		return nil, err
	}
	e.grant.Store(g)
	e.state.Store(new(state))
	e.census.Store(&census{began: e.started})
	if e.lock, err = claimFolder(opts); err != nil {
		return nil, err
	}
	e.db, err = db.Open(db.Options{
		FS: opts.FS, Dir: opts.Dir, LogLimit: opts.LogLimit, KeptBelow: overlayTable.all().From, Refilled: outboxRefilled,
		Counted: lsm.Range{From: receiptTable.all().From, To: pushClockTable.all().To}, // the outbox
		Tree: lsm.Options{
			MemtableBytes: opts.memtableBytes(), Fences: fences, MergeOperator: foldChanges, Expired: e.retryExpired, OnDamage: e.noteDamage,
		},
	})
	if err != nil {
		return nil, errors.Join(err, e.lock.Close())
	}
	e.ctx, e.stop = context.WithCancel(context.Background())
	e.gaps = timegap.New(opts.WallClock, opts.Hardware)
	e.workers.Go(func() { e.gaps.Run(e.ctx) })
	if err := e.start(); err != nil {
		return nil, errors.Join(fmt.Errorf("read the edge's state: %w", err), e.Close())
	}
	e.link.init(e)
	e.pusher.init(e)
	clock := e.clock.Clone() // before any pull
	e.workers.Go(func() { e.hearParents(clock) })
	for _, work := range []func(){e.follow, e.pusher.run, e.report, e.keepPolicy, e.maintain, e.takeCensuses} {
		e.workers.Go(work)
	}
	return e, nil
}

// start loads the state, and begins a run. On a full disk that is left to the first update, so the edge still reads and pushes.
func (e *Edge) start() error {
	st, clock, err := loadState(e.db)
	recovered, recoveredErr := e.db.Tree.Get(recoveredKey)
	if err = cmp.Or(err, recoveredErr); err != nil {
		return err
	}
	if e.clock = clock; (recovered != nil || e.db.Loss() != db.NoLoss) && st.Parent != 0 {
		e.opts.Logger.Error("the data folder was damaged, so records are refused until a parent has been reached")
		st.dropView()
	}
	if copied, err := e.isCopy(st); err != nil {
		return err
	} else if copied {
		e.opts.Logger.Warn("the data folder is a copy, and may lack recent writes", "answering", e.opts.AcceptStaleData)
		st.distrustDisk()
	}
	st.Stale, st.Owner = st.Stale && !e.opts.AcceptStaleData, owner{e.opts.Name, e.opts.Cluster}
	st.AcceptedStale = st.AcceptedStale || e.opts.AcceptStaleData
	e.lastRunBegan = st.Began
	e.pendingBytes.Store(e.weighPending(st))
	e.link.calendar.Hear(time.UnixMicro(max(int64(st.Began), st.cursor.current.UnixMicro())))
	e.state.Store(st)
	roomy, cancel := e.db.Volume.UnlessFull(e.ctx)
	defer cancel()
	err = e.store(roomy, func(b *db.Batch) error {
		b.Delete(recoveredKey)
		return nil
	})
	if err == nil {
		err = e.renewMarker(roomy)
	}
	if errors.Is(err, db.ErrFull) || disk.NoSpace(err) || disk.NoSpace(context.Cause(roomy)) {
		return nil
	}
	return err
}

// closeWait bounds the wait for a last sync, which only saves asking a parent for the same changes again.
const closeWait = 5 * time.Second

// Close stops the edge. A crash is just as safe.
func (e *Edge) Close() error {
	e.stop()
	brief, cancel := context.WithTimeout(context.Background(), closeWait)
	defer cancel()
	_ = e.renewMarker(brief)
	_ = e.db.Sync(brief, e.state.Load().position)
	e.db.Interrupt()
	e.workers.Wait()
	return errors.Join(e.db.Close(), e.lock.Close())
}
