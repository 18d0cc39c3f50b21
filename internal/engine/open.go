package engine

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"hash/maphash"
	"slices"
	"syscall"
	"time"

	"depotledger.example/depot/internal/packed"
	"depotledger.example/depot/internal/signal"
	"depotledger.example/depot/internal/storage/disk"
	"depotledger.example/depot/internal/storage/store"
	"depotledger.example/depot/internal/storage/wal"
)

// Shares of the memory budget. The rest is for links, requests and garbage.
const (
	storeMemoryPercent   = 60
	logMemoryPercent     = 4
	parkingMemoryPercent = 4
)

// Open opens the store in opts.Dir, or makes an empty one. Recover and Begin must follow, and Close in any case.
// From any of the three, an error that wraps disk.ErrDamaged means that the folder cannot be
// trusted. It is a StoreDamage if the records themselves cannot.
func Open(opts Options) (*Engine, error) {
	eng := &Engine{
		opts:   opts,
		opened: make(chan struct{}),
		parked: parking{room: opts.Memory * parkingMemoryPercent / 100},
	}
	eng.installing, eng.escrowing = signal.NewMutex(), signal.NewMutex()
	eng.lock = writeLock{eng: eng, held: make(chan struct{}, 1), nextWriter: signal.NewMutex()}
	eng.garbage = Garbage{eng: eng, due: signal.NewNudge(), toCollapse: make(chan string, toCollapseMax)}
	eng.writer.eng, eng.heads.eng, eng.marks.eng, eng.eras.eng, eng.damage.eng, eng.origins.eng = eng, eng, eng, eng, eng, eng
	eng.damage.repaired.Store(new([]store.Range))
	eng.touched.seed = maphash.MakeSeed()
	eng.drawnAfter.Gaps, eng.openedAt = opts.Gaps.Look(), time.Now() // before the origin is drawn
	eng.ctx, eng.stop = context.WithCancelCause(context.Background())
	eng.volume = disk.NewVolume(eng.ctx, opts.FS, opts.Dir)
	if eng.volume.Spent() {
		eng.volume.DropBallast()
	}
	if err := eng.openStore(); err != nil {
		err = cmp.Or(eng.Failure(), blameStore(err))
		_ = eng.Close() // the first error is the one that explains
		return nil, err
	}
	return eng, nil
}

// Recover opens the log, and applies the entries that the store had not flushed. The engine can then be read.
func (eng *Engine) Recover(hooks Hooks) error {
	eng.hooks = hooks
	if err := eng.eras.load(); err != nil {
		return blameStore(err)
	}
	if err := eng.openLog(eng.applied.Load()); err != nil {
		return err
	}
	if err := eng.surveyQuarantined(); err != nil { // first, since removals may be waiting for its edits
		return fmt.Errorf("read the log that was set aside: %w", err)
	}
	if err := eng.replayLog(); err != nil {
		return fmt.Errorf("replay the log: %w", err)
	}
	if err := eng.inherit(); err != nil { // before Begin's flush
		return fmt.Errorf("read the log that was set aside: %w", err)
	}
	eng.owesReset = len(eng.keysToEmpty()) > 0
	if err := eng.emptyNeedlessRemakings(); err != nil {
		return err
	}
	return eng.drawIncarnation()
}

// Begin starts a new incarnation, after which the engine takes edits. A read-only engine stops instead, and can only be read.
func (eng *Engine) Begin() error {
	if eng.opts.AwaitsRoom {
		eng.stop(ErrDiskFull) // which is no failure of the disk
		return nil
	} else if eng.opts.ReadOnly {
		eng.Fail(syscall.EROFS)
		return nil
	}
	if eng.owesReset && eng.installed.Load() == 0 { // or else a state delta's entry is on its way, and serves for both
		if _, err := eng.FinishInstall(func() {}); err != nil {
			return err
		}
	}
	if err := eng.beginIncarnation(); err != nil {
		return err
	}
	if eng.eras.owed() || len(eng.quarantined.Logs) > 0 { // for inherit too
		eng.eras.save()
	}
	if err := eng.dequeueUninstalled(); err != nil {
		return err
	}
	return eng.dropStagedLater()
}

// A StoreDamage is the loss of the whole store, or of both its manifests. The log may be sound.
type StoreDamage struct{ error }

func (d StoreDamage) Unwrap() error { return d.error }

// blameStore marks damage as a StoreDamage, and leaves any other error as it is.
func blameStore(err error) error {
	if errors.Is(err, disk.ErrDamaged) {
		return StoreDamage{err}
	}
	return err
}

// beginIncarnation records the incarnation in the store, which sessions rely on. On a full disk it
// does not wait for that, and they go on naming the end of the incarnation before. An older copy of
// the disk holds that moment too, so until then the replica takes nothing that a client could read.
func (eng *Engine) beginIncarnation() error {
	head := eng.log.Head()
	previous, err := eng.store.BeginIncarnation(eng.incarnation, head)
	if err != nil {
		return err
	}
	// Another member's backup has this one's writes, and none of their idempotency records.
	if self := eng.opts.Member; previous != 0 && previous.Member() != self && len(eng.history.Clock().OfMember(self)) > 0 {
		eng.eras.doubt()
	}
	eng.eras.resume()
	ctx, cancel := eng.volume.UnlessFull(eng.ctx)
	defer cancel()
	if err := eng.store.Flush(ctx); err == nil || !disk.NoSpace(context.Cause(ctx)) {
		return err
	} else if previous == 0 {
		return context.Cause(ctx)
	}
	eng.earlierIncarnation.Store(&Session{Origin: previous, Position: head, Began: eng.opts.Began})
	eng.users.Go(func() { _ = eng.flushIncarnation() }) // it fails only when the replica has stopped
	return nil
}

// dir returns where the log or the store is. For one that the replica does without, that is a name which no folder has.
func (eng *Engine) dir(name string) string {
	if slices.Contains(eng.opts.Without, name) {
		name = "no-" + name
	}
	return eng.Path(name)
}

func (eng *Engine) openStore() (err error) {
	eng.store, err = store.Open(store.Options{
		FS:               eng.volume,
		Dir:              eng.dir(StoreDir),
		Format:           eng.opts.Format,
		GoneMax:          eng.opts.GoneMax,
		Memory:           eng.opts.Memory * storeMemoryPercent / 100,
		Phase:            eng.opts.Member.Phase(),
		BeforeCompaction: eng.opts.BeforeCompaction,
		MustExist:        eng.opts.Used && !slices.Contains(eng.opts.Without, StoreDir),
		ReadOnly:         eng.opts.ReadOnly,
		BeforeFlushed:    eng.syncLogFirst,
		BeforeIngested:   eng.stopReaders,
		Budget:           eng.opts.Budget,
		OnLongChain:      eng.garbage.CollapseSoon,
		OnFailure:        eng.Fail,
		OnDamage:         eng.damage.note,
	})
	if err != nil {
		return err
	}
	progress := eng.store.Progress()
	eng.history.retired = &eng.origins
	eng.history.reset(progress.Clock, progress.Hashes)
	if progress.Mark.Origin.Member() == eng.opts.Member { // or the store is from another member's backup
		eng.marks.durable = progress.Mark
	}
	eng.clock.reset(progress.Clock)
	eng.watermark.Store(&progress.Watermark)
	eng.applied.Store(progress.Position)
	return nil
}

// syncLogFirst keeps the store from being durable ahead of the log. Otherwise a
// crash could leave an own edit in the records and in no log, and every peer
// would need a state delta to get it.
func (eng *Engine) syncLogFirst() error {
	if eng.ctx.Err() != nil {
		return context.Cause(eng.ctx)
	}
	select {
	case <-eng.opened:
		err := eng.log.Sync(eng.ctx, eng.log.Head())
		if err == nil && eng.hooks.Flushing != nil {
			eng.hooks.Flushing()
		}
		return err
	default:
		return nil // nothing has been applied yet
	}
}

func (eng *Engine) openLog(stored uint64) (err error) {
	if eng.opts.Used && !slices.Contains(eng.opts.Without, LogDir) && !wal.Exists(eng.volume, eng.Path(LogDir)) {
		return fmt.Errorf("the log is missing: %w", disk.ErrDamaged)
	}
	eng.log, err = wal.Open(wal.Options{
		FS:          eng.volume,
		Dir:         eng.dir(LogDir),
		Member:      eng.opts.Member,
		Format:      eng.opts.Format,
		Limit:       eng.opts.LogLimit,
		Memory:      min(eng.opts.Memory*logMemoryPercent/100, eng.opts.LogLimit),
		First:       stored + 1,
		ReadOnly:    eng.opts.ReadOnly,
		HoldFor:     idempotencyLife, // after which no retry is owed the record that a power cut could take
		BeforeWrite: eng.writer.checkUnwritten,
		Budget:      eng.opts.Budget,
		Stored:      eng.stored,
		Spare:       eng.Spares,
		OnFailure:   eng.Fail,
	})
	if err != nil {
		return err
	}
	close(eng.opened)
	eng.volume.ReserveFor(func(room int64) int64 { return eng.log.Unwritten() + eng.store.RoomNeeded(room) })
	if head := eng.log.Head(); head < stored {
		return fmt.Errorf("the log ends at %d, before the store at %d: %w", head, stored, disk.ErrDamaged)
	}
	return nil
}

// stored is wal.Options.Stored.
func (eng *Engine) stored(flush bool) (uint64, error) {
	if flush {
		if err := eng.store.Flush(eng.ctx); err != nil {
			return 0, err
		}
	}
	return eng.store.Stored(), nil
}

// replayLog applies the entries that the store had not flushed.
func (eng *Engine) replayLog() error {
	for cursor := eng.log.From(eng.applied.Load() + 1); ; {
		entries, err := cursor.Next()
		if errors.Is(err, wal.ErrDropped) {
			return fmt.Errorf("the store is older than the log: %w", disk.ErrDamaged)
		} else if err != nil || len(entries) == 0 {
			return err
		}
		if !eng.lock.awaitRoom(eng.ctx) {
			return context.Cause(eng.ctx)
		}
		g := eng.newGroup()
		for some := range slices.Chunk(entries, prefetchBatches) {
			if err := eng.replayEntries(g, some); err != nil {
				return err
			}
		}
		g.commitAt(cursor.Position() - 1)
	}
}

// replayEntries adds a few entries to a group. It parses them all first, so that what they need can be prefetched.
func (eng *Engine) replayEntries(g *group, entries []wal.Entry) error {
	parsed := parsedFrames.Get().(*parsedFrame)
	defer parsed.recycle()
	var batches [][]byte
	for _, e := range entries {
		if e.Lost {
			return fmt.Errorf("entry %d is in neither the log nor the store: %w", e.Position, disk.ErrDamaged)
		} else if !e.Hole() {
			batches = append(batches, e.Batch)
		}
	}
	if _, err := parsed.parse(packed.Wrap(batches)); err != nil {
		return fmt.Errorf("an entry from %d on is malformed: %w", entries[0].Position, disk.ErrDamaged)
	}
	arrivals := parsed.arrivals
	eng.prefetch(arrivals)
	for _, e := range entries {
		if !e.Hole() {
			if err := g.replay(e, arrivals[0].Batch); err != nil {
				return err
			}
			arrivals = arrivals[1:]
		}
	}
	return nil
}
