package stories

import (
	"strings"
	"testing"

	"depotledger.example/depot/internal/sim"
)

// These stories are about R16 too: what an old or empty disk waits for, and how it is noticed.

// saysOfItsWait reports whether a member's condition stale_disk has some text.
func saysOfItsWait(m *sim.Member, text string) bool {
	for _, condition := range m.Status().Conditions {
		if condition.Code == "stale_disk" {
			return strings.Contains(condition.Consequence+condition.Action, text)
		}
	}
	return false
}

// loseAllButOneCopy has a member overwrite a value that only one other hears of, and then refills it while that one is cut off.
func loseAllButOneCopy(c *sim.Cluster, m, holder *sim.Member) {
	seen := m.Put(wagon, "fit", nil)
	settle(c)
	c.Partition(m, holder)
	m.Put(wagon, "cracked wheel", seen)
	c.Converge(m, holder)
	m.Wipe()
	c.Heal()
	c.Partition(holder)
	m.Start()
}

func TestARefilledDiskWaitsForTheOneMemberThatHoldsItsWrite(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 5}, func(c *sim.Cluster) {
		a, holder, _ := abc(c)
		loseAllButOneCopy(c, a, holder)
		staysSilent(c, sim.ConvergeRounds, a)
		check(c, saysOfItsWait(a, "yet to hear from b, and is level with all the rest"), "it says %v", a.Status().Conditions)
		c.Heal()
		c.Await("it to be ready", sim.ConvergeRounds, a.Node().Ready)
		a.Want(wagon, "cracked wheel")
	})
}

func TestTheWaitForAMemberEndsWhenThatExpiresOrIsRemoved(t *testing.T) {
	t.Parallel()
	for name, giveUp := range map[string]func(c *sim.Cluster, m, at *sim.Member){
		"expires":    func(c *sim.Cluster, m, at *sim.Member) { expire(c, m, at) },
		"is removed": func(c *sim.Cluster, m, at *sim.Member) { remove(c, at, m, true)() },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			sim.Run(t, sim.Config{Members: 3, Retention: shortRetention}, func(c *sim.Cluster) {
				a, holder, whole := abc(c)
				loseAllButOneCopy(c, a, holder)
				staysSilent(c, 10, a)
				giveUp(c, holder, whole)
				c.Await("it to be ready", sim.ConvergeRounds, a.Node().Ready)
			})
		})
	}
}

// The only whole member is the furthest behind.
func TestARestoredDiskWaitsForWhatAnotherWaitingMemberHolds(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3, RepairRate: 16 << 10}, func(c *sim.Cluster) {
		a, moved, behind := abc(c)
		seen := moved.Put(wagon, "deleted", nil)
		settle(c)
		backup := a.Backup()
		c.Partition(behind)
		fill(moved, 0, 2000)
		moved.Delete(wagon, seen)
		c.Converge(a, moved)
		a.Want(wagon)

		a.Restore(backup)
		moved.RollBack(moved.Disk.Image().Copied())
		c.Net.Mend(a, behind)
		moved.Start()
		a.Start()
		c.Await("it to say whom it is behind", 10, func() bool { return saysOfItsWait(a, "yet to catch up with b") })
		c.Await("it to be ready", 100, a.Node().Ready)
		a.Want(wagon)
		c.Await("all to be level", 100, func() bool { return c.Level() })
	})
}

// The member has returned since, and the only other that knows has restarted, and so has no report of it to pass on.
func TestAnOldDiskWaitsForAMemberThatItRemembersAsExpired(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3, Retention: shortRetention}, func(c *sim.Cluster) {
		a, holder, other := abc(c)
		c.Partition(holder)
		expire(c, holder, a, other)
		c.Rounds(2)
		old := a.Disk.Image()
		c.Heal()
		c.Await("the expiry to be lifted", sim.ConvergeRounds, nobodyIsExpired(c))
		c.Rounds(2)
		c.Partition(other)
		a.Put(wagon, "on two disks", nil)
		c.Converge(a, holder)

		a.RollBack(old.Copied())
		c.Heal()
		c.Partition(holder)
		restart(c, other)
		a.Start()
		staysSilent(c, sim.ConvergeRounds, a)
		c.Heal()
		c.Await("it to be ready", sim.ConvergeRounds, a.Node().Ready)
		a.Want(wagon, "on two disks")
	})
}

// They are both from before the third member joined.
func TestDisksThatAreAllOldSayThatOneMustBeToldToAnswer(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 2}, func(c *sim.Cluster) {
		a, b := c.Members[0], c.Members[1]
		backup := a.Backup()
		joiner := c.Join(a)
		c.Converge()
		c.Partition(joiner)
		for _, m := range []*sim.Member{a, b} {
			m.Restore(backup)
		}
		a.Start()
		b.Start()
		staysSilent(c, 10, a, b)
		check(c, saysOfItsWait(a, "start one of them once with --accept-stale-data"), "it says %v", a.Status().Conditions)
		c.Heal()
		c.Converge()
	})
}
