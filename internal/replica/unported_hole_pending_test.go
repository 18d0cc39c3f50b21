//go:build unported

package replica

import (
	"fmt"
	"testing"
	"time"

	"depotledger.example/depot/internal/storage/store"
)

func TestManyDepotsThatPatchAVersionThatHasNotArrivedCostOnlyDisk(t *testing.T) {
	if !heapIsExact(t) {
		return
	}
	const depots, paths, heapMax = 200, 500, 32 << 20 // their descriptions come to 100 MB
	away, d, fresh := newDepot(t, 1), onRealDisk(t, 2), onRealDisk(t, 3)
	carried := away.patch(`{"a":1,"b":{"c":2,"d":3},"e":{"f":4}}`, nil)[0]
	for _, step := range []struct {
		name string
		do   func()
	}{
		{"delivery", func() {
			for i := range depots {
				d.deliver(describing(10+i, carried, true, paths, []string{"/a", "/b/c", "/e"}[i%3]))
			}
		}},
		{"a resync", func() { fresh.resync(d, func(*Snapshot) {}) }},
		{"a repair", func() { fresh.repair(d) }},
		{"the arrival", func() { d.replay(away) }},
		{"the arrival by a state delta", func() { fresh.resync(away, func(*Snapshot) {}) }},
	} {
		began := time.Now()
		grown := heapDuring(step.do)
		if t.Logf("%s: %d MB, %v", step.name, grown>>20, time.Since(began)); grown > heapMax {
			t.Errorf("%s took %d MB", step.name, grown>>20)
		}
	}
	for _, d := range []*depot{d, fresh} {
		if d.wantDocument(`{"b":{"d":3}}`); d.PendingRemovals() != 0 {
			t.Errorf("%d removals are still pending", d.PendingRemovals())
		}
		d.wantCutsSmall()
	}
}

func TestARepairAndAStateDeltaBringEveryPendingRemovalOfAKeyThatHasMany(t *testing.T) {
	away, peer, d := newDepot(t, 1), newDepot(t, 2, restful), newDepot(t, 3, restful)
	carried := away.patch(`{"0":0,"1":1,"2":2,"3":3,"4":4,"5":5,"6":6,"7":7,"kept":8}`, nil)[0]
	for i := range 8 {
		b := describing(10+i, carried, true, 400, fmt.Sprint("/", i))
		peer.deliver(b)
		d.deliver(b)
	}
	lost := d.store.NewBatch() // as if from both sides
	must(t, d.store.Pending().Each(store.Waiting{}, func(w store.Waiting) bool { lost.Unpend(w); return true }))
	lost.Commit(0)
	d.repair(peer)
	fresh := newDepot(t, 4)
	fresh.transfer(peer)
	for _, d := range []*depot{d, fresh} {
		d.replay(away)
		d.wantDocument(`{"kept":8}`)
	}
}
