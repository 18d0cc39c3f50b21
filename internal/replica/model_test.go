package replica

import (
	"fmt"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/causal/causaltest"
	"depotledger.example/depot/internal/document"
	"depotledger.example/depot/internal/document/documenttest"
)

var worldKeys = []string{"axle", "brake"}

const worldDocument = document.Prefix + "wagon"

// place returns what the oracle may know of a depot, which must stay as it is meanwhile.
func (d *depot) place() causaltest.Place {
	stable, err := d.origins.Whole(d.Watermark())
	must(d.t, err)
	// An origin is stable from its retirement's delivery, and stays so if it is swept before the retirement itself is.
	for _, r := range d.origins.All() {
		for _, end := range r.Ends {
			stable.Raise(end.Dot)
		}
	}
	return causaltest.Place{Has: d.whole().Covers, Stable: stable.Covers}
}

// A world is real replicas, and a test that plays the network between them.
type world struct {
	depots    []*depot
	model     causaltest.Batches
	histories map[string]*causaltest.History
	contexts  map[string][]sighted
	sending   map[int][]Part
}

// A sighted context is one with what the oracle knows it to have seen.
type sighted struct {
	causal.Context
	causaltest.Sight
}

func newWorld(depots ...*depot) *world {
	w := &world{depots: depots, histories: map[string]*causaltest.History{}, contexts: map[string][]sighted{}, sending: map[int][]Part{}}
	for _, key := range worldKeys {
		w.histories[key] = &causaltest.History{}
	}
	return w
}

// threeDepots may have a cap on Gone that gives most records a floor.
func threeDepots(t *rapid.T) (depots []*depot) {
	for member := range causal.MemberID(3) {
		goneMax := rapid.IntRange(0, 1).Draw(t, "cap")
		depots = append(depots, newDepot(t, member+1, func(o *Options) { o.GoneMax = goneMax }))
	}
	return depots
}

// writeUnlessExpired returns nil if the write is refused, which it may be only for a context that needs stable edits which d lacks.
func (d *depot) writeUnlessExpired(ops ...Op) []Result {
	d.t.Helper()
	before := d.whole()
	for i := range ops {
		ops[i].Context.Mark = causal.Head{} // which a depot on a new disk would refuse
	}
	results, _, err := d.Write(d.ctx, Request{Ops: ops})
	if slices.ContainsFunc(ops, func(op Op) bool { return causaltest.MayLackStable(op.Context, before.Covers, err) }) &&
		d.whole()[d.Origin()] == before[d.Origin()] {
		return nil
	}
	must(d.t, err)
	return results
}

// accept makes a write of a documenttest.History.
func (d *depot) accept(key string, write causaltest.Op) (causal.Dot, causal.Context, error) {
	op := Op{Key: key, Delete: write.Text == "", Context: write.Context, Blind: write.Blind}
	if op.Context.Mark = (causal.Head{}); !op.Delete {
		op.Value = []byte(write.Text)
	}
	results, _, err := d.Write(d.ctx, Request{Ops: []Op{op}})
	if err != nil {
		return causal.Dot{}, causal.Context{}, err
	}
	return results[0].Dot, results[0].Context, nil
}

func (w *world) Check(t *rapid.T) {
	for i, d := range w.depots {
		for _, key := range worldKeys {
			siblings := d.get(key).Siblings
			if got, want := causaltest.Describe(siblings), w.model.Siblings(d.whole().Covers, key); !slices.Equal(got, want) {
				t.Fatalf("depot %d shows %s as %v, want %v", i, key, got, want)
			} else if err := w.histories[key].Judge(causaltest.ValueFacts(siblings), d.place()); err != nil {
				t.Fatalf("depot %d, %s: %v", i, key, err)
			}
		}
	}
}

func (w *world) keep(t *rapid.T, d *depot) {
	b, err := causal.ParseBatch(d.lastBatch())
	must(t, err)
	w.model = append(w.model, b)
}

func (w *world) Write(t *rapid.T) {
	d := w.depots[w.draw(t)]
	var ops []Op
	var sights []causaltest.Sight
	for _, key := range rapid.SliceOfNDistinct(rapid.SampledFrom(worldKeys), 1, 2, rapid.ID).Draw(t, "keys") {
		reader := w.depots[w.draw(t)]
		w.contexts[key] = slices.Insert(w.contexts[key], 0, sighted{reader.get(key).Context, w.histories[key].Read(reader.place(), nil)})
		seen := rapid.SampledFrom(w.contexts[key]).Draw(t, "context")
		op := Op{Key: key, Delete: rapid.Bool().Draw(t, "delete"), Context: seen.Context}
		if !op.Delete {
			op.Value = fmt.Append(nil, "v", len(w.model))
		}
		ops, sights = append(ops, op), append(sights, seen.Sight)
	}
	at := d.place()
	results := d.writeUnlessExpired(ops...)
	for i, result := range results {
		key := ops[i].Key
		made := causaltest.NewWrite(result.Dot, causaltest.Values{}.Leaves(string(ops[i].Value)), ops[i].Context, sights[i])
		w.histories[key].Add(made, at.Has)
		w.contexts[key] = append(w.contexts[key], sighted{result.Context, w.histories[key].Answer(made, result.Context, at)})
	}
	if results != nil {
		w.keep(t, d)
	}
}

func (w *documentWorld) Write(t *rapid.T) {
	reader, d := w.depots[w.draw(t)], w.depots[w.draw(t)]
	w.Offer(reader.get(worldDocument).Context, reader.place())
	w.History.Write(t, d.get(worldDocument).Context, d.place(), func(op causaltest.Op) (causal.Dot, causal.Context, error) {
		dot, answer, err := d.accept(worldDocument, op)
		if err == nil {
			w.keep(t, d)
		}
		return dot, answer, err
	})
}

func (w *world) draw(t *rapid.T) int { return rapid.IntRange(0, len(w.depots)-1).Draw(t, "depot") }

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
		if err := w.Judge(d.get(worldDocument).Document, d.place()); err != nil {
			t.Fatalf("depot %d: %v", i, err)
		}
	}
}

func TestRealReplicasShowTheDocumentsThatTheSlowModelDoes(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		w := &documentWorld{world: newWorld(threeDepots(t)...)}
		w.Increments = rapid.Bool().Draw(t, "increments")
		t.Repeat(map[string]func(*rapid.T){
			"": w.Check, "write": w.Write, "write more": w.Write, "deliver": w.Deliver,
			"transfer": w.Transfer, "trim": w.Trim, "collapse": w.Collapse, "crash": w.Crash,
		})
	})
}

func TestRealReplicasShowWhatTheSlowModelDoes(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) { t.Repeat(rapid.StateMachineActions(newWorld(threeDepots(t)...))) })
}
