package kv_test

import (
	"testing"
	"testing/synctest"
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/keyset"
	"depotledger.example/depot/internal/kv"
	"depotledger.example/depot/internal/replica"
	. "depotledger.example/depot/internal/replica/replicatest"
	"depotledger.example/depot/internal/storage/store"
)

func TestABaselineThatBecomesStableDuringAScanWidensNoContext(t *testing.T) {
	synctest.Test(t, scanAcrossABaseline)
}

func scanAcrossABaseline(t *testing.T) {
	tune := func(o *replica.Options) { o.GoneMax, o.TickRounds = 1, 1 }
	york, leeds := NewDepot(t, 1, tune), NewDepot(t, 2, tune)
	leeds.Put("notice", "open", causal.Context{})
	york.Replay(leeds)
	Must(t, york.Baselines().Declare(t.Context()))
	stable := york.Clock()
	leeds.Put(Wagon, "hot axle box", causal.Context{})
	for member := range causal.MemberID(4) { // which gives both records a floor
		time.Sleep(time.Second)
		other := NewDepot(t, 3+member, tune)
		other.Replay(york)
		for _, key := range []string{"part/0", Wagon} {
			other.Put(key, "seen", other.MustGet(key).Context)
		}
		york.Replay(other)
	}

	query := kv.Query{Within: keyset.Set{"part/", "wagon/"}, Limit: 10}
	page, _, err := york.KV().ScanAmong(t.Context(), query, func(keys store.Range, _ bool) (*kv.Shortlist, error) {
		if keys.Holds(Wagon) {
			Must(t, york.RaiseWatermark(t.Context(), stable))
			for york.Baselines().Named() == nil {
				time.Sleep(time.Second)
			}
		}
		return nil, nil
	})
	Must(t, err)
	if page.Items[1].Context.Horizon.Floor == 0 {
		t.Fatal("the record has no floor")
	}
	york.Put(Wagon, "fit to run", page.Items[1].Context)
	york.Replay(leeds)
	york.Want(Wagon, "fit to run", "hot axle box")
}
