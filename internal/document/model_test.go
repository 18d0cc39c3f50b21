package document_test

import (
	"errors"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/causal/causaltest"
	"depotledger.example/depot/internal/document"
	"depotledger.example/depot/internal/document/documenttest"
)

const key = document.Prefix + "wagon/7"

type fataler interface{ Fatalf(string, ...any) }

// A depot holds one document, whose values are stored as they are.
type depot struct {
	*causaltest.Depot
	t fataler
}

func newDepot(t fataler, member causal.MemberID) *depot {
	return &depot{causaltest.NewDepot(member), t}
}

func (d *depot) merge() *document.Document {
	doc, err := document.Merge(d.Records[key], func(v causal.Version) ([]byte, error) { return v.Value, nil })
	if err != nil {
		d.t.Fatalf("merge: %v", err)
	}
	return doc
}

func (d *depot) read() causal.Context {
	ctx, _ := causal.ParseContext(d.merge().Context(d.Watermark).Append(nil))
	return append(causal.Context{}, ctx...) // only a blind write has a nil one
}

func (d *depot) facts() []string { return documenttest.Facts(d.merge().View()) }

// try makes a patch, or a delete if that is empty.
func (d *depot) try(patch string, ctx causal.Context) (b causal.Batch, written causal.Context, err error) {
	w := document.Write{Context: ctx, Blind: ctx == nil, Dot: d.NextDot(), Cover: d.Cover, ValuesMax: 1024}
	if patch != "" {
		if w.Patch, err = document.CheckPatch([]byte(patch)); err != nil {
			return b, nil, err
		}
	}
	e, written, err := d.merge().Draft(w)
	if err != nil {
		return b, nil, err
	}
	e.Key = key
	if b, err = causal.ParseBatch(causal.Batch{First: w.Dot, Edits: []causal.Edit{e}}.Append(nil)); err != nil {
		return b, nil, err
	}
	effect := d.Deliver(b, 0)
	for i := range effect.Change.Adds {
		effect.Change.Adds[i].Ancestors = written[0].Ancestors // as the accepting replica does
	}
	d.Change(key, effect.Change)
	return b, written, nil
}

func (d *depot) tidy() {
	d.Records[key] = d.merge().Tidy(d.Watermark, func(value []byte) []byte { return value })
}

// A held context is one that a client may use at any depot, at any time.
type held struct {
	causal.Context
	sight documenttest.Sight
}

// A world is some depots, and clients who carry contexts of any age between them.
type world struct {
	depots   []*depot
	batches  causaltest.Model
	model    documenttest.Model
	builtOn  map[causal.Dot]documenttest.Sight // all that a write's replica or its client had
	contexts []held
	// A copied running sum brings increments that no clock covers, which the
	// model cannot know. With both, depots are held only to each other.
	copies, increments bool
}

func (w *world) depot(t *rapid.T) *depot { return rapid.SampledFrom(w.depots).Draw(t, "depot") }

func (w *world) readAt(d *depot) held { return held{d.read(), w.model.Sight(d.Covers)} }

func (w *world) Read(t *rapid.T) { w.contexts = append(w.contexts, w.readAt(w.depot(t))) }

func (w *world) Write(t *rapid.T) {
	d := w.depot(t)
	choices := append([]held{w.readAt(d), {}}, w.contexts...)
	slices.Reverse(choices[2:]) // small draws are likelier, and so are recent contexts
	choice := rapid.IntRange(0, len(choices)-1).Draw(t, "context")
	write := documenttest.Write{Dot: d.NextDot(), Saw: choices[choice].sight}
	if choice == 1 || rapid.IntRange(0, 7).Draw(t, "deletes") < 7 {
		mark := fmt.Sprint(len(w.model), strings.Repeat("x", 1200*(len(w.model)%5/4))) // some are worth tidying away
		write.Patch = documenttest.Patch(func(n int) int { return int(rapid.Uint32().Draw(t, "choice") % uint32(n)) }, mark, w.increments)
	}
	builtOn := w.model.Sight(func(dot causal.Dot) bool { return d.Covers(dot) || write.Saw[dot] })
	b, written, err := d.try(write.Patch, choices[choice].Context)
	if errors.Is(err, document.ErrContextRequired) || errors.Is(err, document.ErrNotACounter) {
		return
	} else if err != nil {
		t.Fatal(err)
	}
	t.Logf("%s with %v: %.200s", write.Dot, write.Saw, write.Patch)
	w.batches, w.model, w.builtOn[write.Dot] = append(w.batches, b), append(w.model, write), builtOn
	if choice == 0 || !write.Increments() { // otherwise it may not have seen its own increment
		w.contexts = append(w.contexts, held{written, write.Saw.With(write.Dot)})
	}
}

// WriteMore makes writes twice as likely.
func (w *world) WriteMore(t *rapid.T) { w.Write(t) }

// Deliver offers a depot any edit at all, and leaves the order to Readiness.
func (w *world) Deliver(t *rapid.T) {
	if len(w.batches) == 0 {
		t.Skip()
	}
	d := w.depot(t)
	for _, b := range rapid.SliceOfN(rapid.SampledFrom(w.batches), 1, 12).Draw(t, "edits") {
		if d.Readiness(b) == causal.Ready {
			d.Apply(b)
		}
	}
}

func (w *world) Copy(t *rapid.T) {
	if !w.copies {
		t.Skip()
	}
	w.batches = w.batches.WithCopies(t)
}

func (w *world) Transfer(t *rapid.T) { w.depot(t).Join(w.depot(t).Depot, []string{key}) }

func (w *world) Trim(t *rapid.T) {
	d := w.depot(t)
	d.Trim(w.depot(t).Depot)
	d.tidy()
}

// Restart takes a fresh origin, perhaps on an empty disk.
func (w *world) Restart(t *rapid.T) {
	d := w.depot(t)
	if rapid.IntRange(0, 3).Draw(t, "wiped") == 3 {
		*d = *newDepot(t, d.Origin.Member())
	} else if rapid.IntRange(0, 1).Draw(t, "restarted") == 0 {
		return
	}
	d.Origin = causal.NewOrigin(d.Origin.Member(), uint64(len(w.batches))+1)
}

// replayed returns a depot that was sent the edits that d has had, and never trimmed.
func (w *world) replayed(t *rapid.T, d *depot) *depot {
	fresh := newDepot(t, 100)
	for _, b := range w.batches {
		if d.Clock.Covers(b.First) {
			fresh.Apply(b)
		}
	}
	return fresh
}

func (w *world) Check(t *rapid.T) {
	for i, d := range w.depots {
		if got, want := d.merge().View(), w.replayed(t, d).merge().View(); !reflect.DeepEqual(got, want) {
			t.Fatalf("depot %d shows %.200q, and the same edits replayed give %.200q", i, documenttest.Facts(got), documenttest.Facts(want))
		}
		if w.copies && w.increments {
			continue
		}
		got := d.facts()
		if missing := w.model.Missing(d.Covers, got); missing != nil {
			t.Fatalf("lost update: depot %d shows %.200q, without %.200q", i, got, missing)
		}
		if want := w.model.Facts(d.Covers); w.lacksNoCause(d) && !slices.Equal(got, want) {
			t.Fatalf("depot %d shows %.200q, want %.200q", i, got, want)
		}
	}
}

// lacksNoCause reports whether d has every write on which one that it has was built.
func (w *world) lacksNoCause(d *depot) bool {
	for dot := range w.model.Sight(d.Covers) {
		for cause := range w.builtOn[dot] {
			if !d.Covers(cause) {
				return false
			}
		}
	}
	return true
}

func TestEveryDepotShowsWhatTheSlowModelDoes(t *testing.T) {
	for i := range 8 {
		t.Run(fmt.Sprint(i), func(t *testing.T) {
			t.Parallel()
			rapid.Check(t, func(t *rapid.T) {
				w := &world{builtOn: map[causal.Dot]documenttest.Sight{}, copies: i%4 < 2, increments: i%4 > 0}
				for member := range rapid.IntRange(2, 4).Draw(t, "depots") {
					w.depots = append(w.depots, newDepot(t, causal.MemberID(member+1)))
				}
				t.Repeat(rapid.StateMachineActions(w))
				for _, d := range w.depots {
					for _, b := range w.batches {
						if d.Readiness(b) == causal.Ready {
							d.Apply(b)
						}
					}
					if len(w.model.Sight(d.Covers)) < len(w.model) {
						t.Fatal("an edit waits for one that was made after it")
					}
				}
				w.Check(t)
			})
		})
	}
}
