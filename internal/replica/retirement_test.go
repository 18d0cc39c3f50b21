package replica_test

import (
	"errors"
	"testing"

	"pgregory.net/rapid"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/causal/causaltest"
	"depotledger.example/depot/internal/engine"
	. "depotledger.example/depot/internal/replica/replicatest"
)

// Damage to the queue can uncover such entries.
func TestAStartDropsTheQueuedTombstonesOfRetiredOrigins(t *testing.T) {
	d, gone := NewDepot(t, 1, Restful), NewDepot(t, 2, Restful)
	gone.Put(Wagon, "x", causal.Context{})
	d.Replay(gone)
	d.MustDeliver(causaltest.Retirement(engine.DrawOrigin(2), gone.Clock().Dots()...).Append(nil))
	d.SweepRetiring()
	d.HoldWriters()
	b := d.Store().NewBatch()
	b.Enqueue(gone.Clock().Dots()[0], "deleted")
	b.Commit(0)
	d.ReleaseWriters()
	Must(t, d.Store().Flush(d.Context()))
	if n, _, _, err := d.Crash().Store().CountQueue("", 1, func() {}); n != 0 || err != nil {
		t.Errorf("it has queued %d tombstones: %v", n, err)
	}
}

// An agingWorld also retires origins, without waiting for them to end or to be stable.
type agingWorld struct {
	*World
	swept *int
}

func (w *agingWorld) Retire(t *rapid.T) {
	d := w.Depots[w.Draw(t)]
	if len(d.Clock()) == 0 || d.Transfers().Incoming() != nil {
		t.Skip()
	}
	const retirer = 98
	last := rapid.SliceOfNDistinct(rapid.SampledFrom(d.Clock().Dots()), 1, 3, rapid.ID).Draw(t, "origins")
	b := causaltest.Retirement(causal.NewOrigin(retirer, uint64(len(w.Model))), last...)
	w.Model = append(w.Model, b)
	d.MustDeliver(b.Append(nil))
}

// Declare makes a baseline, and has contexts name the newest that is stable.
func (w *agingWorld) Declare(t *rapid.T) {
	d := w.Depots[w.Draw(t)]
	head, baselines := d.Log().Head(), d.Baselines()
	d.Opts.TickRounds = 1 // so that any gain will do
	Must(t, errors.Join(baselines.Load(), baselines.Declare(d.Context())))
	for _, encoded := range d.Batches(head + 1) {
		b, err := causal.ParseBatch(encoded)
		Must(t, err)
		w.Model = append(w.Model, b)
	}
}

// Sweep may be made durable at once, or be lost in the next crash.
func (w *agingWorld) Sweep(t *rapid.T) {
	for _, d := range w.Depots {
		if d.Transfers().Incoming() != nil || rapid.Bool().Draw(t, "not yet") {
			continue
		}
		before, entries := d.Whole().Digest(), len(d.Clock())
		d.SweepRetiring()
		if d.Whole().Digest() != before {
			t.Fatalf("a sweep has changed what is delivered, to %v", d.Whole())
		}
		if *w.swept += entries - len(d.Clock()); rapid.Bool().Draw(t, "flushed") {
			Must(t, d.Store().Flush(d.Context()))
		}
	}
}

func (w *agingWorld) Check(t *rapid.T) {
	w.World.Check(t)
	for i, d := range w.Depots {
		stable, clock, whole := d.Watermark(), d.Clock(), d.Whole()
		if d.Origins().Digest(clock) != whole.Digest() || d.Origins().Total(clock) != whole.Total() {
			t.Fatalf("depot %d sums up %v wrongly", i, whole)
		}
		if stored := d.Store().Progress().Clock; stored.Digest() != clock.Digest() || !clock.CoversAll(stable) {
			t.Fatalf("depot %d has the clock %v, the watermark %v, and %v in its store", i, clock, stable, stored)
		}
	}
}

func TestRealReplicasThatRetireOriginsShowWhatTheSlowModelDoes(t *testing.T) {
	t.Parallel()
	swept := 0
	rapid.Check(t, func(t *rapid.T) {
		t.Repeat(rapid.StateMachineActions(&agingWorld{NewWorld(threeDepots(t)...), &swept}))
	})
	if swept == 0 {
		t.Error("no origin was swept")
	}
}
