//go:build unported

package stories

import (
	"testing"

	"depotledger.example/depot/internal/sim"
)

func TestALostIncrementIsNotTakenOffAStocktakeThatSawIt(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 1}, func(c *sim.Cluster) {
		a := c.Members[0]
		addFromAhead(c, a, 4)
		flushAroundPads(c, a, 2000)
		addFromAhead(c, a, 10)
		stocktake := a.Doc(padStock).Context
		loseTable(c, a, flushAroundPads(c, a, 200))
		a.WantDoc(padStock, `{"pads":4}`)
		addFromAhead(c, a, 30, 30, 40)
		idle(c)
		a.Patch(padStock, `{"pads":5000}`, stocktake)
		a.WantDoc(padStock, `{"pads":5100}`)
	})
}

func TestALossThatTookNoIncrementLeavesTheTotal(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 1}, func(c *sim.Cluster) {
		a := c.Members[0]
		addFromAhead(c, a, 1, 2, 4, 8)
		flushAroundPads(c, a, 2000)
		idle(c)
		table := flushAroundPads(c, a, 200)
		addFromAhead(c, a, 16, 32, 64, 128)
		idle(c)
		loseTable(c, a, table)
		a.WantDoc(padStock, `{"pads":255}`)
	})
}

func TestACounterThatIsMadeAfterALossCanBeSet(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 1}, func(c *sim.Cluster) {
		a := c.Members[0]
		flushAroundPads(c, a, 2000)
		loseTable(c, a, flushAroundPads(c, a, 200))
		addInRuns(c, a, 1, 1, 1, 1, 1)
		stocktake := a.Doc(padStock).Context
		idle(c)
		a.Patch(padStock, `{"pads":40}`, stocktake)
		a.WantDoc(padStock, `{"pads":40}`)
	})
}
