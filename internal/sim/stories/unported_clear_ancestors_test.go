//go:build unported

package stories

import (
	"testing"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/sim"
)

// The machine's next life has given the dots of the tablet's context to other records, and nobody knows of that fork yet.
func TestAResumedMachineRefusesADeleteOverALongLineOfItsLostLife(t *testing.T) {
	for name, p := range longPasts {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			sim.Run(t, sim.Config{Members: 3}, func(c *sim.Cluster) {
				a, b, _ := abc(c)
				p.old(a)
				settle(c)
				snapshot := a.Snapshot()
				isolate(c, a, b)
				seen := p.later(c, a, b)
				c.Converge(a, b)
				isolate(c, a)
				a.Revert(snapshot)
				for i := 0; !a.Clock().CoversAll(b.Clock()); i++ {
					check(c, i < 2*causal.LineMax, "the dots were not used twice")
					a.Put(key(i), "next life", nil)
				}
				made := deleteOrBeRefused(c, a, p.key, seen)
				check(c, !made || !a.Get(p.key).Exists(), "the tablet has deleted the record, and is shown an older value")
				a.Delete(p.key, a.Get(p.key).Context)
			})
		})
	}
}
