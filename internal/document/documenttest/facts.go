// Package documenttest brings documents to the slow model of package causaltest.
package documenttest

import (
	"fmt"
	"slices"
	"strings"

	"depotledger.example/depot/internal/causal/causaltest"
	"depotledger.example/depot/internal/document"
)

// Facts spells a view as [causaltest.History.Judge] needs it. It panics unless the fields that have several values, and only those, are in conflict.
func Facts(v document.View) (facts []string) {
	add := func(path string, text []byte) {
		for _, l := range Leaves(string(text)) {
			if l.Kind == causaltest.Object {
				l.Text = "{}"
			}
			facts = append(facts, path+l.Path+" "+l.Text)
		}
	}
	if v.JSON != nil {
		add("", v.JSON)
	}
	several := 0
	for _, c := range v.Conflicts {
		several += len(c.Values) - 1
		for _, value := range c.Values {
			add(c.Path, value.JSON)
		}
	}
	slices.Sort(facts)
	paths := map[string]bool{}
	for _, fact := range facts {
		path, _, _ := strings.Cut(fact, " ")
		paths[path] = true
	}
	if len(facts)-len(paths) != several || slices.ContainsFunc(v.Conflicts, func(c document.Conflict) bool { return len(c.Values) < 2 }) {
		panic(fmt.Sprintf("%s has the wrong conflicts for %q", v.JSON, facts))
	}
	return facts
}
