package stories

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"depotledger.example/depot/internal/document"
	"depotledger.example/depot/internal/replica"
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

// Two members have only each other, and lose the same block once their edits have left both logs.
func TestAHoleHoldsBackOnlyTheKeysInIt(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3, LogLimit: tinyLog, SpareUnsent: true}, func(c *sim.Cluster) {
		a, b, away := abc(c)
		settle(c)
		c.Partition(away)
		fill(a, 0, stocked)
		c.Converge(a, b)
		c.Rounds(5)
		value := a.Get(key(100)).Siblings[0].Value
		for _, m := range []*sim.Member{a, b} {
			flipText(c, m, value[:32])
		}
		scrub(c, a, b)
		a.Put(wagon, "made since", nil)
		c.Heal()
		c.Await("the edits to leave", sim.ConvergeRounds, func() bool { return c.Level() })
		away.Want(wagon, "made since")
		refused := refusedKeys(c, away)
		check(c, slices.Contains(refused, key(100)) && len(refused) < 100, "it refuses %d keys", len(refused))
		away.Put("from the third", "x", nil)
		c.Await("its edit to spread", 2, func() bool { return c.Level() })

		_, err := away.Node().AcceptLoss(c.T.Context())
		c.Must(err)
		c.Await("the others to copy the result", sim.ConvergeRounds, every(c.Members, sound))
		c.Converge()
		check(c, len(a.Items()) >= stocked+2-len(refused), "only %d records are left", len(a.Items()))
	})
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

func TestAHubIsRepairedFromTheDepotsWhoseEditsOnlyItHasTogether(t *testing.T) {
	t.Parallel()
	for _, percents := range [][]int64{{50}, {10, 50, 90}} {
		sim.Run(t, sim.Config{Members: 3, LogLimit: tinyLog, Memory: tinyMemory, SpareUnsent: true, Retention: shortRetention}, func(c *sim.Cluster) {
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
	sim.Run(t, sim.Config{Members: 3, LogLimit: tinyLog, Memory: tinyMemory, SpareUnsent: true}, func(c *sim.Cluster) {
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

// It has a hole over the lost keys until it has copied the result, which it can do only once the others have its edits.
func TestABackupFromBeforeAnAcceptedLossSendsItsEditsAndNoHole(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3}, func(c *sim.Cluster) {
		a, b, _ := abc(c)
		stock(c)
		c.Partition(a)
		a.Put(wagon, "cracked wheel", nil)
		a.Put(key(stocked/2), "among the lost keys", a.Get(key(stocked/2)).Context)
		a.Delete(key(stocked/2+1), a.Get(key(stocked/2+1)).Context)
		backup := a.Backup()
		a.Wipe()
		c.Heal()
		a.Start()
		settle(c)
		c.Rounds(10)
		loseEverywhere(c)
		_, err := b.Node().AcceptLoss(c.T.Context())
		c.Must(err)
		c.Await("the others to copy the result", sim.ConvergeRounds, every(c.Members, sound))

		a.Restore(backup)
		a.Start()
		staySound(c, c.Members[1:], "its edits to leave", func() bool { return sound(a) && c.Level() })
		c.Converge()
		b.Want(wagon, "cracked wheel")
		b.Want(key(stocked/2), "among the lost keys")
		b.Want(key(stocked/2 + 1))
	})
}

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

func sendAnOldDisksWriteBothWays(t *testing.T, heard bool) {
	sim.Run(t, sim.Config{Members: 3, LogLimit: tinyLog}, func(c *sim.Cluster) {
		old, replayed, transferred := abc(c)
		replayed.Put(wagon, "old", nil)
		stock(c)
		replayed.Put(wagon, "=spoilt=", replayed.Get(wagon).Context)
		fill(replayed, stocked, stocked/6) // more than the logs keep
		settle(c)
		c.Partition(old)
		old.Put(wagon, "unsent", old.Get(wagon).Context)
		backup, image := old.Backup(), old.Disk.Image()
		old.Wipe()
		c.Heal()
		old.Start()
		settle(c)
		for _, m := range c.Members {
			m.Backup() // which flushes
			flipText(c, m, []byte("=spoilt="))
		}
		scrub(c, c.Members...)
		_, err := replayed.Node().AcceptLoss(c.T.Context())
		c.Must(err)
		c.Await("the others to copy the result", sim.ConvergeRounds, every(c.Members, sound))
		transferred.Want(wagon, "old")

		c.Partition(replayed)
		old.Restore(backup)
		if heard {
			transferred.Disk.SetCapacity(transferred.Disk.Used()) // so that it takes nothing in
			c.Rounds(2)
		}
		if old.Start(); heard {
			c.Await("it to hear of the loss", sim.ConvergeRounds, func() bool { return !sound(old) })
			c.Rounds(2)
			check(c, !slices.Contains(transferred.Values(wagon), "unsent"), "the story needs the write to leave later")
			transferred.Disk.Mend()
		}
		c.Await("the write to come by a state delta", sim.ConvergeRounds, func() bool { return slices.Contains(transferred.Values(wagon), "unsent") })
		old.RollBack(image)
		c.Partition(transferred)
		c.Net.Mend(old, replayed)
		old.Start()
		c.Await("the write to come from the log", sim.ConvergeRounds, func() bool { return slices.Contains(replayed.Values(wagon), "unsent") })
		replayed.Want(wagon, "old", "unsent")
		c.Heal()
		c.Await("all to be sound", sim.ConvergeRounds, every(c.Members, sound))
		settle(c)
		replayed.Want(wagon, "unsent")
		c.Await("the tombstone to go", sim.ConvergeRounds, every(c.Members, func(m *sim.Member) bool { return m.Status().Tombstones == 0 }))
	})
}

// An old block is lost on every disk. The third member was away for the removals, and catches up by way of the hole.
func TestAnAcceptedLossUndoesNoRemovalThatWasInNoDamagedBlock(t *testing.T) {
	t.Parallel()
	for _, prefix := range []string{"", document.Prefix} {
		sim.Run(t, sim.Config{Members: 3, LogLimit: tinyLog}, func(c *sim.Cluster) {
			a, b, away := abc(c)
			write := func(m *sim.Member, key string, n int) {
				m.Write(replica.Op{Key: prefix + key, Value: fmt.Appendf(nil, `{"n":%d}`, n), Context: m.Get(prefix + key).Context})
			}
			for i := range 300 {
				write(a, fmt.Sprintf("wagon/%03d=t%03d=", i, i), 0)
			}
			stock(c)
			deleted, replaced := "wagon/100=deleted", "wagon/100=replaced"
			write(a, deleted, 1)
			write(a, replaced, 1)
			c.Converge()
			c.Must(away.Stop())
			b.Delete(prefix+deleted, b.Get(prefix+deleted).Context)
			for n := 2; n <= 20; n++ {
				write(b, replaced, n)
			}
			fill(b, stocked, stocked/6) // more than the logs keep
			c.Converge(a, b)
			c.Rounds(3)
			for _, m := range c.Members {
				flipText(c, m, []byte("=t100="))
			}
			scrub(c, a, b)
			away.Start()
			scrub(c, away)
			c.Await("the edits to leave", sim.ConvergeRounds, func() bool { return c.Level() })
			c.Rounds(70) // in which the logs are applied again
			check(c, away.Status().Repair.StateDeltas > 0 && away.Node().Damaged()[0].Holds(prefix+replaced), "the story needs a state delta with a hole")

			_, err := away.Node().AcceptLoss(c.T.Context())
			c.Must(err)
			c.Await("the others to copy the result", sim.ConvergeRounds, every(c.Members, sound))
			c.Converge()
			check(c, !a.Get(prefix+deleted).Exists(), "the deleted record is back")
			check(c, a.Get(prefix+replaced).Exists() && !a.Get(prefix+replaced).Conflicted(), "a replaced value is back, or the last is lost")
		})
	}
}

// A member that is behind reaches only a damaged one, whose good copy comes back in reach two rounds later.
func TestAnAcceptanceLeavesNoMemberReadierToTakeHoles(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3, LogLimit: tinyLog, Memory: tinyMemory, SpareUnsent: true}, func(c *sim.Cluster) {
		a, b, behind := abc(c)
		stock(c)
		loseEverywhere(c)
		_, err := b.Node().AcceptLoss(c.T.Context())
		c.Must(err)
		c.Await("the others to copy the result", sim.ConvergeRounds, every(c.Members, sound))
		c.Partition(behind)
		fill(b, stocked, stocked)
		c.Converge(a, b)
		c.Partition(b)
		c.Rounds(5)
		flipText(c, a, a.Get(key(stocked + 100)).Siblings[0].Value[:32])
		scrub(c, a)
		c.Net.Mend(a, behind)
		staySound(c, c.Members[1:], "it to be refused", func() bool { return behind.EverRefusedForHoles() })
		refused := time.Now()
		staySound(c, c.Members[1:], "two rounds", func() bool { return time.Since(refused) > 2*c.Config.Round })
		check(c, !sound(a), "the story needs damage")
		c.Heal()
		staySound(c, c.Members[1:], "the edits to come", func() bool { return sound(a) && c.Level() })
	})
}

// The hub and the other depot cover east's edits, and neither has those in the hole.
func TestEditsThatCameWithAHoleCountAsNoCopy(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3, LogLimit: tinyLog, Memory: tinyMemory, SpareUnsent: true}, func(c *sim.Cluster) {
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

func TestADamagedDiskCountsAsACopyOnlyOfWhatItCannotHaveLost(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 2}, func(c *sim.Cluster) {
		a, b := c.Members[0], c.Members[1]
		old := a.Put(key(stocked/2)+"+", "in the hole", nil)
		stock(c)
		check(c, awaitCopies(a, old, 2, c.Config.Round) == 2 && awaitCopies(a, a.Put("early", "x", nil), 2, c.Config.Round) == 2, "a sound disk does not count")
		loseEverywhere(c)
		c.Rounds(2)
		check(c, awaitCopies(a, old, 2, 5*c.Config.Round) == 1, "a write in the peer's hole is said to be on its disk")
		check(c, awaitCopies(a, a.Put(wagon, "x", nil), 2, c.Config.Round/3) == 2, "a later write is not said to be")
		check(c, awaitCopies(a, old, 2, 5*c.Config.Round) == 1, "the answer about a later write counts for the one in the hole")
		c.Rounds(sim.ConvergeRounds)
		check(c, !has(a, "edits_not_leaving"), "it says that its edits do not leave")

		_, err := b.Node().AcceptLoss(c.T.Context())
		c.Must(err)
		c.Await("its edits to count as held", sim.ConvergeRounds, func() bool { return sound(a) && a.Status().UnsentEdits == 0 })
	})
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

// East has the only good copy of its edits. It comes back to a gap that no log has, and a hub that can backdate nothing.
func TestAGoodCopyThatComesBackLateEndsAHoleThatHasSpread(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3, LogLimit: tinyLog, Memory: tinyMemory, SpareUnsent: true}, func(c *sim.Cluster) {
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
