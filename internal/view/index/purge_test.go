package index_test

import (
	"context"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"depotledger.example/depot/internal/kv"
	"depotledger.example/depot/internal/replica/replicatest"
	"depotledger.example/depot/internal/view/index"
	"depotledger.example/depot/internal/view/index/indextest"
)

var openOrders = indextest.Case{Where: `{"/status":"open"}`, Query: index.Query{Limit: 100}}

// setOrders gives some orders a status.
func (d *depot) setOrders(from, to int, status string) {
	for ; from < to; from += 500 {
		var ops []kv.Op
		for n := from; n < min(from+500, to); n++ {
			ops = append(ops, d.op(fmt.Sprint("order/", n), fmt.Sprintf(`{"status":%q}`, status)))
		}
		d.MustWrite(ops...)
	}
}

func withClosedOrders(t *testing.T, closed int, test func(t *testing.T, d *depot)) {
	synctest.Test(t, func(t *testing.T) {
		d := newDepot(t, 1, replicatest.Roomy)
		d.declare("by-status", "/status")
		d.setOrders(0, closed+10, "open")
		d.flushIndexes()
		d.setOrders(0, closed, "closed")
		test(t, d)
	})
}

func TestAQuietIndexForgetsClosedOrders(t *testing.T) {
	withClosedOrders(t, 5000, func(t *testing.T, d *depot) {
		if time.Sleep(10 * time.Second); d.indexes.StepsThroughEntries() != 5010 {
			t.Errorf("a walk takes %d steps for 5,010 documents", d.indexes.StepsThroughEntries())
		}
		d.check(openOrders)
	})
}

// The index never falls quiet, and a paged query is always in progress.
func TestABusyIndexForgetsTheClosedOrdersThatQueriesStepOver(t *testing.T) {
	withClosedOrders(t, 5000, func(t *testing.T, d *depot) {
		for n := range 30 {
			d.setOrders(n, n+1, fmt.Sprint("archived-", n))
			if _, err := d.ask(where(`{"/status":"open"}`, index.Query{Limit: 1 + n%2*99, Reverse: n%3 == 0})); err != nil {
				t.Fatal(err)
			}
			time.Sleep(100 * time.Millisecond)
		}
		if steps := d.indexes.StepsThroughEntries(); steps > 5010+200 {
			t.Errorf("a walk takes %d steps for 5,010 documents", steps)
		}
		d.check(openOrders)
	})
}

func TestAScrubDropsEvenOneTermThatNoDocumentHas(t *testing.T) {
	withClosedOrders(t, 1, func(t *testing.T, d *depot) {
		d.flushIndexes()
		d = d.crash()
		d.built()
		_, err := d.indexes.Scrub(t.Context(), func(context.Context, int) {})
		if time.Sleep(10 * time.Second); err != nil || d.indexes.Stored() != 2*11 {
			t.Errorf("the index has %d entries and rows for 11 documents: %v", d.indexes.Stored(), err)
		}
	})
}

func TestForgettingSparesWhatAPagedQueryHasYetToWalk(t *testing.T) {
	withClosedOrders(t, 0, func(t *testing.T, d *depot) {
		d.setOrders(0, 5000, "open")
		q := where(`{"/status":{"$gte":"a"}}`, index.Query{Limit: 1000})
		seen := map[string]int{}
		for page := 0; page == 0 || q.After != nil; page++ {
			answer, err := d.ask(q)
			must(t, err)
			for _, item := range answer.Items {
				seen[item.Key]++
			}
			d.setOrders(0, 5000, []string{"closed", "waiting"}[page%2])
			time.Sleep(5 * time.Second)
			q.After = answer.Next
		}
		for key, times := range seen {
			if times != 1 || len(seen) != 5000 {
				t.Fatalf("%s came %d times, among %d documents", key, times, len(seen))
			}
		}
	})
}

// Each poll gives out a cursor that could see all that day's orders, and only the first is ever used.
func TestCursorsThatAreNeverUsedKeepNoClosedOrderInTheWay(t *testing.T) {
	withClosedOrders(t, 0, func(t *testing.T, d *depot) {
		q := where(`{"/status":"open"}`, index.Query{Limit: 10})
		var first index.Answer
		for day := range 4 {
			d.setOrders(10+day*1500, 10+(day+1)*1500, "open")
			answer, err := d.ask(q)
			if must(t, err); day == 0 {
				first = answer
			}
			d.setOrders(10+day*1500, 10+(day+1)*1500, "closed")
		}
		if time.Sleep(10 * time.Second); d.indexes.StepsThroughEntries() != 6010 {
			t.Errorf("a walk takes %d steps for 6,010 documents", d.indexes.StepsThroughEntries())
		}
		d.setOrders(0, 1510, "open")
		q.After, q.Limit = first.Next, 2000
		if rest, err := d.ask(q); err != nil || len(rest.Items) != 1500 {
			t.Errorf("the first cursor gives %d more: %v", len(rest.Items), err)
		}
		if time.Sleep(index.LeaseIdle + 5*time.Second); d.indexes.Retained() > 0 {
			t.Error("the old tables outlast the cursors")
		}
	})
}
