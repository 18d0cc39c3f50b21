package replica

import (
	"errors"
	"testing"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/causal/causaltest"
	"pgregory.net/rapid"
)

// whole returns the clock, with the origins that have left it.
func (d *depot) whole() causal.Clock {
	d.t.Helper()
	whole, err := d.origins.Whole(d.Clock())
	must(d.t, err)
	return whole
}

// Damage to the queue can uncover such entries.
func TestAStartDropsTheQueuedTombstonesOfRetiredOrigins(t *testing.T) {
	d, gone := newDepot(t, 1, restful), newDepot(t, 2, restful)
	gone.put(wagon, "x", causal.Context{})
	d.replay(gone)
	d.deliver(causaltest.Retirement(DrawOrigin(2), gone.Clock().Dots()...).Append(nil))
	must(t, d.lock.Lock(d.ctx))
	d.origins.move(d.store.Retiring())
	b := d.store.NewBatch()
	b.Enqueue(gone.Clock().Dots()[0], "deleted")
	b.Commit(0)
	d.lock.Unlock()
	must(t, d.store.Flush(d.ctx))
	if n, err := d.crash().store.QueueLength(); n != 0 || err != nil {
		t.Errorf("it has queued %d tombstones: %v", n, err)
	}
}

// An agingWorld also retires origins, without waiting for them to end or to be stable.
type agingWorld struct {
	*world
	swept *int
}

func (w *agingWorld) Retire(t *rapid.T) {
	d := w.depots[w.draw(t)]
	if len(d.Clock()) == 0 || d.Transfers().Incoming() != nil {
		t.Skip()
	}
	const retirer = 98
	last := rapid.SliceOfNDistinct(rapid.SampledFrom(d.Clock().Dots()), 1, 3, rapid.ID).Draw(t, "origins")
	b := causaltest.Retirement(causal.NewOrigin(retirer, uint64(len(w.model))), last...)
	w.model = append(w.model, b)
	d.deliver(b.Append(nil))
}

// Declare makes a baseline, and has contexts name the newest that is stable.
func (w *agingWorld) Declare(t *rapid.T) {
	d := w.depots[w.draw(t)]
	head, baselines := d.log.Head(), d.Baselines()
	d.opts.TickRounds = 1 // so that any gain will do
	must(t, errors.Join(baselines.load(), baselines.declare(d.ctx)))
	for _, encoded := range d.batches(head + 1) {
		b, err := causal.ParseBatch(encoded)
		must(t, err)
		w.model = append(w.model, b)
	}
}

// Sweep may be made durable at once, or be lost in the next crash.
func (w *agingWorld) Sweep(t *rapid.T) {
	for _, d := range w.depots {
		if d.Transfers().Incoming() != nil || rapid.Bool().Draw(t, "not yet") {
			continue
		}
		before, entries := d.whole().Digest(), len(d.Clock())
		must(t, d.lock.Lock(d.ctx))
		d.origins.move(d.store.Retiring())
		d.lock.Unlock()
		if d.whole().Digest() != before {
			t.Fatalf("a sweep has changed what is delivered, to %v", d.whole())
		}
		if *w.swept += entries - len(d.Clock()); rapid.Bool().Draw(t, "flushed") {
			must(t, d.store.Flush(d.ctx))
		}
	}
}

func (w *agingWorld) Check(t *rapid.T) {
	w.world.Check(t)
	for i, d := range w.depots {
		stable, clock, whole := d.Watermark(), d.Clock(), d.whole()
		if d.origins.Digest(clock) != whole.Digest() || d.origins.Total(clock) != whole.Total() {
			t.Fatalf("depot %d sums up %v wrongly", i, whole)
		}
		if stored := d.store.Progress().Clock; stored.Digest() != clock.Digest() || !clock.CoversAll(stable) {
			t.Fatalf("depot %d has the clock %v, the watermark %v, and %v in its store", i, clock, stable, stored)
		}
	}
}

func TestRealReplicasThatRetireOriginsShowWhatTheSlowModelDoes(t *testing.T) {
	t.Parallel()
	swept := 0
	rapid.Check(t, func(t *rapid.T) {
		t.Repeat(rapid.StateMachineActions(&agingWorld{newWorld(threeDepots(t)...), &swept}))
	})
	if swept == 0 {
		t.Error("no origin was swept")
	}
}
