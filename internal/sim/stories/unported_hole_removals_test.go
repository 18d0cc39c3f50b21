//go:build unported

package stories

import (
	"testing"

	"depotledger.example/depot/internal/sim"
)

// The clock of the member that stays covers all that the leaver has, and its repair is slow.
func TestARemovalWaitsForTheRepairOfTheMemberThatStays(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 2, RepairRate: 2 << 10}, func(c *sim.Cluster) {
		staying, leaving := c.Members[0], c.Members[1]
		stock(c)
		rotAt(staying, 10, 20, 30, 40, 50, 60, 70, 80)
		scrub(c, staying)
		check(c, !sound(staying), "it has found no damage")
		c.Await("the removal", 200, remove(c, staying, leaving, false))
		c.Await("it to say that its disk may go", sim.ConvergeRounds, func() bool { return handedOver(leaving) })
		leaving.Wipe()
		lost := refusedKeys(c, staying)
		check(c, len(lost) == 0, "%d records went with its disk", len(lost))
	})
}
