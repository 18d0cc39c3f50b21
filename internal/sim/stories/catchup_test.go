package stories

import (
	"fmt"
	"slices"
	"testing"

	"depotledger.example/depot/internal/replica"
	"depotledger.example/depot/internal/sim"
)

// Each author also overwrites a record that the last one wrote, so no share of the gap can be delivered alone.
func TestAnOutagesGapComesFromSeveralNeighboursAtOnce(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 5, Memory: 256 << 20, RepairRate: 16 << 10}, func(c *sim.Cluster) {
		const turns, editsEach = 12, 1000
		authors, away := c.Members[:4], c.Members[4]
		c.Converge()
		c.Partition(away)
		c.Rounds(10)
		for turn := range turns {
			for _, m := range authors {
				m.Write(replica.Op{Key: wagon, Value: []byte(m.Name), Context: m.Get(wagon).Context})
				writeEmpty(m, fmt.Sprint(m, turn), editsEach)
				c.Await("the next author to have them", 5, func() bool { return c.Level(authors...) })
			}
		}
		c.Heal()
		rounds := c.Converge()
		s := away.Status()
		alone := float64(s.Repair.ReplayBytes) / float64(c.Config.RepairRate)
		check(c, rounds < alone/2, "it took %.1f rounds, and one sender needs %.1f", rounds, alone)
		check(c, s.Repair.StateDeltas == 0 && s.EditsDuplicate < turns*editsEach/10, "%d state deltas, and %d edits twice", s.Repair.StateDeltas, s.EditsDuplicate)
		check(c, slices.Equal(away.Values(wagon), []string{"d"}), "it shows %q", away.Values(wagon))
	})
}
