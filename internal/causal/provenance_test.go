package causal

import (
	"slices"
	"testing"
)

func TestBranchesSurviveTheEncodingAndNeverMoveToAnotherOrigin(t *testing.T) {
	plain, twin, otherTwin, zero, unseen := NewOrigin(1, 7), NewOrigin(2, 9), NewOrigin(3, 9), NewOrigin(4, 1<<16), NewOrigin(5, 7)
	var c Context
	for _, origin := range []Origin{plain, twin, otherTwin, zero, unseen} {
		if c.Branches = append(c.Branches, Head{Dot{origin, 300}, 5}); origin != unseen {
			c.Seen = c.Seen.Union(DotSet{UpTo(Dot{origin, 2})})
		}
	}
	all := c.Branches
	for n := 1; n <= len(all); n++ {
		c.Branches = all[:n]
		if got, err := ParseContext(c.Append(nil)); err != nil || !slices.Equal(got.Branches, c.Branches) {
			t.Errorf("%v came back as %v, %v", c.Branches, got.Branches, err)
		}
	}
	if got, _, ok := cutProvenance(c.prepend("", c.Seen), c.Seen[1:]); !ok || slices.ContainsFunc(got.Branches, func(h Head) bool { return !slices.Contains(all[1:], h) }) {
		t.Errorf("beside other ranges they are %v, %t", got.Branches, ok)
	}
}
