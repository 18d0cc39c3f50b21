package replica

import (
	"context"
	"errors"
	"math"
	"sync/atomic"
	"time"

	"depotledger.example/depot/internal/budget"
	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/signal"
	"depotledger.example/depot/internal/storage/disk"
	"depotledger.example/depot/internal/storage/lsm"
	"depotledger.example/depot/internal/storage/store"
)

// ErrDamaged says that a request has come to records that are waiting to be repaired.
var ErrDamaged = errors.New("this member's copy of that key is damaged, and is being repaired; ask another member, or try again")

// Damage is a replica's part in finding and repairing damage to its store. The keys
// of a hole among the records are refused, and all other holes are repaired from what this disk still has.
type Damage struct {
	r     *Replica
	found atomic.Uint64
	// foundBy covers all that those may have lost. It is nil for a moment after each.
	foundBy atomic.Pointer[causal.Clock]
	// changed is sent when there may be more to repair.
	changed signal.Broadcast
	// suspect says that a snapshot, whose tables are the store's own, has met damage.
	suspect atomic.Bool
}

// Damage returns the replica's part in repairing its store.
func (r *Replica) Damage() *Damage { return &r.damage }

// Ranges returns the keys that cannot be read or written now, in order.
func (d *Damage) Ranges() []store.Range { return d.r.store.Holes().Ranges() }

// Any reports whether the records may have lost some edit that the clock covers.
func (d *Damage) Any() bool { return len(d.r.store.Holes().Records()) > 0 }

// Doubted is Any, and also returns the counter of the last edit of an origin that they may have lost.
func (d *Damage) Doubted(origin causal.Origin) (last uint64, damaged bool) {
	if !d.Any() {
		return 0, false
	} else if clock := d.foundBy.Load(); clock != nil {
		return (*clock)[origin], true
	}
	return math.MaxUint64, true
}

// Found counts the damaged files, blocks and records that this incarnation has come to.
func (d *Damage) Found() uint64 { return d.found.Load() }

// Changed returns a channel that is closed when there may be a new range.
func (d *Damage) Changed() <-chan struct{} { return d.changed.Next() }

func (d *Damage) note(err error) {
	d.found.Add(1)
	d.foundBy.Store(nil)
	d.changed.Send()
	if tell := d.r.opts.OnDamage; tell != nil {
		tell(err)
	}
}

func (d *Damage) noteInSnapshot(error) {
	d.suspect.Store(true)
	d.changed.Send()
}

// BeginScrub starts a pass that checks the whole store.
func (d *Damage) BeginScrub() (store.Scrub, error) {
	if err := d.r.enter(); err != nil {
		return store.Scrub{}, err
	}
	defer d.r.leave()
	return d.r.store.BeginScrub()
}

// Scrub takes the next step of a pass, and returns the bytes that it read.
func (d *Damage) Scrub(pass *store.Scrub) (read int64, err error) {
	const stepBytes = 256 << 10
	if err := d.r.enter(); err != nil {
		return 0, err
	}
	defer d.r.leave()
	return d.r.store.Scrub(pass, stepBytes)
}

// Save makes the repairs so far durable. The store lets go of its damaged files once no hole is left.
func (d *Damage) Save(ctx context.Context) error {
	if err := d.r.enter(); err != nil {
		return err
	}
	defer d.r.leave()
	return d.r.store.Flush(ctx)
}

// tend does the repairs that need no peer, until the replica stops.
func (d *Damage) tend() {
	for r := d.r; r.ctx.Err() == nil; {
		changed := d.Changed()
		if d.foundBy.Load() == nil {
			d.foundBy.Store(new(r.Clock()))
		}
		err := errors.Join(d.recheck(), d.mendTables())
		var again <-chan time.Time
		if err != nil {
			again = time.After(r.opts.Round)
		}
		select {
		case <-changed:
		case <-again:
		case <-r.ctx.Done():
		}
	}
}

// recheck finds in the store what a snapshot has met.
func (d *Damage) recheck() error {
	if !d.suspect.Swap(false) {
		return nil
	}
	task := budget.Task{Budget: d.r.opts.Budget, Priority: budget.Repair}
	pass, err := d.BeginScrub()
	for ; err == nil && !pass.Done(); task.Yield(d.r.ctx) {
		_, err = d.Scrub(&pass)
	}
	if errors.Is(err, disk.ErrReadsFail) {
		d.suspect.Store(true)
	}
	return err
}

// mendTables repairs the tables that are kept twice, and the trimming queue.
func (d *Damage) mendTables() error {
	s := d.r.store
	mended, err := s.MendTables()
	for known := s.Holes(); err == nil && known.InQueue(); known, mended = s.Holes(), true {
		if err = d.requeue([]store.Range{{}}); err == nil {
			err = s.MendQueue(known)
			d.requeued()
		}
		if errors.Is(err, lsm.ErrMoreDamage) {
			err = nil
		}
	}
	if err != nil || !mended {
		return err
	}
	d.r.membership.rosterEdits.Add(1) // its copy may have been lost, and memory can still give it back
	if _, err := d.r.membership.CurrentRoster(d.r.ctx); err != nil {
		return err
	}
	return s.Flush(d.r.ctx)
}

// requeue puts every tombstone of some ranges in the trimming queue, and has the table of conflicts made again.
// It takes a pass over the records, of which nothing else knows.
func (d *Damage) requeue(ranges []store.Range) error {
	r := d.r
	task := budget.Task{Budget: r.opts.Budget, Priority: budget.Scrubbing}
	records := r.store.SoundRecords(ranges[0].From)
	var err error
	for records.Valid() && len(ranges) > 0 && err == nil {
		var found []store.Queued
		for read := 0; records.Valid() && len(ranges) > 0 && read < trimBatch; read++ {
			if !ranges[0].Holds(records.Key()) {
				if ranges = ranges[1:]; len(ranges) > 0 {
					records.SkipTo(ranges[0].From)
				}
				continue
			}
			for c := records.Peek().Cursor(); c.Valid(); c.Next() {
				if v := c.Head(); v.Tombstone {
					found = append(found, store.Queued{Dot: v.Dot, Key: records.Key()})
				}
			}
			records.Next()
		}
		if err = r.lock.Lock(r.ctx); err == nil {
			b := r.store.NewBatch()
			for _, q := range found {
				b.Enqueue(q.Dot, q.Key)
			}
			b.Commit(0)
			r.lock.Unlock()
		}
		task.Yield(r.ctx)
	}
	if err = errors.Join(err, records.Close()); err == nil {
		err = r.trimmer.dequeueUncovered()
	}
	if err == nil {
		err = r.lock.Lock(r.ctx)
	}
	if err == nil {
		r.conflicts.expect(true)
		r.lock.Unlock()
	}
	return err
}

// requeued says that a repair has changed the trimming queue, in places that trimming may have passed.
func (d *Damage) requeued() {
	r := d.r
	r.tombstones.stale.Store(true)
	r.trimmer.repaired.Store(true)
	r.trimmer.toTrim.Send()
}
