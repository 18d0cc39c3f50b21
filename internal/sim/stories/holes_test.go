package stories

import (
	"fmt"
	"testing"
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/roster"
	"depotledger.example/depot/internal/sim"
)

// staySound waits for something, and demands that some members refuse no key meanwhile.
func staySound(c *sim.Cluster, members []*sim.Member, what string, done func() bool) {
	c.T.Helper()
	for began := time.Now(); !done(); c.Sleep(10 * time.Millisecond) {
		check(c, time.Since(began) < sim.ConvergeRounds*c.Config.Round, "waited too long for %s:\n%s", what, c)
		for _, m := range members {
			check(c, sound(m), "%s, whose disk is sound, refuses %q", m, m.Node().Damaged())
		}
	}
}

// damageAHub has a hub take the edits of two depots behind NAT, and damages it before it has passed them on.
func damageAHub(c *sim.Cluster, percents ...int64) {
	hub, east, west := abc(c)
	behindNAT(c, east, west)
	settle(c)
	c.Partition(east)
	c.Partition(west)
	c.Rounds(5)
	for i := 0; i < 2500; i += 10 { // so that every block has the records of both
		fill(east, i, 5)
		fill(west, i+5, 5)
	}
	for i := 0; i < 2500; i += 10 { // and removals that only the other's version meets
		west.Delete(key(i), east.Get(key(i)).Context)
	}
	for _, m := range []*sim.Member{east, west} { // each link comes back for a moment
		m.Disk.SetCapacity(m.Disk.Used()) // so that it takes nothing in
		c.Rounds(1)
		c.Net.Mend(hub, m)
		for began := time.Now(); !hub.Clock().CoversAll(m.Clock()); c.Sleep(time.Millisecond) {
			check(c, time.Since(began) < 20*c.Config.Round, "the hub has not taken the edits of %s", m)
		}
		c.Partition(m)
		c.Rounds(4)
		m.Disk.Mend()
	}
	restart(c, hub) // which flushes
	c.Rounds(2)
	rotAt(hub, percents...)
	scrub(c, hub)
	check(c, !sound(hub) && !east.Clock().CoversAll(hub.Clock()) && !west.Clock().CoversAll(hub.Clock()), "the story needs damage, and no one good copy")
}

func TestARemovedMemberIsNotToldByADamagedOneThatItsDiskMayGo(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 2}, func(c *sim.Cluster) {
		staying, leaving := c.Members[0], c.Members[1]
		stock(c)
		remove(c, staying, leaving, false)()
		c.Await("it to drain", 10, func() bool { _, drained := staying.Node().Replica().Roster().Drained(leaving.ID); return drained })
		c.Partition(leaving)
		c.Await("the removal", 5, remove(c, staying, leaving, false))
		rotAt(staying, 50)
		scrub(c, staying)
		c.Heal()
		for range 30 {
			c.Rounds(1)
			check(c, !handedOver(leaving), "it has the only good copy of %q, and says that its disk may go", staying.Node().Damaged())
		}
	})
}

func TestAHubIsRepairedFromTheDepotsWhoseEditsOnlyItHasTogether(t *testing.T) {
	t.Parallel()
	for _, percents := range [][]int64{{50}, {10, 50, 90}} {
		sim.Run(t, sim.Config{Members: 3, LogLimit: tinyLog, Memory: tinyMemory, Retention: shortRetention}, func(c *sim.Cluster) {
			hub, east, west := abc(c)
			damageAHub(c, percents...)
			c.Heal()
			east.Put(wagon, "pad replaced", causal.Context{})
			staySound(c, c.Members[1:], "the edits to cross", func() bool { return sound(hub) && c.Level() })
			wantRepaired(c, 2250+1)
			check(c, fullResyncs(east)+fullResyncs(west) == 0, "a depot has expired")
		})
	}
}

func TestAHubIsRepairedThoughOneDepotComesBackLongAfterTheOther(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3, LogLimit: tinyLog, Memory: tinyMemory}, func(c *sim.Cluster) {
		hub, east, west := abc(c)
		damageAHub(c, 50)
		c.Net.Mend(hub, west)
		awaitNoGoodCopy(c, hub, west)
		west.Put(wagon, "pad replaced", causal.Context{})
		c.Rounds(10)
		c.Heal()
		c.Await("the damage to be repaired", sim.ConvergeRounds, func() bool { return c.Level() && every(c.Members, sound)() })
		wantRepaired(c, 2250+1)
		east.Want(wagon, "pad replaced")
	})
}

// The hub covers east's edits, and has not got those in the hole.
func TestEditsInAHoleCountAsNoCopy(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3, LogLimit: tinyLog, Memory: tinyMemory}, func(c *sim.Cluster) {
		hub, east, west := abc(c)
		damageAHub(c, 50)
		c.Net.Mend(hub, west)
		awaitNoGoodCopy(c, hub, west)
		c.Rounds(2)
		c.Net.Shape(hub, east, c.Config.Round/10, 0) // so that reports come well before a repair can end
		c.Heal()
		for began := time.Now(); east.Status().UnsentEdits > 0; c.Sleep(10 * time.Millisecond) {
			check(c, time.Since(began) < sim.ConvergeRounds*c.Config.Round, "its edits never count as held")
		}
		check(c, sound(hub), "it has the only good copy of some edits, and counts none as unsent")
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
		written := a.Put(wagon, value, causal.Context{})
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

// East has the only good copy of its edits. It comes back to a gap that no log has, and a hub that has been refilled without them.
func TestAGoodCopyThatComesBackLateIsNotSpoilt(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3, LogLimit: tinyLog, Memory: tinyMemory}, func(c *sim.Cluster) {
		hub, east, west := abc(c)
		damageAHub(c, 50)
		c.Net.Mend(hub, west)
		awaitNoGoodCopy(c, hub, west)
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

// awaitNoGoodCopy waits for a member to give up on its damage, which another must not take from it.
func awaitNoGoodCopy(c *sim.Cluster, damaged, other *sim.Member) {
	c.T.Helper()
	staySound(c, []*sim.Member{other}, "it to say that there is no good copy", func() bool { return has(damaged, "no_good_copy") })
}

// takeTheHubsHole has west take the edits of a damaged hub, while east is away with the only good copy of its own.
func takeTheHubsHole(c *sim.Cluster) {
	hub, _, west := abc(c)
	damageAHub(c, 50)
	c.Net.Mend(hub, west)
	awaitNoGoodCopy(c, hub, west)
	c.Await("the hub's sound edits to leave", sim.ConvergeRounds, func() bool { return west.Clock().CoversAll(hub.Clock()) })
	check(c, !sound(west), "it answers for keys whose edits it lacks")
}

// West's earlier edits to those keys are only in the tables that it has set aside, and no log has its later edits.
func TestAHoleThatHasSpreadEndsByItselfWhenAGoodCopyComesBack(t *testing.T) {
	t.Parallel()
	for _, wiped := range []bool{false, true} {
		sim.Run(t, sim.Config{Members: 3, LogLimit: tinyLog, Memory: tinyMemory}, func(c *sim.Cluster) {
			hub, _, west := abc(c)
			takeTheHubsHole(c)
			for i := range 10 {
				fill(west, stocked+100*i, 100)
				c.Rounds(3)
			}
			west.PowerCut()
			west.Start()
			if wiped {
				hub.Wipe()
				hub.Start()
			}
			c.Rounds(40)
			c.Heal()
			c.Await("the damage to be repaired", 2*sim.ConvergeRounds, func() bool { return c.Level() && every(c.Members, sound)() })
			wantRepaired(c, 2250+1000)
		})
	}
}

// loseTheFirstBlocks makes the roster's and the dictionaries' records unreadable at some members.
func loseTheFirstBlocks(c *sim.Cluster, members ...*sim.Member) {
	for _, m := range members {
		c.Partition(m)
		restart(c, m)
		c.Rounds(2)
		flipText(c, m, []byte("revoked/")) // a dictionary may begin a block of its own
		flipText(c, m, []byte("~dictionary/"))
		scrub(c, m)
		damaged := m.Node().Damaged()
		check(c, !sound(m) && damaged[0].From < roster.Prefix+"~" && damaged[0].To > roster.Prefix+"~dictionary0", "the damage is at %q", damaged)
	}
}

func TestAStateDeltaBringsTheRosterAndTheDictionariesThatAreInItsSendersHole(t *testing.T) {
	t.Parallel()
	sim.Run(t, learning(sim.Config{Members: 3, LogLimit: tinyLog}), func(c *sim.Cluster) {
		a, b, late := abc(c)
		isolate(c, late)
		c.Must(a.Node().Revoke(c.T.Context(), "stolen"))
		teach(c, a, 1)
		a.Put(wagon, prose(1, 1), causal.Context{})
		fill(a, 0, stocked)
		c.Converge(a, b)
		c.Rounds(10)
		loseTheFirstBlocks(c, a, b)
		c.Heal()
		c.Await("the sound edits to arrive", 2*sim.ConvergeRounds, func() bool { return c.Level() })
		check(c, !sound(late) && late.Node().Revoked("stolen"), "it has no hole, or takes the revoked token")
		late.Want(wagon, prose(1, 1))

		c.Must(a.Node().Revoke(c.T.Context(), "stolen later"))
		c.Rounds(5)
		edits := a.Clock().Total()
		for _, m := range c.Members {
			check(c, m.Node().Revoked("stolen later"), "%s misses a revocation that has come into its hole", m)
			m.PowerCut()
			m.Start()
			check(c, m.Node().Revoked("stolen") && m.Node().Revoked("stolen later"), "%s has forgotten a revocation", m)
		}
		c.Rounds(30)
		check(c, a.Clock().Total() < edits+20, "an idle cluster has made %d edits", a.Clock().Total()-edits)
	})
}

// Each has edits that only a state delta can carry, so its copies are ahead of the others for as long as it withholds that.
func TestDamagedMembersThatMeetOneByOneExchangeTheirSoundEdits(t *testing.T) {
	t.Parallel()
	const pairs = 4
	sim.Run(t, sim.Config{Members: 2 * pairs, LogLimit: tinyLog}, func(c *sim.Cluster) {
		damaged, partners := c.Members[:pairs], c.Members[pairs:]
		damaged[0].Put(wagon, "common", causal.Context{})
		forgetLogs(c)
		for i, m := range damaged {
			isolate(c, m, partners[i])
			fill(m, i*stocked, stocked)
			c.Converge(m, partners[i])
			c.Rounds(10)
			c.Partition(m)
			restart(c, m)
			rotRecord(c, m, key(i*stocked+100))
			scrub(c, m)
		}
		for meeting := 1; meeting < pairs; meeting++ {
			for i, m := range damaged {
				c.Net.Mend(m, damaged[i^meeting])
			}
			c.Rounds(5)
		}
		c.Await("the sound edits to spread", pairs*sim.ConvergeRounds, func() bool { return c.Level(damaged...) })
		c.Heal()
		c.Await("the damage to be repaired", pairs*sim.ConvergeRounds, func() bool { return c.Level() && every(c.Members, sound)() })
		wantRepaired(c, 1+pairs*stocked)
	})
}

// The damaged block is older than the gap, and no edit of the gap is in its range.
func TestASoundMemberRefusesNoKeyWhoseCopyIsCurrent(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3, LogLimit: tinyLog}, func(c *sim.Cluster) {
		damaged, partner, late := abc(c)
		fill(damaged, 0, stocked)
		forgetLogs(c, c.Members...)
		isolate(c, late)
		fill(damaged, stocked, stocked)
		c.Converge(damaged, partner)
		c.Rounds(10)
		c.Partition(partner)
		restart(c, damaged)
		rotRecord(c, damaged, key(100))
		scrub(c, damaged)
		c.Net.Mend(damaged, late)
		c.Await("the sound edits to arrive", 2*sim.ConvergeRounds, func() bool { return c.Level(damaged, late) })
		refused := refusedKeys(c, late)
		c.Heal()
		c.Await("the repair", sim.ConvergeRounds, every(c.Members, sound))
		wantRepaired(c, 2*stocked)
		check(c, len(refused) == 0, "it refuses %d keys that it had right", len(refused))
	})
}

// The gap changes one of two damaged blocks. A copy from before the gap may repair only the other.
func TestACopyFromBeforeAGapRepairsOnlyTheBlocksThatTheGapLeftAlone(t *testing.T) {
	t.Parallel()
	const changed, unchanged = 100, 2000
	for name, change := range map[string]func(*sim.Member, int, int){"overwritten": fill, "deleted": erase} {
		for _, compacted := range []bool{false, true} {
			t.Run(fmt.Sprint(name, ", compacted=", compacted), func(t *testing.T) {
				t.Parallel()
				sim.Run(t, sim.Config{Members: 3, LogLimit: tinyLog}, func(c *sim.Cluster) {
					damaged, partner, late := abc(c)
					compact := func() {
						if compacted {
							c.Must(damaged.Node().Replica().Store().Compact(c.T.Context()))
						}
						restart(c, damaged)
					}
					fill(damaged, 0, stocked)
					forgetLogs(c, c.Members...)
					isolate(c, late)
					change(damaged, changed, 1)
					fill(damaged, stocked, stocked)
					c.Converge(damaged, partner)
					c.Rounds(10)
					c.Partition(partner)
					compact()
					for _, i := range []int{changed, unchanged} {
						rotBlocks(c, damaged, func(from, to []byte) bool { // but not the gap's own block, which spans both keys
							return "r" <= string(from) && string(from) <= "r"+key(i) && "r"+key(i) < string(to) && string(to) < "r"+key(stocked)
						})
					}
					scrub(c, damaged)
					compact() // the damaged tables then leave the tree
					c.Net.Mend(damaged, late)
					c.Await("the sound edits to arrive", 2*sim.ConvergeRounds, func() bool { return c.Level(damaged, late) })
					for _, m := range []*sim.Member{damaged, late} {
						holes := m.Node().Damaged()
						check(c, inRanges(holes, key(changed)) && !inRanges(holes, key(unchanged)), "%s refuses %q", m, holes)
					}
					c.Heal()
					c.Await("the repair", sim.ConvergeRounds, every(c.Members, sound))
					c.Converge()
				})
			})
		}
	}
}
