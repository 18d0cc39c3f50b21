//go:build unported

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

// Two members have only each other, and lose the same block once their edits have left both logs.
func TestAHoleHoldsBackOnlyTheKeysInIt(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3, LogLimit: tinyLog}, func(c *sim.Cluster) {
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
	sim.Run(t, sim.Config{Members: 3, LogLimit: tinyLog, Memory: tinyMemory}, func(c *sim.Cluster) {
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
