package index_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"depotledger.example/depot/internal/kv"
	"depotledger.example/depot/internal/view/index"
	"depotledger.example/depot/internal/view/index/indextest"
)

// concurrently makes patches of which none has seen another.
func (d *depot) concurrently(key string, patches ...string) {
	d.patch(key, `{}`)
	var ops []kv.Op
	for _, patch := range patches {
		ops = append(ops, d.op(key, patch))
	}
	for _, op := range ops {
		d.MustWrite(op)
	}
}

func spellTotal(pages []index.Answer) string {
	var all index.Total
	for _, page := range pages {
		all.Join(page.Total)
	}
	return fmt.Sprintf("%s of %d, less %d", all.Sum.Append(nil), all.Count, all.Skipped)
}

func TestASumAddsCountersAndSkipsConflictsSetsAndText(t *testing.T) {
	withDepot(t, func(t *testing.T, d *depot) {
		d.declare("stock", "/part", "/n")
		for i, values := range [][]string{{"0.1"}, {"0.2"}, {`{"$inc":3}`, `{"$inc":4}`}, {"100", "200", "300"}, {`"5"`}, {`{"x":true}`}, {"[6]"}, {"null"}} {
			for j, value := range values {
				values[j] = `{"part":"pad","n":` + value + `}`
			}
			d.concurrently(fmt.Sprint(i), values...)
		}
		for selector, want := range map[string]string{
			`{"/part":"pad"}`:                     "7.3 of 8, less 5",
			`{"/part":"pad","/n":{"$gt":1}}`:      "7 of 2, less 1",
			`{"/part":"pad","/n":{"$gt":200}}`:    "300 of 1, less 0",
			`{"/part":"pad","/other":{"$ne":1}}`:  "7.3 of 8, less 5",
			`{"/part":"axle"}`:                    "0 of 0, less 0",
			`{"/part":{"$exists":true}}`:          "7.3 of 8, less 5",
			`{"/part":"pad","/n":{"$ne":0.1}}`:    "7.2 of 7, less 5",
			`{"/part":"pad","/n":{"$in":[7,50]}}`: "7 of 1, less 0",
		} {
			if got := spellTotal(d.check(indextest.Case{Where: selector, Query: index.Query{Sum: "/n", Scan: true}})); got != want {
				t.Errorf("%s sums to %s, want %s", selector, got, want)
			}
		}
	})
}

// Generated histories seldom give a conflict of numbers that an index covers.
func TestSumsAnswerAsScansDoAmongManyConflicts(t *testing.T) {
	withDepot(t, func(t *testing.T, d *depot) {
		random, long := rand.New(rand.NewPCG(1, 0)), `"`+strings.Repeat("x", 300)
		values := []string{"1", "2", "3", "4.5", "-1", "1e40", `"x"`, long + `a"`, long + `b"`, "[1]", "[]", "null"}
		value := func() string { return values[random.IntN(1+random.IntN(len(values)))] }
		for n := range 40 {
			patches := make([]string, 1+n%4)
			for i := range patches {
				patches[i] = fmt.Sprintf(`{"a":%s,"b":%s,"c":%s}`, value(), value(), value())
			}
			d.concurrently(fmt.Sprint(n), patches...)
		}
		d.declare("all", "/a", "/b", "/c")
		d.indexes.ShrinkPages()
		conditions := []string{`{"$gte":2}`, `{"$in":[1,3,"x"]}`, `{"$ne":2}`, `{"$ne":` + long + `a"}`, `{"$exists":true}`, `{"$exists":false}`}
		paths := []string{"/a", "/b", "/c", ""}
		for range 400 {
			selector := `{"/a":` + conditions[random.IntN(2)]
			for _, path := range paths[1:3] {
				if random.IntN(3) == 0 {
					selector += fmt.Sprintf(",%q:%s", path, conditions[random.IntN(len(conditions))])
				}
			}
			q := index.Query{Sum: paths[random.IntN(3)], Group: paths[random.IntN(4)], Reverse: random.IntN(2) == 0}
			d.check(indextest.Case{Where: selector + "}", Query: q})
			d.check(indextest.Case{Where: selector + "}", Query: index.Query{Limit: 5, Reverse: q.Reverse}})
		}
	})
}

func TestAConflictThatIsSettledBetweenPagesIsSummedAsItWasAtTheFirst(t *testing.T) {
	withDepot(t, func(t *testing.T, d *depot) {
		for n := range 20 {
			d.patch(fmt.Sprint(n), fmt.Sprintf(`{"part":"%02d","n":10}`, n))
		}
		d.concurrently("torn", `{"part":"00","n":1}`, `{"part":"19","n":99}`)
		d.declare("stock", "/n", "/part")
		d.indexes.ShrinkPages()
		c := indextest.Case{Where: `{"/n":{"$gt":0}}`, Query: index.Query{Sum: "/n", Group: "/part"}}
		pages, err := c.Pages(func(q index.Query) (index.Answer, error) {
			defer d.patch("torn", `{"part":"05","n":50}`)
			return d.ask(q)
		})
		must(t, err)
		var all index.Answer
		for _, page := range pages {
			for _, g := range page.Groups {
				all.Join(g.Total)
			}
		}
		if got := spellTotal([]index.Answer{all}); got != "200 of 22, less 2" || len(pages) < 2 {
			t.Errorf("%d pages sum to %s", len(pages), got)
		}
	})
}

func TestNeAndExistsFindWhatIsMissing(t *testing.T) {
	withDepot(t, func(t *testing.T, d *depot) {
		d.declare("by-kind", "/kind", "/signed")
		d.declare("by-signed", "/signed")
		for key, value := range map[string]string{"missing": "null", "no": "false", "yes": "true", "array": "[]", "objects": `[{"x":1}]`, "set": "{}"} {
			d.patch(key, `{"kind":"order","signed":`+value+`}`)
		}
		d.concurrently("torn", `{"kind":"order","signed":true}`, `{"signed":false}`)
		d.wantKeys(`{"/kind":"order","/signed":{"$exists":false}}`, "missing")
		d.wantKeys(`{"/kind":"order","/signed":{"$exists":true}}`, "array objects set no torn yes")
		d.wantKeys(`{"/kind":"order","/signed":{"$ne":true}}`, "array missing objects set no torn")
		d.wantKeys(`{"/kind":"order","/signed":{"$ne":true,"$exists":true}}`, "array objects set no torn")

		// The index by-signed has no entry for the document that lacks the field.
		for _, selector := range []string{`{"/signed":{"$ne":true}}`, `{"/signed":{"$exists":false}}`, `{"/signed":{"$exists":true}}`} {
			_, err := d.ask(where(selector, index.Query{}))
			if none, refused := errors.AsType[index.NoIndexError](err); !refused || none.Declare != nil || !strings.Contains(err.Error(), "$ne and $exists") {
				t.Errorf("%s gets %v", selector, err)
			}
		}
	})
}

func TestTheSuggestedIndexServesASumAndAMissingField(t *testing.T) {
	withDepot(t, func(t *testing.T, d *depot) {
		for want, q := range map[string]index.Query{
			"by-part-n":        {Group: "/part", Sum: "/n"},
			"by-z-a":           where(`{"/a":{"$exists":false},"/z":{"$gt":1}}`, index.Query{}),
			"by-depot-signed":  where(`{"/signed":{"$ne":true}}`, index.Query{Group: "/depot"}),
			"by-kind-yard-sum": where(`{"/kind":1}`, index.Query{Group: "/yard", Sum: "/sum"}),
		} {
			_, err := d.ask(q)
			none, _ := errors.AsType[index.NoIndexError](err)
			must(t, d.indexes.Declare(t.Context(), *none.Declare))
			d.built()
			if answer, err := d.ask(q); answer.Index != want {
				t.Errorf("after declaring %+v, the query is served by %q: %v", none.Declare, answer.Index, err)
			}
		}
	})
}
