package kv

import (
	"context"
	"slices"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/engine"
	"depotledger.example/depot/internal/storage/store"
	"depotledger.example/depot/internal/timegap"
)

// Amend calls draft with a key's record, which cannot change meanwhile. If that returns a batch, whose values
// are not yet encoded, it becomes this origin's next. No limit on siblings applies, and the log is not synced.
func (db *DB) Amend(
	ctx context.Context, key string, draft func(store.Record, *causal.Frontier, causal.Origin) (*causal.Batch, error),
) error {
	write := engine.Write{Key: key, Arrived: db.eng.Gaps()}
	// A write that was drafted under the key's lock must be this origin's next edit
	// of the key, or the context of its answer would cover this one too.
	if err := db.wideKeys.lock(ctx, key); err != nil {
		return err
	}
	defer db.wideKeys.unlock(key)
	write.Draft = func(first causal.Dot, f *causal.Frontier) (*causal.Batch, error) {
		record, err := db.eng.Store().Read(key)
		if err != nil {
			return nil, db.eng.Explain(err)
		}
		defer record.Close()
		b, err := draft(record, f, first.Origin)
		if b == nil || err != nil {
			return nil, err
		}
		encoder := db.values.Encoder()
		for i := range b.Edits {
			if e := &b.Edits[i]; !e.Tombstone || e.Value != nil {
				e.Value = encoder.Append(nil, e.Value)
			}
		}
		b.Needs = encoder.Needs
		return b, nil
	}
	_, err := db.eng.Write(ctx, write)
	return err
}

// WriteBatch makes a batch that was drafted with no lock this origin's next, unless check refuses that between two edits.
// Its keys must be distinct. arrived is as in an engine.Write. The log is not synced.
func (db *DB) WriteBatch(ctx context.Context, arrived timegap.Gaps, b *causal.Batch, check func() error) error {
	if err := db.eng.Enter(); err != nil {
		return err
	}
	defer db.eng.Leave()
	keys := make([]string, len(b.Edits))
	for i := range keys {
		keys[i] = b.Edits[i].Key
	}
	for _, key := range slices.Sorted(slices.Values(keys)) { // for the same reason as in Amend
		if err := db.wideKeys.lock(ctx, key); err != nil {
			return err
		}
		defer db.wideKeys.unlock(key)
	}
	_, err := db.eng.Write(ctx, engine.Write{
		Key: keys[0], Arrived: arrived, Draft: func(causal.Dot, *causal.Frontier) (*causal.Batch, error) { return b, check() },
	})
	return err
}
