package gc_test

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	. "depotledger.example/depot/internal/replica/replicatest"
)

// compactsAtRest lets d rest with every edit stable, and reports whether it has then replaced any of its tables.
func compactsAtRest(d *Depot) bool {
	list := func() []string {
		synctest.Wait()
		o := d.Options()
		names, err := o.FS.List(o.FS.PathJoin(o.Dir, "store"))
		Must(d.T, err)
		return names
	}
	before := list()
	d.Stabilise()
	time.Sleep(20 * d.Options().Round)
	after := list()
	return slices.ContainsFunc(before, func(name string) bool { return !slices.Contains(after, name) })
}

func TestAStateDeltaIsCompactedAtRestOnlyIfItCanHaveReplacedMuch(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d, sender := NewDepot(t, 1, Roomy), NewDepot(t, 2, Roomy)
		sender.PutRange(0, 1000)
		if d.Transfer(sender); compactsAtRest(d) {
			t.Error("an empty member has rewritten its copy")
		}
		sender.PutRange(0, 1000)
		if d.Transfer(sender); !compactsAtRest(d) {
			t.Error("a delta of every record has not been compacted")
		}
		d = d.Crash()
		sender.PutRange(0, 1000)
		if d.Transfer(sender); !compactsAtRest(d) {
			t.Error("a delta that came just after a start has not been compacted")
		}
	})
}
