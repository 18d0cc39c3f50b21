package engine

import (
	"context"
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/storage/store"
)

// The context of a record that has a floor or a ban depends on the replica's clock at that record's own moment.
// This file is every way of getting the two together.

// lockedFrontier returns the present frontier, which lasts only while the write lock is held and nothing is committed.
func (eng *Engine) lockedFrontier() *causal.Frontier {
	// Most floors are hours old, and most origins have written within laggardsBehind.
	const laggardsBehind, laggardsLife = time.Minute, time.Second
	f, w := eng.Completed(eng.store.BorrowFrontier()), &eng.writer
	if time.Since(w.laggardsFound) > laggardsLife {
		w.laggards, w.laggardsFound = f.FindLaggards(eng.opts.EditTime()-laggardsBehind.Milliseconds()), time.Now()
	}
	f.Laggards = w.laggards
	return f
}

// StableFrontier returns a frontier that has only the watermark, which is all that most records' contexts need.
func (eng *Engine) StableFrontier() *causal.Frontier {
	return &causal.Frontier{Cover: causal.Cover{Retired: eng.store.Retirements()}, Watermark: eng.store.Watermark()}
}

// Completed returns one of the store's frontiers with what the store does not know. It leaves f as it is.
func (eng *Engine) Completed(f *causal.Frontier) *causal.Frontier {
	if eng.hooks.Complete != nil {
		return eng.hooks.Complete(f)
	}
	return f
}

// Frontier returns the present one.
func (eng *Engine) Frontier() *causal.Frontier { return eng.Completed(eng.store.Frontier()) }

// OutdateFrontiers says that Hooks.Complete now names another baseline.
func (eng *Engine) OutdateFrontiers() { eng.outdated.Add(1) }

// A sharedFrontier fits every record that has not been edited since it was made. Making one costs
// as much as ten reads in a large cluster, so reads share the latest.
type sharedFrontier struct {
	*causal.Frontier
	at       Moment // no later than the frontier's
	position uint64 // in the log, and no earlier than the frontier's
	made     time.Time
	outdated uint64 // the engine's count when it was made
}

// sharedFrontierLife bounds the age of a frontier in use. An old one is exact, but lists origins that have since moved on.
const sharedFrontierLife = time.Second

// FrontierFor returns a record that was read after the moment at, with a frontier that fits it. If the
// key has been edited meanwhile, it closes that record and reads another. It never waits for the write lock.
//
// A horizon speaks of edits to other keys. It must not be shown before the log is synced up to position, or a
// crash could take back edits that it covers, and a write with it would leave a ban of those for good.
func (eng *Engine) FrontierFor(key string, record store.Record, at Moment) (_ store.Record, _ *causal.Frontier, position uint64, _ error) {
	// A wide record's header may take many megabytes to parse, and the caller has yet to take its turn for that.
	if whole, narrow := record.Narrow(); narrow && !whole.NeedsFrontier() {
		return record, eng.StableFrontier(), 0, nil
	}
	shared := eng.frontier.Load()
	if shared == nil || !eng.UnchangedSince(key, shared.at) || shared.outdated != eng.outdated.Load() || time.Since(shared.made) > sharedFrontierLife {
		shared = &sharedFrontier{at: eng.Moment(), made: time.Now(), outdated: eng.outdated.Load()}
		shared.Frontier = eng.Completed(eng.store.Frontier())
		shared.position = eng.log.Head()
		eng.frontier.Store(shared)
	}
	if eng.UnchangedSince(key, at) {
		return record, shared.Under(eng.store.Watermark()), shared.position, nil
	}
	record.Close()
	record, f, err := eng.store.ReadAtFrontier(key)
	return record, eng.Completed(f), eng.log.Head(), err
}

// ReadToWrite returns a key's record, the frontier and the present origin, all from between two edits.
// It is for a write that takes too long to draft while others wait.
func (eng *Engine) ReadToWrite(ctx context.Context, key string) (store.Record, *causal.Frontier, causal.Origin, error) {
	if err := eng.lock.Lock(ctx); err != nil {
		return store.Record{}, nil, 0, err
	}
	defer eng.lock.Unlock()
	record, err := eng.store.Read(key)
	return record, eng.Frontier(), eng.Origin(), err
}
