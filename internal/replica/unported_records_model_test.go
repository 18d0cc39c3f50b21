//go:build unported

package replica

// A world is real replicas, and a test that plays the network between them.
type world struct {
	depots   []*depot
	model    causaltest.Model
	contexts map[string][]causal.Context
	sending  map[int][]Part
}

// writeUnlessAhead returns nil if the write is refused, which it may be only for a context that has seen what d lacks (R29).
func (d *depot) writeUnlessAhead(ops ...Op) []Result {
	d.t.Helper()
	before := d.Clock().Total()
	results, _, err := d.Write(d.ctx, Request{Ops: ops})
	ahead := func(op Op) bool { return causaltest.MayRefuse(op.Context, d.covers) }
	if errors.Is(err, causal.ErrTooFarAhead) && slices.ContainsFunc(ops, ahead) && d.Clock().Total() == before {
		return nil
	}
	must(d.t, err)
	return results
}

func (w *world) Check(t *rapid.T) {
	for i, d := range w.depots {
		for _, key := range worldKeys {
			if got, want := causaltest.Describe(d.get(key).Siblings), w.model.Siblings(d.whole(), key); !slices.Equal(got, want) {
				t.Fatalf("depot %d shows %s as %v, want %v", i, key, got, want)
			}
		}
		if got, want := d.PendingRemovals(), w.model.Pending(d.whole()); got != want {
			t.Fatalf("depot %d has %d pending removals, want %d", i, got, want)
		}
	}
}

func (w *documentWorld) Write(t *rapid.T) {
	reader, d := w.depots[w.draw(t)], w.depots[w.draw(t)]
	w.Offer(reader.get(worldDocument).Context, reader.covers)
	w.History.Write(t, d.get(worldDocument).Context, d.covers, func(patch string, ctx causal.Context) (causal.Context, error) {
		op := Op{Key: worldDocument, Delete: patch == "", Context: ctx, Blind: ctx.Seen == nil}
		if !op.Delete {
			op.Value = []byte(patch)
		}
		results, _, err := d.Write(d.ctx, Request{Ops: []Op{op}})
		if err != nil {
			return causal.Context{}, err
		}
		b, err := causal.ParseBatch(d.batches(d.log.Head())[0])
		w.model = append(w.model, b)
		return results[0].Context, err
	})
}

func (w *world) draw(t *rapid.T) int { return rapid.IntRange(0, len(w.depots)-1).Draw(t, "depot") }

func (w *world) Write(t *rapid.T) {
	d := w.depots[w.draw(t)]
	var ops []Op
	for _, key := range rapid.SliceOfNDistinct(rapid.SampledFrom(worldKeys), 1, 2, rapid.ID).Draw(t, "keys") {
		w.contexts[key] = slices.Insert(w.contexts[key], 0, w.depots[w.draw(t)].get(key).Context)
		ops = append(ops, Op{
			Key: key, Value: fmt.Append(nil, len(w.model)), Delete: rapid.Bool().Draw(t, "delete"),
			Context: rapid.SampledFrom(w.contexts[key]).Draw(t, "context"),
		})
	}
	results := d.writeUnlessAhead(ops...)
	if results == nil {
		return
	}
	for i, result := range results {
		w.contexts[ops[i].Key] = append(w.contexts[ops[i].Key], result.Context)
	}
	b, err := causal.ParseBatch(d.batches(d.log.Head())[0])
	must(t, err)
	w.model = append(w.model, b)
}

func (w *world) Deliver(t *rapid.T) {
	d := w.depots[w.draw(t)]
	if len(w.model) == 0 || d.Transfers().Incoming() != nil {
		t.Skip()
	}
	for _, b := range rapid.SliceOfN(rapid.SampledFrom(w.model), 1, 8).Draw(t, "batches") {
		d.deliver(b.Append(nil))
	}
}

// Transfer either begins a state delta or installs it, so that much can come between.
func (w *world) Transfer(t *rapid.T) {
	i := w.draw(t)
	if d := w.depots[i]; d.Transfers().Incoming() != nil {
		d.finish(w.sending[i])
	} else {
		_, w.sending[i] = d.ask(w.depots[(i+rapid.IntRange(1, len(w.depots)-1).Draw(t, "sender"))%len(w.depots)])
	}
}

// Trim waits for nobody, as if every other member had expired.
func (w *world) Trim(t *rapid.T) { w.depots[w.draw(t)].stabilise() }

func (w *world) Crash(t *rapid.T) {
	i := w.draw(t)
	shown := w.depots[i].whole().OfMember(w.depots[i].opts.Member)
	if w.depots[i] = w.depots[i].crash(); !w.depots[i].whole().CoversAll(shown) {
		t.Fatalf("depot %d lost an acknowledged write", i)
	}
}

// A documentWorld is the same replicas and network, with one document in place of the values.
type documentWorld struct {
	*world
	documenttest.History
}

func (w *documentWorld) Collapse(t *rapid.T) {
	must(t, w.depots[w.draw(t)].trimmer.collapse(worldDocument))
}

func (w *documentWorld) Check(t *rapid.T) {
	for i, d := range w.depots {
		if err := w.Judge(d.get(worldDocument).Document, d.covers); err != nil {
			t.Fatalf("depot %d: %v", i, err)
		}
	}
}

func TestRealReplicasShowTheDocumentsThatTheSlowModelDoes(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		w := &documentWorld{world: &world{sending: map[int][]Part{}}}
		w.Increments = rapid.Bool().Draw(t, "increments")
		for member := range causal.MemberID(3) {
			w.depots = append(w.depots, newDepot(t, member+1))
		}
		t.Repeat(map[string]func(*rapid.T){
			"": w.Check, "write": w.Write, "write more": w.Write, "deliver": w.Deliver,
			"transfer": w.Transfer, "trim": w.Trim, "collapse": w.Collapse, "crash": w.Crash,
		})
	})
}

func TestRealReplicasShowWhatTheSlowModelDoes(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		w := &world{contexts: map[string][]causal.Context{}, sending: map[int][]Part{}}
		for member := range causal.MemberID(3) {
			w.depots = append(w.depots, newDepot(t, member+1))
		}
		t.Repeat(rapid.StateMachineActions(w))
	})
}

