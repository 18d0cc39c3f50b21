//go:build unported

package causal_test

func (w *agingWorld) Sweep(t *rapid.T) {
	d := w.depot(t)
	for origin, last := range d.Table {
		if d.Clock[origin] > last {
			*w.reopened++
		} else if d.Clock[origin] == last {
			delete(d.Clock, origin)
			delete(d.Watermark, origin)
			*w.swept++
		}
	}
}

// An agingWorld also retires origins (R17). It waits for nothing: the origins may be
// unstable or still in use, and they leave a clock whether or not others know of the edit.
type agingWorld struct {
	*world
	swept, reopened *int
}

func (w *agingWorld) Retire(t *rapid.T) {
	d := w.depot(t)
	if len(d.Clock) == 0 {
		t.Skip()
	}
	last := rapid.SliceOfNDistinct(rapid.SampledFrom(d.Clock.Dots()), 1, 3, rapid.ID).Draw(t, "origins")
	const retirer = 98
	b := causal.Retirement(causal.NewOrigin(retirer, uint64(len(w.model))), 0, last)
	w.model = append(w.model, b)
	d.Apply(b)
}

func TestRetiredOriginsChangeNothingThatTheSlowModelShows(t *testing.T) {
	var swept, reopened int
	for range 20 {
		rapid.Check(t, func(t *rapid.T) {
			w := &world{contexts: map[string][]causal.Context{}, past: map[causal.Dot]map[causal.Dot]bool{}, tombstones: map[causal.Dot]bool{}}
			for member := range rapid.IntRange(2, 4).Draw(t, "depots") {
				w.depots = append(w.depots, newDepot(causal.MemberID(member+1)))
			}
			t.Repeat(rapid.StateMachineActions(&agingWorld{w, &swept, &reopened}))
			w.heal(t)
			w.Check(t)
		})
	}
	if swept == 0 || reopened == 0 {
		t.Errorf("%d origins were swept, and %d reopened", swept, reopened)
	}
}

