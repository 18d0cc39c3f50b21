// Package db is an edge's storage: one LSM tree behind one write-ahead log. It gives the keys no meaning.
//
// A writer holds Lock, and commits batches one at a time. Each has the next position in the log, is readable at once,
// and is durable after Sync. After any crash the tree is as it was at some position no earlier than the last Sync.
//
// Every batch is logged twice. The keys that cannot be had again, which are called kept, then stay in the log as well as
// in the tree (checkpoint.go), and each copy is repaired from the other (restore.go). So no one file is their only copy.
package db

import (
	"context"
	"errors"
	"math"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/signal"
	"depotledger.example/depot/internal/storage/disk"
	"depotledger.example/depot/internal/storage/lsm"
	"depotledger.example/depot/internal/storage/sstable"
	"depotledger.example/depot/internal/storage/wal"
)

var (
	// ErrClosed is returned once the DB has been closed.
	ErrClosed = errors.New("the edge's storage is closed")
	// ErrFull says that a batch was not committed, because the disk has no room.
	ErrFull = errors.New("the disk is full")
)

// The log knows its entries by dots, and keeps two copies of its own member's. So a batch's dot is
// its position under this origin, which means nothing outside this package.
var origin = causal.NewOrigin(1, 1)

// format1Origins are those of the batches that format 1 logged twice, and once.
var format1Origins = [2]causal.Origin{causal.NewOrigin(1, 0), causal.NewOrigin(2, 0)}

// allReaders is the weight that shuts every reader out.
const allReaders = math.MaxInt32

// A DB is safe for concurrent use.
type DB struct {
	// Tree may be read within View or Lock. A walk that is made there keeps its moment afterwards.
	Tree   *lsm.Tree
	Volume *disk.Volume

	opts    Options
	log     *wal.Log
	opened  chan struct{} // is closed once log is set
	writing signal.Mutex
	readers *semaphore.Weighted // are in View
	users   *semaphore.Weighted // have a Snapshot

	applying sync.Mutex // keeps a flush from coming between a batch and its progress
	applied  progress
	// unlogged has the entries of an ingest that a crash kept from the log. The next batch logs them. It needs writing.
	unlogged []sstable.Entry

	checkpoint    atomic.Uint64 // as checkpointKey says, once that is durable
	keptBytes     atomic.Int64  // about what the next would take
	countedBytes  atomic.Int64  // the part of that in Options.Counted
	checkpointDue bool          // the log has lost part of the last, or of the batches since
	windowDropped uint64        // watches need no batch up to this position

	ctx    context.Context // ends when the DB closes or fails
	stop   context.CancelCauseFunc
	closed bool // needs writing or readers
}

// Lock waits for the right to commit, and for the tree to have room. It mends any kept keys that are damaged.
// Unlock must follow, unless it fails.
func (d *DB) Lock(ctx context.Context) error {
	if err := d.writing.LockContext(ctx); err != nil {
		return err
	}
	err := d.Failure()
	for err == nil && d.KeptDamaged() {
		err = d.mend(d.log)
	}
	for err == nil {
		eased, stalled := d.Tree.WriteStall()
		if !stalled {
			return nil
		}
		select {
		case <-eased:
		case <-d.ctx.Done():
			err = d.Failure()
		case <-ctx.Done():
			err = ctx.Err()
		}
	}
	d.writing.Unlock()
	return err
}

// Unlock gives back the right to commit.
func (d *DB) Unlock() { d.writing.Unlock() }

// Failure returns why the DB takes no more batches, or nil. What is durable can still be read.
func (d *DB) Failure() error { return context.Cause(d.ctx) }

// View calls read between two commits. It holds up writers, and so should be brief.
func (d *DB) View(ctx context.Context, read func() error) error {
	if err := d.readers.Acquire(ctx, 1); err != nil {
		return err
	}
	defer d.readers.Release(1)
	if d.closed {
		return ErrClosed
	}
	return read()
}

// A Snapshot is the tree at one moment. It holds up no writer, and must be closed soon, since Close waits for it.
type Snapshot struct {
	*lsm.Snapshot
	db *DB
}

// Snapshot must be called within View.
func (d *DB) Snapshot() Snapshot {
	if !d.users.TryAcquire(1) {
		panic("a snapshot of a closed DB")
	}
	return Snapshot{d.Tree.Snapshot(), d}
}

// Get is as the tree's.
func (s Snapshot) Get(key []byte) ([]byte, error) {
	reading, err := s.Snapshot.Get(key)
	return reading.Value, err
}

// Close lets go of the moment.
func (s Snapshot) Close() {
	s.Snapshot.Close()
	s.db.users.Release(1)
}

// exclusively calls change while no View is running.
func (d *DB) exclusively(ctx context.Context, change func() error) error {
	if err := d.readers.Acquire(ctx, allReaders); err != nil {
		return err
	}
	defer d.readers.Release(allReaders)
	return change()
}

// Commit logs and applies a batch. It needs Lock. No View sees the batch until publish has been
// called with its position, so the caller's memory can change in the same step. After an error nothing has changed.
func (d *DB) Commit(ctx context.Context, b *Batch, publish func(position uint64)) error {
	if len(d.unlogged) > 0 {
		b.entries, b.unchanged = slices.Concat(d.unlogged, b.entries), false
	}
	note := b.encode()
	if err := d.reserve(ctx, len(note)); err != nil {
		return err
	}
	return d.exclusively(ctx, func() error {
		d.unlogged = nil
		publish(d.append(b, note))
		return nil
	})
}

func (d *DB) reserve(ctx context.Context, bytes int) error {
	const wrapperBytes = 128 // enough for two
	if fits, err := d.log.TryReserve(bytes + wrapperBytes); fits || err != nil {
		return err
	}
	roomy, cancel := d.Volume.UnlessFull(ctx)
	defer cancel()
	err := d.log.Reserve(roomy, bytes+wrapperBytes)
	if err != nil && disk.NoSpace(context.Cause(roomy)) {
		_, _ = d.log.TryReserve(0) // or the log would go on asking for that room, and keep the disk full
		return ErrFull
	}
	return err
}

// append logs a batch as the note of an entry that has one empty edit, and applies it.
func (d *DB) append(b *Batch, note []byte) (position uint64) {
	d.applying.Lock()
	defer d.applying.Unlock()
	wrapper := causal.Batch{First: causal.Dot{Origin: origin, Counter: d.applied.position + 1}, Edits: []causal.Edit{{Key: "-"}}}
	position = d.log.Append(wal.Entry{First: wrapper.First, Edits: 1, Batch: wrapper.Append(nil), Note: note})
	if position != wrapper.First.Counter {
		panic("the log and the tree disagree about a batch's position")
	}
	if b.unchanged {
		d.apply(nil, position)
	} else {
		d.countGrowth(b.entries)
		d.apply(b.entries, position)
	}
	return position
}

// apply brings the tree to a position, and returns any flush that this begins. It needs applying.
func (d *DB) apply(entries []sstable.Entry, position uint64) lsm.Flush {
	d.applied.position = position
	if d.Tree.Apply(entries) < d.opts.Tree.MemtableBytes || d.opts.ReadOnly {
		return 0
	}
	return d.Tree.Freeze(d.applied.encode())
}

// Sync waits until the batches up to a position are durable.
func (d *DB) Sync(ctx context.Context, position uint64) error {
	if position <= d.log.Synced() { // which holds even if the log has failed since
		return nil
	}
	return d.log.Sync(ctx, position)
}

// Synced returns the position of the last durable batch.
func (d *DB) Synced() uint64 { return d.log.Synced() }

// Position returns that of the last batch.
func (d *DB) Position() uint64 {
	d.applying.Lock()
	defer d.applying.Unlock()
	return d.applied.position
}

// LogBytes returns what the log takes on the disk.
func (d *DB) LogBytes() int64 { return d.log.Size() }

// Flush makes the tree durable without the log.
func (d *DB) Flush(ctx context.Context) error { return d.Tree.Await(ctx, d.freeze()) }

// freeze begins a flush, unless the DB is only to be read.
func (d *DB) freeze() lsm.Flush {
	d.applying.Lock()
	defer d.applying.Unlock()
	if d.opts.ReadOnly {
		return 0
	}
	return d.Tree.Freeze(d.applied.encode())
}

// Close drops what has not been synced. Whoever uses the Tree outside View and Lock must have finished.
func (d *DB) Close() error {
	d.stop(ErrClosed)
	d.writing.Lock()
	defer d.writing.Unlock()
	return d.exclusively(context.Background(), func() (err error) {
		_ = d.users.Acquire(context.Background(), allReaders) // which only a context can make fail
		if d.closed = true; d.log != nil {
			err = d.log.Close()
		}
		d.Tree.Close()
		return err
	})
}

// Interrupt makes every wait for the disk fail, as a first step to Close.
func (d *DB) Interrupt() { d.stop(ErrClosed) }
