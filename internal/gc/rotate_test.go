package gc_test

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/document"
	"depotledger.example/depot/internal/kv"
	. "depotledger.example/depot/internal/replica/replicatest"
)

func TestAnOriginWhoseSpentSumsAreFewBesideTheStoreEndsAfterAMonth(t *testing.T) {
	for spent, ends := range map[int]bool{10: false, 300: true} {
		synctest.Test(t, func(t *testing.T) {
			d := NewDepot(t, 1, Roomy, Restful)
			fill(d, 10_000)
			origin := d.Origin()
			for i := range spent {
				key := fmt.Sprint(document.Prefix, "order/", i)
				d.MustWrite(kv.Op{Key: key, Value: []byte(`{"hours":{"$inc":3}}`), Context: causal.Context{}, Blind: true})
				d.Delete(key)
			}
			time.Sleep(29 * 24 * time.Hour)
			if Must(t, d.Rotator().Tend(t.Context())); d.Origin() != origin {
				t.Fatal("the origin has ended early")
			}
			time.Sleep(24 * time.Hour)
			Must(t, d.Rotator().Tend(t.Context()))
			if d.Frontier().HasEnded(origin) != ends || (d.Origin() != origin) != ends {
				t.Errorf("with %d spent sums it has ended: %t", spent, !ends)
			}
			d.Patch(`{"km":1}`, causal.Context{})
		})
	}
}
