package kv

import (
	"context"
	"slices"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/engine"
	"depotledger.example/depot/internal/roster"
	"depotledger.example/depot/internal/timegap"
)

// Amend is WriteBatch for edits whose values are not yet encoded. No limit on siblings applies.
func (db *DB) Amend(ctx context.Context, edits []causal.Edit, check func() error) error {
	encoder := db.values.Encoder()
	for i := range edits {
		if e := &edits[i]; (!e.Tombstone || e.Value != nil) && !roster.Reserved(e.Key) {
			e.Value = encoder.Append(nil, e.Value)
		}
	}
	return db.WriteBatch(ctx, db.eng.Gaps(), &causal.Batch{Edits: edits, Needs: encoder.Needs}, check)
}

// WriteBatch makes a batch that was drafted with no lock this origin's next, unless check refuses that between two edits.
// arrived is as in an engine.Write. The log is not synced.
func (db *DB) WriteBatch(ctx context.Context, arrived timegap.Gaps, b *causal.Batch, check func() error) error {
	if err := db.eng.Enter(); err != nil {
		return err
	}
	defer db.eng.Leave()
	keys := make([]string, len(b.Edits))
	for i := range keys {
		keys[i] = b.Edits[i].Key
	}
	// A write that was drafted under a key's lock must be this origin's next edit
	// of the key, or the context of its answer would cover this batch's too.
	for _, key := range slices.Compact(slices.Sorted(slices.Values(keys))) {
		if err := db.wideKeys.lock(ctx, key, toWrite); err != nil {
			return err
		}
		defer db.wideKeys.unlock(key)
	}
	described := db.describeTerms(b)
	_, err := db.eng.Write(ctx, engine.Write{
		Key: keys[0], Arrived: arrived, Draft: func(_ causal.Dot, f *causal.Frontier) (*causal.Batch, error) {
			db.sealDescribed(b, described, f)
			return b, check()
		},
	})
	return err
}
