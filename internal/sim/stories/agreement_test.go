package stories

import (
	"fmt"
	"testing"
	"time"

	"depotledger.example/depot/internal/bugtest"
	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/sim"
)

// These stories hold members to the bound of 20 rounds where a setting or a fault makes that hard.

func TestNoLingerBreaksTheBound(t *testing.T) {
	t.Parallel()
	for _, linger := range []time.Duration{time.Second, 10 * time.Second, time.Hour} {
		t.Run(fmt.Sprint(linger), func(t *testing.T) {
			sim.Run(t, sim.Config{Members: 4}, func(c *sim.Cluster) {
				for _, m := range c.Members {
					c.Must(m.Stop())
					m.Options.Linger = linger
					m.Start()
				}
				for i, m := range c.Members { // a chain
					for _, far := range c.Members[:max(0, i-1)] {
						c.Net.Cut(m, far)
					}
				}
				c.Rounds(sim.ConvergeRounds)
				for i := range 30 {
					c.Members[0].Put(key(i), "x", causal.Context{})
					c.Rounds(1)
					check(c, c.Members[1].Status().Neighbours == 2, "a link has ended while it lingered")
				}
				c.Converge()
			})
		})
	}
}

func TestABacklogLeavesPastADeepProxyWithRoundsOfASecond(t *testing.T) {
	t.Parallel()
	bugtest.ExpectFailure(t, "Transfers14", `the photo to spread`, func(t *testing.T) {
		sendBacklog(t, time.Second, true, 768)
	})
}

func TestMembersAgreeWithinTheBoundAfterACutOfAVeryLongLine(t *testing.T) {
	t.Parallel()
	bugtest.ExpectFailure(t, "Transfers21b", `them to converge`, func(t *testing.T) {
		cutALongLine(t, 2000*time.Millisecond, 0)
	})
}

func TestAMemberDoesNotExpireWhileItsStateDeltaMakesProgress(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3, LogLimit: tinyLog, Memory: tinyMemory, Retention: 20 * time.Second, RepairRate: 4 << 10}, func(c *sim.Cluster) {
		a, b, away := abc(c)
		settle(c)
		c.Partition(away)
		fill(a, 0, 2000)
		c.Heal()
		c.Await("the state deltas to end", 1000, func() bool { return c.Level() })
		c.Rounds(200)
		check(c, b.Status().FullResyncs+away.Status().FullResyncs == 0, "it has needed a full resync too")
	})
}

// The asker has more edits in all than the snapshot has, and still lacks those.
func TestAStateDeltaResumesAfterACutThoughItsAskerHasManyEditsOfItsOwn(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 2, LogLimit: tinyLog, RepairRate: 32 << 10}, func(c *sim.Cluster) {
		asker, sender := c.Members[0], c.Members[1]
		settle(c)
		c.Partition(asker)
		c.Net.Reset(asker, sender)
		fill(sender, 0, 4000)
		fill(asker, 4000, 5000)
		c.Rounds(10)
		c.Heal()
		c.Await("part of the state delta", sim.ConvergeRounds, func() bool {
			up := asker.Status().CatchUp
			return up != nil && up.Kind == "state_delta" && 3*up.Done > up.Total
		})
		c.Partition(asker)
		c.Rounds(100)
		c.Heal()
		c.Await("both state deltas", 3*sim.ConvergeRounds, func() bool { return c.Level() })
		check(c, asker.Status().Repair.Resumes > 0 && !c.Said("gave up a state delta"), "it began again")
	})
}
