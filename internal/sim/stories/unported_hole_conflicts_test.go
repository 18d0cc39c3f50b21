//go:build unported

package stories

import (
	"testing"

	"depotledger.example/depot/internal/replica"
	"depotledger.example/depot/internal/sim"
)

// The index is the first to meet the damage, and cannot read those records until they have been repaired.
func TestConflictsInADamagedRangeAreCountedOnceItIsRepaired(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 2, Memory: 64 << 20}, func(c *sim.Cluster) {
		a, b := c.Members[0], c.Members[1]
		stock(c)
		rotAt(a, 50)
		var ops []replica.Op
		for i := range stocked {
			if ops = append(ops, replica.Op{Key: key(i), Value: []byte("another")}); len(ops) == 500 || i == stocked-1 {
				b.Write(ops...)
				ops = nil
			}
		}
		c.Await("the damage to be found and repaired", 10, func() bool { return a.Status().Damage.RepairedParts > 0 && sound(a) })
		c.Await("the index to be exact", 5, func() bool { return a.Status().ConflictsLagSeconds == 0 })
		check(c, a.Status().Conflicts == stocked, "it counts %d of %d conflicts", a.Status().Conflicts, stocked)
	})
}
