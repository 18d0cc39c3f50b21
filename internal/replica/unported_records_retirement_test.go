//go:build unported

package replica

// An agingWorld also retires origins (R17), without waiting for them to end or to be stable.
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
	b := causal.Retirement(causal.NewOrigin(retirer, uint64(len(w.model))), 0, last)
	w.model = append(w.model, b)
	d.deliver(b.Append(nil))
}

// Sweep may be made durable at once, or be lost in the next crash.
func (w *agingWorld) Sweep(t *rapid.T) {
	for _, d := range w.depots {
		if d.Transfers().Incoming() != nil || rapid.Bool().Draw(t, "not yet") {
			continue
		}
		before, entries := d.whole().Digest(), len(d.Clock())
		must(t, d.lock.Lock(d.ctx))
		err := d.origins.move(*d.origins.retiring.Load())
		d.lock.Unlock()
		if must(t, err); d.whole().Digest() != before {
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
		w := &world{contexts: map[string][]causal.Context{}, sending: map[int][]Part{}}
		for member := range causal.MemberID(3) {
			w.depots = append(w.depots, newDepot(t, member+1))
		}
		t.Repeat(rapid.StateMachineActions(&agingWorld{w, &swept}))
	})
	if swept == 0 {
		t.Error("no origin was swept")
	}
}

