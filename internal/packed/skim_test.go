package packed

import (
	"testing"

	"depotledger.example/depot/internal/causal"
)

func TestSkimmingFindsTheBriefTermsOfALoneEdit(t *testing.T) {
	brief, origin := causal.BriefTerms{1, 2, 3, 4, 5, 6}, causal.NewOrigin(7, 7)
	awaits := []causal.Awaited{
		{Dot: causal.Dot{Origin: causal.NewOrigin(1, 1), Counter: 900}, Effect: causal.Cuts, Cut: "\x05"},
		{Dot: causal.Dot{Origin: origin, Counter: 1}, Effect: causal.Drops, Stamp: 3},
	}
	sums := causal.Counts{{Path: "/n", Amount: causal.Amount{Low: 1}}}
	cases := map[string]struct {
		edits []causal.Edit
		want  causal.BriefTerms
	}{
		"brief":        {[]causal.Edit{{Key: "wagon/17", Terms: brief[:], Awaits: awaits}}, brief},
		"with sums":    {[]causal.Edit{{Key: "wagon/17/x", Terms: brief[:], Awaits: awaits, Sums: sums}}, brief},
		"longer terms": {[]causal.Edit{{Key: "wagon/17", Terms: append(brief[:], 1, 1)}}, causal.BriefTerms{}},
		"no terms":     {[]causal.Edit{{Key: "wagon/17", Value: brief[:]}}, causal.BriefTerms{}},
		"two edits":    {[]causal.Edit{{Key: "a", Terms: brief[:]}, {Key: "b"}}, causal.BriefTerms{}},
	}
	for name, c := range cases {
		b := causal.Batch{First: causal.Dot{Origin: origin, Counter: 5}, Time: 9, Author: []byte("admin"), Edits: c.edits}
		p := NewPacker(new(Codebook))
		for round := range 2 * usesMin { // with all spelt out, and then listed
			form, _, err := p.Pack(nil, b.Append(nil))
			if dot, got := p.Codebook().Skim(form); err != nil || dot != b.First || got != c.want || b.BriefTerms() != c.want {
				t.Errorf("%s, round %d: skimmed %s with %v: %v", name, round, dot, got, err)
			}
			for cut := range form {
				if _, got := p.Codebook().Skim(form[:cut]); got != c.want && got != (causal.BriefTerms{}) {
					t.Errorf("%s: its first %d bytes have the terms %v", name, cut, got)
				}
			}
			p.Extend()
		}
	}
}
