package oracle

import (
	"fmt"
	"slices"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/document/documenttest"
	"depotledger.example/depot/internal/replica"
)

// A sighting is a key and one of its contexts, encoded.
type sighting struct{ key, context string }

// A sight is all that a context has seen, and for a document the part of that which came from a read. beside has the plain
// values that it may cover too, since they had been removed; for a document it is as in [documenttest.Write].
type sight struct{ saw, read, beside documenttest.Sight }

func sightingOf(key string, ctx causal.Context) sighting {
	ctx.Mark = causal.Head{}
	return sighting{key, string(ctx.Append(nil))}
}

// Knows reports whether the oracle can judge a write that is made with a context. It cannot tell what that
// of a document has seen if edits arrived during the read, or if it came from a write that increments.
func (o *Oracle) Knows(key string, ctx causal.Context) bool {
	return o.sights[sightingOf(key, ctx)].saw != nil
}

func (o *Oracle) noteSight(key string, ctx causal.Context, seen sight) {
	if !o.Knows(key, ctx) {
		o.sights[sightingOf(key, ctx)] = seen
	}
}

func (e *edit) write() documenttest.Write {
	return documenttest.Write{Dot: e.dot, Patch: string(e.Value), Saw: e.saw, Read: e.read, Beside: e.beside}
}

func (o *Oracle) model(key string) (model documenttest.Model) {
	for _, e := range o.byKey[key] {
		model = append(model, e.write())
	}
	return model
}

// checkDocument holds a document to the slow model. The check is exact if the replica has every
// edit on which those that it has were built. Until then it may show more, but never less,
// and nothing that was replaced by a client who knew of it.
func (o *Oracle) checkDocument(key string, item replica.Item, m Moment) error {
	model, exact := o.model(key), true
	for _, e := range o.byKey[key] {
		exact = exact && (!m.After.Covers(e.dot) || o.lacksNoCause(e, m.After))
	}
	had := model.Sight(m.Before.Covers)
	if _, lost := o.good[key]; lost || len(had) != len(model.Sight(m.After.Covers)) {
		return nil
	}
	if item.Key != "" {
		o.noteSight(key, item.Context, sight{saw: had, read: had})
	}
	got := documenttest.Facts(item.Document)
	if missing := model.Missing(m.After.Covers, got); missing != nil {
		return fmt.Errorf("it has lost %.40q, which it delivered and nothing replaced", missing)
	}
	if !exact {
		if lingering := model.Lingering(m.After.Covers, got); lingering != nil {
			return fmt.Errorf("it shows %.40q, though it has delivered a write that replaced that", lingering)
		}
	} else if want := model.Facts(m.After.Covers); !slices.Equal(got, want) {
		return fmt.Errorf("it shows %.40q, and its edits make %.40q", got, want)
	}
	if exact && len(had) > 1 {
		o.ExactDocuments++
	}
	return nil
}

func (o *Oracle) lacksNoCause(e *edit, clock causal.Clock) bool {
	under := e.batch.MadeUnder
	return under != nil && !slices.ContainsFunc(o.byKey[e.Key], func(cause *edit) bool {
		return (e.saw[cause.dot] || e.beside[cause.dot] || under.Covers(cause.dot)) && !clock.Covers(cause.dot)
	})
}
