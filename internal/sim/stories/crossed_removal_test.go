package stories

import (
	"slices"
	"testing"

	"depotledger.example/depot/internal/bugtest"
	"depotledger.example/depot/internal/sim"
)

// Both lives give one dot to one key. The removal is handed to late as a link would push it, ahead of the version that it waits for.
func TestAnEditThatReplacedAWriteOfOneLifeLeavesTheOthersWrite(t *testing.T) {
	t.Parallel()
	bugtest.ExpectFailure(t, "Thaw1", `the second life's write is neither shown nor listed`, func(t *testing.T) {
		sim.Run(t, sim.Config{Members: 4}, func(c *sim.Cluster) {
			a, left, right, late := c.Members[0], c.Members[1], c.Members[2], c.Members[3]
			twoHalves(c, [2]life{{"first", 0, 100}, {"second", 0, 20}}, [2][]*sim.Member{{left}, {right}})
			log := left.Node().Replica().Log()
			cursor := log.From(log.Head() + 1)
			left.Put(wagon, "over the first", left.Get(wagon).Context)
			entries, err := cursor.Next()
			c.Must(err)
			_, err = late.Node().Replica().Deliver(c.T.Context(), [][]byte{entries[0].Batch})
			c.Must(err)
			c.Net.Mend(late, right)
			c.Net.Mend(a, right)
			a.Start()
			c.Rounds(2 * sim.ConvergeRounds)
			for _, m := range c.Members {
				m.Backup() // which flushes, so that the salvage takes no record from a log
			}
			c.Heal()
			c.Rounds(sim.ConvergeRounds)
			listed := c.Salvage(left, a, right, late).Values(wagon)
			check(c, slices.Contains(append(listed, left.Values(wagon)...), "second"), "the second life's write is neither shown nor listed")
		})
	})
}
