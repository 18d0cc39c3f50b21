package role

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"depotledger.example/depot/internal/auth/token"
	"depotledger.example/depot/internal/system/declared"
)

// under returns the access of a token whose one role has these concurrent versions.
func under(claims map[string]string, deleted bool, versions ...Role) *Access {
	entry := declared.Entry{Name: "r", Deleted: deleted}
	for _, v := range versions {
		text, _ := json.Marshal(v)
		entry.Values = append(entry.Values, text)
	}
	return NewTable([]declared.Entry{entry}).Access(&token.Grant{Roles: []string{"r", "undeclared"}, Claims: claims})
}

func TestConcurrentVersionsGrantWhatAllOfThemDoAndNoMore(t *testing.T) {
	rights := []token.Right{token.Read, token.Edit, token.Write}
	keys := []string{"z", "a/", "ab", "a/b/1", "a/york/1", "a/york/a/1", "a/leeds/1", "york/1", "b/1"}
	rapid.Check(t, func(t *rapid.T) {
		templates, literal := []string{"", "a", "a/", "a/b/", "a/york/"}, rapid.Bool().Draw(t, "literal")
		if !literal {
			templates = append(templates, "a/{d}/", "a/{e}/", "{d}/", "a/{d}/a/")
		}
		grant := rapid.OneOf(rapid.Just(Grant{"", []token.Right{token.Admin}}), rapid.Custom(func(t *rapid.T) Grant {
			return Grant{rapid.SampledFrom(templates).Draw(t, "prefix"), rapid.SliceOfN(rapid.SampledFrom(rights), 1, 2).Draw(t, "rights")}
		}))
		var versions []Role
		for _, grants := range rapid.SliceOfN(rapid.SliceOfN(grant, 0, 4), 2, 3).Draw(t, "versions") {
			versions = append(versions, Role{grants})
		}
		value := rapid.SampledFrom([]string{"", "york", "b", "a"})
		claims := map[string]string{"d": value.Draw(t, "d"), "e": value.Draw(t, "e")}
		check := func(what string, allows func(*Access) bool) {
			all := !slices.ContainsFunc(versions, func(v Role) bool { return !allows(under(claims, false, v)) })
			if got := allows(under(claims, false, versions...)); got && !all || literal && got != all {
				t.Fatalf("%s: together they allow it: %v; each does: %v", what, got, all)
			}
		}
		check("admin", func(a *Access) bool { return a.Allows(token.Admin) })
		for _, key := range keys {
			for _, right := range rights {
				check(string(right)+" "+key, func(a *Access) bool { return a.Keys(right).Has(key) })
			}
		}
		if !under(claims, true, versions[0]).None() {
			t.Fatal("a version that is concurrent with a delete grants something")
		}
	})
}

func TestAVersionThatCannotBeReadGrantsNothing(t *testing.T) {
	if !under(nil, false, Role{[]Grant{{"", []token.Right{token.Read}}}}, Role{[]Grant{{"", []token.Right{"future"}}}}).None() {
		t.Error("the other version is in force")
	}
}

func TestAClaimStaysTextAndCannotWidenItsPrefix(t *testing.T) {
	for _, c := range []struct{ template, claim, want string }{
		{"stock/{d}/", "york", "stock/york/"},
		{"stock/{d}/{e}/", "{e}", "stock/{e}/other/"},
		{"stock/{d}/", "*", "stock/*/"},
		{"stock/{d}/", "..", "stock/../"},
		{"stock/{d}/", "", ""},
		{"stock/{missing}/", "york", ""},
		{"stock/{d}/public/", "leeds/private", ""},
		{"stock:{d}:public:", "leeds:private", ""},
		{"{d}/", "\x00~policy", ""},
		{"{d}/", "\x01part", ""},
		{"{d}/", "\xff", ""},
		{"{d}/", strings.Repeat("x", 1024), ""},
	} {
		got := under(map[string]string{"d": c.claim, "e": "other"}, false, Role{[]Grant{{c.template, []token.Right{token.Read}}}})
		if got.None() != (c.want == "") || strings.Join(got.Keys(token.Read), " ") != c.want {
			t.Errorf("%s with %.20q gives %.40q, want %q", c.template, c.claim, got.Keys(token.Read), c.want)
		}
	}
}

func TestAPlaceholderNeedsANameAndASeparator(t *testing.T) {
	for _, template := range []string{"a/{d}", "a/{d}x/", "a/{d}7/", "{d}{e}/", "a/{}/", "a/{d/", "a/d}/", "{{d}}/", "{d}}/", "\x00"} {
		if checkTemplate(template) == nil {
			t.Errorf("%q passed", template)
		}
	}
}

func TestTheCacheIsBoundedByItsPrefixes(t *testing.T) {
	var wide Role
	for i := range GrantsMax {
		wide.Grants = append(wide.Grants, Grant{fmt.Sprint(i, "/{depot}/"), []token.Right{token.Read, token.Write}})
	}
	text, _ := json.Marshal(wide)
	table := NewTable([]declared.Entry{{Name: "r", Values: []json.RawMessage{text}}})
	for range 300 {
		if !table.Access(&token.Grant{Roles: []string{"r"}, Claims: map[string]string{"depot": "york"}}).Keys(token.Write).Has("7/york/1") {
			t.Fatal("the role does not apply")
		}
	}
	if held := table.resolved.Len() * 3 * GrantsMax; held == 0 || held > cachedPrefixes+3*GrantsMax {
		t.Errorf("it holds %d prefixes", held)
	}
}
