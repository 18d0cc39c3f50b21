package settle

import (
	"strings"
	"testing"
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/document"
)

func ruleOf(t *testing.T, spelt string) (r Rule) {
	if err := r.UnmarshalText([]byte(spelt)); err != nil {
		t.Fatal(err)
	}
	return r
}

func TestARuleKeepsOneValueOrSaysWhyNot(t *testing.T) {
	// The sides are york's, leeds's and york's again, and the last two were saved at the same time.
	for _, c := range []struct{ rule, values, want string }{
		{"latest", `1 2`, `2`},
		{"latest", `1 2 2`, `2`},
		{"latest", `1 2 3`, "several"},
		{"earliest", `1 2 3`, `1`},
		{"greatest", `9 10`, `10`},
		{"greatest", `9007199254740993 9007199254740992`, `9007199254740993`},
		{"greatest", `1 1.0`, "several"},
		{"greatest", `1e999999999 1`, "not all numbers"},
		{"greatest", `1/2 1`, "not all numbers"},
		{"least", `"2027-02-01" "2027-01-31"`, `"2027-01-31"`},
		{"least", `"1" 2`, "not all numbers"},
		{"least", `null "a"`, "not all numbers"},
		{"member:leeds", `1 2 3`, `2`},
		{"member:york", `1 2 3`, "several"},
		{"author:york", `1 2`, "no value"},
		{"author:jones", `1 2 3`, `3`},
	} {
		sides := []Side{
			{nil, "york", "patel", time.Unix(1, 0)},
			{nil, "leeds", "patel", time.Unix(2, 0)},
			{nil, "york", "jones", time.Unix(2, 0)},
		}
		values := strings.Fields(c.values)
		for i, value := range values {
			sides[i].Value = []byte(value)
		}
		kept, err := ruleOf(t, c.rule).Choose(sides[:len(values)])
		if err == nil && string(kept.Value) != c.want || err != nil && !strings.Contains(err.Error(), c.want) {
			t.Errorf("%s of %s: %s, %v; want %s", c.rule, c.values, kept.Value, err, c.want)
		}
	}
}

func TestADocumentsPatchTouchesOnlyWhatWasDecided(t *testing.T) {
	var doc document.View
	for _, c := range [][4]string{
		{"/axle/a", "york", `"<1>"`, `2`}, {"/axle/b", "york", `3`, `4`}, {"/axles", "york", `5`, `6`},
		{"/brake", "york", `7`, `{}`}, {"/brake/pad", "york", `8`, `9`}, {"/note", "hull", `1`, `2`},
	} {
		doc.Conflicts = append(doc.Conflicts, document.Conflict{Path: c[0], Values: []document.Value{
			{JSON: []byte(c[2]), From: causal.Version{Author: []byte(c[1])}},
			{JSON: []byte(c[3]), From: causal.Version{Author: []byte("leeds")}},
		}})
	}
	sideOf := func(v document.Value) Side { return Side{Value: v.JSON, Member: string(v.From.Author)} }
	for fields, want := range map[string]string{
		"":      `{"axle":{"a":"<1>","b":3},"axles":5}`,
		"/axle": `{"axle":{"a":"<1>","b":3}}`,
	} {
		p, err := ruleOf(t, "member:york").PlanDocument(doc, strings.Fields(fields), sideOf)
		if err != nil || string(p.Write) != want {
			t.Errorf("in %q: %s, %v; want %s", fields, p.Write, err, want)
		}
	}
}
