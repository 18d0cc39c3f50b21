package replica

import (
	"context"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/codec"
	"depotledger.example/depot/internal/roster"
	"depotledger.example/depot/internal/storage/store"
)

// An accepted loss changes records by no edit, so clocks cannot tell a copy from before it from one after (R14).
// It therefore begins with a permanent record that names its range, and whoever gets that record has a hole there.
// Such a hole cannot be backdated, so every member takes the result as it is: even one that still knows of a
// removal that the result has undone, and even a disk from before the loss that comes back years later.

// lossKey is the reserved key of those records. Each loss is one sibling.
const lossKey = roster.Prefix + "~loss"

// Concede begins to accept the loss of some ranges. Every member must have its edits before any gives its remnants.
func (d *Damage) Concede(ctx context.Context, ranges ...store.Range) error {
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

// lossIn returns the range that a version declares lost, if it does.
func lossIn(key string, v causal.Version) (keys store.Range, declared bool) {
	if key != lossKey {
		return keys, false
	}
	r := codec.NewReader(v.Value)
	keys = store.ReadRange(r)
	return keys, r.Done() == nil
}

// heedLoss makes the hole for an edit that is being applied, if that declares a loss. It needs the write lock.
func (d *Damage) heedLoss(writes *store.Batch, dot causal.Dot, key string, added []causal.Version) {
	for _, v := range added {
		if keys, declared := lossIn(key, v); declared {
			exact, _ := d.r.origins.Whole(d.r.history.Clock) // or the replica has failed
			delete(exact, dot.Origin)                        // so it is no good copy for anyone who has the edit
			writes.Doubt(store.Hole{Range: keys, Exact: exact})
			d.changed.Send()
		}
	}
}
