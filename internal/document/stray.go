package document

import (
	"slices"

	"depotledger.example/depot/internal/causal"
)

// This file puts right an offset that was made where its sum had not arrived, if that sum's dot proves to have been used twice (R15).

// unarrived returns the marks of the context's versions that have not been delivered. Release 1.0 could not read an offset that had one.
func (d *draft) unarrived() (marks map[causal.Dot]causal.Mark) {
	for _, s := range d.Context {
		if !s.Mark.IsHash() || d.Cover.Delivered(s.Dot) {
			continue
		} else if marks == nil {
			marks = map[causal.Dot]causal.Mark{}
		}
		marks[s.Dot] = s.Mark
	}
	return marks
}

// marked names the version whose sum an offset has replaced.
func (p *part) marked() causal.Marked { return causal.Marked{Dot: p.sum.last, Mark: p.mark} }

// unvouched reports whether the series ends in an offset that may be of another life, so that its origin must not go on from that.
func (e entry) unvouched() bool {
	return !e.live() && e.offset != nil && e.offset.mark != 0 && (e.sum == nil || e.sum.of.Mark() != e.offset.mark)
}

// strayOf returns the null that stands for an offset. A write replaces that as it does any value.
func strayOf(offset part) part {
	return part{field: field{path: offset.path, kind: kindValue, text: []byte("null")}, sum: offset.sum, mark: offset.mark, stray: true}
}

// places reports whether n has the offset that a stray stands for.
func (n *node) places(stray *part) bool {
	return slices.ContainsFunc(n.parts, func(p *part) bool { return p.kind == kindOffset && !p.cut && p.mark == stray.mark })
}

// DoubtOffsets is for a reader, while PlaceOffsets may be due. Each counter that has an offset with a mark then conflicts with null.
func (d *Document) DoubtOffsets() {
	for _, n := range d.nodes {
		i := slices.IndexFunc(n.parts, func(p *part) bool { return p.kind == kindOffset && p.mark != 0 })
		if i >= 0 && len(n.values) > 0 && !slices.ContainsFunc(n.values, func(v Value) bool { return string(v.JSON) == "null" }) {
			n.values = append(n.values, Value{JSON: []byte("null"), From: n.parts[i].of.source(), counted: true})
		}
	}
}

// PlaceOffsets returns the edits, without their keys and with their values not yet encoded, that move each offset to the branch of its sum.
// One whose sum has not come, though its dot has, becomes a conflict with null until it does. Any number of replicas may make them.
// locate returns the dot that a version has come under, or else zero, and whether its own has come as another edit's.
func (d *Document) PlaceOffsets(cover causal.Cover, locate func(causal.Marked) (at causal.Dot, taken bool)) (edits []causal.Edit) {
	for _, v := range d.versions {
		var parts []part
		cut, _ := causal.CutParts(len(v.parts)+v.dropped, func(i int) bool {
			if v.idle || i >= len(v.parts) || v.parts[i].mark == 0 || v.parts[i].dead {
				return false
			}
			instead := d.inPlaceOf(&v.parts[i], locate)
			parts = append(parts, instead...)
			return len(instead) > 0
		})
		if len(parts) == 0 {
			continue
		}
		parts, sequels := splitOffsets(parts)
		for _, value := range sequels {
			edits = append(edits, causal.Edit{Value: value, Contested: true})
		}
		replaced := causal.Replaced{Dot: v.Dot, Mark: v.Mark(), Cut: cut, Unseen: !cover.Delivered(v.Dot)}
		edits = append(edits, causal.Edit{Value: appendCounters([]byte("null"), parts), Replaces: []causal.Replaced{replaced}, Contested: true})
	}
	return edits
}

// inPlaceOf returns what must replace a stray or an offset that has a mark, or nil.
func (d *Document) inPlaceOf(p *part, locate func(causal.Marked) (causal.Dot, bool)) []part {
	at, taken := locate(p.marked())
	switch lacked := at == (causal.Dot{}); {
	case lacked && taken && !p.stray:
		return []part{strayOf(*p)}
	case lacked || at == p.sum.last && !p.stray:
		return nil
	}
	offset := part{field: field{path: p.path, kind: kindOffset}, sum: p.sum, mark: p.mark, loose: true}
	offset.sum.first.Origin, offset.sum.last.Origin = at.Origin, at.Origin
	placed := []part{offset}
	// Whoever saw a renamed series has seen what the branches share, which now counts in the old one.
	for i := 0; i < len(placed); i++ {
		for _, shared := range d.nodes[p.path].parts {
			known := func(o part) bool { return o.sum == shared.sum }
			if shared.restored && shared.renamed() == placed[i].sum.first && !slices.ContainsFunc(placed, known) {
				placed = append(placed, part{field: offset.field, sum: shared.sum, loose: true})
			}
		}
	}
	return placed
}
