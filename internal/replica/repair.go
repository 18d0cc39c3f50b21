package replica

import (
	"context"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/storage/store"
	"depotledger.example/depot/internal/storage/wal"
)

// These methods, with Ranges and Changed, make a Damage a repair.Replica.

// RepairDir is the folder, inside a replica's own, in which a repair keeps its copies.
const RepairDir = "repair"

// Clock returns the current clock, with the retired origins. It fails once the replica has stopped,
// so that no copy is fetched which could never be installed.
func (d *Damage) Clock() (causal.Clock, error) {
	if err := context.Cause(d.r.ctx); err != nil {
		return nil, err
	} else if err := d.r.enter(); err != nil {
		return nil, err
	}
	defer d.r.leave()
	return d.r.origins.Whole(d.r.Clock())
}

// Watermark is the replica's.
func (d *Damage) Watermark() causal.Clock { return d.r.Watermark() }

// Log is the replica's.
func (d *Damage) Log() *wal.Log { return d.r.log }

// CatchingUp reports whether a state delta is on its way in. One that has only been asked for may be refused.
func (d *Damage) CatchingUp() bool {
	incoming := d.r.transfers.Incoming()
	return incoming != nil && !incoming.Asking()
}

// View is the store's. It may have edits that are not on the disk yet, which is safe for a
// reader that uses it only once it has those edits itself.
func (d *Damage) View(ctx context.Context, use func(*store.View) error) error {
	if err := d.r.enter(); err != nil {
		return err
	}
	defer d.r.leave()
	return d.r.store.View(ctx, use)
}

// ViewAsides is the store's.
func (d *Damage) ViewAsides(use func(*store.View) (done bool, err error)) error {
	if err := d.r.enter(); err != nil {
		return err
	}
	defer d.r.leave()
	return d.r.store.ViewAsides(use)
}

// Elsewhere is the store's.
func (d *Damage) Elsewhere(ranges []store.Range) causal.DotSet { return d.r.store.Elsewhere(ranges) }

// NewTable is the store's.
func (d *Damage) NewTable(path string) (*store.Table, error) { return d.r.store.NewTable(path) }

// NewDraft is the store's.
func (d *Damage) NewDraft(dir string, ranges []store.Range) *store.Draft {
	return d.r.store.NewDraft(dir, ranges)
}

// Install stops all edits, and calls finish to bring a draft up to the clock. Unless that fails, or returns heads that
// are not this replica's, it then puts the draft in the place of its ranges in one durable step. The records are then
// what they would have been without the damage, so sessions, watches and the feed need not be told.
func (d *Damage) Install(
	ctx context.Context, draft *store.Draft, watermark causal.Clock, finish func(causal.Clock) ([]causal.Head, error),
) error {
	r := d.r
	if err := r.enter(); err != nil {
		return err
	}
	defer r.leave()
	if err := r.store.Flush(ctx); err != nil { // most of the flush that the ingest needs, before anyone has to wait
		return err
	} else if err := d.install(ctx, draft, watermark, finish); err != nil {
		return err
	}
	r.membership.rosterEdits.Add(1)
	r.progressed.Send()
	_ = d.requeue(draft.Ranges()) // a failure leaves only the count of tombstones low
	d.requeued()
	return nil
}

func (d *Damage) install(
	ctx context.Context, draft *store.Draft, watermark causal.Clock, finish func(causal.Clock) ([]causal.Head, error),
) error {
	r := d.r
	if err := r.lock.Lock(ctx); err != nil {
		return err
	}
	defer r.lock.Unlock()
	clock, err := d.Clock()
	if err != nil {
		return err
	}
	heads, err := finish(clock)
	if err != nil {
		return err
	} else if err := r.heads.Compare(heads); err != nil {
		return err
	}
	watermark = watermark.Clone() // by which a peer may have trimmed its copy
	watermark.Meet(r.Clock())
	r.conflicts.expect(true)
	if err := draft.Replace(r.ctx, watermark); err != nil {
		return err
	}
	r.publishWatermark(watermark)
	return nil
}
