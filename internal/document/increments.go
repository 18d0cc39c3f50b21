package document

import (
	"slices"

	"depotledger.example/depot/internal/causal"
)

func latestIncrements(sums causal.Counts) (dots []causal.Dot) {
	if len(sums) == 0 {
		return nil
	}
	latest := causal.Clock{}
	for _, sum := range sums {
		latest[sum.Dot.Origin] = max(latest[sum.Dot.Origin], sum.Dot.Counter)
	}
	for origin, counter := range latest {
		dots = append(dots, causal.Dot{Origin: origin, Counter: counter})
	}
	slices.SortFunc(dots, causal.Dot.Compare)
	return dots
}

// HasIncrement reports whether the document's running sums include an increment.
func (v View) HasIncrement(d causal.Dot) bool {
	i, _ := slices.BinarySearchFunc(v.Increments, d, causal.Dot.Compare)
	return i < len(v.Increments) && v.Increments[i].Origin == d.Origin
}

// OnlyIncrements reports whether a patch has no value, and removes none.
func OnlyIncrements(patch []byte) bool {
	fields, _, err := parsePatch(patch)
	return err == nil && !slices.ContainsFunc(fields, func(f field) bool { return f.isPart() || f.kind == kindNull })
}
