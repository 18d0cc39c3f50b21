package sim_test

import (
	"testing"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/sim"
)

func TestAWriteMadeWhileCutOffSurvivesAPowerCutAndSpreads(t *testing.T) {
	sim.Run(t, sim.Config{Members: 3}, func(c *sim.Cluster) {
		a, b := c.Member("a"), c.Member("b")
		c.Rounds(2)
		c.Partition(a)
		a.Put("wagon/7", "pad replaced", causal.Context{})
		c.Rounds(3)
		b.Want("wagon/7")
		a.PowerCut()
		a.Start()
		c.Heal()
		c.Converge()
		b.Want("wagon/7", "pad replaced")
	})
}

func TestAnEmptyDiskIsRefilled(t *testing.T) {
	sim.Run(t, sim.Config{Members: 2}, func(c *sim.Cluster) {
		a, b := c.Member("a"), c.Member("b")
		a.Put("wagon/7", "pad replaced", causal.Context{})
		c.Converge()
		b.Wipe()
		b.Start()
		joiner := c.Join(a)
		c.Converge()
		b.Want("wagon/7", "pad replaced")
		joiner.Want("wagon/7", "pad replaced")
	})
}
