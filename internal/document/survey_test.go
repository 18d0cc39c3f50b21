package document_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/document"
)

// Concurrent patches give a few fields values of every kind. The same record is then read whole, and with room for one patch or two.
func TestAPartialDocumentHasTheConflictsAndCountsOfTheWholeOne(t *testing.T) {
	long := strings.Repeat("x", 100)
	values := []string{
		"3", "7", "7", "6.5", `"x"`, `"\u0078"`, `"` + long + `x"`, `"` + long + `\u0078"`, `"` + long + `y"`, "[1]", "true", "{}", `{"in":1}`, `{"in":{"$inc":1}}`,
		`{"$inc":3}`, `{"$inc":4}`, `{"$max":5}`, `{"$max":7}`, `{"$max":10}`, `{"$min":7}`, `{"$max":"z"}`, `{"$min":"a"}`,
	}
	r := rand.New(rand.NewPCG(1, 2))
	seen := map[bool]int{}
	for range 3000 {
		d, patches := newDepot(t, 1), []string(nil)
		few := r.Perm(len(values))[:1+r.IntN(4)]
		for member := range causal.MemberID(3 + r.IntN(5)) {
			other := newDepot(t, 2+member)
			patches = append(patches, fmt.Sprintf(`{"%c":%s,"own%d":1}`, "aab"[r.IntN(3)], values[few[r.IntN(len(few))]], member))
			other.write(patches[member], causal.Context{})
			d.take(other)
		}
		whole := d.merge()
		document.WithMemory(r.IntN(1000), func() {
			partial := d.merge()
			if got := partial.Conflicted(); got != whole.Conflicted() {
				t.Fatalf("%s: conflicted is %v", patches, got)
			} else if partial.Partial() {
				seen[got]++
			}
			shown := decoded(t, partial.View().JSON).(map[string]any)
			for _, source := range partial.Sources() {
				count, isShown := shown[source.Path[1:]]
				isCount := func(value []byte) bool { return string(value) == fmt.Sprint(count) }
				if source.Counter && isShown && !slices.ContainsFunc(whole.Field(source.Path).Values, isCount) {
					t.Fatalf("%s: a partial read counts %v at %s, want one of %s", patches, count, source.Path, whole.Field(source.Path).Values)
				}
			}
		})
	}
	if min(seen[false], seen[true]) < 500 {
		t.Errorf("the documents with a conflict, and without, are %v", seen)
	}
}
