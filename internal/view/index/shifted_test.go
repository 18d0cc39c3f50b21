package index_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"depotledger.example/depot/internal/document"
	"depotledger.example/depot/internal/kv"
	"depotledger.example/depot/internal/view/index"
	"depotledger.example/depot/internal/view/index/indextest"
)

// Each document has several notes in conflict, most of which share 255 bytes with a bound.
func TestADocumentStandsOnceAtItsLeastValueThatMatches(t *testing.T) {
	a, b := strings.Repeat("a", 255), strings.Repeat("b", 255)
	notes := []string{a, a + "1", a + "2", "aq", b, b + "1", b + "2", "y", "z"}
	withDepot(t, func(t *testing.T, d *depot) {
		d.declare("notes", "/note", "/kind")
		r := rand.New(rand.NewPCG(1, 2))
		for round := range 200 {
			if round == 100 {
				d.indexes.ShrinkPages()
			}
			bound := r.IntN(7)
			matching, condition := notes[bound+1:], fmt.Sprintf(`{"$gt":%q}`, notes[bound])
			if r.IntN(2) == 0 {
				matching = []string{notes[r.IntN(3)], notes[4+r.IntN(3)], "y", "z"}
				condition = `{"$in":["` + strings.Join(matching, `","`) + `"]}`
			}
			// rewrite leaves every document a match, and returns their keys in the order of their places.
			rewrite := func() (keys []string) {
				places := map[string]string{}
				for n := range 6 {
					key, values := fmt.Sprint(document.Prefix, n), []string{matching[r.IntN(len(matching))], notes[r.IntN(7)], notes[r.IntN(7)]}
					d.patch(fmt.Sprint(n), `{"note":null,"kind":1}`)
					seen := d.MustGet(key).Context
					for _, value := range values {
						d.MustWrite(kv.Op{Key: key, Value: fmt.Appendf(nil, `{"note":%q}`, value), Context: seen})
					}
					least := slices.Min(slices.DeleteFunc(values, func(v string) bool { return !slices.Contains(matching, v) }))
					keys, places[key] = append(keys, key), least[:min(len(least), 255)]
				}
				slices.SortStableFunc(keys, func(x, y string) int { return strings.Compare(places[x], places[y]) })
				return keys
			}
			want, edited := rewrite(), r.IntN(2) == 0
			c := indextest.Case{Where: `{"/note":` + condition + `}`, Query: index.Query{Limit: 1 + r.IntN(4), Reverse: r.IntN(2) == 0}}
			var got []string
			_, err := c.Pages(func(q index.Query) (index.Answer, error) {
				page, err := d.ask(q)
				for _, item := range page.Items {
					got = append(got, item.Key)
				}
				if edited {
					rewrite()
				}
				return page, err
			})
			if must(t, err); edited {
				slices.Sort(got)
				slices.Sort(want)
			} else if c.Query.Reverse {
				slices.Reverse(want)
			}
			if !slices.Equal(got, want) {
				t.Fatalf("round %d, edited=%v, %+v: got %q, want %q", round, edited, c.Query, got, want)
			}
		}
	})
}
