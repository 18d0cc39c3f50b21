package document

import (
	"slices"

	"depotledger.example/depot/internal/causal"
)

// wasteBytesMin is the least of replaced values for which a patch is worth rewriting.
const wasteBytesMin = 1 << 10

// Collapsible reports whether Collapse would change a version.
func (d *Document) Collapsible() bool {
	return slices.ContainsFunc(d.versions, func(v *version) bool { return v.wasteful() || v.banned() })
}

// HasBans reports whether the record has any, which Collapse drops once their versions have all arrived.
// Those of first makings do not count: every write from an edge has one, and a compaction drops it.
func (d *Document) HasBans() bool { return !d.record.Bans.OnlyFirsts() }

// Collapse returns the record in less room: banned parts are cut by their numbers, and replaced values are dropped.
// No reader can tell it from the one before, and nor can a peer, so each replica collapses when it likes.
// f is the frontier at the record's moment, and encode makes the stored form of a value.
func (d *Document) Collapse(f *causal.Frontier, encode func([]byte) []byte) causal.Record {
	collapsed := causal.Record{Header: d.record.Header.Clone()}
	d.each(func(head *causal.Version, v *version) {
		stored := *head
		if v != nil && v.banned() {
			stored.Apply(causal.CutParts(len(v.parts), func(i int) bool { return v.parts[i].dead }))
		}
		if v != nil && v.wasteful() && !stored.Tombstone {
			stored.Value = encode(v.shrunk())
		}
		collapsed.Versions = append(collapsed.Versions, stored)
	})
	collapsed.TrimBans(f, func(causal.Origin) bool { return d.partial })
	return collapsed
}

// banned reports whether v has a part that only a ban has removed.
func (v *version) banned() bool {
	return slices.ContainsFunc(v.parts, func(p part) bool { return p.dead && !p.cut })
}

// wasteful reports whether most of v is values that have been replaced.
func (v *version) wasteful() bool {
	waste := 0
	for i := range v.parts {
		if v.parts[i].dead {
			waste += max(len(v.parts[i].text)-1, 0)
		}
	}
	return waste >= max(wasteBytesMin, len(v.Value)/2)
}

// shrunk returns v's value with 0 for each that has been replaced, so that the parts keep their numbers.
func (v *version) shrunk() (b []byte) {
	from := 0
	for _, p := range v.parts {
		if p.dead && p.kind != kindMarker {
			b, from = append(append(b, v.Value[from:p.end-len(p.text)]...), '0'), p.end
		}
	}
	return append(b, v.Value[from:]...)
}
