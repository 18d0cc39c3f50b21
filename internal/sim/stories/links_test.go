package stories

import (
	"slices"
	"testing"
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/node"
	"depotledger.example/depot/internal/sim"
)

// These stories are about members that cannot be called, and senders that are hung or slow.

// behindNAT restarts members as ones that can only call out.
func behindNAT(c *sim.Cluster, members ...*sim.Member) {
	for _, m := range members {
		c.Must(m.Stop())
		c.Net.SetUncallable(m, true)
	}
	for _, m := range members {
		m.Start()
	}
}

func TestADepotThatCannotBeCalledGivesAndGetsEveryKindOfRepair(t *testing.T) {
	t.Parallel()
	for name, config := range map[string]sim.Config{
		"backlogs":     {Members: 3, Memory: 64 << 20},
		"state deltas": {Members: 3, LogLimit: tinyLog, Memory: tinyMemory},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			sim.Run(t, config, func(c *sim.Cluster) {
				a, _, hidden := abc(c)
				behindNAT(c, hidden)
				c.Partition(hidden)
				fill(hidden, 0, 2500)
				fill(a, 5000, 2500)
				c.Rounds(10)
				check(c, hidden.Status().UnsentEdits == 2500, "it counts %d unsent edits", hidden.Status().UnsentEdits)
				c.Heal()
				c.Converge()
				c.Await("it to know that its edits have left", 3, func() bool { return hidden.Status().UnsentEdits == 0 })
			})
		})
	}
	t.Run("full resyncs", func(t *testing.T) {
		t.Parallel()
		sim.Run(t, sim.Config{Members: 2}, func(c *sim.Cluster) {
			behindNAT(c, c.Members[1])
			fill(c.Members[0], 0, 100)
			for _, m := range c.Members {
				settle(c)
				m.Wipe()
				m.Start()
				rounds := c.Converge()
				check(c, len(m.Items()) == 100 && rounds < 8, "%s took %v rounds", m, rounds)
			}
		})
	})
}

// Most of them can link to none of their neighbours.
func TestAClusterInWhichFewMembersCanBeCalledConverges(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 20, LogLimit: tinyLog, Memory: tinyMemory}, func(c *sim.Cluster) {
		hidden := c.Members[2:]
		behindNAT(c, hidden...)
		for i, m := range hidden {
			fill(m, 10*i, 10)
		}
		c.Converge()

		away := hidden[0]
		c.Partition(away)
		fill(away, 1000, 2500)
		c.Rounds(10)
		c.Heal()
		c.Await("its backlog to spread", 2*sim.ConvergeRounds, func() bool { return c.Level() }) // it must first find one of the two
		settle(c)
	})
}

// Its links work, but the others' disks are full.
func TestAMemberWhoseEditsAreNotLeavingSaysSoAndIsNotListedAsCurrent(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 2}, func(c *sim.Cluster) {
		a, full := c.Members[0], c.Members[1]
		current := func() bool {
			return slices.ContainsFunc(full.Node().Members(), func(m node.MemberStatus) bool { return m.ID == a.ID && m.State == "current" })
		}
		l := load{c: c}
		l.run("a healthy stretch", 31, func() bool {
			check(c, !has(a, "edits_not_leaving"), "it complains under an ordinary load")
			return len(l.taken) > 240
		})
		settle(c)
		full.Disk.SetCapacity(full.Disk.Used())
		_ = fillUntilRefused(c, full)
		c.Rounds(3)
		fill(a, 100_000, 50)
		c.Await("it to say so", 20, func() bool { return has(a, "edits_not_leaving") && !current() })
		check(c, a.Status().UnsentEdits == 50, "it counts %d unsent edits", a.Status().UnsentEdits)

		full.Disk.Mend()
		c.Await("the trouble to end", sim.ConvergeRounds, func() bool { return !has(a, "edits_not_leaving") && current() })
	})
}

// returnByOneLink brings a member back from an outage by one link, and by the others ten rounds
// later. It returns the rounds that the member then takes to be level.
func returnByOneLink(c *sim.Cluster, away, first, healthy *sim.Member) float64 {
	c.Net.Mend(away, first)
	c.Rounds(10)
	c.Heal()
	healthy.Put(wagon, "after the heal", causal.Context{})
	return c.Await("it to be level", 100, func() bool { return c.Level(away, healthy) })
}

// The sender's flush never ends, and it pings meanwhile.
func TestAHungSenderIsLeftForAnother(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 5, LogLimit: tinyLog, Memory: tinyMemory}, func(c *sim.Cluster) {
		away, hung, healthy := abc(c)
		settle(c)
		c.Partition(away)
		fill(healthy, 0, 1000)
		c.Converge(c.Members[1:]...)
		healthy.Put("last", "x", causal.Context{})
		c.Rounds(3)
		defer hung.Disk.HangSyncs(".sst")()
		rounds := returnByOneLink(c, away, hung, healthy)
		check(c, rounds <= sim.ConvergeRounds, "it was frozen for %v rounds", rounds)
	})
}

func TestASlowSenderIsLeftForAnother(t *testing.T) {
	t.Parallel()
	for name, logLimit := range map[string]int64{"of a state delta": tinyLog, "of a replay": 64 << 20} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			sim.Run(t, sim.Config{Members: 4, LogLimit: logLimit, Memory: 16 << 20}, func(c *sim.Cluster) {
				away, slow, healthy := abc(c)
				settle(c)
				c.Partition(away)
				fill(healthy, 0, 10_000)
				c.Converge(c.Members[1:]...)
				for _, m := range c.Members[1:] { // so that no log in memory has the gap
					restart(c, m)
				}
				c.Rounds(5)
				c.Net.Shape(away, slow, 20*time.Millisecond, 16_000)
				rounds := returnByOneLink(c, away, slow, healthy)
				check(c, rounds <= sim.ConvergeRounds, "it was frozen for %v rounds", rounds)
			})
		})
	}
}

func TestADepotWhoseEveryLinkIsSlowStillFinishesItsTransfer(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 4}, func(c *sim.Cluster) {
		emptied := c.Members[0]
		fill(c.Members[1], 0, 10_000) // 2 MB, or 130 rounds
		settle(c)
		emptied.Wipe()
		for _, m := range c.Members[1:] {
			c.Net.Shape(emptied, m, 20*time.Millisecond, 16_000)
		}
		emptied.Start()
		c.Await("it to be ready", 200, emptied.Node().Ready)
	})
}

// There are more depots than the hub's neighbours and its usual bridges together.
func TestEveryDepotThatCanReachOnlyTheHubGetsALink(t *testing.T) {
	t.Parallel()
	for name, star := range map[string]struct {
		members int
		hidden  func(all []*sim.Member) []*sim.Member
	}{
		"the depots call": {36, func(all []*sim.Member) []*sim.Member { return all[1:] }},
		"the hub calls":   {20, func(all []*sim.Member) []*sim.Member { return all[:1] }},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			sim.Run(t, sim.Config{Members: star.members, Memory: tinyMemory}, func(c *sim.Cluster) {
				depots := c.Members[1:]
				for i, m := range depots {
					for _, other := range depots[:i] {
						c.Net.Cut(m, other)
					}
				}
				behindNAT(c, star.hidden(c.Members)...)
				for i, m := range depots {
					c.Await("it to take writes", 5, func() bool { _, err := tryWrite(c, m, key(i)); return err == nil })
				}
				c.Await("every write to spread", 2*sim.ConvergeRounds, func() bool { return c.Level() })
				c.Rounds(70) // when spare bridges are closed
				for i, m := range depots {
					m.Put(key(i), "later", causal.Context{})
				}
				c.Converge()
			})
		})
	}
}

// Only the hub can call. It closes each bridge when that is old, to see whether there is another way by now.
func TestABridgeThatIsClosedForItsAgeIsMadeAgainAtOnceIfItWasNeeded(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 20, Memory: tinyMemory}, func(c *sim.Cluster) {
		hub, depots := c.Members[0], c.Members[1:]
		for i, m := range depots {
			for _, other := range depots[:i] {
				c.Net.Cut(m, other)
			}
		}
		behindNAT(c, hub)
		c.Await("its links", 2*sim.ConvergeRounds, func() bool { return hub.Status().Neighbours == len(depots) })
		away := map[*sim.Member]int{}
		for range 150 {
			c.Rounds(1)
			for _, m := range depots {
				if away[m]++; m.Status().Neighbours > 0 {
					away[m] = 0
				}
				check(c, away[m] <= 3, "%s has had no link for %d rounds", m, away[m])
			}
		}
	})
}
