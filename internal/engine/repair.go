package engine

import (
	"context"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/storage/store"
	"depotledger.example/depot/internal/storage/wal"
)

// These methods, with Ranges and Changed, make a Damage a repair.Replica.

// Clock returns the current clock, with the retired origins. It fails once the replica has stopped,
// so that no copy is fetched which could never be installed.
func (d *Damage) Clock() (causal.Clock, error) {
	if err := context.Cause(d.eng.ctx); err != nil {
		return nil, err
	} else if err := d.eng.Enter(); err != nil {
		return nil, err
	}
	defer d.eng.Leave()
	return d.eng.origins.Whole(d.eng.Clock())
}

// Watermark is the replica's.
func (d *Damage) Watermark() causal.Clock { return d.eng.Watermark() }

// Log is the replica's.
func (d *Damage) Log() *wal.Log { return d.eng.log }

// Elsewhere is the store's.
func (d *Damage) Elsewhere(ranges []store.Range, copied causal.Clock) causal.DotSet {
	return d.eng.store.Elsewhere(ranges, copied)
}

// View is the store's. It may have edits that are not on the disk yet, which is safe for a
// reader that uses it only once it has those edits itself.
func (d *Damage) View(ctx context.Context, use func(*store.View) error) error {
	if err := d.eng.Enter(); err != nil {
		return err
	}
	defer d.eng.Leave()
	return d.eng.store.View(ctx, use)
}

// ViewAsides is the store's.
func (d *Damage) ViewAsides(use func(*store.View) (done bool, err error)) error {
	if err := d.eng.Enter(); err != nil {
		return err
	}
	defer d.eng.Leave()
	return d.eng.store.ViewAsides(use)
}

// NewTable is the store's.
func (d *Damage) NewTable(path string) (*store.Table, error) { return d.eng.store.NewTable(path) }

// NewDraft is the store's.
func (d *Damage) NewDraft(dir string, ranges []store.Range) *store.Draft {
	return d.eng.store.NewDraft(dir, ranges)
}

// Install stops all edits, and calls finish to bring a draft up to the clock. Unless that fails, or returns heads that
// are not this replica's, it then puts the draft in the place of its ranges in one durable step. The records are then
// what they would have been without the damage, so sessions, watches and the feed need not be told. Requeued must follow.
func (d *Damage) Install(
	ctx context.Context, draft *store.Draft, watermark causal.Clock, finish func(causal.Clock) ([]causal.Head, error),
) error {
	eng := d.eng
	if err := eng.Enter(); err != nil {
		return err
	}
	defer eng.Leave()
	if err := eng.store.Flush(ctx); err != nil { // most of the flush that the ingest needs, before anyone has to wait
		return err
	} else if err := d.install(ctx, draft, watermark, finish); err != nil {
		return err
	}
	eng.reservedEdits.Add(1)
	eng.policyChanges.Add(1)
	eng.progressed.Send()
	return nil
}

func (d *Damage) install(
	ctx context.Context, draft *store.Draft, watermark causal.Clock, finish func(causal.Clock) ([]causal.Head, error),
) error {
	eng := d.eng
	if err := eng.lock.Lock(ctx); err != nil {
		return err
	}
	defer eng.lock.Unlock()
	clock, err := d.Clock()
	if err != nil {
		return err
	}
	heads, err := finish(clock)
	if err != nil {
		return err
	} else if err := eng.heads.Compare(heads); err != nil {
		return err
	} else if err := eng.emptyRemakingsIn(draft); err != nil {
		return err
	}
	watermark = watermark.Clone() // by which a peer may have trimmed its copy
	watermark.Meet(eng.Clock())
	eng.commitUnlogged(eng.warnOfInstall(true))
	d.noteRepair(draft.Ranges())
	d.ending.Store(new(eng.store.Holes()))
	defer d.ending.Store(nil)
	if err := draft.Replace(eng.ctx, watermark); err != nil {
		return err
	}
	eng.publishWatermark(watermark)
	return eng.emptyAfterRepair(ctx)
}

// Requeued says that the tombstones of some records have been queued again after damage. It drops the entries that the damage
// has uncovered, which were trimmed long ago, and has the derived tables made again. It ends those of the known holes that are in the queue.
func (d *Damage) Requeued(known store.Holes) error {
	eng := d.eng
	defer eng.garbage.refilled()
	err := eng.garbage.dequeueBeyondClock(eng.origins.hasSwept)
	if err == nil {
		err = eng.update(eng.ctx, eng.warnOfInstall(true))
	}
	if err == nil && known.InQueue() {
		err = eng.store.MendQueue(known)
	}
	return err
}

// MendTables repairs the tables that are kept twice, and reports whether there were any.
func (d *Damage) MendTables() (mended bool, err error) {
	if mended, err = d.eng.store.MendTables(); mended && err == nil {
		d.eng.reservedEdits.Add(1) // the roster's copy may have been lost, and memory can still give it back
	}
	return mended, err
}

// LiftFirsts is [store.Store.LiftFirsts]. It is only for a give-up, after which no peer keeps its records.
func (d *Damage) LiftFirsts(ctx context.Context, path string, chosen func(causal.First) bool) error {
	if err := d.eng.lock.Lock(ctx); err != nil {
		return err
	}
	defer d.eng.lock.Unlock()
	return d.eng.store.LiftFirsts(ctx, path, chosen)
}

// GiveUp puts a draft in the place of its ranges, though it lacks what they held, and resets subscribers.
// last is the edit that begins the new generation. With forget set, it also does without the retirements that are lost.
func (d *Damage) GiveUp(ctx context.Context, draft *store.Draft, last causal.Dot, forget bool) (err error) {
	eng := d.eng
	if err := eng.lock.Lock(ctx); err != nil {
		return err
	}
	defer eng.lock.Unlock()
	eng.announce(nil, draft.Ranges())
	if err := eng.markHole(ctx); err != nil { // no edit tells a watch or a feed what goes
		return err
	}
	if len(draft.Ranges()) > 0 {
		if err := eng.store.DisownPast(); err != nil { // which Replace flushes first
			return err
		}
		// A member that lacks these edits is then refused. The log still has what the ranges have lost, and a replay would bring it.
		err = draft.Replace(ctx, causal.Clock{last.Origin: last.Counter})
	}
	if err == nil && forget {
		err = eng.store.ForgetRetirements(ctx)
	}
	return err
}
