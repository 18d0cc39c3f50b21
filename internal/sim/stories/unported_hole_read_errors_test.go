//go:build unported

package stories

import (
	"testing"

	"depotledger.example/depot/internal/bugtest"
	"depotledger.example/depot/internal/sim"
	"depotledger.example/depot/internal/storage/store"
)

func TestASectorThatRecoversLateEndsItsHole(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 2}, func(c *sim.Cluster) {
		a := c.Members[0]
		c.Partition(a) // so that the edits stay in the log
		fill(a, 0, stocked)
		a.Backup() // which flushes
		table := storeFiles(a)[0]
		end := a.Disk.FailReads(func(path string, at int64) bool { return path == table.Path && at > table.Size/3 && at < table.Size/2 })
		scrub(c, a)
		c.Must(a.Node().Replica().Damage().ReplayLog()) // as it does after 60 rounds without a good copy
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
		c.Must(a.Node().Replica().Damage().ReplayLog()) // which surveys the hole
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
		holding, err := b.Node().Replica().Damage().BeginRepair(c.T.Context(), store.Range{From: "x", To: "y"}, false) // so b goes on naming the origin
		c.Must(err)
		defer holding.End()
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

// The rename could not read the version, so it would come back under a dot that now stands for another.
func TestASectorThatRecoversAfterARenameBringsBackNoVersionUnderItsOldDot(t *testing.T) {
	t.Parallel()
	recoverASectorAfterARename(t, func(c *sim.Cluster, b *sim.Member) {
		for range 2 {
			c.Rounds(5)
			item, _, _ := b.Node().Replica().Get(c.T.Context(), wagon)
			for _, v := range item.Siblings {
				check(c, b.Clock().Covers(v.Dot), "%q has come back as %v, which is another version's dot", v.Value, v.Dot)
			}
			restart(c, b)
		}
	})
}

func TestASectorThatRecoversAfterARenameEndsItsHole(t *testing.T) {
	t.Parallel()
	bugtest.ExpectFailure(t, "Disks4", "keys are still refused", func(t *testing.T) {
		recoverASectorAfterARename(t, func(c *sim.Cluster, b *sim.Member) {
			c.Rounds(5)
			check(c, sound(b), "some keys are still refused: %q", b.Node().Damaged())
		})
	})
}

// The other member takes the hole, and sends it back with edits of its own. Neither log has what the other lacks.
func TestASectorThatRecoversAfterItsHoleHasSpreadEndsItEverywhere(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 2, LogLimit: tinyLog}, func(c *sim.Cluster) {
		a, b := c.Members[0], c.Members[1]
		b.Put(wagon, "x", nil)
		settle(c)
		c.Partition(a)
		fill(a, 0, stocked)
		end := failSectors(c, a)
		c.Heal()
		c.Await("the edits to leave", sim.ConvergeRounds, func() bool { return c.Level() })
		c.Partition(a)
		fill(b, stocked, stocked)
		c.Heal()
		c.Await("the others to come", 2*sim.ConvergeRounds, func() bool { return c.Level() })
		check(c, !sound(a) && !sound(b) && a.Status().Repair.StateDeltas > 0, "the story needs a state delta on the hole")
		end()
		c.Await("the holes to end", 2*sim.ConvergeRounds, every(c.Members, sound))
		wantRepaired(c, 2*stocked+1)
	})
}

// Only a table that can be read shows that another's sector is bad, and not the whole disk.
func TestAMemberStartsThoughEachOfItsFewSmallTablesHasABadSector(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 2}, func(c *sim.Cluster) {
		a := c.Members[0]
		a.Put(wagon, "x", nil)
		settle(c)
		a.Backup() // which flushes
		c.Must(a.Stop())
		failBothEndsOfEveryTable(a)
		c.Must(a.TryStart())
		wantRepaired(c, 1)
	})
}

func TestASectorThatRecoversAfterTheRetiredOriginsWereRebuiltEndsItsHole(t *testing.T) {
	t.Parallel()
	recoverASectorAfterARebuilding(t, true)
}
