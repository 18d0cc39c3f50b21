package stories

import (
	"testing"
	"time"

	"depotledger.example/depot/internal/bugtest"
	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/sim"
)

// refillAndRemove has b copy a member that a, across a cut, then removes by force. It leaves the network healed.
func refillAndRemove(c *sim.Cluster, then func(a, b *sim.Member)) (a, b *sim.Member) {
	a, b, gone := abc(c)
	b.Put("early", "x", causal.Context{})
	settle(c)
	isolate(c, a)
	gone.Put(wagon, "before the removal", causal.Context{})
	b.Wipe()
	b.Start()
	c.Rounds(2 * sim.ConvergeRounds)
	gone.PowerCut()
	c.Await("the removal", sim.ConvergeRounds, remove(c, a, gone, true))
	then(a, b)
	c.Heal()
	c.Rounds(5 * sim.ConvergeRounds)
	return a, b
}

func TestADiskThatWasRefilledFromAMemberBeforeItsForcedRemovalConverges(t *testing.T) {
	t.Parallel()
	for name, then := range map[string]func(a, b *sim.Member){
		"at once":               func(_, _ *sim.Member) {},
		"whatever its clock is": func(_, b *sim.Member) { b.SetWallClock(-time.Hour) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			sim.Run(t, sim.Config{Members: 3}, func(c *sim.Cluster) {
				a, b := refillAndRemove(c, then)
				check(c, !has(b, "copied_removed_member"), "the refilled member stays apart")
				c.Converge(a, b)
				a.Want(wagon, "before the removal")
			})
		})
	}
}

func TestADiskThatWasRefilledBeforeAForcedRemovalConvergesThoughItsRemoverRestarts(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3}, func(c *sim.Cluster) {
		a, b := refillAndRemove(c, func(a, _ *sim.Member) { restart(c, a) })
		check(c, !has(b, "copied_removed_member"), "the refilled member stays apart")
		c.Converge(a, b)
		a.Want(wagon, "before the removal")
	})
}

func TestARemoverWhoseTimeJumpedWhileItWasStoppedVouchesForNoAge(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3}, func(c *sim.Cluster) {
		a, b := refillAndRemove(c, func(a, _ *sim.Member) {
			c.Must(a.Stop())
			a.SuspendUnseen(time.Hour)
			a.Start()
		})
		check(c, has(b, "copied_removed_member"), "it has believed the remover")
		a.Want(wagon)
	})
}

func TestADiskThatWasRefilledBeforeAForcedRemovalConvergesThoughItsRemoverIsRebooted(t *testing.T) {
	t.Parallel()
	bugtest.ExpectFailure(t, "Seed2b", `the refilled member stays apart`, func(t *testing.T) {
		sim.Run(t, sim.Config{Members: 3}, func(c *sim.Cluster) {
			_, b := refillAndRemove(c, func(a, _ *sim.Member) { c.Rounds(2); a.PowerCut(); a.Start() })
			check(c, !has(b, "copied_removed_member"), "the refilled member stays apart")
		})
	})
}

// A monotonic clock may stand still while its machine is suspended, and would then make the removal seem younger.
func TestARemoverWhoseTimeHasJumpedVouchesForNoAge(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3}, func(c *sim.Cluster) {
		a, b := refillAndRemove(c, func(a, _ *sim.Member) { a.Suspend(time.Hour) })
		check(c, has(b, "copied_removed_member"), "it has believed the remover")
		a.Want(wagon)
	})
}

func TestADiskThatIsRefilledAfterAForcedRemovalPassesOnNothingOfTheThief(t *testing.T) {
	t.Parallel()
	refillFromAThief(t, false)
}

func TestARemoverThatHasRestartedLetsInNothingOfTheThief(t *testing.T) {
	t.Parallel()
	refillFromAThief(t, true)
}

func refillFromAThief(t *testing.T, restarts bool) {
	sim.Run(t, sim.Config{Members: 3}, func(c *sim.Cluster) {
		a, b, thief := abc(c)
		thief.Put(wagon, "hot axle box", causal.Context{})
		settle(c)
		isolate(c, a)
		c.Await("the removal", sim.ConvergeRounds, remove(c, a, thief, true))
		b.Wipe()
		thief.Delete(wagon, thief.Get(wagon).Context)
		b.Start()
		c.Rounds(2 * sim.ConvergeRounds)
		if restarts {
			restart(c, a)
		}
		c.Heal()
		c.Rounds(5 * sim.ConvergeRounds)
		a.Want(wagon, "hot axle box")
	})
}

// The member never knew of the removal, but a sound peer cannot tell that.
func TestADiskThatIsRestoredAfterAForcedRemovalPassesOnNothingWhateverItsClock(t *testing.T) {
	t.Parallel()
	const plausible = 30 * 365 * 24 * time.Hour // a simulation begins in 2000
	for name, skews := range map[string][2]time.Duration{
		"right": {plausible, plausible}, "behind": {plausible - time.Hour, plausible - time.Hour}, "reset, and then set": {0, plausible},
		"behind, and then set": {plausible - time.Hour, plausible},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			sim.Run(t, sim.Config{Members: 3}, func(c *sim.Cluster) {
				a, b, thief := abc(c)
				b.SetWallClock(plausible)
				thief.Put(wagon, "hot axle box", causal.Context{})
				settle(c)
				backup := a.Backup()
				a.PowerCut()
				isolate(c, b)
				c.Await("the removal", sim.ConvergeRounds, remove(c, b, thief, true))
				thief.Delete(wagon, thief.Get(wagon).Context)
				a.Restore(backup)
				a.SetWallClock(skews[0])
				a.Start()
				c.Rounds(sim.ConvergeRounds)
				a.SetWallClock(skews[1])
				c.Heal()
				c.Rounds(5 * sim.ConvergeRounds)
				b.Want(wagon, "hot axle box")
				check(c, has(a, "copied_removed_member"), "it does not say why it stays apart")
			})
		})
	}
}
