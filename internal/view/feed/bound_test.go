package feed_test

import (
	"crypto/rand"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/replica"
	. "depotledger.example/depot/internal/replica/replicatest"
	"depotledger.example/depot/internal/view/feed"
)

func TestAPageGoesThroughABoundedStretchOfUnwantedEdits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := NewDepot(t, 1, func(o *replica.Options) { o.KeepChanges, o.LogLimit = time.Hour, 1<<30 })
		value := make([]byte, 1<<20)
		for i := range 36 {
			rand.Read(value)
			d.Put(fmt.Sprint("photo/", i), string(value), causal.Context{})
		}
		d.Put("wagon/1", "v", causal.Context{})
		first, _, err := d.Feed().Read(d.Context(), feed.Query{Prefix: "wagon/", Limit: 10})
		Must(t, err)
		second, _, err := d.Feed().Read(d.Context(), feed.Query{After: first.Next, Prefix: "wagon/", Limit: 10})
		Must(t, err)
		if !first.More || len(second.Edits) != 1 {
			t.Errorf("the pages have %d and %d edits", len(first.Edits), len(second.Edits))
		}
	})
}
