package oracle

import (
	"bytes"
	"fmt"
	"slices"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/causal/causaltest"
	"depotledger.example/depot/internal/document"
	"depotledger.example/depot/internal/document/documenttest"
	"depotledger.example/depot/internal/replica"
)

// A sighting is a key and one of its contexts, encoded.
type sighting struct{ key, context string }

func sightingOf(key string, ctx causal.Context) sighting {
	ctx.Mark, ctx.Provenance = causal.Head{}, causal.Provenance{}
	return sighting{key, string(ctx.Append(nil))}
}

// Knows reports whether the oracle has judged the read or the write that gave a context.
func (o *Oracle) Knows(key string, ctx causal.Context) bool {
	_, known := o.sights[sightingOf(key, ctx)]
	return known
}

// sightOf takes an empty context to have seen nothing, since a write that has none looks the same.
func (o *Oracle) sightOf(key string, ctx causal.Context) causaltest.Sight {
	if ctx.Empty() {
		return causaltest.Sight{}
	}
	return o.sights[sightingOf(key, ctx)]
}

// noteSight keeps the first sight of a context. Equal contexts do the same, so each of their sights holds for all.
func (o *Oracle) noteSight(key string, ctx causal.Context, seen causaltest.Sight) {
	if !o.Knows(key, ctx) {
		o.sights[sightingOf(key, ctx)] = seen
	}
}

func (o *Oracle) history(key string) *causaltest.History {
	if o.histories[key] == nil {
		o.histories[key] = &causaltest.History{}
	}
	return o.histories[key]
}

// leaves names a plain value by its write's number, since it may be large.
func leaves(op replica.Op, number int) []causaltest.Leaf {
	if op.Delete {
		return causaltest.Values{}.Leaves("")
	} else if document.IsKey(op.Key) {
		return documenttest.Leaves(string(op.Value))
	}
	return causaltest.Values{}.Leaves(fmt.Sprint("write ", number))
}

// CheckGet judges a read of one key, and notes what its context has seen.
func (o *Oracle) CheckGet(item replica.Item, m Moment) error {
	var err error
	if document.IsKey(item.Key) {
		err = o.checkDocument(item.Key, item.Document, m)
	} else {
		err = o.checkSiblings(item.Key, item.Siblings, m)
	}
	if err == nil {
		err = o.checkContext(item, m)
	}
	if err != nil {
		return fmt.Errorf("key %s: %w", item.Key, err)
	}
	o.noteSight(item.Key, item.Context, o.history(item.Key).Read(m.place(), nil))
	return nil
}

func (o *Oracle) checkDocument(key string, shown document.View, m Moment) error {
	if len(o.Edits(key, m.Before)) > 1 && o.history(key).Exact(m.place()) {
		o.ExactDocuments++
	}
	return o.history(key).Judge(documenttest.Facts(shown), m.place())
}

func (o *Oracle) checkSiblings(key string, siblings []causal.Version, m Moment) error {
	var facts []string
	for i, v := range siblings {
		switch e := o.edits[v.Dot]; {
		case e == nil || e.Delete || e.Key != key || !bytes.Equal(e.Value, v.Value):
			return fmt.Errorf("it shows %.12q as %s, which nobody wrote", v.Value, v.Dot)
		case i > 0 && siblings[i-1].Dot.Compare(v.Dot) >= 0:
			return fmt.Errorf("it shows %s twice, or out of order", v.Dot)
		default:
			facts = append(facts, " "+e.write.Leaves[0].Text)
		}
	}
	slices.Sort(facts)
	if err := o.history(key).Judge(facts, m.place()); err != nil {
		return fmt.Errorf("%w, under %v; the edits are %s", err, o.Edits(key, m.Before), o.describe(key))
	}
	return nil
}

func (o *Oracle) describe(key string) (edits []string) {
	for _, e := range o.byKey[key] {
		edits = append(edits, fmt.Sprintf("\n%s=%q with %v, which needs %v", e.dot, e.write.Leaves[0].Text, e.Context.Seen, e.Context.Needs))
	}
	return edits
}

// checkContext holds a context to covering what it shows, and every edit that is not yet stable: a tombstone may not be trimmed
// before that, nor a replaced version forgotten. Whether a horizon covers enough is found out when the context is used.
func (o *Oracle) checkContext(item replica.Item, m Moment) error {
	shown := slices.Clone(item.Document.Patches)
	for _, v := range item.Siblings {
		shown = append(shown, v.Dot)
	}
	for _, dot := range shown {
		if !item.Context.Seen.Has(dot) || item.Context.Except.Has(dot) {
			return fmt.Errorf("its context leaves out %s", dot)
		}
	}
	for _, e := range o.byKey[item.Key] {
		owed := m.Before.Covers(e.dot) && !e.increments() && !o.stable(e, m.Watermark)
		if owed && !item.Context.Seen.Has(e.dot) && item.Context.Horizon.Floor == 0 {
			return fmt.Errorf("its context has forgotten %s, though the watermark does not cover that", e.dot)
		}
	}
	return nil
}

// increments reports whether e does, and so may have no version.
func (e *edit) increments() bool {
	return slices.ContainsFunc(e.write.Leaves, func(l causaltest.Leaf) bool { return l.Kind == causaltest.Increment })
}

// stable reports whether the watermark covers e, or an edit of its key that was made where e had come, and so waited for it.
// A watermark rises an origin at a time, so it may cover the later of the two first.
func (o *Oracle) stable(e *edit, watermark causal.Clock) bool {
	return watermark.Covers(e.dot) || slices.ContainsFunc(o.byKey[e.Key], func(later *edit) bool {
		return watermark.Covers(later.dot) && later.batch.MadeUnder.Covers(e.dot)
	})
}

// IsDelete reports whether an edit is a client's delete.
func (o *Oracle) IsDelete(d causal.Dot) bool { return o.edits[d] != nil && o.edits[d].Delete }

// CheckResults judges the answer to the request that made b, and notes what its contexts have seen.
func (o *Oracle) CheckResults(b *Batch, results []replica.Result) error {
	if len(results) != len(b.edits) {
		return fmt.Errorf("%d ops got %d results", len(b.edits), len(results))
	}
	for i, e := range b.edits {
		r := results[i]
		if r.Dot != e.dot || !e.increments() && !r.Context.Seen.Has(e.dot) {
			return fmt.Errorf("the write of %s was answered with %v", e.dot, r)
		}
		at := Moment{b.before, b.MadeUnder, b.StableUnder}.place()
		o.noteSight(e.Key, r.Context, o.history(e.Key).Answer(e.write, r.Context, at))
	}
	return nil
}
