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
	named, summary := summarize(d.counts())
	ctx.Counts, ctx.Summary = bare(named), summary
	return ctx
}

// NeedsFrontier reports whether its context depends on the replica's clock.
func (d *Document) NeedsFrontier() bool { return d.record.NeedsFrontier() }

// counts returns the later of each running sum and its offset. A write that replaces the counter leaves those as its offsets.
func (d *Document) counts() causal.Counts { return d.record.Sums.Join(d.record.Offsets) }

// bare returns counts without their times and authors.
func bare(counts causal.Counts) causal.Counts {
	counts = slices.Clone(counts)
	for i := range counts {
		counts[i].Time, counts[i].Author = 0, ""
	}
	return counts
}
