//go:build unported

package stories

import (
	"testing"

	"depotledger.example/depot/internal/sim"
)

// Each of two logs has writes that follow one which is lost for good.
func TestWritesThatCanNeverBePutBackKeepNobodyWaiting(t *testing.T) {
	t.Parallel()
	for name, inShadows := range map[string]bool{"on the disks": false, "in shadows": true} {
		t.Run(name, func(t *testing.T) {
			sim.Run(t, sim.Config{Members: 4, Memory: unflushed}, func(c *sim.Cluster) {
				a, holders := c.Members[0], c.Members[1:3]
				settle(c)
				isolate(c, c.Members[3])
				lost := noise()
				a.Put("lost", string(lost), nil)
				c.Converge(c.Members[:3]...)
				c.Rounds(2)
				a.Put(wagon, "x", nil)
				c.Converge(c.Members[:3]...)
				a.Wipe()
				for _, m := range holders {
					m.PowerCut()
				}
				c.Heal()
				for _, m := range holders {
					flipEntryWith(c, m, lost[:32])
					m.Disk.SetReadOnly(inShadows)
					m.Start()
				}
				a.Start()
				c.Await("it to be ready", sim.ConvergeRounds, a.Node().Ready)
				a.Want(wagon)
				c.Await("the holders to be ready", sim.ConvergeRounds, every(holders, func(m *sim.Member) bool { return inShadows || m.Node().Ready() }))
			})
		})
	}
}

func TestARefilledDiskWaitsForAWriteInTheLogOfADiskThatTakesNoWrites(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3}, func(c *sim.Cluster) {
		a, holder, _ := abc(c)
		loseTheAuthorsCopy(c, a, holder, func() {})
		damageStore(c, holder)
		holder.Disk.SetReadOnly(true)
		a.Start()
		holder.Start()
		staysSilent(c, sim.ConvergeRounds, a)
		mendDisk(c, holder, readOnly)
		neverHides(c, a, sim.ConvergeRounds)
	})
}

// The write is the holder's own, and comes back only as a copy (R12). The refilled member had shown it.
func TestARefilledDiskWaitsForTheCopyOfAWriteThatItHadShown(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3, Memory: unflushed}, func(c *sim.Cluster) {
		a, holder, _ := abc(c)
		seen, lost := a.Put(wagon, "fit", nil), noise()
		settle(c)
		isolate(c, a, holder)
		holder.Put("lost", string(lost), nil)
		holder.Put(wagon, "cracked wheel", seen)
		c.Converge(a, holder)
		a.Wipe()
		holder.PowerCut()
		flipEntryWith(c, holder, lost[:32])
		c.Heal()
		holder.Start()
		a.Start()
		neverHides(c, a, 2*sim.ConvergeRounds)
	})
}
