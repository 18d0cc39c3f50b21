package replica

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"depotledger.example/depot/internal/budget"
	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/document"
	"depotledger.example/depot/internal/signal"
	"depotledger.example/depot/internal/storage/disk"
	"depotledger.example/depot/internal/storage/store"
)

const (
	// trimBatch is how many tombstones go in one hold of the write lock: about a millisecond's
	// work, which is all that a live edit should wait.
	trimBatch = 512
	// trimRest is how long trimming rests for each unit of time that it works.
	trimRest = 8
	// passRest is the same between passes over the queue. A pass costs nearly as
	// much for a second's tombstones as for ten, since each origin has its own place.
	passRest, passRestMax = 2000, 5 * time.Second
	// toCollapseMax bounds the records waiting to be rewritten. One that finds no
	// place is noticed again when it next costs a read as much.
	toCollapseMax = 256
)

// A trimmer is the state of the one goroutine that drops tombstones and rewrites records whole.
type trimmer struct {
	r          *Replica
	toTrim     signal.Nudge  // sent when there may be more to trim
	toCollapse chan string   // keys
	removed    atomic.Uint64 // queue entries dealt with in this incarnation

	// The queue holds nothing that done covers, unless a transfer has been installed since, or a repair.
	done     causal.Clock
	installs uint64
	repaired atomic.Bool
	worked   time.Duration // in this pass
}

func (t *trimmer) init() {
	t.toTrim, t.toCollapse, t.done = signal.NewNudge(), make(chan string, toCollapseMax), causal.Clock{}
	t.toTrim.Send()
}

// collapseSoon asks for a record to be rewritten whole. It never waits, and may drop the request.
func (t *trimmer) collapseSoon(key string) {
	select {
	case t.toCollapse <- key:
	default:
	}
}

// RaiseWatermark takes as stable each entry of w that the clock covers (R10). While there is a hole it puts that
// off, since other members may cover edits that they have not got. Tombstones and old logs may then be all that tells of those (R14).
// What it cannot take now is left to the next call, since a peer tells its watermark only once.
func (r *Replica) RaiseWatermark(ctx context.Context, w causal.Clock) error {
	if putOff := r.putOff.Swap(nil); putOff != nil {
		putOff.Join(w)
		w = *putOff
	}
	if len(r.damage.Ranges()) > 0 {
		r.putOff.Store(new(w.Clone()))
		return nil
	} else if r.Watermark().CoversAll(w) {
		return nil
	} else if onlySends(r) { // it trims nothing, but reports leave out what is stable, which would seem unsent
		w = w.Clone()
		r.Inspect(w.Meet)
		r.publishWatermark(w)
		return nil
	}
	ctx, cancel := r.volume.UnlessFull(ctx) // an install may be holding the lock until there is room
	defer cancel()
	if err := r.lock.Lock(ctx); err != nil {
		r.putOff.Store(new(w.Clone()))
		return err
	}
	defer r.lock.Unlock()
	raised := w.Beyond(r.Watermark())
	for o := range raised.Beyond(r.history.Clock) {
		delete(raised, o)
	}
	// Batches become durable in order, so no trimming outlives its watermark.
	b := r.store.NewBatch()
	b.RaiseWatermark(raised)
	b.Commit(0)
	r.publishWatermark(raised)
	return nil
}

func (r *Replica) publishWatermark(raised causal.Clock) {
	w := r.Watermark().Clone()
	w.Join(raised)
	r.watermark.Store(&w)
	r.trimmer.toTrim.Send()
}

// trim drops stable tombstones and collapses records, until the replica stops.
func (t *trimmer) trim() {
	for restUntil := time.Now(); ; {
		var err error
		var rested <-chan time.Time
		toTrim, rest := t.toTrim, time.Until(restUntil)
		if rest > 0 {
			toTrim, rested = nil, time.After(rest)
		}
		select {
		case <-t.r.ctx.Done():
			return
		case key := <-t.toCollapse:
			err = t.collapse(key)
		case <-rested:
		case <-toTrim:
			rest, err = t.trimSome()
			restUntil = time.Now().Add(rest)
		}
		if errors.Is(err, disk.ErrReadsFail) {
			restUntil = time.Now().Add(t.r.opts.Round)
			t.toTrim.Send()
		} else if err != nil && !store.IsHole(err) {
			t.r.fail(err)
		}
	}
}

// trimSome drops a batch of tombstones, and says how long to rest before the next.
func (t *trimmer) trimSome() (rest time.Duration, err error) {
	r := t.r
	if installs := r.installs.Load(); t.repaired.Swap(false) || installs != t.installs {
		t.done, t.installs = causal.Clock{}, installs
	}
	began, stable := time.Now(), r.Watermark()
	queued, err := r.store.Queue(t.done, stable, trimBatch)
	if err != nil {
		return 0, err
	}
	took := time.Since(began)
	if done, err := t.dropTombstones(queued); !done {
		return 0, err
	}
	if t.worked += took; len(queued) < trimBatch {
		rest, t.done, t.worked = passRest*t.worked, stable.Clone(), 0
		return min(rest, passRestMax), nil
	}
	last := queued[len(queued)-1].Dot
	for o, n := range stable {
		if o < last.Origin {
			t.done[o] = n
		}
	}
	t.done.Raise(last)
	t.toTrim.Send()
	rest = max(trimRest*took, r.opts.Budget.Charge(budget.Compaction, took))
	return min(rest, r.opts.Round), nil
}

// dropTombstones takes stable tombstones off the queue. A read ignores those of a settled record, and a compaction drops them. Each
// gets an empty change, to bring that compaction on. It waits out a transfer, whose entries are queued before its records are installed.
func (t *trimmer) dropTombstones(queued []store.Queued) (done bool, err error) {
	r := t.r
	if len(queued) == 0 {
		return true, nil
	}
	if err := r.lock.Lock(r.ctx); err != nil {
		return false, nil // the replica has stopped
	}
	defer r.lock.Unlock()
	if r.transfers.incoming.Load() != nil {
		return false, nil
	}
	b := r.store.NewBatch()
	for _, q := range queued {
		b.Change(q.Key, causal.Change{})
		b.Dequeue(q.Dot)
	}
	t.removed.Add(uint64(len(queued)))
	r.tombstones.stale.Store(true)
	b.Commit(0)
	return true, nil
}

// dequeueUncovered drops the entries that damage may have uncovered, which were trimmed long ago.
func (t *trimmer) dequeueUncovered() error { return t.dequeueBeyondClock(t.r.origins.hasSwept) }

// dequeueBeyondClock drops those of the queue's entries that the clock does not cover and that
// no watermark will ever reach, which stranded says with the write lock held.
func (t *trimmer) dequeueBeyondClock(stranded func(causal.Dot) bool) error {
	r := t.r
	return r.store.QueuedBeyond(r.Clock(), func(d causal.Dot) error {
		if err := r.lock.Lock(r.ctx); err != nil {
			return err
		}
		defer r.lock.Unlock()
		if stranded(d) {
			b := r.store.NewBatch()
			b.Dequeue(d)
			r.tombstones.stale.Store(true)
			b.Commit(0)
		}
		return nil
	})
}

// collapse stores a record whole, without what is stable and useless. It leaves one that is large,
// unless that is a document which has much to lose.
func (t *trimmer) collapse(key string) error {
	r := t.r
	if r.lock.Barrier(r.ctx) != nil { // the edit that asked for this may not be in the store yet, and would spoil it
		return nil // the replica has stopped
	}
	at, frontier := r.touched.moment(), r.completed(r.store.Frontier()) // an earlier frontier only keeps more bans
	record, err := r.store.Read(key)
	if err != nil {
		return err
	}
	c, limit := record.Cursor(), store.Limit{Bytes: itemBytesMax, Values: store.AllValues}
	if document.IsKey(key) {
		limit.Bytes = document.MemoryMax
	}
	whole := c.Page(limit)
	if record.Close(); c.Valid() || c.Err() != nil {
		return c.Err()
	}
	if document.IsKey(key) {
		var worthwhile bool
		if whole, worthwhile = r.documents.collapse(whole, frontier); !worthwhile {
			return nil
		}
	}
	if err := r.lock.Lock(r.ctx); err != nil {
		return nil // the replica has stopped
	}
	defer r.lock.Unlock()
	if !r.touched.unchangedSince(key, at) {
		var narrow bool
		record, err = r.store.Read(key)
		record.Close()
		if whole, narrow = record.Narrow(); err != nil || !narrow {
			return err
		}
	}
	b := r.store.NewBatch()
	trimmed := whole.Change().Clone()
	trimmed.Trim(frontier, frontier.Stable)
	b.Put(key, trimmed.Record())
	b.Commit(0)
	return nil
}
