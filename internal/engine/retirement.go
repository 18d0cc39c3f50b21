package engine

import (
	"cmp"
	"context"
	"slices"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/storage/store"
)

// ErrRetirementsLost is the store's.
var ErrRetirementsLost = store.ErrRetirementsLost

// Origins keeps ended origins out of a replica's clock, so that a cluster does not age.
//
// A member retires its stable, ended origins by an edit. Where that edit is delivered they are
// retiring: still in the clock, but assumed of any peer whose clock leaves them out. Once the
// edit is stable too, every member assumes that, and they are swept out of the clock.
type Origins struct {
	eng *Engine
}

// Origins returns the replica's retired origins.
func (eng *Engine) Origins() *Origins { return &eng.origins }

func (o *Origins) table() *causal.Retirements { return o.eng.store.Retirements() }

// Last implements causal.Retired.
func (o *Origins) Last(origin causal.Origin) uint64 { return o.table().Last(origin) }

// hasSwept reports whether a dot was delivered, and its origin has since left the clock. It needs the write lock.
func (o *Origins) hasSwept(d causal.Dot) bool {
	return o.eng.history.listed(d.Origin) == 0 && o.eng.history.Covers(d)
}

// With returns what a clock covers, given that it may leave out the origins that are retired here.
func (o *Origins) With(clock causal.Clock) causal.Cover {
	return causal.Cover{Clock: clock, Retired: o}
}

// Expand returns a copy of a clock, with the retired origins that it implies.
func (o *Origins) Expand(clock causal.Clock) causal.Clock {
	return o.eng.store.Retirements().Expand(clock)
}

// Unretired drops the entries that say no more than that a retired origin is delivered. It reuses their memory.
func (o *Origins) Unretired(entries []causal.Dot) []causal.Dot {
	table := o.table()
	return slices.DeleteFunc(entries, func(d causal.Dot) bool { return d.Counter <= table.Last(d.Origin) })
}

// Total counts the edits of one of this replica's clocks, with those of the origins that have left it.
func (o *Origins) Total(clock causal.Clock) uint64 { return o.table().Total(clock) }

// Digest is equal at two replicas exactly when they have delivered the same edits, whichever origins have left their clocks.
func (o *Origins) Digest(clock causal.Clock) string { return o.table().Digest(clock) }

// Whole returns a copy of one of this replica's clocks with the retired origins put back. If some are lost, it says so too.
func (o *Origins) Whole(clock causal.Clock) (causal.Clock, error) {
	err := o.Check()
	return o.table().Expand(clock), err
}

// Lost reports whether damage has taken some retirements. The replica then answers its clients, but cannot tell
// a new edit from one that it has long had, so it must exchange nothing with a peer until Supply has ended that.
func (o *Origins) Lost() bool { return o.eng.store.RetirementsLost() }

// Check returns ErrRetirementsLost if some are.
func (o *Origins) Check() error {
	if o.Lost() {
		return ErrRetirementsLost
	}
	return nil
}

// All returns every retirement that the replica has, for a peer that has lost some.
func (o *Origins) All() []causal.Retirement {
	return o.table().Select(func(causal.Dot) bool { return true })
}

// Supply takes the lost retirements that are among a peer's. It returns ErrRetirementsLost if that was not all.
func (o *Origins) Supply(ctx context.Context, theirs []causal.Retirement) error {
	eng := o.eng
	if err := eng.lock.Lock(ctx); err == nil {
		defer eng.lock.Unlock()
	} else if !eng.OnlySends() { // which changes nothing else, and takes no lock
		return err
	} else if err := eng.Enter(); err != nil {
		return err
	} else {
		defer eng.Leave()
	}
	eng.store.SupplyRetirements(theirs)
	return o.Check()
}

// noteStable takes in that some retirements have been delivered, and so that their origins are stable. It needs the write lock.
func (o *Origins) noteStable(list []causal.Retirement) {
	stable := causal.Clock{}
	for _, retirement := range list {
		for _, end := range retirement.Ends {
			if o.eng.history.listed(end.Dot.Origin) > 0 {
				stable.Raise(end.Dot)
			}
		}
	}
	o.eng.publishWatermark(stable)
}

// installing returns how far a state delta brings the store. An origin that has left this clock stays
// out unless the sender has more of it, and one that has left only the sender's is retiring. It needs the write lock.
func (o *Origins) installing(offer store.Progress) store.Progress {
	h := o.With(o.eng.history.Clock())
	p := store.Progress{Clock: h.Lacking(offer.Clock), Hashes: store.Hashes{}, Lives: causal.Lives{}, Watermark: causal.Clock{}}
	listed := func(origin causal.Origin) bool { return h.Clock[origin] > 0 || p.Clock[origin] > 0 }
	for origin := range p.Clock {
		p.Lives[origin], p.Hashes[origin] = offer.Lives[origin], offer.Hashes[origin]
	}
	for _, retirement := range offer.Retiring {
		if o.table().Has(retirement) {
			continue
		}
		p.Retiring = append(p.Retiring, retirement)
		for _, end := range retirement.Ends {
			if origin := end.Dot.Origin; listed(origin) {
				if p.Clock.Raise(end.Dot); p.Clock[origin] == end.Dot.Counter {
					p.Hashes[origin] = cmp.Or(retirement.Hashes[origin], offer.Hashes[origin])
				}
				p.Lives.Extend(origin, causal.Life{Last: end.Stamp})
			}
		}
	}
	for origin, n := range offer.Watermark {
		if listed(origin) {
			p.Watermark[origin] = n
		}
	}
	return p
}

// Sweep takes retiring origins out of the clock and the watermark. choose is called between two edits, and returns their ends.
func (o *Origins) Sweep(ctx context.Context, choose func() (causal.Clock, error)) error {
	eng := o.eng
	if err := eng.lock.Lock(ctx); err != nil {
		return err
	}
	defer eng.lock.Unlock()
	if eng.staging.Load() { // the state delta was asked for with the clock as it is
		return ErrStaging
	}
	ready, err := choose()
	if err == nil && len(ready) > 0 {
		o.move(ready)
	}
	return err
}

// move needs the write lock.
func (o *Origins) move(ready causal.Clock) {
	eng := o.eng
	eng.commitUnlogged(func(b *store.Batch) { b.Sweep(ready) })

	clock, stable := eng.history.Clock(), eng.Watermark().Clone()
	for origin, n := range ready {
		if eng.history.listed(origin) == n {
			delete(clock, origin)
			delete(stable, origin)
		}
	}
	eng.history.reset(clock, eng.store.Progress().Hashes)
	eng.watermark.Store(&stable) // before the clock, which must always cover it
	eng.mu.Lock()
	defer eng.mu.Unlock()
	eng.clock.reset(clock)
}
