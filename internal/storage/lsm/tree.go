// Package lsm is a log-structured merge tree, for values that are changed far more
// often than they are read. A change is stored as it comes, and a merge operator
// folds it into what is older only in a read or a compaction.
//
// Entries go into a memtable. The keys are cut into a few dozen partitions, and
// a flush lays one SSTable over each. A partition is rewritten only when those
// L0 tables are about as large as its base, so an entry is written about
// twice. Reads stay cheap, as every filter and index is in memory.
// journal/own-tree.md says why this is not a library's.
//
// A block that cannot be read costs only its keys, which become a Hole.
//
// The tree has no write-ahead log. What survives a crash is some flush, and the
// checkpoint metadata that the caller gave with that flush says which.
package lsm

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"depotledger.example/depot/internal/budget"
	"depotledger.example/depot/internal/signal"
	"depotledger.example/depot/internal/storage/disk"
	"depotledger.example/depot/internal/storage/sstable"
	"depotledger.example/depot/internal/storage/vfs"
)

// A MergeOperator appends to b the one change that does all the given ones, which are
// oldest first and not empty. It must be associative. If whole is set nothing
// is older, and the result is the key's value; it may then be empty, for none.
// With an error that wraps disk.ErrDamaged it returns what it could fold, and the key becomes a hole.
type MergeOperator func(b []byte, changes [][]byte, whole bool) ([]byte, error)

// Options says where a tree is and how it behaves. Of the functions, only MergeOperator is needed.
type Options struct {
	FS            vfs.FS
	Dir           string
	MemtableBytes int64
	// Phase, from 0 to 1, brings a small tree's first compaction forward, and so all later ones.
	Phase float64
	// ExtraL0Percent of the base may lie in L0, beyond the usual. That disk buys rarer compactions, and reads visit more tables.
	ExtraL0Percent int64
	// L0TablesMax is how many tables L0 may have before that alone makes a compaction due, since each is an open file.
	// Writes stall at half as many again. Zero means an eighth of the process's limit.
	L0TablesMax int
	// MustExist makes a missing tree an error that wraps disk.ErrDamaged.
	MustExist bool
	ReadOnly  bool
	// Loose reads a ReadOnly tree without its manifest. It has no metadata, and a value may have parts that were replaced.
	Loose bool
	// Fences, in order, part keys that are used so differently that they should
	// never share a table.
	Fences [][]byte
	// Regions, in order, part a memtable's keys into those that are sorted together. A walk sorts only the regions
	// that it comes to. Nil means Fences.
	Regions [][]byte
	// StyleOf, if not nil, may change the style of a table that begins with a key. Its answer should change only at fences.
	StyleOf func(key []byte, usual sstable.Style) sstable.Style
	// TierTables, unless it is zero, is how many L0 tables of about one size are merged with each other. That suits a tree
	// whose flushes are a tiny part of it, and whose depth would otherwise say when its base is rewritten.
	TierTables int
	// Replicated, whose ends must be fences, is the keys that the caller can get again from elsewhere.
	// A hole among them leaves the tree, and its tables are set aside.
	Replicated Range
	// Worded is the keys whose tables have sstable.Style.Words. The zero Range is none.
	Worded        Range
	MergeOperator MergeOperator
	// Long, if not nil, lets a value outgrow memory.
	Long *LongForm
	// OperatorUnder gives the MergeOperator for a flush or a compaction. Its tables will never be durable with earlier
	// metadata than this, and a key that it folds whole has every entry that was applied before this metadata.
	// A compaction of a partition's oldest tables gives it every Replicated key, even one with a single whole entry.
	OperatorUnder func(metadata []byte) MergeOperator
	// SeqNum returns the sequence number of a flush with this metadata, for WalkSince. It must never fall.
	SeqNum func(metadata []byte) uint64
	// Remember returns what Past should give when metadata replaces earlier, whose past is given.
	Remember func(past, earlier, metadata []byte) []byte
	// Expired says that a compaction may drop a key. A table that begins and ends with such keys is taken to hold little else.
	Expired func(key []byte) bool
	// Check, if not nil, may refuse the tree by its metadata, before any file is changed.
	Check func(metadata []byte) error
	// BeforeFlushed is called before a flush becomes durable.
	BeforeFlushed func() error
	// BeforeIngested, if not nil, is called once an ingest is durable, and before readers see it.
	BeforeIngested func()
	// BeforeCompaction, if not nil, is called before each compaction that nobody has asked for, with a context that ends when the tree closes. Only tests set it.
	BeforeCompaction func(context.Context)
	// Budget, if not nil, gives compaction its time while it is not behind.
	Budget *budget.Budget
	// OnFailure is told of the error after which nothing more is flushed.
	OnFailure func(error)
	// OnDamage is told of each table or block that is found damaged. It must not block.
	OnDamage func(error)
}

var (
	errClosed   = errors.New("the tree is closed")
	errReadOnly = errors.New("the tree is read-only")
	errNoRoom   = errors.New("the disk has no room to rewrite a partition")
	// ErrUnwritten says that nothing has changed, because a new table was damaged on its way to the disk.
	ErrUnwritten = errors.New("a table that was just written cannot be read")
)

// A Tree is safe for concurrent use.
type Tree struct {
	opts        Options
	oneManifest bool // was found at the start, in place of two alike
	compactor   compactor
	flushWords  sstable.Vocabulary

	// installing is held to change current.
	installing signal.Mutex

	mu       sync.RWMutex
	active   *memtable
	frozen   []*memtable // oldest first
	flushed  Flush
	current  *version
	damage   *damage
	setAside map[uint64]*file // open, and in asides alone
	epoch    uint64           // from 1, and raised whenever active or current is replaced

	lastID             atomic.Uint64
	awaited            atomic.Int32 // calls to Await
	toFlush, toCompact signal.Nudge
	toSort             signal.Nudge
	installed          signal.Broadcast
	ctx                context.Context // ends when the tree closes or fails
	stop               context.CancelCauseFunc
	workers, closers   sync.WaitGroup
	closing            sync.Once
}

// Open opens or makes the tree in opts.Dir.
func Open(opts Options) (_ *Tree, err error) {
	opts.L0TablesMax = cmp.Or(opts.L0TablesMax, int(vfs.DescriptorLimit()/8))
	t := &Tree{
		opts: opts, epoch: 1, damage: new(damage).clone(), setAside: map[uint64]*file{}, installing: signal.NewMutex(),
		toFlush: signal.NewNudge(), toCompact: signal.NewNudge(), toSort: signal.NewNudge(),
	}
	t.active = newMemtable(&t.opts, nil)
	t.compactor = compactor{tree: t, compacting: signal.NewMutex(), replacing: signal.NewMutex(), misfits: misfits{}}
	if t.current, err = t.load(); err != nil {
		return nil, err
	}
	t.ctx, t.stop = context.WithCancelCause(context.Background())
	if opts.Check != nil {
		err = opts.Check(t.Metadata())
	}
	if err == nil && !opts.ReadOnly {
		err = t.sweep()
	}
	if err != nil {
		t.Close()
		return nil, err
	}
	if opts.ReadOnly {
		t.stop(errReadOnly)
		return t, nil
	}
	t.toCompact.Send()
	t.workers.Go(t.sortInSpareTime)
	t.workers.Go(func() { t.work(t.toFlush, t.flushOldest) })
	t.workers.Go(func() { t.work(t.toCompact, t.compactor.compactOnce) })
	return t, nil
}

// readRetry is how long a flush or a compaction rests while the disk is failing its reads, or has no room for it.
const readRetry = time.Second

// work repeats step after each nudge, for as long as it finds something to do.
func (t *Tree) work(nudge signal.Nudge, step func() (bool, error)) {
	for t.ctx.Err() == nil {
		select {
		case <-t.ctx.Done():
		case <-nudge:
			var worked bool
			err := disk.UntilItFits(t.ctx, t.opts.FS, func() (err error) { worked, err = retried(step); return err })
			if errors.Is(err, disk.ErrReadsFail) || errors.Is(err, errNoRoom) { // which has changed nothing
				signal.Sleep(t.ctx, readRetry)
				nudge.Send()
			} else if err != nil {
				_ = t.fail(err)
			} else if worked {
				nudge.Send()
			}
		}
	}
}

// retried repeats a step whose new tables could not be read back, as after a lost write.
func retried(step func() (bool, error)) (worked bool, err error) {
	const attempts = 16 // writes are lost in bursts, and to give up stops the member
	for failed := 0; failed < attempts; {
		if worked, err = step(); errors.Is(err, ErrUnwritten) {
			failed++
		} else if !errors.As(err, new(*HoleError)) { // in a long value, which the next attempt leaves out
			break
		}
	}
	return worked, err
}

// fail stops the tree for good: a failed sync is never tried again. It returns err.
func (t *Tree) fail(err error) error {
	if t.ctx.Err() == nil && t.opts.OnFailure != nil {
		t.opts.OnFailure(err)
	}
	t.stop(err)
	t.installed.Send()
	return err
}

// Close drops what has not been flushed. Every other call must have returned.
func (t *Tree) Close() {
	t.closing.Do(func() {
		t.stop(errClosed)
		t.workers.Wait()
		t.current.release()
		releaseFiles(slices.Collect(maps.Values(t.setAside)))
		t.closers.Wait()
	})
}

// use returns the current version, which must be released. It needs mu.
func (t *Tree) use() *version {
	t.current.users.Add(1)
	return t.current
}

func (t *Tree) useCurrent() *version {
	v, _ := t.useKnown()
	return v
}

// useKnown is useCurrent, and also returns the damage that is known at that moment.
func (t *Tree) useKnown() (*version, *damage) {
	t.mu.RLock()
	defer t.mu.RUnlock()
	return t.use(), t.damage
}

// Apply adds entries, which readers see all at once, and returns the size of the
// memtable. A whole entry with no value deletes its key. Apply never waits:
// callers must Freeze a memtable that is full, and heed WriteStall.
func (t *Tree) Apply(entries []sstable.Entry) (memtableBytes int64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.active.addAll(entries); t.active.sortable() != nil {
		t.toSort.Send()
	}
	return t.active.size()
}

// WriteStall reports whether flushes or compactions must catch up before more is
// applied. If so, eased is closed when it is worth asking again.
func (t *Tree) WriteStall() (eased <-chan struct{}, stalled bool) {
	eased = t.installed.Next()
	t.mu.RLock()
	defer t.mu.RUnlock()
	if t.opts.ReadOnly { // nothing would end it
		return eased, false
	}
	full := float64(t.memtablesBytes()) > stallMemtables*float64(t.opts.MemtableBytes)
	return eased, len(t.frozen) > 0 && full || t.current.stallsWrites()
}

func (v *version) stallsWrites() bool {
	return v.depth > stallDepth || v.l0Tables > v.tree.opts.L0TablesMax*3/2
}

// memtablesBytes needs mu.
func (t *Tree) memtablesBytes() int64 {
	held := t.active.size()
	for _, m := range t.frozen {
		held += m.size()
	}
	return held
}

// Metadata returns the checkpoint metadata of the last flush or ingest that is durable.
func (t *Tree) Metadata() []byte {
	t.mu.RLock()
	defer t.mu.RUnlock()
	return t.current.metadata
}

// Size returns the bytes in the tree's tables.
func (t *Tree) Size() int64 {
	t.mu.RLock()
	defer t.mu.RUnlock()
	return t.current.fileBytes
}

// Unflushed returns the bytes of the keys and entries that are in memtables, and so in no table yet.
func (t *Tree) Unflushed() int64 {
	t.mu.RLock()
	defer t.mu.RUnlock()
	n := t.active.plainBytes
	for _, m := range t.frozen {
		n += m.plainBytes
	}
	return n
}

// Entries estimates how many entries a walk through the tree would read.
func (t *Tree) Entries() uint64 {
	t.mu.RLock()
	defer t.mu.RUnlock()
	n := uint64(t.active.keys)
	for _, m := range t.frozen {
		n += uint64(m.keys)
	}
	for _, f := range t.current.files {
		n += f.Count()
	}
	return n
}
