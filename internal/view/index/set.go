// Package index finds documents by what is in them.
//
// An index is declared once, in a replicated record. Each member builds its own from its records, keeps it in an LSM tree
// of its own, and follows its log to keep it right. Most edits carry the rows that they change, which an Annotator
// has given them at their origin, so following them reads nothing. For the others the follower reads the row.
//
// The invariant: an index's entries are exactly those of the documents at its checkpoint's log position, apart from the keys
// that the checkpoint lists as unchecked or stale, and the rows that say they were read later. A query takes a moment of the replica,
// brings the index up to just that position, and refuses to answer about such keys. So its answer is a scan's of that moment.
// journal/indexes.md and journal/terms-in-edits.md compare the designs.
package index

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"depotledger.example/depot/internal/budget"
	"depotledger.example/depot/internal/codec"
	"depotledger.example/depot/internal/engine"
	"depotledger.example/depot/internal/format"
	"depotledger.example/depot/internal/kv"
	"depotledger.example/depot/internal/signal"
	"depotledger.example/depot/internal/storage/disk"
	"depotledger.example/depot/internal/storage/store"
	"depotledger.example/depot/internal/storage/vfs"
)

// Dir is the folder, inside a replica's own, that has one for each index. It may be deleted while the member is stopped.
const Dir = "indexes"

const (
	// followEvery is how far the indexes fall behind the log while nobody asks. A query must first make that up,
	// which at the full load takes a millisecond. Each waking costs as much as a hundred edits, with its cache misses.
	followEvery = 40 * time.Millisecond
	// flushRounds bounds how much of the log is kept for the indexes, and read again after a restart.
	flushRounds = 30
	// redoMax bounds the time that following that takes. Edits that need reads take ten times as long as the others.
	redoMax = time.Second
	// reopenRounds spaces out the attempts to open an index whose disk is failing.
	reopenRounds = 10
	// memoryShare is the part of the member's memory that the indexes' memtables have between them.
	memoryShare = 16
)

// A Set is a replica's indexes. It is safe for concurrent use.
type Set struct {
	eng       *engine.Engine
	db        *kv.DB
	logger    *slog.Logger
	round     time.Duration
	files     *rationedFS
	annotator *Annotator
	bounds    bounds
	// awaitedKeys and listedKeys are catchUpKeys, except in tests. A state delta of up to listedKeys is checked key by key.
	awaitedKeys int64
	listedKeys  uint64
	indexes     atomic.Pointer[[]*index] // in the order of their names; replaced with the lock
	wake        signal.Nudge
	staging     atomic.Pointer[staging] // nil unless a state delta has staged some tables

	failures   rate.Sometimes // are logged
	headStarts headStarts
	// carriedEdits and lookedUpEdits count those that have changed an index without a read, and with one.
	carriedEdits, lookedUpEdits atomic.Uint64

	opened     time.Time
	caughtUpAt atomic.Int64 // how long after that the follower last reached the end of the log

	deltas    signal.Mutex // held to change deltasDir, and taken after lock
	declaring signal.Mutex // held while a declaration is written
	// lock is held to change an index, and guards the follower, unsynced, bundles, swept and reconciled.
	lock     signal.Mutex
	awaited  atomic.Int32 // by calls, for which a build makes way
	follower follower
	unsynced unsynced
	preview  *preview  // nil unless a state delta is being staged, or has just been installed
	bundles  []*bundle // spare, for builds
	swept    bool      // no folder is left of an index that has been dropped
	// reconciled says that the indexes are those that were last read, and no event followed since may have changed a declaration.
	reconciled bool

	ctx    context.Context
	stop   context.CancelFunc
	worker sync.WaitGroup
}

// Open starts to keep the indexes that a replica's records declare.
func Open(eng *engine.Engine, db *kv.DB, logger *slog.Logger) *Set {
	s := &Set{
		eng: eng, db: db, logger: logger, round: eng.Options().Round, bounds: pageBounds,
		awaitedKeys: catchUpKeys, listedKeys: catchUpKeys,
		wake: signal.NewNudge(), declaring: signal.NewMutex(), lock: signal.NewMutex(), deltas: signal.NewMutex(), opened: time.Now(),
		files: newRationedFS(disk.Impatient(eng.Volume()), vfs.DescriptorLimit()/descriptorShare), // an index never waits for room, which the log may need
	}
	s.indexes.Store(new([]*index))
	s.follower, s.failures.Interval = follower{set: s, run: db.NewRun()}, 10*time.Minute
	s.follower.run.Keys = new(codec.Texts)
	s.ctx, s.stop = context.WithCancel(context.Background())
	enabled := func() bool { return eng.Format().Level() == format.Current }
	s.annotator = newAnnotator(windowEdits(eng.Options().Memory), enabled, eng.Store().Retirements)
	s.follower.carried.window = s.annotator.window
	eng.OnUnlogged(func(u engine.Unlogged) {
		s.annotator.forget()
		s.keepDelta(u)
		s.noteInstall(u.At.Position, u.Tables)
	})
	eng.SetPreviewer(s)
	eng.OnBatch(s.annotator)
	db.SetAnnotator(s.annotator)
	s.worker.Go(s.run)
	return s
}

// Close ends every query in progress. The log brings back what has not been flushed.
func (s *Set) Close() {
	s.stop()
	s.worker.Wait()
	s.lock.Lock()
	defer s.lock.Unlock()
	s.dropPreview()
	for _, ix := range s.all() {
		ix.close()
	}
}

func (s *Set) all() []*index { return *s.indexes.Load() }

func (s *Set) path(folder ...string) string {
	return s.files.PathJoin(append([]string{s.eng.Volume().Dir(), Dir}, folder...)...)
}

// memtableBytes returns the size of each index's memtable, when there are so many.
func (s *Set) memtableBytes(indexes int) int64 {
	const least, most = 64 << 10, 64 << 20
	return min(max(s.eng.Options().Memory/memoryShare/int64(max(indexes, 2)), least), most)
}

func isDamage(err error) bool { return store.IsHole(err) || errors.Is(err, disk.ErrDamaged) }

// run follows the log and builds, until the set closes.
func (s *Set) run() {
	shares := s.eng.Options().Budget
	var tended, buildDue time.Time
	for s.ctx.Err() == nil {
		reached, built, rest, least := true, false, time.Duration(0), 0.0
		now, err := s.at(s.ctx, false, func(now *kv.Moment) (err error) {
			if time.Since(tended) >= s.round {
				tended = time.Now()
				defer s.tend()
				_ = s.reconcile(now) // the calls that need the declarations report it
			}
			s.purge()
			began, waited := time.Now(), s.follower.queue.waited
			reached, err = s.follower.advance(s.ctx, now)
			rest, least = s.restAfter(time.Since(began)-(s.follower.queue.waited-waited)), s.need()
			if s.preview.pending() { // an install waits for it, so it is part of a repair
				rest, least = 0, 1
			}
			if built = reached && s.stepPreview(now); reached && !built && !time.Now().Before(buildDue) && !shares.Starved() {
				began := time.Now()
				built = s.build(now)
				buildDue = time.Now().Add(shares.GiveWay(time.Since(began)))
			}
			return err
		})
		if err == nil {
			now.Close()
		}
		ended := time.Now()
		switch {
		case err != nil || len(s.all()) == 0:
			s.wake.Await(s.ctx, s.round)
			continue
		case built: // which has taken its turns
			continue
		case reached:
			s.wake.Await(s.ctx, max(min(followEvery, s.round), rest))
		case rest >= budget.Slice:
			signal.Sleep(s.ctx, rest)
		}
		shares.AwaitLull(time.Since(ended), least)
	}
}

// restAfter charges a step of following, and returns the rest that it owes. It needs the lock.
func (s *Set) restAfter(step time.Duration) time.Duration {
	return s.eng.Options().Budget.ChargeUrgent(budget.Indexing, min(step, 2*budget.Slice), s.need()) // a longer one has waited
}

// need returns the share of a core that following must have, however many edits wait. It needs the lock.
//
// Following can wait for spare time only while the log keeps what it has yet to read, or the indexes would have to be
// built again. So it takes more of the core as its backlog fills the log.
func (s *Set) need() float64 {
	const urgentFrom, urgentAt, shareMax = 0.6, 0.85, 0.5
	return shareMax * min((s.eng.Log().Backlog(s.follower.reached)-urgentFrom)/(urgentAt-urgentFrom), 1)
}

// at calls use with the lock and the present moment. Unless that fails it returns the moment, which must be closed.
// Moments are taken only with the lock, so no index is ever ahead of one.
func (s *Set) at(ctx context.Context, contexts bool, use func(now *kv.Moment) error) (*kv.Moment, error) {
	s.awaited.Add(1)
	err := s.lock.LockContext(ctx)
	if s.awaited.Add(-1); err != nil {
		return nil, s.eng.Explain(err)
	}
	defer s.lock.Unlock()
	if s.ctx.Err() != nil {
		return nil, engine.ErrClosed
	}
	now, err := s.db.Moment(ctx, contexts)
	if err != nil {
		return nil, err
	}
	s.reviewPreview(now)
	if err := use(now); err != nil {
		now.Close()
		return nil, err
	}
	return now, nil
}

// atPace is at for a query, whose wait for the lock uses none of its head start.
func (s *Set) atPace(ctx context.Context, pace *pace, contexts bool, use func(now *kv.Moment) error) (*kv.Moment, error) {
	began := time.Now()
	return s.at(ctx, contexts, func(now *kv.Moment) error {
		pace.waited(time.Since(began))
		return use(now)
	})
}

// declared returns the indexes that are declared now. With an error, it returns those that were when that could last be read.
func (s *Set) declared(ctx context.Context) ([]*index, error) {
	now, err := s.at(ctx, false, s.reconcile)
	if err == nil {
		now.Close()
	}
	return s.all(), err
}

// declaredByLog is declared for a query, which must follow the log anyway. It reads the declarations only
// if the log does not show that they are unchanged, since that read seeks in every table and sorted run of the store.
func (s *Set) declaredByLog(ctx context.Context, pace *pace) ([]*index, error) {
	now, err := s.atPace(ctx, pace, false, func(now *kv.Moment) error {
		if all := s.all(); len(all) > 0 && !slices.ContainsFunc(all, (*index).failed) { // with no index, the log is not followed
			if reached, _ := s.reach(ctx, now, pace); reached && s.reconciled { // the search meets any error again
				return nil
			}
		}
		return s.reconcile(now)
	})
	if err == nil {
		now.Close()
	}
	return s.all(), err
}

// reconcile opens the indexes that are declared, opens again those that have failed, and drops the others. It needs the lock.
func (s *Set) reconcile(now *kv.Moment) error {
	old := s.all()
	declarations, unread := readDeclarations(now)
	if s.reconciled = unread == nil; unread != nil { // an index is right whether or not it is still declared
		declarations = nil
		for _, ix := range old {
			declarations = append(declarations, ix.Declaration)
		}
	}
	var next []*index
	for _, d := range declarations {
		ix := named(old, d.Name)
		if ix == nil || !ix.equal(d) || s.closeFailed(ix) {
			failed := ix != nil && ix.equal(d)
			ix = s.openIndex(d, now)
			ix.unproven.Store(failed)
		}
		next = append(next, ix)
	}
	if !slices.Equal(old, next) {
		s.indexes.Store(&next)
		s.follower.restart()
		s.unsynced.noteAll(now.Position) // the log may have gone unread, or be read again
		s.wake.Send()
	}
	for _, ix := range old {
		if !slices.Contains(next, ix) {
			ix.close()
			s.swept = false
		}
	}
	if unread != nil {
		return s.eng.Explain(unread)
	} else if !s.swept {
		s.swept = s.sweep(next) == nil
	}
	return nil
}

// closeFailed closes an index that has failed, once it is time to open it again, and reports whether it has. It removes a damaged one.
func (s *Set) closeFailed(ix *index) bool {
	if !ix.failed() && len(ix.tree.Holes()) > 0 {
		ix.fail(disk.ErrDamaged)
	}
	cause := context.Cause(ix.ctx)
	damaged := ix.tree != nil && isDamage(cause)
	if cause == nil || s.ctx.Err() != nil || !damaged && time.Since(ix.opened) < reopenRounds*s.round {
		return false
	}
	if ix.close(); damaged {
		s.logger.Warn("an index is damaged, and is built again", "index", ix.Name)
		_ = disk.RemoveAll(s.files, s.path(ix.folder())) // or opening it finds the damage
	} else {
		s.failures.Do(func() { s.logger.Warn("an index has failed, and is opened again", "index", ix.Name, "error", cause) })
	}
	return true
}

// sweep removes the folder of every index but some.
func (s *Set) sweep(kept []*index) error {
	if !disk.Exists(s.files, s.path()) {
		return nil
	}
	folders, err := s.files.List(s.path())
	for _, folder := range folders {
		inUse := folder == deltasDir || folder == previewsDir && s.preview != nil
		if !inUse && !slices.ContainsFunc(kept, func(ix *index) bool { return ix.folder() == folder }) {
			err = errors.Join(err, disk.RemoveAll(s.files, s.path(folder)))
		}
	}
	return err
}

// tend flushes the indexes whose checkpoints are old, and lets the log drop what they have all saved. It needs the lock.
func (s *Set) tend() {
	full := len(s.all()) > 0 && s.eng.Volume().Full() // and then the log's room is wanted now
	s.follower.advanceRewinds()
	for _, ix := range s.all() {
		ix.leases.expire(LeaseIdle)
		if ix.unproven.Load() && !ix.failed() && ix.saved().Opening == ix.opening {
			ix.unproven.Store(false)
		}
		changed := ix.memtableBytes > 0 || ix.Position != ix.flushedTo || ix.unproven.Load() ||
			!full && ix.rewindTo() == ix.Position && ix.saved().rewindTo() < ix.Position
		if changed && !ix.failed() && (full || ix.redo >= redoMax || time.Since(ix.flushedAt) >= flushRounds*s.round) {
			ix.flush()
		}
	}
	s.follower.retain(full)
	s.sweepDeltas()
}
