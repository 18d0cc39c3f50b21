// Package engine owns one replica's write lock, clock, log and store, and is the only writer of records.
// It knows nothing of clients or the network.
//
// Records change in three ways:
//   - [Engine.Write] makes this member's next batch of edits.
//   - [Engine.Deliver] applies other members' batches, or parks them until their dependencies arrive.
//   - [Engine.Install] and [Damage.Install] bring records that no log entry describes: a state delta, or a repair.
//
// The first two share one path (apply.go): into the log, then into the store. The log is synced later, and
// whoever would show, acknowledge or report an edit waits for that first, in [Engine.View] (R5).
//
// Other packages read through [Engine.Store] and [Engine.Snapshot], and follow changes with [Engine.Subscribe].
// None of them is given the write lock or a batch of the store.
package engine

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"depotledger.example/depot/internal/budget"
	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/format"
	"depotledger.example/depot/internal/signal"
	"depotledger.example/depot/internal/storage/disk"
	"depotledger.example/depot/internal/storage/store"
	"depotledger.example/depot/internal/storage/vfs"
	"depotledger.example/depot/internal/storage/wal"
	"depotledger.example/depot/internal/timegap"
)

// The folders of a replica, inside its own.
const (
	LogDir   = "log"
	StoreDir = "store"
)

// Options says where a replica is and how it behaves.
type Options struct {
	FS     vfs.FS
	Dir    string
	Member causal.MemberID
	// Format says what edits may be made, and in what form they are stored. Nil means format.Current.
	Format *format.InUse
	// Used says that the folder has held a replica, so that a missing log or
	// store is damage.
	Used bool
	// ReadOnly says that the folder cannot be written. The replica then opens as one whose disk has failed, in order to send what it has.
	ReadOnly bool
	// AwaitsRoom says that it is ReadOnly only because the disk is full.
	AwaitsRoom bool
	// Without names those of LogDir and StoreDir that a ReadOnly replica does without, since they are damaged and cannot be set aside.
	Without    []string
	LogLimit   int64
	Memory     int64
	Round      time.Duration // the pace of housekeeping
	Retention  time.Duration // how long the others wait for a member that is away
	Quarantine Quarantine
	// OnFailure is told when the replica stops taking edits. It must not block.
	OnFailure func(error)
	// OnDamage, if set, is told of each damaged part of the store that is found. It must not block.
	OnDamage func(error)
	// OnWrite, if set, is told of the edits that clients make. A retry makes none.
	OnWrite func(edits int)
	// Explained, unless it is nil, reports whether a replaced disk or a damaged log explains the lost edits of an own origin.
	// It is also given the number of the incarnation that had them, or zero.
	Explained func(o causal.Origin, began uint64) bool
	// Began numbers this incarnation in its sessions.
	Began uint64
	// WallClock, if set, gives the times of edits in place of the real one.
	WallClock func() time.Time
	// Gaps, if set, tells of the gaps in time, each of which ends the origin.
	Gaps *timegap.Watch
	// Budget, if not nil, holds compaction and trimming to the time that is spare.
	Budget *budget.Budget
	Simulated
}

// Simulated holds the options that only tests set, to bring about what they otherwise could not.
type Simulated struct {
	// Resumed is the origin to go on with, as after a snapshot of memory.
	Resumed causal.Origin
	// OnReserved is told of each batch of reserved keys that the member makes among its clients' writes, before anything can show its dots.
	OnReserved func(*causal.Batch)
	// GoneMax is store.Options.GoneMax. One gives most records a floor.
	GoneMax int
	// TickRounds, unless it is zero, is the rounds between two ticks. A baseline then comes as often, if it gains anything.
	TickRounds int
	// MonthRounds, unless it is zero, stands for the month after which a dictionary is renewed and a store is purged.
	MonthRounds int
	// BeforeCompaction may put one off, so that a table stays as it is.
	BeforeCompaction func(context.Context)
}

// Hooks are the calls that the engine makes to the packages above it. Any may be nil, and none may wait.
// Prefer [Engine.Subscribe], which costs a writer nothing.
type Hooks struct {
	// Admit is asked of each value that is to go into the log or a record, while the write lock is held.
	// If it refuses one, a peer's batch is dropped for a later replay to bring again.
	Admit func(key string, value []byte) error
	// Applying is shown each edit of a record, with its dot and its origin's time, while the write lock is held. It must clone a key to keep it.
	Applying func(e *causal.Edit, dot causal.Dot, made int64)
	// Prefetch is told of a key that Applying will soon be shown.
	Prefetch func(key string)
	// Installing is called, with the write lock held, before a state delta or a repair changes records.
	Installing func(tables Tables, repair bool)
	// Complete returns one of the store's frontiers with the baselines.
	Complete func(*causal.Frontier) *causal.Frontier
	// Flushing is called before a flush becomes durable, once the log has been synced. It must not wait for the write lock.
	Flushing func()
	// Closing is called when every call has ended, just before the store is closed.
	Closing func()
}

// An Engine is safe for concurrent use.
type Engine struct {
	opts        Options
	hooks       Hooks
	incarnation causal.Origin
	origin      atomic.Uint64 // incarnation, until it is renewed
	volume      *disk.Volume
	log         *wal.Log
	store       *store.Store
	opened      chan struct{} // closed once log is set
	quarantined Quarantined
	openedAt    time.Time
	drawnAfter  originGaps

	// lock guards the rest of this group.
	lock     writeLock
	history  history
	parked   parking
	removals recentRemovals
	group    group
	writer   writer

	applied       atomic.Uint64    // the log position that the store has reached
	showing       atomic.Uint64    // is ahead of applied while a group is being applied
	progressed    signal.Broadcast // sent when applied rises, an install ends or the engine stops
	reservedEdits atomic.Uint64
	policyChanges atomic.Uint64
	othersWrote   atomic.Bool
	touched       touchedKeys
	frontier      atomic.Pointer[sharedFrontier]
	standing      atomic.Pointer[standing]
	anyExpired    atomic.Bool
	outdated      atomic.Uint64 // counts the calls of OutdateFrontiers
	// earlierIncarnation is the end of the incarnation before, until the store durably knows of this one.
	earlierIncarnation atomic.Pointer[Session]

	staging    atomic.Bool
	heldBack   atomic.Pointer[causal.Clock] // the edits that are left to the incoming state delta, or nil
	installing signal.Mutex                 // is held throughout Install
	escrowing  signal.Mutex                 // is held while an escrow is taken, listed or released
	escrows    atomic.Pointer[[]Escrow]     // as they were last listed, or nil
	installs   atomic.Uint64                // odd while a state delta is being installed
	installed  atomic.Uint64                // the position of the last install whose entry has had to wait for room
	dropStaged func()                       // what FinishInstall has put off
	owesReset  bool                         // the start has emptied a remaking, of which a crash may have kept subscribers from hearing

	watermark  atomic.Pointer[causal.Clock] // never changed in place
	putOff     atomic.Pointer[causal.Clock] // what RaiseWatermark has been given, and is yet to take
	retained   sync.Map                     // a log position for each Subscription that has asked
	onUnlogged atomic.Pointer[func(Unlogged)]
	previewer  atomic.Pointer[Previewer]
	onBatch    atomic.Pointer[BatchObserver]
	sent       atomic.Pointer[causal.Clock] // nil until SetSent

	heads   Heads
	marks   marks
	origins Origins
	damage  Damage
	garbage Garbage
	eras    eras

	mu     sync.Mutex
	clock  indexedClock // the history's, as of the log's head
	closed bool

	failure atomic.Pointer[error]
	ctx     context.Context // ends when the engine closes or fails
	stop    context.CancelCauseFunc
	users   sync.WaitGroup
}

// Options returns those that the engine was opened with. They must not be changed.
func (eng *Engine) Options() *Options { return &eng.opts }

// Context ends when the engine closes or fails.
func (eng *Engine) Context() context.Context { return eng.ctx }

// Go runs a task that Close waits for. It must end once Context has.
func (eng *Engine) Go(task func()) { eng.users.Go(task) }

// Maintain is called each round. It expires idempotency records and old hashes.
func (eng *Engine) Maintain() {
	eng.eras.tend()
	eng.heads.tend()
}

// Interrupt makes every call that is waiting for the disk give up. Only Close
// is useful after it.
func (eng *Engine) Interrupt() {
	eng.stop(cmp.Or(eng.Failure(), ErrClosed)) // a failure is noted before it stops the replica, and its owner may close that in between
	eng.progressed.Send()
}

// Close ends every call in progress and releases the disk.
func (eng *Engine) Close() error {
	eng.mu.Lock()
	eng.closed = true
	eng.mu.Unlock()
	eng.Interrupt()
	var errs []error
	if eng.log != nil {
		errs = append(errs, eng.log.Close())
	}
	eng.users.Wait()
	if eng.hooks.Closing != nil {
		eng.hooks.Closing()
	}
	if eng.store != nil {
		errs = append(errs, eng.store.Close())
	}
	return errors.Join(errs...)
}

// Log returns the edit log, for reading.
func (eng *Engine) Log() *wal.Log { return eng.log }

// Volume returns the disk that the replica is on.
func (eng *Engine) Volume() *disk.Volume { return eng.volume }

// Watermark returns what is known to be stable. It must not be changed.
func (eng *Engine) Watermark() causal.Clock { return *eng.watermark.Load() }

// StoreBytes returns the disk that the store's tables take, and the size of the changes that are only in memory and the log.
func (eng *Engine) StoreBytes() (flushed, unflushed int64) {
	if eng.Enter() != nil {
		return 0, 0
	}
	defer eng.Leave()
	return eng.store.Size(), eng.store.Unflushed()
}

// Records estimates how many records a pass over the store would read.
func (eng *Engine) Records() uint64 {
	if eng.Enter() != nil {
		return 0
	}
	defer eng.Leave()
	return eng.store.Entries()
}

// Path joins names to the replica's folder.
func (eng *Engine) Path(names ...string) string {
	return eng.volume.PathJoin(append([]string{eng.opts.Dir}, names...)...)
}

// Format returns the level and the disk number, which may rise while the engine runs.
func (eng *Engine) Format() *format.InUse { return eng.opts.Format }
