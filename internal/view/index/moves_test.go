package index_test

import (
	"errors"
	"fmt"
	"reflect"
	"strings"
	"testing"

	"depotledger.example/depot/internal/document"
	"depotledger.example/depot/internal/kv"
	"depotledger.example/depot/internal/view/index"
	"depotledger.example/depot/internal/view/index/indextest"
)

// numbers returns a JSON array of those from 0 up to n.
func numbers(n int) string {
	all := make([]string, n)
	for i := range all {
		all[i] = fmt.Sprint(i)
	}
	return "[" + strings.Join(all, ",") + "]"
}

// After the first page, each document moves from a short or a long value to another, before or after all the others.
func TestGroupsCountEachDocumentOnceWhereverItsValueMoves(t *testing.T) {
	withDepot(t, func(t *testing.T, d *depot) {
		const documents = 8
		d.declare("by-text", "/text")
		d.indexes.ShrinkPages()
		setAll := func(stem string, length int) {
			for n := range documents {
				d.patch(fmt.Sprint(n), fmt.Sprintf(`{"text":"%s%d%s"}`, stem, n, strings.Repeat("x", length)))
			}
		}
		for choice := range 32 {
			from, to, stem, reverse := 300*(choice&1), 300*(choice>>1&1), []string{"a", "z"}[choice>>2&1], choice>>3&1 == 1
			c := indextest.Case{Where: []string{"{}", `{"/text":{"$gte":"a"}}`}[choice>>4], Query: index.Query{Group: "/text", Reverse: reverse}}
			setAll("m", from)
			pages, err := c.Pages(func(q index.Query) (index.Answer, error) {
				defer setAll(stem, to)
				return d.ask(q)
			})
			var counted int64
			for _, count := range indextest.TallyOf(pages) {
				counted += count
			}
			if must(t, err); counted != documents || len(pages) < 2 {
				t.Errorf("from %d bytes to %q and %d, %+v: %d pages count %d of %d", from, stem, to, c, len(pages), counted, documents)
			}
		}
	})
}

func TestAQueryDoesNotGoOnAfterARestartIfADocumentHasCrossedTheLimitOfEntries(t *testing.T) {
	withDepot(t, func(t *testing.T, d *depot) {
		lists := func(n int) string { return `{"a":` + numbers(n) + `,"b":` + numbers(n) + `}` }
		d.declare("by-lists", "/a", "/b")
		d.patch("0", lists(70))
		d.patch("1", lists(2))
		d.patch("2", lists(2))
		q := where(`{"/a":{"$contains":0},"/b":{"$contains":0}}`, index.Query{Limit: 1})
		first, err := d.ask(q)
		must(t, err)
		d.patch("0", lists(2))
		d = d.crash()
		d.built()
		q.After, q.Limit = first.Next, 10
		if rest, err := d.ask(q); !errors.Is(err, index.ErrCursorGone) {
			t.Errorf("the pages have %q, with %v", keysOf(first, rest), err)
		}
	})
}

func TestAScanGivesEachConflictItsOwnAuthors(t *testing.T) {
	withDepot(t, func(t *testing.T, d *depot) {
		for n, author := range []string{"fitter.one", "welder.two", "driver.three", "guard.four"} {
			op := kv.Op{Key: fmt.Sprint(document.Prefix, n/2), Value: fmt.Appendf(nil, `{"kind":"wagon","status":%d}`, n)}
			d.Send(kv.Request{Author: author, Ops: []kv.Op{op}})
		}
		ctx := t.Context()
		answer, _, err := d.indexes.Query(ctx, where(`{"/kind":"wagon"}`, index.Query{Limit: 10, Scan: true}))
		if must(t, err); len(answer.Items) != 2 {
			t.Fatalf("the scan gives %q", keysOf(answer))
		}
		for _, item := range answer.Items {
			read, _, err := d.Get(ctx, item.Key)
			if must(t, err); !reflect.DeepEqual(item.Document, read.Document) {
				t.Errorf("the scan gives %+v, and a read gives %+v", item.Document, read.Document)
			}
		}
	})
}

func TestAConflictAboveAWantedFieldIsGivenWhole(t *testing.T) {
	withDepot(t, func(t *testing.T, d *depot) {
		one, other := d.op("w", `{"brakes":"isolated"}`), d.op("w", `{"brakes":{"pads":"worn"}}`)
		d.MustWrite(one)
		d.MustWrite(other)
		answer, err := d.ask(index.Query{Limit: 1, Fields: []string{"/brakes/checked"}})
		must(t, err)
		if got, want := answer.Items[0].Document.Conflicts, d.read("w").Document.Conflicts; len(want) != 1 || !reflect.DeepEqual(got, want) {
			t.Errorf("the query gives %+v, and a read gives %+v", got, want)
		}
	})
}
