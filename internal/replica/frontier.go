package replica

import (
	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/storage/store"
)

// The context of a record that has a floor or a ban depends on the replica's clock at that record's own moment.
// This file is every way of getting the two together.

// lockedFrontier returns the present frontier, which lasts only while the write lock is held.
func (r *Replica) lockedFrontier() *causal.Frontier {
	return &causal.Frontier{Cover: r.history, Watermark: r.Watermark()}
}

// stableFrontier returns a frontier that has only the watermark, which is all that most records' contexts need.
func (r *Replica) stableFrontier() *causal.Frontier {
	return r.completed(&causal.Frontier{Watermark: r.Watermark()})
}

// completed adds to one of the store's frontiers what the store does not know.
func (r *Replica) completed(f *causal.Frontier) *causal.Frontier {
	f.Retired = &r.origins
	return f
}

// frontierFor returns a record that was read after the moment at, with a frontier that fits it. If the
// key has been edited meanwhile, it closes that record and reads another. It never waits for the write lock.
func (r *Replica) frontierFor(key string, record store.Record, at moment) (store.Record, *causal.Frontier, error) {
	header, err := record.Header()
	if err != nil {
		record.Close()
		return store.Record{}, nil, err
	} else if !header.NeedsFrontier() {
		return record, r.stableFrontier(), nil
	}
	f := r.store.Frontier()
	if !r.touched.unchangedSince(key, at) {
		record.Close()
		record, f, err = r.store.ReadAtFrontier(key)
	}
	return record, r.completed(f), err
}
