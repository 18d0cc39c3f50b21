package roster

import (
	"slices"
	"testing"

	"depotledger.example/depot/internal/causal"
)

// No admission has arrived here, as at a member that has had the removals by another way.
func TestARemovalAfterADrainListsItsSuccessors(t *testing.T) {
	self, founder, second, third := Member{ID: 1}, Member{ID: 2}, Member{ID: 3}, Member{ID: 4}
	left := func(m Member, successors ...Member) Fact {
		return Fact{Removed: m.ID, Edits: causal.Clock{}.Append(nil), Successors: successors}
	}
	for name, c := range map[string]struct {
		facts []Fact
		want  []Member
	}{
		"a drain alone":             {[]Fact{{Drained: founder.ID, Successors: []Member{second}}}, []Member{self, founder}},
		"a removal":                 {[]Fact{left(founder, second)}, []Member{self, second}},
		"the successor's too":       {[]Fact{left(second, third), left(founder, second)}, []Member{self, third}},
		"two that name each other":  {[]Fact{left(second, founder), left(founder, second)}, []Member{self}},
		"a removal by force":        {[]Fact{left(founder, second), {Removed: founder.ID}}, []Member{self}},
		"a member that is unlisted": {[]Fact{left(second, third)}, []Member{self, founder}},
	} {
		var values [][]byte
		for _, f := range c.facts {
			_, value := f.Record()
			values = append(values, value)
		}
		r := New([]Member{self, founder}, values)
		if got := r.Members(); !slices.Equal(got, c.want) || slices.ContainsFunc(got, func(m Member) bool { return !r.Anchored(m.ID) }) {
			t.Errorf("%s leaves %v, want %v, all anchored", name, got, c.want)
		}
	}
}
