package stories

import (
	"testing"
	"time"

	"depotledger.example/depot/internal/bugtest"
	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/sim"
)

const wrongByYears = 5 * 365 * 24 * time.Hour

func TestADiskThatWasRefilledFromAMemberBeforeItsForcedRemovalConverges(t *testing.T) {
	t.Parallel()
	for name, s := range map[string]struct {
		skew                     time.Duration
		second, goesOn, restarts bool
	}{
		"alone": {}, "its clock is ahead": {skew: wrongByYears}, "its clock is behind": {skew: -wrongByYears},
		"it restarts": {restarts: true}, "beside a second, while the removed member goes on": {second: true, goesOn: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			sim.Run(t, sim.Config{Members: 4}, func(c *sim.Cluster) {
				a, b, gone, other := c.Members[0], c.Members[1], c.Members[2], c.Members[3]
				b.Put("early", "x", causal.Context{})
				settle(c)
				if c.Repartition(a, other); s.second {
					c.Repartition(a)
					other.Wipe()
					other.Start()
				}
				gone.Put(wagon, "before the removal", causal.Context{})
				b.Wipe()
				b.SetWallClock(s.skew)
				b.Start()
				c.Rounds(2 * sim.ConvergeRounds)
				c.Await("the removal", sim.ConvergeRounds, remove(c, a, gone, true))
				if s.goesOn {
					gone.Put("after the removal", "x", causal.Context{})
				} else {
					gone.PowerCut()
				}
				if c.Rounds(sim.ConvergeRounds); s.restarts {
					b.PowerCut()
					b.Start()
				}
				c.Heal()
				c.Converge(a, b, other)
				check(c, !has(b, "copied_removed_member"), "the refilled member stays apart")
				a.Want(wagon, "before the removal")
			})
		})
	}
}

// The member never knew of the removal, but a sound peer cannot tell that.
func TestADiskThatIsRestoredAfterAForcedRemovalPassesOnNothingWhateverItsClock(t *testing.T) {
	t.Parallel()
	const plausible = 30 * 365 * 24 * time.Hour // a simulation begins in 2000
	for name, skews := range map[string][2]time.Duration{
		"right": {plausible, plausible}, "behind": {plausible - time.Hour, plausible - time.Hour}, "reset, and then set": {0, plausible},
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

func TestADiskThatIsRefilledFromAMemberAfterItsForcedRemovalConverges(t *testing.T) {
	t.Parallel()
	bugtest.ExpectFailure(t, "Seed2b", `the refilled member stays apart`, func(t *testing.T) {
		sim.Run(t, sim.Config{Members: 3}, func(c *sim.Cluster) {
			a, b, gone := abc(c)
			b.Put("early", "x", causal.Context{})
			settle(c)
			isolate(c, a)
			gone.Put(wagon, "before the removal", causal.Context{})
			c.Await("the removal", sim.ConvergeRounds, remove(c, a, gone, true))
			b.Wipe()
			b.Start()
			c.Rounds(2 * sim.ConvergeRounds)
			gone.PowerCut()
			c.Heal()
			c.Rounds(5 * sim.ConvergeRounds)
			check(c, !has(b, "copied_removed_member"), "the refilled member stays apart")
			c.Converge(a, b)
		})
	})
}
