package replica

import (
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/storage/store"
)

// The context of a record that has a floor or a ban depends on the replica's clock at that record's own moment.
// This file is every way of getting the two together.

// lockedFrontier returns the present frontier, which lasts only while the write lock is held and nothing is committed.
func (r *Replica) lockedFrontier() *causal.Frontier { return r.completed(r.store.BorrowFrontier()) }

// stableFrontier returns a frontier that has only the watermark, which is all that most records' contexts need.
func (r *Replica) stableFrontier() *causal.Frontier {
	return &causal.Frontier{Cover: causal.Cover{Retired: r.store.Retirements()}, Watermark: r.store.Watermark()}
}

// completed adds to one of the store's frontiers what the store does not know.
func (r *Replica) completed(f *causal.Frontier) *causal.Frontier {
	if named := r.baselines.Named(); named != nil && f.Covers(named.Name.Dot) { // it may have come since
		f.Baseline = named
	}
	f.Baselines = r.baselines.finder
	return f
}

// A sharedFrontier fits every record that has not been edited since it was made. Making one costs
// as much as ten reads in a large cluster, so reads share the latest.
type sharedFrontier struct {
	*causal.Frontier
	at       moment // no later than the frontier's
	position uint64 // in the log, and no earlier than the frontier's
	made     time.Time
}

// sharedFrontierLife bounds the age of a frontier in use. An old one is exact, but lists origins that have since moved on.
const sharedFrontierLife = time.Second

// frontierFor returns a record that was read after the moment at, with a frontier that fits it. If the
// key has been edited meanwhile, it closes that record and reads another. It never waits for the write lock.
//
// A horizon speaks of edits to other keys. It must not be shown before the log is synced up to position, or a
// crash could take back edits that it covers, and a write with it would leave a ban of those for good.
func (r *Replica) frontierFor(key string, record store.Record, at moment) (_ store.Record, _ *causal.Frontier, position uint64, _ error) {
	header, err := record.Header()
	if err != nil {
		record.Close()
		return store.Record{}, nil, 0, err
	} else if !header.NeedsFrontier() {
		return record, r.stableFrontier(), 0, nil
	}
	shared := r.reader.frontier.Load()
	if shared == nil || !r.touched.unchangedSince(key, shared.at) ||
		shared.Baseline != r.baselines.Named() || time.Since(shared.made) > sharedFrontierLife {
		shared = &sharedFrontier{at: r.touched.moment(), made: time.Now()}
		shared.Frontier = r.completed(r.store.Frontier())
		shared.position = r.log.Head()
		r.reader.frontier.Store(shared)
	}
	if r.touched.unchangedSince(key, at) {
		return record, shared.Under(r.store.Watermark()), shared.position, nil
	}
	record.Close()
	record, f, err := r.store.ReadAtFrontier(key)
	return record, r.completed(f), r.log.Head(), err
}
