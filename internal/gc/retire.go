package gc

import (
	"context"
	"maps"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/engine"
	"depotledger.example/depot/internal/storage/store"
)

const (
	// retireMax bounds the origins that one edit retires.
	retireMax = 4096
	// sweepRounds is the least that an origin is retiring, so that whatever
	// was heard of it before has been compared with a clock that still had it.
	sweepRounds = 5
)

// A Retirer decides when this member's ended origins are retired, and when retired ones leave the clock. See [engine.Origins].
type Retirer struct {
	eng *engine.Engine

	// These are Tend's. The due entries may be swept once the watermark covers mark.
	due, mark causal.Clock
	waited    int
}

// NewRetirer returns an engine's.
func NewRetirer(eng *engine.Engine) *Retirer { return &Retirer{eng: eng} }

// Retire makes an edit that retires this member's stable origins, apart from the one in use, if there are at least so many.
func (o *Retirer) Retire(ctx context.Context, least int) error {
	eng := o.eng
	if engine.StandsIn() || len(o.retirable(eng.ClockOf(func(m causal.MemberID) bool { return m == eng.Options().Member }))) < least {
		return nil
	}
	return eng.WriteUnasked(ctx, func(_ causal.Dot, f *causal.Frontier) (causal.Edit, bool) {
		var ends []causal.Dropped
		retirable, hashes := o.retirable(f.Clock.OfMember(eng.Options().Member)), store.Hashes{}
		for _, head := range eng.Heads().Of(retirable) {
			hashes[head.Origin] = head.Digest
		}
		for _, last := range retirable.Dots() {
			ends = append(ends, causal.Dropped{Dot: last, Stamp: f.LastStamp(last.Origin)})
		}
		return causal.RetireEdit(ends[:min(len(ends), retireMax)], hashes), len(ends) > 0
	})
}

// retirable reuses the memory of this member's part of the clock.
func (o *Retirer) retirable(own causal.Clock) causal.Clock {
	stable := o.eng.Watermark()
	maps.DeleteFunc(own, func(origin causal.Origin, n uint64) bool {
		return origin == o.eng.Origin() || stable[origin] < n || o.eng.Origins().Last(origin) >= n
	})
	return own
}

// Tend is part of each round of housekeeping.
func (o *Retirer) Tend() {
	eng := o.eng
	if len(o.due) == 0 {
		if o.due, o.waited = eng.Store().Retiring(), 0; len(o.due) > 0 {
			o.mark = eng.Clock()
		}
		return
	}
	if o.waited++; o.waited < sweepRounds || !eng.Watermark().CoversAll(o.mark) {
		return
	}
	ctx, cancel := context.WithTimeout(eng.Context(), eng.Options().Round) // housekeeping must go on while the disk is full
	defer cancel()
	if eng.Origins().Sweep(ctx, o.sweepable) == nil {
		o.due, o.mark = nil, nil
	}
}

// sweepable returns the due origins, apart from those of which the log or the trimming queue
// still holds something: both go by the watermark, which the origins leave too.
func (o *Retirer) sweepable() (causal.Clock, error) {
	eng := o.eng
	queued, err := eng.Store().Queue(nil, o.due, 1)
	if err != nil || len(queued) > 0 {
		return nil, err
	}
	logged, clock, ready := eng.Log().Clock(), eng.Clock(), o.due.Clone()
	maps.DeleteFunc(ready, func(origin causal.Origin, n uint64) bool { return logged[origin] > 0 && clock[origin] == n })
	return ready, nil
}
