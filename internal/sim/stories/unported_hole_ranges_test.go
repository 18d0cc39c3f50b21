//go:build unported

package stories

import (
	"testing"

	"depotledger.example/depot/internal/sim"
	"depotledger.example/depot/internal/storage/store"
)

func givenUp(m *sim.Member) []store.Range { return m.Node().Replica().Damage().Losses().Ranges() }

// Each copy takes some ten rounds of the repair rate. It is of no use to anyone while it waits, and a state delta could overtake it.
func TestAGoodCopyIsUsedAtOnceAndOnlyTheNextWaitsForTheRate(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 2, RepairRate: 4 << 10}, func(c *sim.Cluster) {
		a := c.Members[0]
		stock(c)
		c.Partition(a)
		rotBetween(c, a, 20, 28)
		rotBetween(c, a, 60, 68)
		c.Heal()
		c.Await("the first range to be repaired", 2, func() bool { return a.Status().Damage.RepairedParts > 0 })
		c.Rounds(2)
		check(c, !sound(a), "the second has not waited")
		c.Rounds(10)
		wantRepaired(c, stocked)
	})
}
