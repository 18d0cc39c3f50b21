//go:build unported

package stories

import (
	"testing"

	"depotledger.example/depot/internal/sim"
)

// The holder has the second life, which is the branch that must be renamed, and a write of its own.
func TestAcknowledgedWritesLeaveAReadOnlyDiskThatHoldsABranchToBeRenamed(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3}, func(c *sim.Cluster) {
		a, b, holder := abc(c)
		a.Put("common", "x", nil)
		settle(c)
		snapshot := a.Snapshot()
		isolate(c, holder)
		a.Put("first life", "x", nil)
		c.Converge(a, b)
		isolate(c, b)
		a.Revert(snapshot)
		a.Put("second life", "x", nil)
		c.Net.Mend(a, holder)
		c.Rounds(sim.ConvergeRounds)
		isolate(c, holder)
		holder.Put(wagon, "x", nil)
		c.Must(holder.Stop())
		holder.Disk.SetReadOnly(true)
		holder.Start()
		c.Net.Mend(b, holder)
		c.Await("the write to leave", 3*sim.ConvergeRounds, func() bool { return len(b.Values(wagon)) > 0 })
	})
}
