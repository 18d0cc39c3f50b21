package migrate_test

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"testing"

	"depotledger.example/depot/internal/lab/fixture"
	"depotledger.example/depot/internal/view/index"
)

// queriedPaths are a field that is in conflict, a nested one, an array, a set and a counter.
var queriedPaths = []string{"/status", "/brakes/pads", "/brakes/axles", "/parts", "/count"}

func TestQueriesFindWhatTheOldProgramShowed(t *testing.T) {
	eachWhole(t, func(t *testing.T, name string) {
		_, members := unpack(t, name)
		for _, m := range members { // each builds from its own migrated records
			m.start()
			for i, path := range queriedPaths {
				if answer := m.call("PUT", fmt.Sprint("/v1/indexes/i", i), fmt.Sprintf(`{"fields":[%q]}`, path)); answer.Code >= 300 {
					t.Fatalf("%s refuses an index: %s", m.name, answer.Body)
				}
			}
			m.finds(m.old.Own, m.old.Agreed)
			m.stop()
		}
		for _, m := range members { // and then takes in the others'
			m.start()
		}
		converge(t, members...)
		for _, m := range members {
			m.finds(m.old.Agreed, m.old.Own)
		}
		york := members[0]
		york.call("GET", "/v1/backup", "") // which flushes
		york.stop()
		york.damageRecords()
		york.start()
		york.node.Scrub()
		await(t, "york has repaired its store", func() bool {
			status := york.node.Status()
			return status.Damage.RepairedParts > 0 && !status.Scrub.Running && len(york.node.Damaged()) == 0 && york.node.Ready()
		})
		york.finds(york.old.Agreed, york.old.Own)
		if _, conflicts := matchesIn(t, members[0].old.Agreed); conflicts == 0 {
			t.Error("no queried field is in conflict")
		}
	})
}

// finds asks for every value in two sets of an old program's answers, and checks that only the first set's documents match.
func (m *member) finds(shown, other fixture.Answers) {
	m.t.Helper()
	await(m.t, m.name+" has built its indexes", func() bool {
		all := decode[struct{ Indexes []index.Status }](m.t, m.call("GET", "/v1/indexes", "").Body.Bytes()).Indexes
		all = slices.DeleteFunc(all, func(s index.Status) bool { return s.Name == "by-status" }) // a fixture's own
		return len(all) == len(queriedPaths) && !slices.ContainsFunc(all, func(s index.Status) bool { return s.State != index.Ready })
	})
	m.listsConflicts(shown)
	matches, _ := matchesIn(m.t, shown)
	others, _ := matchesIn(m.t, other)
	for where := range others {
		matches[where] = append([]string{}, matches[where]...)
	}
	for where, want := range matches {
		type answer struct {
			Items []struct{ Key string }
			Count int
			Index string
		}
		page := decode[answer](m.t, m.call("POST", "/v1/query", `{"limit":1000,"where":`+where+`}`).Body.Bytes())
		counted := decode[answer](m.t, m.call("POST", "/v1/query", `{"count":true,"where":`+where+`}`).Body.Bytes())
		var got []string
		for _, item := range page.Items {
			got = append(got, item.Key)
		}
		slices.Sort(want)
		if want = slices.Compact(want); !slices.Equal(got, want) || counted.Count != len(want) || page.Index == "" || counted.Index == "" {
			m.t.Errorf("at %s, %s gives %q by the index %q, and counts %d; the old program showed %q", m.name, where, got, page.Index, counted.Count, want)
		}
	}
}

// listsConflicts checks that the lists of conflicts have just the records which had one in an old program's answers.
func (m *member) listsConflicts(shown fixture.Answers) {
	m.t.Helper()
	await(m.t, m.name+" has an exact list of conflicts", func() bool { return m.node.Replica().Conflicts().Lag() == 0 })
	for space, answers := range map[string]map[string]json.RawMessage{"kv": shown.Values, "docs": shown.Documents} {
		var got, want []string
		for key, answer := range answers {
			if item := decode[struct{ Siblings, Conflicts []any }](m.t, answer); len(item.Siblings) > 1 || len(item.Conflicts) > 0 {
				want = append(want, key)
			}
		}
		page := m.call("GET", "/v1/"+space+"?conflicts=true&limit=1000", "").Body.Bytes()
		for _, item := range decode[struct{ Items []struct{ Key string } }](m.t, page).Items {
			got = append(got, item.Key)
		}
		if slices.Sort(want); !slices.Equal(got, want) {
			m.t.Errorf("%s lists the conflicts %q; the old program showed %q", m.name, got, want)
		}
	}
}

// matchesIn returns the keys that each selector should find, and how many queried fields are in conflict.
func matchesIn(t *testing.T, answers fixture.Answers) (matches map[string][]string, conflicts int) {
	matches = map[string][]string{}
	for key, answer := range answers.Documents {
		shown := decode[struct {
			Doc       any
			Conflicts []struct {
				Path   string
				Values []struct{ Value any }
			}
		}](t, answer)
		add := func(path string, value any) {
			for _, condition := range conditionsFor(value) {
				where := text(map[string]any{path: condition})
				matches[where] = append(matches[where], key)
			}
		}
		for _, path := range queriedPaths {
			value := shown.Doc
			for name := range strings.SplitSeq(path[1:], "/") {
				object, _ := value.(map[string]any)
				value = object[name]
			}
			add(path, value)
		}
		for _, c := range shown.Conflicts {
			if slices.Contains(queriedPaths, c.Path) {
				conflicts++
				for _, v := range c.Values {
					add(c.Path, v.Value)
				}
			}
		}
	}
	return matches, conflicts
}

// conditionsFor returns those that a field with a value meets by equality.
func conditionsFor(value any) (conditions []any) {
	switch value := value.(type) {
	case nil:
	case []any:
		for _, element := range value {
			conditions = append(conditions, map[string]any{"$contains": element})
		}
	case map[string]any:
		for name := range value {
			conditions = append(conditions, map[string]any{"$contains": name})
		}
	default:
		conditions = append(conditions, value)
	}
	return conditions
}
