// Package store keeps a replica's records in an LSM tree.
//
// An edit is applied without reading its record: it is written as a change,
// and the tree folds changes when it reads or compacts. The tree has no log.
// Instead every flush carries the log position and the clock that it brings, so
// whatever survives a crash describes itself, and the edit log supplies the rest.
package store

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"depotledger.example/depot/internal/budget"
	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/format"
	"depotledger.example/depot/internal/signal"
	"depotledger.example/depot/internal/storage/lsm"
	"depotledger.example/depot/internal/storage/vfs"
)

// Options says where a store is and whom it tells about trouble. The functions
// may be nil, and must not block on the store.
type Options struct {
	FS     vfs.FS
	Dir    string
	Memory int64 // bytes for the memtables, indexes and filters
	// Format has the disk number, which says in what form tables may be written. Nil means format.Current.
	Format *format.InUse
	// Phase, from 0 to 1, shifts the flushes by that part of a memtable. Every member
	// takes the same edits, so all would otherwise flush at the same moments.
	Phase float64
	// MustExist makes a missing store an error that wraps disk.ErrDamaged.
	MustExist bool
	ReadOnly  bool
	// Loose is lsm.Options.Loose. Such a store has an empty clock, and only its records may be read.
	Loose bool
	// BeforeFlushed is called before a flush becomes durable. It must sync the
	// edit log, so that the store is never durable ahead of it.
	BeforeFlushed func() error
	// GoneMax, unless it is zero, takes the place of both caps on the entries of a record's Gone.
	GoneMax int
	// BeforeIngested is lsm.Options.BeforeIngested.
	BeforeIngested func()
	// OnLongChain is told of a record that is worth rewriting whole.
	OnLongChain func(key string)
	// BeforeCompaction is lsm.Options.BeforeCompaction.
	BeforeCompaction func(context.Context)
	// Budget, if not nil, gives compaction its time while it is not behind.
	Budget *budget.Budget
	// OnFailure is told of the error after which nothing more is flushed.
	OnFailure func(error)
	// OnDamage is told of each damaged file, block or record that is found.
	OnDamage func(error)
}

// A Store is safe for concurrent use.
type Store struct {
	Idempotency Idempotency
	HashHistory HashHistory

	tree          *lsm.Tree
	hot           *hotRecords
	opts          Options
	memtableBytes int64
	lastFlush     chan lsm.Flush // holds one, unless a flush is being begun or tables ingested
	ingesting     signal.Mutex   // held while the memtables must stay empty
	mirrored      mirrored
	watermark     atomic.Pointer[causal.Clock] // the progress's, and never changed in place

	witnesses atomic.Pointer[witnesses]

	retirements     atomic.Pointer[causal.Retirements] // replaced only with mu
	retirementsLost atomic.Bool

	mu        sync.Mutex // keeps progress in step with the memtable
	progress  Progress
	heads     headQueue
	dead      deadRanges
	taps      map[string]*Tap
	unbatched int   // calls of beginUnbatched that have not ended
	flushAt   int64 // the size at which this memtable is full
}

const (
	// A memtable takes a quarter of the memory, within these bounds. A start after a crash replays up to one and a half.
	memtableBytesMin, memtableBytesMax = 256 << 10, 256 << 20
	// Past memtableBytesSmall it also takes no more than a share of the store's size. Only a large store needs more, to keep its partitions shallow.
	memtableBytesSmall, memtableStoreShare = 64 << 20, 24
	// extraL0Percent makes the store about twice the size of its records, each of which is then
	// rewritten once for every two edits. See journal/cheaper-store.md.
	extraL0Percent = 35
)

// Open opens or makes the store in opts.Dir.
func Open(opts Options) (*Store, error) {
	s := &Store{opts: opts, hot: newHotRecords(opts.Memory), lastFlush: make(chan lsm.Flush, 1), ingesting: signal.NewMutex()}
	s.mirrored.s, s.heads.s, s.taps = s, s, map[string]*Tap{}
	s.Idempotency.s = s
	s.HashHistory = HashHistory{s: s, cached: map[causal.Dot]*hashRun{}}
	s.lastFlush <- 0
	s.memtableBytes = min(max(opts.Memory/4, memtableBytesMin), memtableBytesMax)
	if err := s.open(); err != nil {
		return nil, fmt.Errorf("open the store: %w", err)
	}
	s.flushAt = int64((1 - opts.Phase) * float64(s.fullMemtableBytes()))
	return s, nil
}

// fullMemtableBytes returns the size at which a memtable that begins now is flushed.
func (s *Store) fullMemtableBytes() int64 {
	return min(s.memtableBytes, max(memtableBytesSmall, s.Size()/memtableStoreShare))
}

func (s *Store) open() (err error) {
	o := s.opts
	names, _ := o.FS.List(o.Dir) // the tree meets the same trouble, and reports it
	if slices.ContainsFunc(names, func(name string) bool { return strings.HasPrefix(name, "MANIFEST-") }) {
		return wrongFormat(1)
	}
	s.tree, err = lsm.Open(lsm.Options{
		FS: o.FS, Dir: o.Dir, MemtableBytes: s.memtableBytes, Phase: o.Phase, MustExist: o.MustExist, ReadOnly: o.ReadOnly, Loose: o.Loose,
		Fences: [][]byte{{tableRecords}, {tableRecords + 1}}, MergeOperator: s.readOperator().fold,
		// The reserved keys, which begin with a zero, are walked each round.
		Regions:       [][]byte{{tableRecords}, {tableRecords, 1}, {tableRecords + 1}},
		Long:          s.longForm(),
		OperatorUnder: func(metadata []byte) lsm.MergeOperator { return s.operatorUnder(metadata).fold }, Expired: s.expired,
		BeforeFlushed: o.BeforeFlushed, BeforeIngested: o.BeforeIngested, BeforeCompaction: o.BeforeCompaction, Budget: o.Budget, OnFailure: o.OnFailure, OnDamage: o.OnDamage,
		ExtraL0Percent: extraL0Percent, SeqNum: seqNum, Remember: remember, Replicated: Range{}.inTree(), Worded: Range{}.inTree(),
		Check: func(metadata []byte) (err error) {
			s.progress, err = parseProgress(metadata)
			s.publishWatermark()
			return err
		},
	})
	if err != nil {
		return err
	} else if o.Loose {
		s.retirements.Store(new(causal.Retirements))
		return nil
	}
	if err = s.loadRetirements(); err == nil {
		err = s.Idempotency.load()
	}
	if err != nil {
		s.tree.Close()
	}
	return err
}

// Close releases the store. What was not flushed is left to the edit log.
func (s *Store) Close() error {
	s.tree.Close()
	return nil
}

// WriteStall reports whether flushes or compactions must catch up before more is
// committed. If so, eased is closed when it is worth asking again.
func (s *Store) WriteStall() (eased <-chan struct{}, stalled bool) { return s.tree.WriteStall() }

// Flush waits until every committed batch is durable without the edit log.
func (s *Store) Flush(ctx context.Context) error {
	f, err := s.beginFlush(ctx, func(lsm.Flush) error { return nil })
	if err != nil {
		return err
	}
	return s.tree.Await(ctx, f)
}

// beginFlush first waits for the flush before it, since each one queues a memtable
// whether or not its caller gives up. No other begins until meanwhile returns.
func (s *Store) beginFlush(ctx context.Context, meanwhile func(lsm.Flush) error) (f lsm.Flush, err error) {
	select {
	case f = <-s.lastFlush:
	case <-ctx.Done():
		return 0, context.Cause(ctx)
	}
	defer func() { s.lastFlush <- f }()
	if err := s.tree.Await(ctx, f); err != nil {
		return f, err
	}
	s.mu.Lock()
	f = s.tree.Freeze(s.heads.checkpoint())
	s.mu.Unlock()
	return f, meanwhile(f)
}

// Checkpoint makes dir a store that holds at least every batch committed so
// far. Its tables are links, so it is quick, and it outlives a restart.
func (s *Store) Checkpoint(ctx context.Context, files vfs.FS, dir string) error {
	if err := s.Flush(ctx); err != nil {
		return err
	}
	return s.tree.Checkpoint(ctx, files, dir)
}

// Compact rewrites the whole store, giving back the space of removed records.
func (s *Store) Compact(ctx context.Context) error {
	if err := s.Flush(ctx); err != nil {
		return err
	}
	return s.tree.Compact(ctx)
}

// Size returns the bytes in the store's tables.
func (s *Store) Size() int64 { return s.tree.Size() }

// Unflushed returns the bytes of the changes that are in no table yet.
func (s *Store) Unflushed() int64 { return s.tree.Unflushed() }

// RoomNeeded is as lsm.Tree.RoomNeeded.
func (s *Store) RoomNeeded(room int64) int64 { return s.tree.RoomNeeded(room) }

// FreeRoom is as lsm.Tree.FreeRoom.
func (s *Store) FreeRoom() { s.tree.FreeRoom() }

// Entries estimates how many entries a pass over the store would read.
func (s *Store) Entries() uint64 { return s.tree.Entries() }
