package index_test

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"depotledger.example/depot/internal/budget"
	"depotledger.example/depot/internal/kv"
	"depotledger.example/depot/internal/replica"
	"depotledger.example/depot/internal/replica/replicatest"
)

func TestAStarvedMembersIndexWaitsUntilItsBacklogFillsTheLog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const limit = 1 << 20
		shares := &budget.Budget{Cores: 1}
		d := newDepot(t, 1, func(o *replica.Options) { o.Budget, o.LogLimit = shares, limit })
		d.declare("by-digit", "/digit")
		d.fill(100)
		d.check(byDigit)
		d.indexes.Paused(func() {
			other, written := replicatest.NewDepot(t, 2), 0
			restAt := func(bytes int) time.Duration {
				for ; written < bytes; written += limit / 32 {
					other.MustWrite(kv.Op{Key: fmt.Sprint(written), Value: replicatest.Noise(limit / 32)})
					d.Replay(other)
					must(t, d.Log().Sync(d.Context(), d.Log().Head()))
				}
				shares.Review(0, time.Second)
				shares.Delivered(1<<20, time.Now().Add(-time.Minute))
				return d.indexes.RestAfter(budget.Slice)
			}
			if rest := restAt(limit / 3); rest < 500*budget.Slice {
				t.Errorf("with a third of the log to follow, it rests for %s", rest)
			}
			if rest := restAt(limit * 21 / 32); rest > 2*budget.Slice {
				t.Errorf("with most of the log to follow, it rests for %s", rest)
			}
		})
		d.check(byDigit)
	})
}
