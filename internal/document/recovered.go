package document

import (
	"slices"

	"depotledger.example/depot/internal/causal"
)

// Outlived returns the cuts that a recovered patch must add, since an edit between it and its ancestors is lost (R29).
// They take the parts at its paths that those still show. value is that of the patch's version, decoded, and written is its answer.
//
// There are none if the patch may have seen a version of another origin that cover lacks. That may be what had cut those parts,
// and a member can have the patch's original without it, so the two would differ for good if it never came.
func (d *Document) Outlived(value []byte, written causal.Context, cover causal.Cover) (cuts []causal.Replaced) {
	fields, _, err := parsePatch(value)
	missingOther := func(s causal.Seen) bool { return s.Dot.Origin != written[0].Dot.Origin && !cover.Covers(s.Dot) }
	if err != nil || written[0].Note == noteShort || slices.ContainsFunc(written, missingOther) {
		return nil
	}
	scope, line := scopeOf(fields), written[0].Ancestors
	for _, v := range d.versions {
		taken := func(p part) bool { return !p.dead && p.seenByDot() && scope.covers(p.path) }
		named := func(a causal.Ancestor) bool { return a.Marked == causal.Marked{Dot: v.Dot, Mark: v.Mark()} }
		if slices.ContainsFunc(line, named) && slices.ContainsFunc(v.parts, taken) {
			cut, _ := causal.CutParts(len(v.parts)+v.dropped, func(i int) bool { return i < len(v.parts) && taken(v.parts[i]) })
			cuts = append(cuts, causal.Replaced{Dot: v.Dot, Mark: v.Mark(), Cut: cut, Unseen: true, Inherited: true})
		}
	}
	return cuts
}
