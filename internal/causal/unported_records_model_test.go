//go:build unported

package causal_test

func (d *depot) read(key string) causal.Context { return d.Records[key].Context(d.Watermark) }

// write makes one edit, and returns it with the context that its writer gets.
// An empty value deletes.
func (d *depot) write(key, value string, ctx causal.Context) (causal.Batch, causal.Context) {
	e := causal.Edit{Key: key, Value: []byte(value), Tombstone: value == "", Replaces: causal.Replacing(ctx, d.Records[key], d.Cover, nil)}
	b := causal.Batch{First: d.NextDot(), Edits: []causal.Edit{e}}
	d.Apply(b)
	line, truncated := ctx.Lineage(causal.LineMax)
	return b, causal.Context{{Dot: b.First, Tombstone: e.Tombstone, Ancestors: line, Truncated: truncated}}
}

// A world is some depots, and clients who carry contexts of any age between them.
type world struct {
	depots   []*depot
	model    causaltest.Model
	contexts map[string][]causal.Context
	// past holds all that each edit's writer knew to be overwritten.
	past       map[causal.Dot]map[causal.Dot]bool
	tombstones map[causal.Dot]bool
}

func (w *world) Write(t *rapid.T) {
	d, key := w.depot(t), rapid.SampledFrom(keys).Draw(t, "key")
	choices := append([]causal.Context{d.read(key), causal.Context{}}, w.contexts[key]...)
	slices.Reverse(choices) // small draws are likelier, and so are fresh contexts
	ctx := rapid.SampledFrom(choices).Draw(t, "context")
	value := rapid.SampledFrom([]string{fmt.Sprint(len(w.model)), ""}).Draw(t, "value")
	b, written := d.write(key, value, ctx)
	w.model, w.contexts[key] = append(w.model, b), append(w.contexts[key], written)

	past := map[causal.Dot]bool{}
	for _, s := range ctx {
		past[s.Dot] = true
		for dot := range w.past[s.Dot] {
			past[dot] = true
		}
		if !slices.ContainsFunc(b.Edits[0].Replaces, func(p causal.Replaced) bool { return p.Dot == s.Dot }) {
			t.Fatalf("%s does not replace %s, which its context saw", b.First, s.Dot)
		}
	}
	for _, p := range b.Edits[0].Replaces {
		if !past[p.Dot] && !w.tombstones[p.Dot] {
			t.Fatalf("lost update: %s replaces %s, which its context never saw", b.First, p.Dot)
		}
	}
	for _, p := range b.Edits[0].Replaces { // whoever reads it has seen what the tombstones that it took had deleted
		maps.Copy(past, w.past[p.Dot])
	}
	w.past[b.First], w.tombstones[b.First] = past, value == ""
}

func (w *world) Transfer(t *rapid.T) { w.depot(t).Join(w.depot(t).Depot, keys) }

func (w *world) Trim(t *rapid.T) { w.depot(t).Trim(w.depot(t).Depot) }

func (w *world) Check(t *rapid.T) {
	for i, d := range w.depots {
		for _, key := range keys {
			if got, want := causaltest.Describe(d.Records[key].Siblings()), w.model.Siblings(d.Whole(), key); !slices.Equal(got, want) {
				t.Fatalf("depot %d shows %s as %v, want %v", i, key, got, want)
			}
		}
		if got, want := len(d.Pending), w.model.Pending(d.Whole()); got != want {
			t.Fatalf("depot %d has %d pending removals, want %d", i, got, want)
		}
	}
}

func (w *world) depot(t *rapid.T) *depot {
	return w.depots[rapid.IntRange(0, len(w.depots)-1).Draw(t, "depot")]
}

func (w *world) Read(t *rapid.T) {
	key := rapid.SampledFrom(keys).Draw(t, "key")
	w.contexts[key] = append(w.contexts[key], w.depot(t).read(key))
}

// Deliver offers a depot any edit at all, and leaves the order to Readiness.
func (w *world) Deliver(t *rapid.T) {
	if len(w.model) == 0 {
		t.Skip()
	}
	d := w.depot(t)
	for _, b := range rapid.SliceOfN(rapid.SampledFrom(w.model), 1, 8).Draw(t, "edits") {
		if d.Readiness(b) == causal.Ready {
			d.Apply(b)
		}
	}
}

func (w *world) Copy(t *rapid.T) { w.model = w.model.WithCopies(t) }

// Restart takes a fresh origin, perhaps on an empty disk.
func (w *world) Restart(t *rapid.T) {
	d := w.depot(t)
	if rapid.Bool().Draw(t, "wiped") {
		*d = *newDepot(d.Origin.Member())
	}
	d.Origin = causal.NewOrigin(d.Origin.Member(), uint64(len(w.model))+1)
}

// heal delivers everything, and checks that exactly what no writer saw is left.
func (w *world) heal(t *rapid.T) {
	for _, d := range w.depots {
		for _, b := range w.model {
			if readiness := d.Readiness(b); readiness == causal.Ready {
				d.Apply(b)
			} else if readiness != causal.Duplicate {
				t.Fatalf("%s waits for an edit that was made after it", b.First)
			}
		}
		for _, key := range keys {
			if got, want := d.values(key), w.unseen(key); !slices.Equal(got, want) {
				t.Fatalf("after healing %s is %v, want %v", key, got, want)
			}
		}
	}
}

func (w *world) unseen(key string) (values []string) {
	for _, b := range w.model {
		seen := slices.ContainsFunc(w.model, func(later causal.Batch) bool { return w.past[later.First][b.First] })
		if e := b.Edits[0]; e.Key == key && !e.Tombstone && !seen && !b.IsCopy() {
			values = append(values, string(e.Value))
		}
	}
	slices.Sort(values)
	return values
}

func TestEveryDepotShowsWhatTheSlowModelDoes(t *testing.T) {
	for range 20 { // rapid's 100 histories are too few to need every rule
		rapid.Check(t, func(t *rapid.T) {
			w := &world{contexts: map[string][]causal.Context{}, past: map[causal.Dot]map[causal.Dot]bool{}, tombstones: map[causal.Dot]bool{}}
			for member := range rapid.IntRange(2, 5).Draw(t, "depots") {
				w.depots = append(w.depots, newDepot(causal.MemberID(member+1)))
			}
			t.Repeat(rapid.StateMachineActions(w))
			w.heal(t)
			w.Check(t)
		})
	}
}

