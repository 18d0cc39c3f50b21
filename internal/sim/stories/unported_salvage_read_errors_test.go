//go:build unported

package stories

import (
	"testing"

	"depotledger.example/depot/internal/sim"
)

// The sector never recovers. Its edits were set aside while it might, and have since left the log.
func TestAnAcceptedLossKeepsTheEditsThatTheLogHadOfAnUnreadableSector(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 2, LogLimit: 2 << 20}, func(c *sim.Cluster) {
		a := c.Members[0]
		c.Partition(a) // so that the edits stay in the log
		fill(a, 0, stocked)
		failSectors(c, a)
		c.Must(a.Node().Replica().Damage().ReplayLog())
		fill(a, stocked, 5*stocked)
		restart(c, a)
		c.Heal()
		c.Await("the edits to leave", 3*sim.ConvergeRounds, func() bool { return c.Level() })
		check(c, !sound(c.Members[1]), "the story needs a hole that has spread")
		_, err := c.Members[1].Node().AcceptLoss(c.T.Context())
		c.Must(err)
		wantRepaired(c, 6*stocked)
	})
}
