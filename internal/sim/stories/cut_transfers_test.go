package stories

import (
	"fmt"
	"testing"
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/sim"
)

func TestAStateDeltaFromAnExpiredMemberResumesThoughAnOriginWasRetiredMeanwhile(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3, Retention: shortRetention, LogLimit: tinyLog, Memory: tinyMemory, RepairRate: 32 << 10}, func(c *sim.Cluster) {
		a, b, away := abc(c)
		first := a.Put("first", "x", causal.Context{}).Mark.Dot.Origin
		deleteBehindTheirBacks(c, away)
		fill(away, 0, 5000)
		for i := 0; a.Node().Replica().Clock()[first] > 0; i++ {
			check(c, i < 20, "the origin has not left the clock")
			restart(c, a)
			fill(a, 5000+i, 1)
			c.Rounds(10)
		}
		b.PowerCut()
		c.Heal()
		c.Await("part of the state delta", 5*sim.ConvergeRounds, func() bool {
			up := a.Status().CatchUp
			return up != nil && up.Kind == "state_delta" && up.Done > up.Total/3
		})
		c.Net.Reset(a, away)
		c.Await("the rest", 5*sim.ConvergeRounds, func() bool { return a.Status().Repair.StateDeltas > 0 })
		check(c, a.Status().Repair.Resumes > 0, "it began again")
	})
}

func TestShortCutsOfItsOwnLineCostAMemberBehindNATNoneOfItsResync(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3}, func(c *sim.Cluster) {
		a, b, hidden := abc(c)
		fill(a, 0, 20_000)
		settle(c)
		c.Net.SetUncallable(hidden, true)
		c.Net.ShareDownlink(hidden, []*sim.Member{a, b}, 16<<10)
		hidden.Wipe()
		hidden.Start()
		for cut := 5 * c.Config.Round; cut < 10*c.Config.Round; cut += c.Config.Round / 4 {
			c.Rounds(8)
			c.Partition(hidden)
			c.Sleep(cut)
			c.Heal()
		}
		c.Rounds(8)
		check(c, hidden.Status().CatchUp != nil && !c.Said("gave up a state delta"), "it began again, or ended too soon")
	})
}

func TestAResyncBehindNATGoesOnThoughAnotherLinkReturnsBeforeItsSenders(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3}, func(c *sim.Cluster) {
		a, b, hidden := abc(c)
		fill(a, 0, 20_000)
		settle(c)
		c.Net.SetUncallable(hidden, true)
		c.Net.ShareDownlink(hidden, []*sim.Member{a, b}, 16<<10)
		hidden.Wipe()
		hidden.Start()
		for cut := 5 * c.Config.Round; cut < 8*c.Config.Round; cut += c.Config.Round / 2 {
			c.Rounds(8)
			other := a
			if hidden.Status().CatchUp.Peer == a.Name {
				other = b
			}
			c.Partition(hidden)
			c.Sleep(cut)
			c.Net.Mend(hidden, other)
			c.Rounds(2) // TCP may be that much later in trying the sender's connections again
			c.Heal()
			c.Rounds(4)
		}
		c.Rounds(8)
		check(c, hidden.Status().CatchUp != nil && !c.Said("gave up a state delta"), "it began again, or ended too soon")
	})
}

// A cut takes some rounds to notice, and a call may fail sooner than that.
func TestAResyncIsNotGivenUpAsItsOwnLineIsCutAgain(t *testing.T) {
	t.Parallel()
	for _, s := range [][2]int{{12, 14}, {13, 14}, {14, 14}, {12, 4}, {13, 4}, {14, 4}, {12, 5}, {13, 5}, {14, 5}, {12, 6}, {13, 6}, {14, 6}} {
		halfRounds, cutHalfRounds := s[0], s[1]
		t.Run(fmt.Sprint(s), func(t *testing.T) {
			t.Parallel()
			sim.Run(t, sim.Config{Members: 3}, func(c *sim.Cluster) {
				a, b, hidden := abc(c)
				fill(a, 0, 3000)
				settle(c)
				c.Net.SetUncallable(hidden, true)
				c.Net.ShareDownlink(hidden, []*sim.Member{a, b}, 16<<10)
				hidden.Wipe()
				hidden.Start()
				c.Rounds(8)
				other := a
				if hidden.Status().CatchUp.Peer == a.Name {
					other = b
				}
				c.Partition(hidden)
				c.Rounds(7)
				c.Net.Mend(hidden, other)
				c.Sleep(time.Duration(halfRounds) * c.Config.Round / 2)
				c.Partition(hidden)
				check(c, !c.Said("gave up a state delta"), "it gave up before the second cut")
				c.Sleep(time.Duration(cutHalfRounds) * c.Config.Round / 2)
				c.Heal()
				c.Rounds(8)
				check(c, !c.Said("gave up a state delta"), "it began again")
			})
		})
	}
}
