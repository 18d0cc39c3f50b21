package document

import (
	"slices"

	"depotledger.example/depot/internal/causal"
)

// Context returns what a reader of d has seen. f is as for [causal.Reading.Context].
func (d *Document) Context(f *causal.Frontier) causal.Context {
	var reading causal.Reading
	d.each(func(v *causal.Version, parsed *version) {
		if parsed != nil || v.Tombstone {
			reading.Show(v)
		} else {
			reading.LeaveOut(v)
		}
	})
	ctx := reading.Context(&d.record.Header, f)
	named, summary := d.summarize(f)
	ctx.Counts, ctx.Summary, ctx.Sealed = named.Bare(), summary, d.Sealed()
	return ctx.WithParts(d.PartsShown(f))
}

// PartsShown returns the parts that a partial read shows without the rest of their patches. A context has them
// as bans, which a write repeats only within its own scope.
func (d *Document) PartsShown(f *causal.Frontier) (parts causal.Bans) {
	d.findBases()
	for _, p := range d.bases {
		names := []causal.Range{causal.Only(p.of.Dot)}
		if p.of.Remade() || !f.Stable(p.of.Dot) { // an edge's write may then have another making
			names = append(names, causal.Only(p.of.Name()))
		}
		parts = append(parts, causal.Ban{Scope: causal.Scope{Path: p.path}, Selection: causal.Selection{Dots: causal.NewDotSet(names...)}})
	}
	slices.SortFunc(parts, func(a, b causal.Ban) int { return a.Compare(b.Scope) })
	return parts
}

// NeedsFrontier reports whether its context depends on the replica's clock.
func (d *Document) NeedsFrontier() bool { return d.record.NeedsFrontier() }

// counts returns the later of each running sum and its offset. A write that replaces the counter leaves those as its offsets.
func (d *Document) counts() causal.Counts { return d.record.Sums.Join(d.record.Offsets) }
