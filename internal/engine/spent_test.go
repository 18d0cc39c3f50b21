package engine_test

import (
	"testing"
	"testing/synctest"

	"depotledger.example/depot/internal/causal"
	. "depotledger.example/depot/internal/replica/replicatest"
)

// A member that had expired, and lacked the sum, has salvaged it from a folder.
func TestASalvagedCopyOfASumThatHasBeenDroppedCountsNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := NewDepot(t, 1, Restful)
		d.Patch(`{"hours":{"$inc":3}}`, causal.Context{})
		record, err := d.Store().Get(WorldDocument)
		Must(t, err)
		Must(t, d.Rotate(t.Context(), d.Origin()))
		d.Delete(WorldDocument)
		d.Stabilise()
		d.Compact()
		salvaged := causal.Edit{Key: WorldDocument, Tombstone: true, Carried: record.Sums}
		d.MustDeliver(causal.Batch{First: causal.Dot{Origin: causal.NewOrigin(2, 1), Counter: 1}, Edits: []causal.Edit{salvaged}}.Append(nil))
		if record, err = d.Store().Get(WorldDocument); err != nil || len(record.Sums) > 0 {
			t.Errorf("the record has %v: %v", record.Sums, err)
		}
	})
}
