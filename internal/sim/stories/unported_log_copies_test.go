//go:build unported

package stories

import (
	"testing"

	"depotledger.example/depot/internal/sim"
)

func TestUnsentEditsAreCountedAtTheMomentOfAsking(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3, Memory: unflushed}, func(c *sim.Cluster) {
		a := c.Members[0]
		fill(a, 0, 100)
		settle(c)
		c.Rounds(61)
		c.Partition(a)
		restart(c, a)
		wantUnsent(c, a, "after a restart with no link", 0, 0)
		fill(a, 100, 300)
		wantUnsent(c, a, "at once", 300, 300)

		a.PowerCutKeeping(100)
		damageLog(c, a)
		a.Start()
		wantUnsent(c, a, "with its log just set aside", 300, 300)
		c.Rounds(sim.ConvergeRounds)
		wantUnsent(c, a, "with its log set aside", 300, 300)
		c.Heal()
		c.Await("it to know that its edits have left", 2*sim.ConvergeRounds, func() bool { return a.Node().Ready() && a.Status().UnsentEdits == 0 })
		check(c, len(c.Members[1].Items()) >= 390, "they have not")
	})
}
