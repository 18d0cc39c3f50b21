package stories

import (
	"testing"

	"depotledger.example/depot/internal/bugtest"
	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/sim"
)

func TestADiskThatWasRefilledFromAMemberBeforeItsForcedRemovalConverges(t *testing.T) {
	t.Parallel()
	bugtest.ExpectFailure(t, "Seed2", `the refilled member stays apart`, func(t *testing.T) {
		sim.Run(t, sim.Config{Members: 3}, func(c *sim.Cluster) {
			a, b, gone := abc(c)
			b.Put("early", "x", causal.Context{})
			settle(c)
			isolate(c, a)
			gone.Put(wagon, "before the removal", causal.Context{})
			b.Wipe()
			b.Start()
			c.Rounds(2 * sim.ConvergeRounds)
			gone.PowerCut()
			c.Await("the removal", sim.ConvergeRounds, remove(c, a, gone, true))
			c.Heal()
			c.Rounds(5 * sim.ConvergeRounds)
			check(c, !has(b, "copied_removed_member"), "the refilled member stays apart")
			c.Converge(a, b)
			a.Want(wagon, "before the removal")
		})
	})
}
