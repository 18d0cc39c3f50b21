package stories

import (
	"testing"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/sim"
)

// The edits are made far apart, and each reaches a at once. Only b can tell that it may have missed one.
func TestABusyMemberCountsTheConflictOfADepotThatWroteWhileItWasBehind(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3}, func(c *sim.Cluster) {
		a, b := c.Members[0], c.Members[1]
		written := 0
		busy := func() {
			for range 10 {
				written++
				a.Put(key(written), "v", causal.Context{})
			}
			c.Rounds(1)
		}
		c.Converge()
		c.Partition(b)
		for round := range 30 {
			if busy(); round == 10 {
				a.Put("wagon", "brakes", causal.Context{})
			}
		}
		b.Put("wagon", "wheels", causal.Context{})
		for c.Heal(); len(a.Values("wagon")) < 2; {
			busy()
		}
		busy()
		busy()
		check(c, a.Status().Conflicts == 1, "it counts %d conflicts", a.Status().Conflicts)
	})
}
