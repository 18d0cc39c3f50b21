package stories

import (
	"fmt"
	"testing"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/sim"
)

// Only the first of the expired members hears from the others, and too briefly for a resync.
func TestExpiredMembersDoNotEndTheirRefusalsByCopyingEachOther(t *testing.T) {
	t.Parallel()
	for _, expired := range []int{2, 3} {
		t.Run(fmt.Sprint(expired), func(t *testing.T) {
			sim.Run(t, sim.Config{Members: 2*expired + 1, Retention: shortRetention, RepairRate: 4 << 10}, func(c *sim.Cluster) {
				away, rest := c.Members[:expired], c.Members[expired:]
				seen := rest[0].Put(wagon, "fit to run", causal.Context{})
				settle(c)
				c.Partition(away...)
				rest[0].Delete(wagon, seen)
				fill(rest[0], 0, 500)
				for _, m := range away {
					expire(c, m, rest...)
				}
				settle(c, rest...)

				c.Net.Shape(away[0], rest[0], sim.Delay, 4<<10)
				c.Net.Mend(away[0], rest[0])
				c.Await("it to be told", sim.ConvergeRounds, func() bool { return !away[0].Node().Ready() })
				c.Rounds(4)
				c.Partition(away...)
				c.Rounds(3 * sim.ConvergeRounds)
				for _, m := range away {
					check(c, m.Status().FullResyncs > 0, "%s has not resynced", m)
					check(c, !m.Node().Ready(), "%s answers, and has only copied an expired member", m)
				}

				c.Net.Shape(away[0], rest[0], sim.Delay, 0)
				c.Heal()
				c.Await("the real resyncs", 10*sim.ConvergeRounds, func() bool { return c.Level() })
				for _, m := range away {
					m.Want(wagon)
				}
			})
		})
	}
}
