//go:build unported

package stories

import (
	"testing"

	"depotledger.example/depot/internal/sim"
)

func TestAcknowledgedWritesLeaveADiskThatFailsItsWritesWhoseLogIsDamagedElsewhere(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 2}, func(c *sim.Cluster) {
		a, b := c.Members[0], c.Members[1]
		settle(c)
		c.Partition(a)
		strandTwo(c, a, func() {})
		a.Disk.FailWrites()
		a.Start()
		c.Heal()
		c.Await("the write to leave", sim.ConvergeRounds, func() bool { return len(b.Values("kept")) > 0 })
		mendDisk(c, a, readOnly)
		c.Converge()
		a.Want("kept", "x")
	})
}

func TestAcknowledgedWritesLeaveAReadOnlyDiskWhoseLogIsDamagedElsewhere(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 2}, func(c *sim.Cluster) {
		a, b := c.Members[0], c.Members[1]
		settle(c)
		c.Partition(a)
		a.Put(key(0), "x", nil)
		fill(a, 1, 100)
		a.PowerCut()
		damageLog(c, a)
		a.Disk.SetReadOnly(true)
		a.Start()
		c.Heal()
		c.Await("the write to leave", sim.ConvergeRounds, func() bool { return len(b.Values(key(0))) > 0 })
	})
}
