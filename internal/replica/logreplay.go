package replica

import (
	"errors"
	"slices"
	"sync/atomic"

	"depotledger.example/depot/internal/budget"
	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/signal"
	"depotledger.example/depot/internal/storage/store"
	"depotledger.example/depot/internal/storage/wal"
)

// A logReplay applies the log again to the records that this disk has lost, where no peer has
// repaired them. That cannot end a hole, since the log may lack some of what was there. But it
// puts among the remnants every write whose only good copy is in the log, before the log drops it.
//
// A version that is put back may have been removed, and only the lost block would say so. So where the disk may yet read
// that block, the edits are only set aside, and the hole can still end by itself. Release 1.0 would not look for them there.
type logReplay struct {
	running signal.Mutex
	found   atomic.Uint64 // Damage.Found as of the last, plus one
}

// ReplayLog applies the log again to the damaged records, unless no damage has been found since it last did.
func (d *Damage) ReplayLog() error {
	r, l := d.r, &d.replay
	if err := r.enter(); err != nil {
		return err
	}
	defer r.leave()
	if err := l.running.LockContext(r.ctx); err != nil {
		return err
	}
	defer l.running.Unlock()
	found := r.damage.Found() + 1
	if !d.needsLog() {
		return nil
	}
	if err := d.survey(); err != nil {
		return err
	}
	task := budget.Task{Budget: r.opts.Budget, Priority: budget.Repair}
	if err := replayQuarantined(r, &task); err != nil {
		return err
	}
	for cursor, done := r.log.Oldest(), false; !done; task.Yield(r.ctx) {
		entries, err := cursor.Next()
		if errors.Is(err, wal.ErrDropped) {
			cursor = r.log.Oldest()
			continue
		} else if err != nil {
			return err
		}
		if err := r.lock.Lock(r.ctx); err != nil {
			return err
		}
		// No removal may be left to come, or a version that has been put back would outlive it.
		err, done = reapply(r, entries, d.allKeepRemovals()), len(entries) == 0 && cursor.Position() > r.log.Head()
		if r.lock.Unlock(); err != nil {
			return err
		}
	}
	if err := r.store.Flush(r.ctx); err != nil {
		return err
	}
	l.found.Store(found)
	return nil
}

// gatherRemnants is ReplayLog for when no block is waited for any longer.
func (d *Damage) gatherRemnants() error {
	if err := d.ReplayLog(); err != nil {
		return err
	}
	return d.sweepNotes(true)
}

// sweepNotes drops what the store keeps for holes that have ended. With apply, it also applies the edits that have been set aside for the others.
func (d *Damage) sweepNotes(apply bool) error {
	r := d.r
	if err := r.enter(); err != nil {
		return err
	}
	defer r.leave()
	if err := d.surveying.LockContext(r.ctx); err != nil {
		return err
	}
	defer d.surveying.Unlock()
	notes := store.NotesIn(r.store)
	return errors.Join(notes.DropLists(d.commit), notes.EachAside(func(first causal.Dot, batch []byte) error {
		b, _ := causal.ParseBatch(batch)
		if holes := r.store.Holes(); !apply && slices.ContainsFunc(b.Edits, func(e causal.Edit) bool { return holes.Hold(e.Key) }) {
			return nil
		} else if err := r.lock.Lock(r.ctx); err != nil {
			return err
		}
		defer r.lock.Unlock()
		if apply {
			if err := reapply(r, []wal.Entry{{Batch: batch}}, false); err != nil {
				return err
			}
		}
		writes := r.store.NewBatch()
		writes.SetAside(first, nil)
		writes.Commit(0)
		return nil
	}))
}

// needsLog reports whether the log may have writes that the store has lost, and has not been given again.
func (d *Damage) needsLog() bool {
	return d.replay.found.Load() != d.Found()+1 && len(ownHoles(d.r.store)) > 0
}

// replayBeforeVoid finds any damage to the records, and puts back what the log has of them, since that is about to be dropped.
func (d *Damage) replayBeforeVoid() error {
	records := d.r.store.Remnants("")
	for records.Valid() {
		records.Next()
	}
	if err := records.Close(); err != nil {
		return err
	}
	return d.gatherRemnants()
}

// replayQuarantined does the same for the logs that were set aside, whose edits are the older. Such a log may stay
// for long, so it leaves out what is stable: the edit that removed that may have left every log. It also leaves
// out what has not been delivered, and a forked origin's edits, whose dots may now stand for others (R15).
func replayQuarantined(r *Replica, task *budget.Task) error {
	stable, forks := r.origins.With(r.Watermark()), r.branches.Forks()
	for _, old := range r.quarantined.Logs {
		_, err := wal.RecoverBatches(old.FS, old.Dir, old.Member, func(b causal.Batch) error {
			if stable.Delivered(b.Last()) || forks.Doubles(b.Last()) {
				return nil
			}
			task.Yield(r.ctx)
			if err := r.lock.Lock(r.ctx); err != nil {
				return err
			}
			defer r.lock.Unlock()
			if !r.history.Delivered(b.Last()) {
				return nil
			}
			return reapply(r, []wal.Entry{{Batch: b.Append(nil)}}, r.damage.allKeepRemovals())
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// ownHoles returns the holes that this disk's damage made, and not those that came with a state delta.
func ownHoles(s *store.Store) []store.Hole {
	return slices.DeleteFunc(s.Holes().Records(), func(h store.Hole) bool { return len(h.Exact) > 0 })
}

// takenHoles returns those that came with a state delta, and are its sender's.
func takenHoles(s *store.Store) []store.Hole {
	return slices.DeleteFunc(s.Holes().Damage().Records(), func(h store.Hole) bool { return len(h.Exact) == 0 })
}

// reapply needs the write lock. With wait, it only sets aside the edits whose blocks may yet be read.
func reapply(r *Replica, entries []wal.Entry, wait bool) error {
	holes, awaiting, own := ownHoles(r.store), r.store.Holes().Awaiting(), r.damage.ownWitness(r.store.Holes().Records())
	for _, entry := range entries {
		b, _ := causal.ParseBatch(entry.Batch) // it was parsed on its way in, unless it marks an install
		aside := false
		for i, e := range b.Edits {
			if wait && awaiting.Hold(e.Key) {
				aside = true
			} else if in := slices.IndexFunc(holes, func(h store.Hole) bool { return h.Holds(e.Key) }); in >= 0 {
				r.store.Unlayer(holes[in].Range, nil)
				if err := putBack(r, b, i, own); err != nil {
					return err
				}
			}
		}
		if aside {
			writes := r.store.NewBatch()
			writes.SetAside(b.First, entry.Batch)
			writes.Commit(0)
		}
	}
	return nil
}

// putBack applies one edit again. A change may add a dot only once, so it removes the dot first.
// It never writes a record whole, which would pass for one that has lost nothing.
func putBack(r *Replica, b causal.Batch, i int, own witness) error {
	e := &b.Edits[i]
	var left store.Record
	held := r.store.Remnants(e.Key)
	if held.Valid() && held.Key() == e.Key {
		left = held.Record()
	}
	left.Close()
	if err := held.Close(); err != nil {
		return err
	}
	writes, redo := r.store.NewBatch(), b.Redo(i)
	keepRemovals(writes, e)                // their versions may come later in the log
	if own.vouches(e.Key, b.Original(i)) { // so it is there, or has been removed by what may be in no log
		redo.Adds = nil
	}
	if whole, narrow := left.Narrow(); narrow {
		redo = whole.To(whole.After(redo))
	} else if len(redo.Adds) > 0 {
		redo = causal.Change{Removes: []causal.Dot{b.Original(i)}}.Then(redo)
	}
	if !redo.Empty() {
		writes.Change(e.Key, redo)
	}
	r.damage.reapplied++
	writes.Commit(0)
	return nil
}
