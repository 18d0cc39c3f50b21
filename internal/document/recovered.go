package document

import (
	"slices"

	"depotledger.example/depot/internal/causal"
)

// Outlived returns the cuts that a recovered patch must add, since an edit between it and its ancestors is lost (R29).
// They take the parts at its paths that those still show. value is that of the patch's version, decoded.
func (d *Document) Outlived(value []byte, line []causal.Ancestor) (cuts []causal.Replaced) {
	fields, _, err := parsePatch(value)
	if err != nil {
		return nil
	}
	scope := scopeOf(fields)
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
