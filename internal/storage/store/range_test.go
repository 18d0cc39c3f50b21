package store

import (
	"slices"
	"testing"

	"pgregory.net/rapid"
)

func TestRangesBehaveAsSetsOfKeys(t *testing.T) {
	bounds := []string{"", "a", "b", "c", "d", "e"}
	ranges := rapid.Map(rapid.SliceOfN(rapid.Custom(func(t *rapid.T) Range {
		return Range{rapid.SampledFrom(bounds).Draw(t, "from"), rapid.SampledFrom(bounds).Draw(t, "to")}
	}).Filter(func(r Range) bool { return r.Holds(r.From) }), 0, 4), Union)
	rapid.Check(t, func(t *rapid.T) {
		a, b := ranges.Draw(t, "a"), ranges.Draw(t, "b")
		for _, key := range bounds {
			in := func(all []Range) bool { return slices.ContainsFunc(all, func(r Range) bool { return r.Holds(key) }) }
			if in(Intersect(a, b)) != (in(a) && in(b)) || in(Subtract(a, b)) != (in(a) && !in(b)) {
				t.Fatalf("%q is wrongly in or out of %q, or of %q", key, Intersect(a, b), Subtract(a, b))
			}
		}
	})
}
