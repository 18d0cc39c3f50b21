package index_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"testing/synctest"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/view/index"
	"depotledger.example/depot/internal/view/index/indextest"
)

func (d *depot) syncLog() { must(d.t, d.Log().Sync(d.t.Context(), d.Log().Head())) }

func (d *depot) isSynced() bool { return d.Log().Synced() == d.Log().Head() }

// shown returns all that a client learns from a page, apart from its contexts and the cursor's bytes.
func (d *depot) shown(q index.Query) string {
	d.t.Helper()
	page, err := d.ask(q)
	must(d.t, err)
	var text strings.Builder
	fmt.Fprintln(&text, page.Count, page.Groups, page.Next != nil)
	for _, item := range page.Items {
		fmt.Fprintf(&text, "%q %s %d\n", item.Key, item.Document.JSON, len(item.Document.Conflicts))
	}
	return text.String()
}

func TestAQueryWaitsOnlyForTheEditsThatChangeItsPage(t *testing.T) {
	forward, backward := index.Query{Limit: 2}, index.Query{Limit: 2, Reverse: true} // of 10 to 19
	type edit struct{ key, patch string }
	for name, c := range map[string]struct {
		query index.Query
		edits []edit
		waits bool
	}{
		"an entry beyond the page":         {forward, []edit{{"0015", `{"n":16}`}}, false},
		"the same backwards":               {backward, []edit{{"0015", `{"n":14}`}}, false},
		"an entry outside a count":         {index.Query{Count: true}, []edit{{"0025", `{"n":26}`}, {"0015", `{"other":1}`}}, false},
		"an entry that leaves the page":    {forward, []edit{{"0010", `{"n":50}`}}, true},
		"one that leaves it backwards":     {backward, []edit{{"0019", `{"n":50}`}}, true},
		"one that leaves a count":          {index.Query{Count: true}, []edit{{"0015", ""}}, true},
		"another field of an item":         {forward, []edit{{"0011", `{"other":1}`}}, true},
		"a counter that passes through it": {forward, []edit{{"0005", `{"n":{"$inc":5}}`}, {"0005", `{"n":{"$inc":50}}`}}, true},
	} {
		t.Run(name, func(t *testing.T) {
			withDepot(t, func(t *testing.T, d *depot) {
				other := newDepot(t, 2)
				other.fill(30)
				d.Replay(other.Depot)
				d.declare("by-n", "/n")
				d.flushIndexes() // whose end syncs the log
				for _, e := range c.edits {
					other.patch(e.key, e.patch)
				}
				d.indexes.Paused(func() { d.Replay(other.Depot) })
				if d.shown(where(`{"/n":{"$gte":10,"$lt":20}}`, c.query)); d.isSynced() != c.waits {
					t.Errorf("after the query, it is %t that the log is synced", d.isSynced())
				}
			})
		})
	}
}

func TestAPowerCutTakesBackNothingThatAQueryHasShown(t *testing.T) {
	t.Parallel()
	seeds := uint64(8)
	if testing.Short() {
		seeds = 1
	}
	for seed := range seeds {
		synctest.Test(t, func(t *testing.T) {
			h := &history{t: t, random: rand.New(rand.NewPCG(seed, 1)), contexts: map[string][]causal.Context{}, reached: map[string]int{}}
			h.depots = []*depot{newDepot(t, 2), newDepot(t, 3)}
			d, unsynced := newDepot(t, 1), 0
			for _, declaration := range indextest.Declarations {
				must(t, d.indexes.Declare(t.Context(), declaration))
			}
			for range 150 {
				d = h.cutPowerAfterAQuery(d, &unsynced)
			}
			if unsynced == 0 {
				t.Errorf("with seed %d, every query waited for a sync", seed)
			}
		})
	}
}

// cutPowerAfterAQuery gives d some edits, of which the last are not synced. It counts the queries that leave them so.
func (h *history) cutPowerAfterAQuery(d *depot, unsynced *int) *depot {
	for range 3 {
		h.write(h.any())
		h.any().replay(h.any(), 10)
	}
	d.built()
	d.flushIndexes()
	d.indexes.Paused(func() {
		d.replay(h.any(), 1+h.random.IntN(4))
		d.syncLog()
		d.replay(h.any(), 1+h.random.IntN(4))
	})
	answers := map[*index.Query]string{}
	for try := 0; try < 3 && !d.isSynced(); try++ {
		c := indextest.Draw(h.random)
		c.Query.Scan = false
		q := where(c.Where, c.Query)
		if _, err := d.ask(q); errors.Is(err, index.ErrNoIndex) {
			continue
		}
		if answers[&q] = d.shown(q); !d.isSynced() {
			*unsynced++
		}
	}
	if d.isSynced() { // the power cut would take nothing
		return d
	}
	d = d.crash()
	d.built()
	for q, before := range answers {
		if after := d.shown(*q); after != before {
			h.t.Fatalf("%+v showed\n%sand after a power cut shows\n%s", *q, before, after)
		}
	}
	return d
}
