package stories

import (
	"testing"

	"depotledger.example/depot/internal/bugtest"
	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/replica"
	"depotledger.example/depot/internal/sim"
)

func TestTheEditsThatFollowALostOneArriveWithNoOperator(t *testing.T) {
	t.Parallel()
	bugtest.ExpectFailure(t, "Wreck8", `the later edit still waits`, func(t *testing.T) {
		sim.Run(t, sim.Config{Members: 2, Memory: unflushed}, func(c *sim.Cluster) {
			a, lost := c.Members[0], noise()
			isolate(c, a)
			a.Write(replica.Op{Key: "lost", Value: lost})
			a.Put(wagon, "x", causal.Context{})
			a.PowerCut()
			loseEntryWith(c, a, lost[:32])
			a.Start()
			c.Heal()
			c.Rounds(5 * sim.ConvergeRounds)
			check(c, len(c.Members[1].Values(wagon)) == 1, "the later edit still waits")
		})
	})
}
