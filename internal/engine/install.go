package engine

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/storage/disk"
	"depotledger.example/depot/internal/storage/store"
	"depotledger.example/depot/internal/storage/wal"
	"depotledger.example/depot/internal/timegap"
)

// briefFlushBytes are written in less time than a flush's syncs take, so flushing them ahead of an install would spare writers nothing.
const briefFlushBytes = 256 << 10

// Staged is a whole state delta, joined with this replica's records and written to tables outside the store.
type Staged struct {
	Tables []string // in the order of their keys
	// Conflicts are tables that list the conflicts which those are known to bring.
	Conflicts []string
	Scratch   string // begins the names of free paths beside them
	// Tombstones yields those in the tables, some at a time.
	Tombstones iter.Seq2[[]store.Queued, error]
	// Sender is how far the sender's snapshot had come. Its Retiring has the retirements that this replica may lack.
	Sender store.Progress
	// Covered is Sender.Clock with the retired origins put back.
	Covered causal.Clock
	// Full says that the delta removes every record that it does not name.
	Full bool
	// Unread are the holes that the join met. They are still holes after the install.
	Unread []store.Range
	// Holes are the sender's, which become this replica's. If there are any, Inherit first saves what stands in for their records.
	Holes   []store.Range
	Inherit func(Tables) error
	// Own is set if the tables are this member's own new edits. Those join with nothing, so delivery need not have stopped.
	Own *OwnEdits
}

// OwnEdits has what an install needs in order to refuse them as it would a Write.
type OwnEdits struct {
	Arrived timegap.Gaps
	// Check is called between two edits, and may refuse the install.
	Check func() error
}

// Install makes a state delta part of the replica in one atomic, durable step (R9). Subscribers are reset.
func (eng *Engine) Install(ctx context.Context, s Staged) error {
	if s.Own == nil && !eng.staging.Load() {
		panic("install a state delta that has not been staged")
	}
	if err := eng.Enter(); err != nil {
		return err
	}
	defer eng.Leave()
	// One that fails drops every queued tombstone which the clock does not cover, so no other may be under way.
	if err := eng.installing.LockContext(ctx); err != nil {
		return err
	}
	defer eng.installing.Unlock()
	if err := eng.queueAndInstall(ctx, s); err != nil {
		return errors.Join(err, eng.dequeueUninstalled())
	}
	return nil
}

func (eng *Engine) queueAndInstall(ctx context.Context, s Staged) error {
	// These can go ahead: if their records are never installed, they are dropped again.
	for tombstones, err := range s.Tombstones {
		if err == nil {
			err = eng.garbage.Enqueue(ctx, tombstones)
		}
		if err != nil {
			return err
		}
	}
	// Most of the flush that the ingest needs is done before anyone has to wait.
	if eng.store.Unflushed() > briefFlushBytes || eng.frozen() {
		if err := eng.flushIncarnation(); err != nil {
			return err
		}
	}
	if err := eng.lock.Lock(ctx); err != nil {
		return err
	}
	defer eng.lock.Unlock()
	if w := &eng.writer; s.Own != nil {
		if err := cmp.Or(w.refusal(""), w.checkGaps(s.Own.Arrived), s.Own.Check()); err != nil {
			return err
		}
	}
	return eng.install(s)
}

// dequeueUninstalled drops what an install queued before it failed. Those edits may
// be lost with their author's disk, and no watermark would then reach them. Each
// start does it too, for an install that a crash, a stop or a backup cut in two.
func (eng *Engine) dequeueUninstalled() error {
	if eng.ctx.Err() != nil {
		return nil // the records may have been installed, and only a start can tell
	}
	return eng.garbage.dequeueBeyondClock(func(d causal.Dot) bool { return !eng.history.Covers(d) || eng.origins.hasSwept(d) }) // a client may just have made it
}

// install needs the write lock. Readers go on while its files are written, which may wait for room. From then they wait, and for good if it fails
// midway, since the records could then show a value that has been replaced.
func (eng *Engine) install(s Staged) error {
	if err := eng.origins.Check(); err != nil { // a restart may have found some lost
		return err
	}
	if err := eng.takeHoles(s); err != nil {
		return err
	}
	eng.commitUnlogged(eng.warnOfInstall(false))
	progress := eng.origins.installing(s.Sender)
	eng.writer.doubtForgotten(s.Covered) // which the ingest flushes first
	if s.Full {                          // which removes the records that it does not name
		eng.store.Outdate(s.Unread)
	}
	err := eng.store.Ingest(eng.ctx, slices.Concat(s.Tables, s.Conflicts), s.Scratch, progress, s.Unread...)
	eng.stopReaders()
	if errors.Is(err, disk.ErrReadsFail) { // which has changed nothing
		err = fmt.Errorf("%w: %w", store.ErrUnwritten, err)
	} else if err == nil {
		eng.announce(s.Tables, s.Unread, s.Holes, eng.keysToEmpty())
		err = eng.takeInstalled(progress)
	}
	if err != nil && !errors.Is(err, store.ErrUnwritten) {
		eng.Fail(err)
	} else {
		eng.installs.Add(1)
	}
	eng.damage.foundBy.Store(nil) // the holes lack the delta's edits too
	eng.damage.changed.Send()
	eng.progressed.Send()
	if err == nil {
		err = eng.log.Sync(eng.ctx, eng.installed.Load())
	}
	return err
}

// takeHoles makes holes of the sender's, just before an install. It needs the write lock.
//
// What this replica has of those keys is set aside whole, as a copy at its present clock. So a repair here or at
// a peer can still use it, and if the install fails, that copy alone ends the holes.
func (eng *Engine) takeHoles(s Staged) (err error) {
	if len(s.Holes) == 0 {
		return nil
	}
	if eng.commitUnlogged(func(b *store.Batch) { err = s.Inherit(b) }); err != nil {
		return err
	} else if err := eng.store.Flush(eng.ctx); err != nil {
		return err
	}
	eng.store.Outdate(s.Holes)
	return nil
}

// takeInstalled brings what is in memory up to an ingest.
func (eng *Engine) takeInstalled(offer store.Progress) error {
	clock := eng.history.Clock()
	clock.Join(offer.Clock)
	eng.writer.laggards = nil // an ingest may leave a stamp unknown
	eng.history.reset(clock, eng.store.Progress().Hashes)
	eng.reservedEdits.Add(1)
	eng.mu.Lock()
	eng.clock.join(offer.Clock)
	eng.mu.Unlock()
	eng.publishWatermark(offer.Watermark)
	eng.origins.noteStable(offer.Retiring)
	eng.othersWrote.Store(true)
	if err := eng.emptyNeedlessRemakings(); err != nil {
		return err
	}
	return eng.markInstall()
}

// markInstall is markHole, but does not wait for room, and nor need readers. What was staged must then
// stay until reader.installed is synced, so that a start would make the entry again.
func (eng *Engine) markInstall() error {
	before := eng.log.Head()
	roomy, cancel := eng.volume.UnlessFull(eng.ctx)
	defer cancel()
	if err := eng.markHole(roomy); err == nil || !disk.NoSpace(context.Cause(roomy)) {
		return err
	}
	err := eng.log.Sync(eng.ctx, before) // as it has been, for the ingest's flush or by the start
	if err == nil {
		eng.installed.Store(before + 1)
	}
	return err
}

// markHole gives an install a position of its own, for sessions and watches.
func (eng *Engine) markHole(ctx context.Context) error {
	position := eng.log.Append(wal.Entry{})
	eng.newGroup().apply(position)
	return eng.log.Sync(ctx, position)
}

// FinishInstall comes before Begin, if a start finds the files of a state delta that may have been installed. It makes
// the install's log entry again, and reports whether that is durable. If not, the disk is full and the
// files must stay: the engine calls drop when they can go, and takes no edit until then.
func (eng *Engine) FinishInstall(drop func()) (durable bool, err error) {
	if err := eng.markInstall(); err != nil {
		return false, fmt.Errorf("finish a state delta: %w", err)
	}
	eng.dropStaged = drop
	return eng.installed.Load() == 0, nil
}

// dropStagedLater ends what FinishInstall had no room to. It holds the write lock until then, as the install did.
func (eng *Engine) dropStagedLater() error {
	position := eng.installed.Load()
	if position == 0 {
		return nil
	} else if err := eng.lock.Lock(eng.ctx); err != nil {
		return err
	}
	go func() {
		defer eng.lock.Unlock()
		if eng.log.Sync(eng.ctx, position) == nil { // or the engine has stopped
			eng.dropStaged()
		}
	}()
	return nil
}
