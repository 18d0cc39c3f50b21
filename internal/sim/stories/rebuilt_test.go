package stories

import (
	"testing"
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/sim"
)

func TestABackupThatHoldsAPeersLostEditDoesNotStopThatPeer(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 2}, func(c *sim.Cluster) {
		a, b := c.Members[0], c.Members[1]
		a.Put("spread", "x", causal.Context{})
		c.Converge()
		isolate(c, a)
		a.Put(wagon, "only in the backup", causal.Context{})
		backup := a.Backup()
		a.Wipe()
		c.Heal()
		a.Start()
		c.Converge()
		b.Restore(backup)
		b.Start()
		c.Await("both to have it", sim.ConvergeRounds, func() bool {
			check(c, a.Node().Ready(), "the sound member has stopped")
			return c.Level()
		})
		a.Want(wagon, "only in the backup")
	})
}

func TestARestoredMemberAlsoCallsTheAddressInItsIdentity(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 2}, func(c *sim.Cluster) {
		hidden, moved := c.Members[0], c.Members[1]
		settle(c)
		c.Must(moved.Node().SetAddress(c.T.Context(), moved.Name, "old.example:7401"))
		backup := moved.Backup()
		c.Must(moved.Node().SetAddress(c.T.Context(), moved.Name, moved.Address))
		c.Net.SetUncallable(hidden, true)
		hidden.Restore(backup)
		hidden.Start()
		c.Converge()
	})
}

func TestAnOldImageWaitsForAnAnswerThatIsArrivingSlowly(t *testing.T) {
	t.Parallel()
	for _, rate := range []int{600, 500} {
		sim.Run(t, sim.Config{Members: 2}, func(c *sim.Cluster) {
			a, b := c.Members[0], c.Members[1]
			seen := a.Put(wagon, "deleted", causal.Context{})
			c.Converge()
			c.Must(a.Stop())
			image := a.Disk.Image()
			a.Start()
			a.Delete(wagon, seen)
			c.Converge()
			a.RollBack(image)
			c.Net.Shape(a, b, sim.Delay, rate)
			a.Start()
			a.Node().AwaitGreeting()
			check(c, !a.Node().Ready(), "at %d bytes a second it answers from the old image", rate)
		})
	}
}

func TestARemovedMembersCallsDoNotProlongARestartsWait(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3}, func(c *sim.Cluster) {
		a, silent, removed := abc(c)
		settle(c)
		c.Await("the removal", sim.ConvergeRounds, remove(c, a, removed, false))
		c.Converge(a, silent)
		c.Net.SetMute(silent, true)
		for down := range 10 {
			waited := restartBesideSilence(c, a, silent, down)
			// A call that is under way after five rounds may be a slow one, until the next look.
			check(c, a.Node().Ready() && waited <= 7*c.Config.Round+4*sim.Delay, "after %d rounds down it answered in %v", down, waited)
		}
	})
}

func TestALoneFounderThatWasInstalledFromACopyTrims(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 1}, func(c *sim.Cluster) {
		a := c.Members[0]
		installCopy(c, a)
		a.Start()
		c.Converge()
		a.Delete(wagon, a.Put(wagon, "x", causal.Context{}))
		settle(c)

		a.Restore(a.Backup())
		a.Start()
		override(c, a)
		c.Rounds(2)
		check(c, has(a, "trimming_waits"), "after a restore it trims nothing, and does not say so")
	})
}

// If a waiting disk passed on nothing until it had heard from all, these two would wait for each other for ever.
func TestTwoRestoredDisksThatEachHoldAnOnlyCopyFillEachOther(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3}, func(c *sim.Cluster) {
		restored := c.Members[:2]
		c.Converge()
		for _, m := range restored {
			isolate(c, m)
			m.Put(wagon, m.Name, causal.Context{})
			m.Restore(m.Backup())
			m.Start()
		}
		c.Heal()
		c.Converge()
		c.Members[2].Want(wagon, "a", "b")
	})
}

// restartBesideSilence stops a member for some rounds, and returns how long its start waits for a neighbour that says nothing.
func restartBesideSilence(c *sim.Cluster, a, silent *sim.Member, down int) time.Duration {
	c.Must(a.Stop())
	c.Rounds(down)
	c.Net.Mend(a, silent)
	began := time.Now()
	a.Start()
	c.Sleep(5 * sim.Delay / 2) // its own call is taken, and the neighbour's brings nothing
	c.Net.Cut(a, silent)
	a.Node().AwaitGreeting()
	return time.Since(began)
}

func TestARemovedMembersSlowCallsDoNotProlongARestartsWait(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3}, func(c *sim.Cluster) {
		a, silent, removed := abc(c)
		settle(c)
		c.Await("the removal", sim.ConvergeRounds, remove(c, a, removed, false))
		c.Converge(a, silent)
		c.Net.SetMute(silent, true)
		c.Net.Shape(a, removed, sim.Delay, 500)
		var longest time.Duration
		for down := range 10 {
			longest = max(longest, restartBesideSilence(c, a, silent, down))
		}
		check(c, longest <= 7*c.Config.Round+4*sim.Delay, "the longest wait was %d rounds", longest/c.Config.Round)
	})
}
