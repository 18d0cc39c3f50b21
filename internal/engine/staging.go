package engine

import (
	"context"
	"errors"

	"depotledger.example/depot/internal/causal"
)

// This file keeps R8. A state delta is joined with the records a key at a time, and installed later. The join is right
// only while the replica has the same part of the sender's snapshot, so the edits that the snapshot covers are held
// back until the install. Edits beyond the snapshot commute with it, and are delivered as usual.

// ErrStaging refuses what must wait until the state delta that is on its way in has been installed or discarded.
var ErrStaging = errors.New("a state delta is being staged")

// BeginStaging stops trimming until EndStaging, and returns the clock with which to ask for a state delta.
// It returns ErrStaging if another has begun.
func (eng *Engine) BeginStaging(ctx context.Context) (causal.Clock, error) {
	if err := eng.lock.Lock(ctx); err != nil {
		return nil, err
	}
	defer eng.lock.Unlock()
	if err := eng.origins.Check(); err != nil {
		return nil, err
	} else if eng.staging.Swap(true) {
		return nil, ErrStaging
	}
	return eng.askingClock(), nil
}

// HoldBack stops the delivery of the edits that a clock covers, until EndStaging or the next HoldBack. It drops those
// that are parked, and returns the clock with which the replica would now ask. The engine keeps covered.
func (eng *Engine) HoldBack(ctx context.Context, covered causal.Clock) (causal.Clock, error) {
	if err := eng.lock.Lock(ctx); err != nil {
		return nil, err
	}
	defer eng.lock.Unlock()
	eng.heldBack.Store(&covered)
	eng.parked.dropCovered(covered)
	return eng.askingClock(), nil
}

// holdsBack reports whether a batch that begins at a dot must be left to the state delta.
func (eng *Engine) holdsBack(first causal.Dot) bool {
	covered := eng.heldBack.Load()
	return covered != nil && covered.Covers(first)
}

// ResumeStaging is BeginStaging and HoldBack for a state delta that an earlier incarnation began. It comes before Begin.
func (eng *Engine) ResumeStaging(covered causal.Clock) {
	eng.staging.Store(true)
	eng.heldBack.Store(&covered)
}

// Staging reports whether a state delta is on its way in.
func (eng *Engine) Staging() bool { return eng.staging.Load() }

// EndStaging lets trimming go on, and any edit be delivered.
func (eng *Engine) EndStaging() {
	eng.Preview(nil)
	eng.heldBack.Store(nil)
	eng.staging.Store(false)
	eng.garbage.due.Send()
}

// A Previewer is a view that works out what a state delta will do to it while that is being staged, so as to be
// current as soon as the records are.
type Previewer interface {
	// Preview is told of all the tables that have been staged so far, and with nil that the staging has ended.
	// It must not wait.
	Preview(tables []string)
	// AwaitPreview returns once it has done with those tables or has given up, or when ctx ends.
	AwaitPreview(ctx context.Context)
}

// SetPreviewer sets the engine's one Previewer.
func (eng *Engine) SetPreviewer(p Previewer) { eng.previewer.Store(&p) }

// Preview is the Previewer's, if there is one.
func (eng *Engine) Preview(tables []string) {
	if p := eng.previewer.Load(); p != nil {
		(*p).Preview(tables)
	}
}

// AwaitPreview is the Previewer's, if there is one.
func (eng *Engine) AwaitPreview(ctx context.Context) {
	if p := eng.previewer.Load(); p != nil {
		(*p).AwaitPreview(ctx)
	}
}

// dropCovered forgets the queues that begin with an edit which a clock covers. It needs the write lock.
func (p *parking) dropCovered(clock causal.Clock) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for origin, counter := range clock {
		if q := p.queue(origin); q != nil && q.first <= counter {
			p.drop(q, len(q.batches))
		}
	}
}
