package index_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"depotledger.example/depot/internal/document"
	"depotledger.example/depot/internal/kv"
	"depotledger.example/depot/internal/view/index"
	"depotledger.example/depot/internal/view/index/indextest"
	"depotledger.example/depot/internal/view/selector"
)

// withDepot runs a test on fake time, beside the others.
func withDepot(t *testing.T, test func(*testing.T, *depot)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) { test(t, newDepot(t, 1)) })
}

// fill makes the documents 0000, 0001 and so on. Each has its number as n, and the last digit of that as digit.
func (d *depot) fill(documents int) { d.fillFrom(0, documents) }

func (d *depot) fillFrom(first, end int) {
	var ops []kv.Op
	for n := first; n < end; n++ {
		ops = append(ops, d.op(fmt.Sprintf("%04d", n), fmt.Sprintf(`{"n":%d,"digit":%d}`, n, n%10)))
	}
	for some := range slices.Chunk(ops, 100) {
		d.MustWrite(some...)
	}
}

func where(text string, q index.Query) index.Query {
	var err error
	if q.Where, err = selector.Parse([]byte(text)); err != nil {
		panic(err)
	}
	return q
}

func keysOf(pages ...index.Answer) string {
	var keys []string
	for _, page := range pages {
		for _, item := range page.Items {
			keys = append(keys, strings.TrimPrefix(item.Key, document.Prefix))
		}
	}
	return strings.Join(keys, " ")
}

// wantKeys checks an index's answer in both directions, and its count.
func (d *depot) wantKeys(selector, want string) {
	d.t.Helper()
	backward := strings.Fields(keysOf(d.check(indextest.Case{Where: selector, Query: index.Query{Limit: 2, Reverse: true}})...))
	slices.Reverse(backward)
	if got := keysOf(d.check(indextest.Case{Where: selector, Query: index.Query{Limit: 2}})...); got != want || strings.Join(backward, " ") != want {
		d.t.Fatalf("%.200s gives %q, and %q from the end, want %q", selector, got, backward, want)
	}
	d.check(indextest.Case{Where: selector, Query: index.Query{Count: true}})
}

func TestItemsComeInTheOrderOfTheIndexAndThenOfTheirKeys(t *testing.T) {
	withDepot(t, func(t *testing.T, d *depot) {
		d.declare("by-kind", "/kind", "/v")
		for key, value := range map[string]string{"a": `["x"]`, "b": `"10"`, "c": "10", "d": "9", "e": "9.0", "f": "-3", "g": "true", "h": "null"} {
			d.patch(key, `{"kind":"pad","v":`+value+`}`)
		}
		d.wantKeys(`{"/kind":"pad"}`, "h g f d e c b a")
		d.wantKeys(`{"/kind":"pad","/v":{"$gt":-3}}`, "d e c")
		d.wantKeys(`{"/kind":"pad","/v":{"$gt":9,"$lt":9}}`, "")
	})
}

func TestLongValuesAndHugeArraysAreFound(t *testing.T) {
	withDepot(t, func(t *testing.T, d *depot) {
		d.declare("by-a", "/a", "/b")
		list := func(n int) string {
			numbers := make([]int, n)
			for i := range numbers {
				numbers[i] = i
			}
			return strings.ReplaceAll(fmt.Sprint(numbers), " ", ",")
		}
		long := strings.Repeat("x", 1000)
		d.patch("long", `{"a":"`+long+`"}`)
		d.patch("longer", `{"a":"`+strings.Repeat(long, 200)+`"}`)
		d.patch("huge", `{"a":`+list(20_000)+`,"b":"x"}`)
		d.patch("square", `{"a":`+list(100)+`,"b":`+list(100)+`}`)
		d.wantKeys(`{"/a":"`+long+`"}`, "long")
		d.wantKeys(`{"/a":{"$gt":"`+long+`"}}`, "longer")
		d.wantKeys(`{"/a":{"$prefix":"`+long+`"}}`, "long longer")
		d.wantKeys(`{"/a":{"$contains":7}}`, "square huge")
		d.wantKeys(`{"/a":{"$contains":19999},"/b":"x"}`, "huge")
		d.wantKeys(`{"/a":{"$contains":20000}}`, "")
		d.wantKeys(`{"/a":{"$contains":7},"/b":{"$contains":99}}`, "square")
		d.check(indextest.Case{Where: "{}", Query: index.Query{Group: "/a"}})
		if d.flushIndexes(); d.built()[0].Bytes > 8<<10 {
			t.Errorf("four documents take %d bytes of the index", d.built()[0].Bytes)
		}
	})
}

func TestDocumentsThatMoveBetweenPagesComeOnce(t *testing.T) {
	withDepot(t, func(t *testing.T, d *depot) {
		d.fill(6)
		d.declare("by-n", "/n")
		q := where(`{"/n":{"$gte":0}}`, index.Query{Limit: 2})
		first, err := d.ask(q)
		must(t, err)
		d.patch("0000", `{"n":99}`)
		d.patch("0005", `{"n":0}`)
		d.patch("0003", `{"n":-1}`)
		time.Sleep(index.LeaseIdle - time.Second)
		d.flushIndexes()
		_, err = d.indexes.Compact(t.Context())
		must(t, err)
		q.After, q.Limit = first.Next, 100
		for range 2 { // as a client does that has lost the answer
			rest, err := d.ask(q)
			if must(t, err); keysOf(first, rest) != "0000 0001 0002 0004 0005" {
				t.Fatalf("the pages have %s", keysOf(first, rest))
			}
		}

		time.Sleep(index.LeaseIdle + time.Second)
		d.flushIndexes()
		if _, err := d.ask(q); !errors.Is(err, index.ErrCursorGone) {
			t.Errorf("once its lease has ended, the query gets %v", err)
		}
		if left, err := d.indexes.Compact(t.Context()); left != 2*6 || err != nil {
			t.Errorf("six documents keep %d entries and rows (%v)", left, err)
		}
	})
}

// The condition is outside the index, so each document is read as it is now.
func TestADocumentThatChangesItsGroupBetweenPagesCountsOnce(t *testing.T) {
	withDepot(t, func(t *testing.T, d *depot) {
		d.fill(10)
		d.declare("by-n", "/n")
		d.indexes.ShrinkPages()
		pages, err := indextest.Case{Where: `{"/n":{"$gte":0},"/digit":{"$gte":0}}`, Query: index.Query{Group: "/n"}}.Pages(
			func(q index.Query) (index.Answer, error) {
				defer d.patch("0009", `{"n":0}`)
				return d.ask(q)
			})
		var counted int64
		for _, count := range indextest.TallyOf(pages) {
			counted += count
		}
		if must(t, err); counted != 10 || len(pages) < 2 {
			t.Errorf("%d pages count %d of 10 documents, which have matched throughout", len(pages), counted)
		}
	})
}

// A long value's document is read, and waits for others. A short one is counted from its entry.
func TestAPageThatEndsAtADocumentHasCountedNothingBeyondIt(t *testing.T) {
	withDepot(t, func(t *testing.T, d *depot) {
		for n := range 12 {
			d.patch(fmt.Sprint(n), fmt.Sprintf(`{"text":"%02d%s"}`, n, strings.Repeat("x", 300*(n%3/2))))
		}
		d.declare("by-text", "/text")
		d.indexes.ShrinkPages()
		for _, reverse := range []bool{false, true} {
			if pages := d.check(indextest.Case{Where: "{}", Query: index.Query{Group: "/text", Reverse: reverse}}); len(pages) < 4 {
				t.Errorf("four long values fit %d pages", len(pages))
			}
		}
	})
}

func TestAQueryGoesOnElsewhereOnlyIfNothingCanHaveMoved(t *testing.T) {
	withDepot(t, func(t *testing.T, d *depot) {
		d.fill(30)
		d.declare("by-digit", "/digit")
		other := newDepot(t, 2)
		other.Replay(d.Depot)
		other.built()
		ranged, equal := where(`{"/digit":{"$gte":9}}`, index.Query{Limit: 2}), where(`{"/digit":9}`, index.Query{Limit: 2})
		for _, q := range []*index.Query{&ranged, &equal} {
			first, err := d.ask(*q)
			q.After = first.Next
			rest, otherErr := other.ask(*q)
			if must(t, errors.Join(err, otherErr)); keysOf(first, rest) != "0009 0019 0029" {
				t.Fatalf("the pages have %s", keysOf(first, rest))
			}
		}
		other.patch("0009", `{"digit":10}`)
		if _, err := other.ask(ranged); !errors.Is(err, index.ErrCursorGone) {
			t.Errorf("a range goes on in another member's index, which has changed: %v", err)
		}
		if rest, err := other.ask(equal); keysOf(rest) != "0029" {
			t.Errorf("an equality goes on with %q, %v", keysOf(rest), err)
		}
	})
}

func TestAQuerySeesABatchWholeOrNotAtAll(t *testing.T) {
	withDepot(t, func(t *testing.T, d *depot) {
		d.patch("wagon/0", `{"parts":{"axle":true}}`)
		d.declare("by-part", "/parts")
		moved := make(chan struct{})
		go func() {
			defer close(moved)
			for i := range 300 {
				d.MustWrite(d.op(fmt.Sprint("wagon/", i%7), `{"parts":{"axle":null}}`), d.op(fmt.Sprint("wagon/", (i+1)%7), `{"parts":{"axle":true}}`))
			}
		}()
		for count := false; ; count = !count {
			answer, err := d.ask(where(`{"/parts":{"$contains":"axle"}}`, index.Query{Limit: 10, Count: count}))
			if must(t, err); len(answer.Items)+int(answer.Count) != 1 {
				t.Fatalf("the axle is in the wagons %q, or in %d", keysOf(answer), answer.Count)
			}
			select {
			case <-moved:
				return
			case <-d.Log().Appended():
			}
		}
	})
}

func TestFieldsGivesOnlyThosePathsWithTheirConflicts(t *testing.T) {
	withDepot(t, func(t *testing.T, d *depot) {
		d.patch("k", `{"a":{"x":1,"y":2},"b":[1,2],"c":3,"d":4,"e":{"z":5}}`)
		first, second := d.op("k", `{"d":5,"e":{"z":6}}`), d.op("k", `{"d":6,"e":{"z":7}}`)
		d.MustWrite(first)
		d.MustWrite(second)
		answer, err := d.ask(index.Query{Limit: 1, Fields: []string{"/a/x", "/b/1", "/c/none", "/e", "/none"}})
		must(t, err)
		if v := answer.Items[0].Document; string(v.JSON) != `{"a":{"x":1},"b":[1,2],"e":{}}` || len(v.Conflicts) != 1 || v.Conflicts[0].Path != "/e/z" {
			t.Errorf("it shows %s, with the conflicts %+v", v.JSON, v.Conflicts)
		}
	})
}

func TestThePlannerTakesTheIndexThatNarrowsMost(t *testing.T) {
	withDepot(t, func(t *testing.T, d *depot) {
		d.declare("a", "/a")
		d.declare("a-b", "/a", "/b")
		d.declare("c", "/c")
		for selector, want := range map[string]string{
			`{"/a":1}`: "a", `{"/a":1,"/b":{"$gt":1}}`: "a-b", `{"/a":{"$gt":1},"/c":1}`: "c", `{"/a":{"$gt":1},"/b":1}`: "a-b", `{"/b":1}`: "",
		} {
			if answer, _ := d.ask(where(selector, index.Query{Count: true})); answer.Index != want {
				t.Errorf("%s is served by %q, want %q", selector, answer.Index, want)
			}
		}
		q := where(`{"/b":{"$gt":1},"/z":1}`, index.Query{Prefix: "part/", Group: "/é"})
		_, err := d.ask(q)
		none, _ := errors.AsType[index.NoIndexError](err)
		must(t, d.indexes.Declare(t.Context(), *none.Declare))
		d.built()
		if answer, err := d.ask(q); answer.Index != "by-z-b" {
			t.Errorf("after declaring %+v, the query is served by %q: %v", none.Declare, answer.Index, err)
		}
	})
}
