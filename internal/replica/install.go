package replica

import (
	"context"
	"errors"
	"fmt"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/codec"
	"depotledger.example/depot/internal/storage/disk"
	"depotledger.example/depot/internal/storage/store"
	"depotledger.example/depot/internal/storage/wal"
)

// Install makes a complete incoming delta part of the replica in one atomic, durable step
// (R9), and lets delivery go on. After ErrClosed the next incarnation may install it, and
// after any other error it must be discarded.
func (s *IncomingDelta) Install(ctx context.Context) error {
	r := s.r
	if !s.Complete {
		return errors.New("install a state delta that is not complete")
	}
	if err := r.enter(); err != nil {
		return err
	}
	defer r.leave()
	if err := s.queueAndInstall(ctx); err != nil {
		return errors.Join(err, r.transfers.dequeueUninstalled())
	}
	r.transfers.outgrown.Store(nil)
	if err := s.Discard(); err != nil {
		return err
	}
	// It may have brought what parked edits wait for. If this fails, the next delivery frees them.
	_, _ = r.Deliver(ctx, nil)
	return nil
}

func (s *IncomingDelta) queueAndInstall(ctx context.Context) error {
	r := s.r
	for chunk := range s.Chunks {
		// These can go ahead: if their records are never installed, they are dropped again.
		if err := s.fillQueue(ctx, chunk); err != nil {
			return err
		}
	}
	// Most of the flush that the ingest needs is done before anyone has to wait.
	if err := r.reader.flushIncarnation(); err != nil {
		return err
	}
	if err := r.lock.Lock(ctx); err != nil {
		return err
	}
	defer r.lock.Unlock()
	return r.transfers.install(s)
}

func (s *IncomingDelta) fillQueue(ctx context.Context, chunk int) error {
	var queue []byte
	if err := disk.Load(s.r.volume, s.chunkPath(chunk, "queue"), &queue); err != nil {
		return err
	}
	return s.queueAll(ctx, queue)
}

func (s *IncomingDelta) queueAll(ctx context.Context, queue []byte) error {
	for r := codec.NewReader(queue); r.More(); {
		if err := s.r.lock.Lock(ctx); err != nil {
			return err
		}
		b := s.r.store.NewBatch()
		for n := 0; n < trimBatch && r.More(); n++ {
			b.Enqueue(causal.ReadDot(r), string(r.Bytes()))
		}
		b.Commit(0)
		s.r.tombstones.stale.Store(true)
		s.r.lock.Unlock()
	}
	return nil
}

// dequeueUninstalled drops what an install queued before it failed. Those edits may
// be lost with their author's disk, and no watermark would then reach them. Each
// start does it too, for an install that a crash, a stop or a backup cut in two.
func (t *Transfers) dequeueUninstalled() error {
	r := t.r
	if r.ctx.Err() != nil {
		return nil // the records may have been installed, and only a start can tell
	}
	return r.trimmer.dequeueBeyondClock(func(d causal.Dot) bool { return !r.history.Covers(d) || r.origins.hasSwept(d) }) // a client may just have made it
}

// install needs the write lock. Readers go on while its files are written, which may wait for room. From then they wait, and for good if it fails
// midway, since the records could then show a value that has been replaced.
func (t *Transfers) install(s *IncomingDelta) error {
	r := t.r
	if err := r.origins.check(); err != nil { // a restart may have found some lost
		return err
	}
	if err := t.takeHoles(s.Offer); err != nil {
		return err
	}
	r.conflicts.expect(false)
	progress := r.origins.installing(s.Offer)
	r.writer.doubtForgotten(s.offered()) // which the ingest flushes first
	if s.Offer.Full {                    // which removes the records that it does not name
		r.store.Outdate(s.Unread)
	}
	err := r.store.Ingest(r.ctx, s.tables(), r.path(IncomingDir, "retired"), progress, s.Unread...)
	r.reader.stop()
	if errors.Is(err, disk.ErrReadsFail) { // which has changed nothing
		err = fmt.Errorf("%w: %w", store.ErrUnwritten, err)
	} else if err == nil {
		err = t.takeInstalled(progress)
	}
	if err != nil && !errors.Is(err, store.ErrUnwritten) {
		r.fail(err)
	} else {
		r.installs.Add(1)
	}
	r.damage.foundBy.Store(nil) // the holes lack the delta's edits too
	r.damage.changed.Send()
	r.progressed.Send()
	if err == nil {
		err = r.log.Sync(r.ctx, r.reader.installed.Load())
	}
	return err
}

// takeInstalled brings what is in memory up to an ingest.
func (t *Transfers) takeInstalled(offer store.Progress) error {
	r := t.r
	r.history.Clock.Join(offer.Clock)
	r.heads.hashes = r.store.Progress().Hashes
	r.membership.rosterEdits.Add(1)
	r.mu.Lock()
	r.clock.join(offer.Clock)
	r.mu.Unlock()
	r.publishWatermark(offer.Watermark)
	r.origins.noteStable(offer.Retiring)
	r.baselines.othersWrote.Store(true)
	return t.markInstall()
}

// markInstall is markHole, but does not wait for room, and nor need readers. What was staged must then
// stay until reader.installed is synced, so that a start would make the entry again.
func (t *Transfers) markInstall() error {
	r := t.r
	before := r.log.Head()
	roomy, cancel := r.volume.UnlessFull(r.ctx)
	defer cancel()
	if err := t.markHole(roomy); err == nil || !disk.NoSpace(context.Cause(roomy)) {
		return err
	}
	err := r.log.Sync(r.ctx, before) // as it has been, for the ingest's flush or by the start
	if err == nil {
		r.reader.installed.Store(before + 1)
	}
	return err
}

// markHole gives an install a position of its own, for sessions and watches.
func (t *Transfers) markHole(ctx context.Context) error {
	r := t.r
	position := r.log.Append(wal.Entry{})
	r.newGroup().apply(position)
	return r.log.Sync(ctx, position)
}

// discardInstalled finishes an install that a crash or an error cut short. It also
// drops an incoming delta that can no longer be installed; one whose terms are damaged has an empty clock.
func (rc *recovery) discardInstalled() error {
	r := rc.r
	s := r.transfers.incoming.Load()
	if s == nil {
		return nil
	}
	if s.Abandoned || len(r.history.Lacking(s.Offer.Clock)) == 0 {
		if err := r.transfers.markInstall(); err != nil {
			return fmt.Errorf("finish a state delta: %w", err)
		} else if r.reader.installed.Load() > 0 {
			r.transfers.incoming.Store(nil)
			return nil
		}
		return s.Discard()
	}
	for _, table := range s.tables() {
		if !disk.Exists(r.volume, table) {
			return s.Discard()
		}
	}
	return nil
}

// dropStagedLater ends what discardInstalled had no room to. It holds the write lock until then, as the install did.
func (rc *recovery) dropStagedLater() error {
	r, position := rc.r, rc.r.reader.installed.Load()
	if position == 0 {
		return nil
	} else if err := r.lock.Lock(r.ctx); err != nil {
		return err
	}
	go func() {
		defer r.lock.Unlock()
		if r.log.Sync(r.ctx, position) != nil {
			return // the replica has stopped
		}
		_ = r.transfers.dropStaged() // or it has now
	}()
	return nil
}
