package stories

import (
	"testing"
	"time"

	"depotledger.example/depot/internal/sim"
)

// These stories are about damage in many separate places.

// scatterDamage parts a pair, and spoils every third block or so of some of them. It heals the line with a round trip of 0.3 rounds.
func scatterDamage(c *sim.Cluster, members ...*sim.Member) {
	stock(c)
	c.Partition(c.Members[0])
	for _, m := range members {
		table := storeFiles(m)[0]
		for at := int64(5000); at < table.Size*9/10; at += 9000 {
			m.Disk.Flip(table.Path, at)
		}
		scrub(c, m)
		check(c, len(m.Node().Damaged()) >= 40, "%s has only %d damaged ranges", m, len(m.Node().Damaged()))
	}
	c.Net.Shape(c.Members[0], c.Members[1], 150*time.Millisecond, 0)
	c.Heal()
}

func TestManySmallRangesAreRepairedWithinTheBound(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 2}, func(c *sim.Cluster) {
		scatterDamage(c, c.Members[0])
		c.Await("the damage to be repaired", sim.ConvergeRounds, every(c.Members, sound))
	})
}
