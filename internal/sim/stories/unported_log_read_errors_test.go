//go:build unported

package stories

import (
	"testing"

	"depotledger.example/depot/internal/sim"
)

// It cannot write a table to compare them with.
func TestAWriteLeavesADiskThatTakesNoMoreThoughEachOfItsTablesHasABadSector(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string]func(*sim.Disk){
		"read-only": func(d *sim.Disk) { d.SetReadOnly(true) },
		"full":      func(d *sim.Disk) { d.SetCapacity(d.Used()) },
	} {
		t.Run(name, func(t *testing.T) {
			sim.Run(t, sim.Config{Members: 2}, func(c *sim.Cluster) {
				a, b := c.Members[0], c.Members[1]
				a.Put(wagon, "x", nil)
				settle(c)
				isolate(c, a)
				a.Put("unsent", "x", nil)
				a.Backup() // which flushes, so the trail of the peer's head is lost too
				c.Must(a.Stop())
				failBothEndsOfEveryTable(a)
				fault(a.Disk)
				c.Heal()
				c.Must(a.TryStart())
				c.Await("the write to leave", 3*sim.ConvergeRounds, func() bool { return len(b.Values("unsent")) > 0 })
				b.Want(wagon, "x")
			})
		})
	}
}
