//go:build unported

package stories

import (
	"testing"
	"time"

	"depotledger.example/depot/internal/sim"
)

// The loss brings back a value whose overwrite only an old disk has. Its unsent write then reaches one member
// by a state delta, from a backup of it, and the other from its log.
func TestMembersAgreeOnAnOldDisksWriteToAValueThatALossBroughtBack(t *testing.T) {
	t.Parallel()
	sendAnOldDisksWriteBothWays(t, false)
}

func TestMembersAgreeOnTheWriteOfAnOldDiskThatHasHeardOfALoss(t *testing.T) {
	t.Parallel()
	sendAnOldDisksWriteBothWays(t, true)
}

func TestAHubIsRepairedFromTheDepotsWhoseEditsOnlyItHasTogether(t *testing.T) {
	t.Parallel()
	for _, percents := range [][]int64{{50}, {10, 50, 90}} {
		sim.Run(t, sim.Config{Members: 3, LogLimit: tinyLog, Memory: tinyMemory, Retention: shortRetention}, func(c *sim.Cluster) {
			hub, east, west := abc(c)
			damageAHub(c, percents...)
			c.Heal()
			east.Put(wagon, "pad replaced", nil)
			staySound(c, c.Members[1:], "the edits to cross", func() bool { return sound(hub) && c.Level() })
			wantRepaired(c, 2250+1)
			check(c, fullResyncs(east)+fullResyncs(west) == 0, "a depot has expired")
		})
	}
}

func TestAHubIsRepairedThoughOneDepotTookItsHoleWhileTheOtherWasAway(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3, LogLimit: tinyLog, Memory: tinyMemory}, func(c *sim.Cluster) {
		hub, east, west := abc(c)
		damageAHub(c, 50)
		c.Net.Mend(hub, west)
		c.Await("the edits to go on with the hole", sim.ConvergeRounds, func() bool { return c.Level(hub, west) })
		check(c, !sound(west), "it has not taken the hole")
		west.Put(wagon, "pad replaced", nil)
		c.Rounds(10)
		c.Heal()
		c.Await("the damage to be repaired", sim.ConvergeRounds, func() bool { return c.Level() && every(c.Members, sound)() })
		wantRepaired(c, 2250+1)
		east.Want(wagon, "pad replaced")
	})
}

// The hub and the other depot cover east's edits, and neither has those in the hole.
func TestEditsThatCameWithAHoleCountAsNoCopy(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3, LogLimit: tinyLog, Memory: tinyMemory}, func(c *sim.Cluster) {
		hub, east, west := abc(c)
		damageAHub(c, 50)
		c.Net.Mend(hub, west)
		c.Await("the edits to go on with the hole", sim.ConvergeRounds, func() bool { return c.Level(hub, west) })
		c.Rounds(2)
		c.Net.Shape(hub, east, c.Config.Round/10, 0) // so that reports come well before a repair can end
		c.Heal()
		for began := time.Now(); east.Status().UnsentEdits > 0; c.Sleep(10 * time.Millisecond) {
			check(c, time.Since(began) < sim.ConvergeRounds*c.Config.Round, "its edits never count as held")
		}
		check(c, sound(hub) || sound(west), "it has the only good copy of some edits, and counts none as unsent")
	})
}

func TestADamagedDiskNoLongerCountsAsACopyOfWhatASecondDamageTakes(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 2}, func(c *sim.Cluster) {
		a, b := c.Members[0], c.Members[1]
		stock(c)
		loseEverywhere(c)
		c.Rounds(2)
		const value = "0q8Zk3vLx7Rw1TbYh5Ne9Jm2Ug6Cd4Fa"
		written := a.Put(wagon, value, nil)
		check(c, awaitCopies(a, written, 2, c.Config.Round) == 2, "a later write is not said to be on the peer's disk")
		for _, m := range c.Members {
			c.Must(m.Node().Replica().Damage().Save(c.T.Context()))
			flipText(c, m, []byte(value))
		}
		scrub(c, a, b)
		c.Rounds(5)
		check(c, awaitCopies(a, written, 2, 5*c.Config.Round) == 1, "a write in the peer's second hole is said to be on its disk")
	})
}

// East has the only good copy of its edits. It comes back to a gap that no log has, and a hub that can backdate nothing.
func TestAGoodCopyThatComesBackLateEndsAHoleThatHasSpread(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3, LogLimit: tinyLog, Memory: tinyMemory}, func(c *sim.Cluster) {
		hub, east, west := abc(c)
		damageAHub(c, 50)
		c.Net.Mend(hub, west)
		c.Await("the edits to go on with the hole", sim.ConvergeRounds, func() bool { return c.Level(hub, west) })
		fill(west, stocked, stocked)
		c.Rounds(10)
		hub.Wipe()
		hub.Start()
		c.Rounds(40)
		c.Heal()
		c.Rounds(3 * sim.ConvergeRounds)
		check(c, sound(east), "%s, which had a good copy, refuses %q", east, east.Node().Damaged())
		wantRepaired(c, 2250+stocked)
	})
}
