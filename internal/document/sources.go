package document

import (
	"context"

	"depotledger.example/depot/internal/causal"
)

// A Source says which patch last wrote a field that has one value, or that is an empty object.
// Equal values are put down to one of their writers, and a counter to its latest increment.
type Source struct {
	Path    string // a JSON Pointer
	From    causal.Version
	Counter bool // increments have gone into the value
	Extreme bool // a $max or $min is there, which merges with any value of its type
}

// Sources returns one for each such field, in the order of their paths, and then one for each counter, $max or $min that is in or under a conflict.
func (d *Document) Sources() []Source {
	sources := d.nodes[""].appendContested(d.nodes[""].appendSources([]Source{}), false)
	for i := range sources {
		sources[i].From = detached(sources[i].From)
	}
	return sources
}

func (n *node) appendContested(sources []Source, contested bool) []Source {
	contested = contested || n.conflicted()
	if contested && n.counter != nil {
		sources = append(sources, Source{n.path, n.counter.newest.of.source(), true, n.hasExtreme()})
	} else if contested && len(n.values) > 0 && n.hasExtreme() {
		sources = append(sources, Source{n.path, n.values[0].From, false, true})
	}
	for _, child := range n.children {
		sources = child.appendContested(sources, contested)
	}
	return sources
}

func (n *node) appendSources(sources []Source) []Source {
	before := len(sources)
	for _, child := range n.children {
		if child.present() && !child.conflicted() {
			sources = child.appendSources(sources)
		}
	}
	switch {
	case n.path == "" || len(sources) > before:
	case len(n.values) == 1:
		source := Source{n.path, n.values[0].From, n.values[0].counted, n.hasExtreme()}
		if source.Counter {
			source.From = n.counter.newest.of.source()
		}
		sources = append(sources, source)
	default:
		sources = append(sources, Source{Path: n.path, From: n.object.of.source()})
	}
	return sources
}

type sourcesKey struct{}

// WithSources marks a request as one whose reads also want [View.Sources], which most have no use for.
func WithSources(ctx context.Context) context.Context {
	return context.WithValue(ctx, sourcesKey{}, true)
}

// WantsSources reports whether [WithSources] has marked ctx.
func WantsSources(ctx context.Context) bool { return ctx.Value(sourcesKey{}) != nil }
