package replica

import (
	"cmp"
	"context"
	"math"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/codec"
	"depotledger.example/depot/internal/document"
	"depotledger.example/depot/internal/roster"
	"depotledger.example/depot/internal/storage/store"
)

// An accepted loss changes records by no edit, so clocks cannot tell a copy from before it from one after (R14).
// It therefore begins with an edit that names its range, and whoever hears of that has a hole there.
// Such a hole cannot be backdated, so every member takes the result as it is: even one that still knows of a
// removal that the result has undone, and even a disk from before the loss that comes back years later.
// A state delta tells of losses in its Offer, since their records may themselves be damaged.

// lossKey is the reserved key of those edits. Each loss is one sibling.
const lossKey = roster.Prefix + "~loss"

// Concede begins to accept the loss of some ranges, and follows ReplayLog. Every member must have its edits before any gives its remnants.
func (d *Damage) Concede(ctx context.Context, ranges ...store.Range) error {
	if err := d.sweepNotes(true); err != nil {
		return err
	} else if err := d.r.Dictionaries().restate(ctx); err != nil {
		return err
	}
	var edits []causal.Edit
	for _, keys := range ranges {
		if err := d.r.membership.restate(ctx, keys); err != nil {
			return err
		}
		edits = append(edits, causal.Edit{Key: lossKey, Value: keys.Append(nil)})
	}
	_, err := announce(ctx, d.r, edits...)
	return err
}

// Losses returns every loss that this replica has heard of.
func (d *Damage) Losses() store.Losses { return d.r.store.Losses() }

// heedLoss makes the hole for an edit that is being applied, if that declares a loss. It needs the write lock.
func (d *Damage) heedLoss(writes *store.Batch, dot causal.Dot, key string, added []causal.Version) {
	if key != lossKey || len(added) == 0 {
		return
	}
	r := codec.NewReader(added[0].Value)
	if keys := store.ReadRange(r); r.Done() == nil {
		exact, _ := d.r.origins.Whole(d.r.history.Clock) // or the replica has failed
		delete(exact, dot.Origin)                        // so it is no good copy for anyone who has the edit
		writes.Concede(store.Loss{Keys: keys, Declared: added[0].Dot}, exact)
		d.changed.Send()
	}
}

// lossOver returns what a patch must know of the losses that have been accepted over its key, or nil if there are none.
func (d *Damage) lossOver(key string) *document.Loss {
	if !d.r.store.Losses().Hold(key) {
		return nil
	}
	loss := &document.Loss{Time: d.lastDeclared(key)}
	if own := d.mended.Load(); own != nil {
		loss.Own = *own
	}
	return loss
}

// lastDeclared returns the time of the latest loss over a key. If damage has taken its record, it may have been at any time.
func (d *Damage) lastDeclared(key string) (at int64) {
	stored, err := d.r.store.Read(lossKey)
	if err != nil {
		return math.MaxInt64
	}
	defer stored.Close()
	declared, _ := stored.Narrow()
	for _, v := range declared.Versions {
		if store.ReadRange(codec.NewReader(v.Value)).Holds(key) {
			at = max(at, v.Time)
		}
	}
	return cmp.Or(at, math.MaxInt64)
}
