package replica

import (
	"context"
	"errors"
	"fmt"
	"hash/maphash"
	"slices"
	"syscall"
	"time"

	"depotledger.example/depot/internal/causal"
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

// Open recovers the replica in opts.Dir, or makes an empty one, and starts a
// new incarnation. An error that wraps disk.ErrDamaged means that the folder cannot be
// trusted; it is a StoreDamage if the records themselves cannot.
func Open(opts Options) (*Replica, error) {
	r := &Replica{
		opts:     opts,
		opened:   make(chan struct{}),
		seed:     maphash.MakeSeed(),
		wideKeys: newKeyLocks(opts.Memory),
		parked:   parking{queues: map[causal.Origin]*queue{}, room: opts.Memory * parkingMemoryPercent / 100},
	}
	r.lock = writeLock{r: r, held: make(chan struct{}, 1)}
	r.writer.r, r.reader.r, r.touched.r, r.shapes.r, r.transfers.r, r.membership.r, r.trimmer.r = r, r, r, r, r, r, r
	r.writer.retryLookups, r.reader.watching = newTurns(), newTurns()
	r.trimmer.init()
	r.heads.r, r.marks.r, r.eras.r = r, r, r
	r.documents = newDocuments(r)
	r.feed.r = r
	r.conflicts.init(r)
	r.baselines.init(r)
	r.damage.r = r
	r.dictionaries.r, r.unsent.r = r, r
	r.values.init(&r.dictionaries)
	r.drawnAfter.Gaps, r.openedAt = opts.Gaps.Look(), time.Now() // before the origin is drawn
	r.ctx, r.stop = context.WithCancelCause(context.Background())
	r.volume = disk.NewVolume(r.ctx, opts.FS, opts.Dir)
	if r.volume.Spent() {
		r.volume.DropBallast()
	}
	if err := (&recovery{r: r}).recover(); err != nil {
		if failure := r.Failure(); failure != nil {
			err = failure
		}
		_ = r.Close() // the first error is the one that explains
		return nil, err
	}
	if opts.AwaitsRoom {
		r.stop(ErrDiskFull) // which is no failure of the disk
		return r, nil
	} else if opts.ReadOnly {
		r.fail(syscall.EROFS)
		return r, nil
	}
	r.dictionaries.review()
	_ = r.baselines.load() // as a review does
	r.users.Go(r.keepHouse)
	return r, nil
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

// A recovery opens the store and the log, and brings them level.
type recovery struct {
	r        *Replica
	arrivals [prefetchBatches]arrival // memory to parse in
}

func (rc *recovery) recover() error {
	r := rc.r
	progress, err := rc.openStore()
	if err != nil {
		return blameStore(err)
	}
	r.conflicts.load()
	if err := r.eras.load(); err != nil {
		return blameStore(err)
	}
	if err := rc.openLog(progress.Position); err != nil {
		return err
	}
	if err := rc.recoverIncoming(); err != nil {
		return err
	}
	if err := rc.surveyQuarantined(); err != nil { // first, since removals may be waiting for its edits
		return fmt.Errorf("read the log that was set aside: %w", err)
	}
	if err := rc.replayLog(); err != nil {
		return fmt.Errorf("replay the log: %w", err)
	}
	if err := rc.inherit(); err != nil { // before the flush below
		return fmt.Errorf("read the log that was set aside: %w", err)
	}
	if err := rc.drawIncarnation(); err != nil {
		return err
	}
	if _, err := r.membership.CurrentRoster(r.ctx); err != nil || r.opts.ReadOnly { // before the flush, which then holds its copy
		return err
	}
	if err := rc.discardInstalled(); err != nil { // first, since an install's position must be one that sessions can name
		return err
	}
	if err := rc.beginIncarnation(); err != nil {
		return err
	}
	if r.eras.owed() || len(r.quarantined.Logs) > 0 { // for inherit too
		r.eras.save()
	}
	if err := rc.discardForeign(); err != nil { // only now does the store know where the last incarnation ended
		return err
	}
	if err := r.transfers.dequeueUninstalled(); err != nil {
		return err
	}
	return rc.dropStagedLater()
}

// beginIncarnation records the incarnation in the store, which sessions rely on. On a full disk it
// does not wait for that, and they go on naming the end of the incarnation before. An older copy of
// the disk holds that moment too, so until then the replica takes nothing that a client could read.
func (rc *recovery) beginIncarnation() error {
	r := rc.r
	head := r.log.Head()
	previous, err := r.store.BeginIncarnation(r.incarnation, head)
	if err != nil {
		return err
	}
	// Another member's backup has this one's writes, and none of their idempotency records.
	if self := r.opts.Member; previous != 0 && previous.Member() != self && len(r.history.Clock.OfMember(self)) > 0 {
		r.eras.doubt()
	}
	r.eras.resume()
	ctx, cancel := r.volume.UnlessFull(r.ctx)
	defer cancel()
	if err := r.store.Flush(ctx); err == nil || !disk.NoSpace(context.Cause(ctx)) {
		return err
	} else if previous == 0 {
		return context.Cause(ctx)
	}
	r.reader.earlierIncarnation.Store(&Session{Origin: previous, Position: head, Began: r.opts.Began})
	r.users.Go(func() { _ = r.reader.flushIncarnation() }) // it fails only when the replica has stopped
	return nil
}

// dir returns where the log or the store is. For one that the replica does without, that is a name which no folder has.
func (rc *recovery) dir(name string) string {
	if slices.Contains(rc.r.opts.Without, name) {
		name = "no-" + name
	}
	return rc.r.path(name)
}

func (rc *recovery) openStore() (progress store.Progress, err error) {
	r := rc.r
	r.store, err = store.Open(store.Options{
		FS:               r.volume,
		Dir:              rc.dir(StoreDir),
		GoneMax:          r.opts.GoneMax,
		Memory:           r.opts.Memory * storeMemoryPercent / 100,
		Phase:            r.opts.Member.Phase(),
		BeforeCompaction: r.opts.BeforeCompaction,
		MustExist:        r.opts.Used && !slices.Contains(r.opts.Without, StoreDir),
		ReadOnly:         r.opts.ReadOnly,
		BeforeFlushed:    rc.syncLogFirst,
		BeforeIngested:   r.reader.stop,
		Budget:           r.opts.Budget,
		OnLongChain:      r.trimmer.collapseSoon,
		OnFailure:        r.fail,
		OnDamage:         r.damage.note,
	})
	if err != nil {
		return progress, err
	}
	progress = r.store.Progress()
	r.origins.r = r
	r.history = causal.Cover{Clock: progress.Clock, Retired: &r.origins}
	r.heads.hashes = progress.Hashes
	if progress.Mark.Origin.Member() == r.opts.Member { // or the store is from another member's backup
		r.marks.durable = progress.Mark
	}
	r.clock.reset(r.history.Clock)
	r.watermark.Store(&progress.Watermark)
	r.applied.Store(progress.Position)
	r.membership.storedDigest = progress.RosterDigest
	return progress, nil
}

// syncLogFirst keeps the store from being durable ahead of the log. Otherwise a
// crash could leave an own edit in the records and in no log, and every peer
// would need a state delta to get it.
func (rc *recovery) syncLogFirst() error {
	r := rc.r
	if r.ctx.Err() != nil {
		return context.Cause(r.ctx)
	}
	select {
	case <-r.opened:
		return r.log.Sync(r.ctx, r.log.Head())
	default:
		return nil // nothing has been applied yet
	}
}

func (rc *recovery) openLog(stored uint64) (err error) {
	r := rc.r
	if r.opts.Used && !slices.Contains(r.opts.Without, LogDir) && !wal.Exists(r.volume, r.path(LogDir)) {
		return fmt.Errorf("the log is missing: %w", disk.ErrDamaged)
	}
	r.log, err = wal.Open(wal.Options{
		FS:          r.volume,
		Dir:         rc.dir(LogDir),
		Member:      r.opts.Member,
		Limit:       r.opts.LogLimit,
		Memory:      min(r.opts.Memory*logMemoryPercent/100, r.opts.LogLimit),
		First:       stored + 1,
		ReadOnly:    r.opts.ReadOnly,
		HoldFor:     idempotencyLife, // after which no retry is owed the record that a power cut could take
		BeforeWrite: r.writer.checkUnwritten,
		Budget:      r.opts.Budget,
		Stored:      rc.stored,
		Spare:       r.unsent.spare,
		OnFailure:   r.fail,
	})
	if err != nil {
		return err
	}
	close(r.opened)
	if head := r.log.Head(); head < stored {
		return fmt.Errorf("the log ends at %d, before the store at %d: %w", head, stored, disk.ErrDamaged)
	}
	return nil
}

// stored is wal.Options.Stored.
func (rc *recovery) stored(flush bool) (uint64, error) {
	r := rc.r
	if flush {
		if err := r.store.Flush(r.ctx); err != nil {
			return 0, err
		}
	}
	return r.store.Stored(), nil
}

// replayLog applies the entries that the store had not flushed.
func (rc *recovery) replayLog() error {
	r := rc.r
	for cursor := r.log.From(r.applied.Load() + 1); ; {
		entries, err := cursor.Next()
		if errors.Is(err, wal.ErrDropped) {
			return fmt.Errorf("the store is older than the log: %w", disk.ErrDamaged)
		} else if err != nil || len(entries) == 0 {
			return err
		}
		if !r.lock.awaitRoom(r.ctx) {
			return context.Cause(r.ctx)
		}
		g := r.newGroup()
		for some := range slices.Chunk(entries, prefetchBatches) {
			if err := rc.replayEntries(g, some); err != nil {
				return err
			}
		}
		g.commitAt(cursor.Position() - 1)
	}
}

// replayEntries adds a few entries to a group. It parses them all first, so that what they need can be prefetched.
func (rc *recovery) replayEntries(g *group, entries []wal.Entry) error {
	arrivals := rc.arrivals[:0]
	for _, e := range entries {
		if e.Lost {
			return fmt.Errorf("entry %d is in neither the log nor the store: %w", e.Position, disk.ErrDamaged)
		} else if e.Hole() {
			continue
		}
		arrivals = arrivals[:len(arrivals)+1]
		a := &arrivals[len(arrivals)-1]
		if a.Reset(); a.Parse(e.Batch) != nil {
			return fmt.Errorf("entry %d is malformed: %w", e.Position, disk.ErrDamaged)
		}
	}
	(&delivery{r: rc.r}).prefetch(arrivals)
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

// keepHouse does the replica's background work until it closes or fails.
func (r *Replica) keepHouse() {
	r.users.Go(r.trimmer.trim)
	r.users.Go(r.conflicts.tend)
	r.users.Go(r.damage.tend)
	rest := restState{compacted: r.origins.Total(r.Clock())}
	for r.volume.KeepBallast(); signal.Sleep(r.ctx, r.opts.Round); r.volume.KeepBallast() {
		r.eras.tend()
		r.dictionaries.review()
		r.trimmer.reclaim(&rest)
		r.origins.tend()
		r.baselines.review()
		r.membership.keepFile()
		r.heads.tend()
	}
}
