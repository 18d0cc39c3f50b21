package stories

import (
	"testing"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/roster"
	"depotledger.example/depot/internal/sim"
)

func TestAClusterDoesNotGiveWayToAnOldDiskThatPassesForCurrent(t *testing.T) {
	t.Parallel()
	for _, both := range []bool{false, true} {
		sim.Run(t, sim.Config{Members: 2}, func(c *sim.Cluster) {
			low, high := c.Members[0], c.Members[1]
			settle(c)
			isolate(c, low)
			for m, digest := range map[*sim.Member]uint64{low: 1, high: 9} { // as two migrations of one weight leave them
				migrated := roster.Fact{Salvaged: &roster.Salvage{Epoch: causal.Epoch{Generation: 31<<16 | digest}}}
				c.Must(m.Node().Replica().Membership().Declare(c.T.Context(), migrated))
			}
			acceptBackup := func(m *sim.Member) {
				m.Restore(m.Backup())
				m.Options.AcceptStaleData = true
				m.Start()
				c.Must(m.Stop())
				m.Options.AcceptStaleData = false
				m.Start()
			}
			loser, winner := high, low
			if acceptBackup(high); both {
				acceptBackup(low)
				loser, winner = low, high
			}
			c.Heal()
			c.Rounds(2 * sim.ConvergeRounds)
			check(c, winner.Node().Ready() && has(loser, "old_generation"), "the wrong member has given way")
		})
	}
}
