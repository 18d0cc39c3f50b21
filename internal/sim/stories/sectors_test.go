package stories

import (
	"testing"
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/sim"
)

// The log has long since dropped the edits that came after the damage.
func TestASectorThatRecoversLateEndsItsHole(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 2, LogLimit: tinyLog}, func(c *sim.Cluster) {
		a, b := c.Members[0], c.Members[1]
		settle(c)
		c.Partition(a)
		fill(a, 0, stocked)
		a.ShedOwnEdits()
		end := failSectors(c, a)
		c.Heal()
		for i := range 60 {
			fill(b, stocked+50*i, 50)
			c.Rounds(1)
		}
		c.Partition(a)
		check(c, !sound(a) && a.Clock().CoversAll(b.Clock()), "the story needs a hole, and later edits")
		end()
		c.Rounds(5)
		check(c, sound(a), "%d keys are still refused", len(refusedKeys(c, a)))
	})
}

// Enough has been written for a compaction at rest.
func TestASectorThatRecoversEndsItsHoleThoughItsMemberHasComeToRest(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 1}, func(c *sim.Cluster) {
		a := c.Members[0]
		stock(c)
		fill(a, stocked, stocked)
		c.Await("them to be stable", 3, func() bool { return a.Watermark().CoversAll(a.Clock()) })
		end := failSectors(c, a)
		c.Rounds(10)
		end()
		c.Await("the holes to end", 3, func() bool { return sound(a) })
		check(c, len(a.Items()) == 2*stocked, "%d records are left", len(a.Items()))
	})
}

func TestARetiredOriginThatCannotBeReadIsNotTakenForLostEdits(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 2}, func(c *sim.Cluster) {
		a, b := c.Members[0], c.Members[1]
		b.Options.KeepChanges = time.Hour // so that b goes on naming the origin
		restart(c, b)
		retire(c, a, a)
		c.Partition(a)
		a.Backup() // which flushes
		restart(c, a)
		turnReadOnly(c, a) // so it is not opened again
		end := a.Disk.FailReads(sim.EveryRead)
		c.Heal()
		c.Rounds(10)
		check(c, a.Node().Ready(), "it takes its disk for an old one")
		end()
	})
}

// The only peer in reach has the other life's edit under the dot of the version in the hole.
func TestASectorThatRecoversBesideAForkEndsItsHole(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3, LogLimit: tinyLog}, func(c *sim.Cluster) {
		a, b, other := abc(c)
		a.Put("common", "x", causal.Context{})
		settle(c)
		snapshot := a.Snapshot()
		isolate(c, other)
		a.Put(wagon, "before", causal.Context{})
		c.Converge(a, b)
		b.Backup() // which flushes
		table := tableWith(c, b, []byte("before"))
		fill(a, 0, 1000) // so that it leaves the log
		c.Converge(a, b)
		isolate(c, b)
		a.Revert(snapshot)
		a.Put(wagon, "after", causal.Context{})
		c.Net.Mend(a, other)
		c.Rounds(sim.ConvergeRounds)
		c.Converge(a, other)

		end := b.Disk.FailReads(func(path string, at int64) bool { return path == table.Path && at == 0 })
		scrub(c, b)
		c.Net.Mend(b, other)
		c.Rounds(sim.ConvergeRounds)
		check(c, !sound(b), "it has been repaired from the other life")
		c.Partition(b)
		end()
		for range 2 {
			c.Rounds(5)
			item, _, err := b.Node().Replica().Get(c.T.Context(), wagon)
			check(c, err == nil && len(item.Siblings) == 1 && string(item.Siblings[0].Value) == "before", "it has %v: %v", item.Siblings, err)
			restart(c, b)
		}
	})
}

// Each has edits that the other can get only by a state delta. The damaged member takes one, and sends none.
func TestASectorThatRecoversAfterAStateDeltaIsJoinedWithTheSendersCopy(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 2, LogLimit: tinyLog}, func(c *sim.Cluster) {
		a, b := c.Members[0], c.Members[1]
		b.Put(wagon, "x", causal.Context{})
		settle(c)
		c.Partition(a)
		fill(a, 0, stocked)
		a.ShedOwnEdits()
		end := failSectors(c, a)
		fill(b, stocked, stocked)
		for i := 0; i < stocked; i += 10 { // some of which are in the hole
			b.Put(key(i)+"+", "x", causal.Context{})
		}
		b.ShedOwnEdits()
		c.Heal()
		c.Await("the other's edits to come", 2*sim.ConvergeRounds, func() bool { return a.Clock().CoversAll(b.Clock()) })
		awaitNoGoodCopy(c, a, b)
		check(c, a.Status().Repair.StateDeltas > 0, "the story needs a state delta on the hole")
		end()
		c.Await("the holes to end", 3, every(c.Members, sound))
		wantRepaired(c, 2*stocked+stocked/10+1)
	})
}

// Only a table that can be read shows that another's sector is bad, and not the whole disk.
func TestAMemberStartsThoughEachOfItsFewSmallTablesHasABadSector(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 2}, func(c *sim.Cluster) {
		a := c.Members[0]
		a.Put(wagon, "x", causal.Context{})
		settle(c)
		a.Backup() // which flushes
		c.Must(a.Stop())
		failBothEndsOfEveryTable(a)
		c.Must(a.TryStart())
		wantRepaired(c, 1)
	})
}
