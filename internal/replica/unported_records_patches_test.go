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
