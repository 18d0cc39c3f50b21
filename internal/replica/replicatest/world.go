package replicatest

import (
	"fmt"
	"slices"

	"pgregory.net/rapid"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/causal/causaltest"
	"depotledger.example/depot/internal/document"
	"depotledger.example/depot/internal/kv"
	"depotledger.example/depot/internal/transfer"
)

var WorldKeys = []string{"axle", "brake"}

const WorldDocument = document.Prefix + "wagon"

// Place returns what the oracle may know of a depot, which must stay as it is meanwhile.
func (d *Depot) Place() causaltest.Place {
	stable, err := d.Origins().Whole(d.Watermark())
	Must(d.T, err)
	// An origin is stable from its retirement's delivery, and stays so if it is swept before the retirement itself is.
	for _, r := range d.Origins().All() {
		for _, end := range r.Ends {
			stable.Raise(end.Dot)
		}
	}
	return causaltest.Place{Has: d.Whole().Covers, Stable: stable.Covers}
}

// A World is real replicas, and a test that plays the network between them.
type World struct {
	Depots    []*Depot
	Model     causaltest.Batches
	Histories map[string]*causaltest.History
	Contexts  map[string][]Sighted
	Sending   map[int][]transfer.Part
}

// A Sighted context is one with what the oracle knows it to have seen.
type Sighted struct {
	causal.Context
	causaltest.Sight
}

func NewWorld(depots ...*Depot) *World {
	w := &World{Depots: depots, Histories: map[string]*causaltest.History{}, Contexts: map[string][]Sighted{}, Sending: map[int][]transfer.Part{}}
	for _, key := range WorldKeys {
		w.Histories[key] = &causaltest.History{}
	}
	return w
}

// WriteUnlessExpired returns nil if the write is refused, which it may be only for a context that needs stable edits which d lacks.
func (d *Depot) WriteUnlessExpired(ops ...kv.Op) []kv.Result {
	d.T.Helper()
	before := d.Whole()
	for i := range ops {
		ops[i].Context.Mark = causal.Head{} // which a depot on a new disk would refuse
	}
	results, _, err := d.Write(d.Context(), kv.Request{Ops: ops})
	if slices.ContainsFunc(ops, func(op kv.Op) bool { return causaltest.MayLackStable(op.Context, before.Covers, err) }) &&
		d.Whole()[d.Origin()] == before[d.Origin()] {
		return nil
	}
	Must(d.T, err)
	return results
}

// Accept makes a write of a documenttest.History.
func (d *Depot) Accept(key string, write causaltest.Op) (causal.Dot, causal.Context, error) {
	op := kv.Op{Key: key, Delete: write.Text == "", Context: write.Context, Blind: write.Blind}
	if op.Context.Mark = (causal.Head{}); !op.Delete {
		op.Value = []byte(write.Text)
	}
	results, _, err := d.Write(d.Context(), kv.Request{Ops: []kv.Op{op}})
	if err != nil {
		return causal.Dot{}, causal.Context{}, err
	}
	return results[0].Dot, results[0].Context, nil
}

func (w *World) Check(t *rapid.T) {
	for i, d := range w.Depots {
		for _, key := range WorldKeys {
			siblings := d.MustGet(key).Siblings
			if got, want := causaltest.Describe(siblings), w.Model.Siblings(d.Whole().Covers, key); !slices.Equal(got, want) {
				t.Fatalf("depot %d shows %s as %v, want %v", i, key, got, want)
			} else if err := w.Histories[key].Judge(causaltest.ValueFacts(siblings), d.Place()); err != nil {
				t.Fatalf("depot %d, %s: %v", i, key, err)
			}
		}
	}
}

func (w *World) Keep(t *rapid.T, d *Depot) {
	b, err := causal.ParseBatch(d.LastBatch())
	Must(t, err)
	w.Model = append(w.Model, b)
}

func (w *World) Write(t *rapid.T) {
	d := w.Depots[w.Draw(t)]
	var ops []kv.Op
	var sights []causaltest.Sight
	for _, key := range rapid.SliceOfNDistinct(rapid.SampledFrom(WorldKeys), 1, 2, rapid.ID).Draw(t, "keys") {
		reader := w.Depots[w.Draw(t)]
		w.Contexts[key] = slices.Insert(w.Contexts[key], 0, Sighted{reader.MustGet(key).Context, w.Histories[key].Read(reader.Place(), nil)})
		seen := rapid.SampledFrom(w.Contexts[key]).Draw(t, "context")
		op := kv.Op{Key: key, Delete: rapid.Bool().Draw(t, "delete"), Context: seen.Context}
		if !op.Delete {
			op.Value = fmt.Append(nil, "v", len(w.Model))
		}
		ops, sights = append(ops, op), append(sights, seen.Sight)
	}
	at := d.Place()
	results := d.WriteUnlessExpired(ops...)
	for i, result := range results {
		key := ops[i].Key
		made := causaltest.NewWrite(result.Dot, causaltest.Values{}.Leaves(string(ops[i].Value)), ops[i].Context, sights[i])
		w.Histories[key].Add(made, at.Has)
		w.Contexts[key] = append(w.Contexts[key], Sighted{result.Context, w.Histories[key].Answer(made, result.Context, at)})
	}
	if results != nil {
		w.Keep(t, d)
	}
}

func (w *World) Draw(t *rapid.T) int { return rapid.IntRange(0, len(w.Depots)-1).Draw(t, "depot") }

func (w *World) Deliver(t *rapid.T) {
	d := w.Depots[w.Draw(t)]
	if len(w.Model) == 0 {
		t.Skip()
	}
	for _, b := range rapid.SliceOfN(rapid.SampledFrom(w.Model), 1, 8).Draw(t, "batches") {
		d.MustDeliver(b.Append(nil))
	}
}

// Transfer either begins a state delta or installs it, so that much can come between.
func (w *World) Transfer(t *rapid.T) {
	i := w.Draw(t)
	if d := w.Depots[i]; d.Transfers().Incoming() != nil {
		d.Finish(w.Sending[i])
	} else {
		_, w.Sending[i] = d.Ask(w.Depots[(i+rapid.IntRange(1, len(w.Depots)-1).Draw(t, "sender"))%len(w.Depots)])
	}
}

// Trim waits for nobody, as if every other member had expired.
func (w *World) Trim(t *rapid.T) { w.Depots[w.Draw(t)].Stabilise() }

func (w *World) Crash(t *rapid.T) {
	i := w.Draw(t)
	shown := w.Depots[i].Whole().OfMember(w.Depots[i].Opts.Member)
	if w.Depots[i] = w.Depots[i].Crash(); !w.Depots[i].Whole().CoversAll(shown) {
		t.Fatalf("depot %d lost an acknowledged write", i)
	}
}
