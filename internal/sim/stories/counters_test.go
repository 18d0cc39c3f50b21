package stories

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/document"
	"depotledger.example/depot/internal/replica"
	"depotledger.example/depot/internal/sim"
)

const padStock = "stock"

func addPads(m *sim.Member, amounts ...int) {
	for _, n := range amounts {
		m.Patch(padStock, fmt.Sprintf(`{"pads":{"$inc":%d}}`, n), causal.Context{})
	}
}

// crowd has each member that is up add 1 and then 2 to the pads.
func crowd(c *sim.Cluster) {
	for _, m := range c.Up() {
		addPads(m, 1, 2)
	}
}

// idle lets a minute pass in which the pads are read.
// Release 1.0 would fold them, and so forget what each series had added.
func idle(c *sim.Cluster) {
	for range 60 {
		c.Up()[0].Doc(padStock)
		c.Rounds(1)
	}
}

func restartAndAwait(c *sim.Cluster, m *sim.Member) {
	restart(c, m)
	c.Await("it to answer", 10, m.Node().Ready)
}

func TestStocktakesThatWereReadLongAgoReplaceOnlyWhatTheySaw(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 4}, func(c *sim.Cluster) {
		a, b, d := abc(c)
		var read []causal.Context
		for i, m := range c.Members {
			addPads(m, 1<<i, 16<<i)
			c.Converge()
			read = append(read, m.Doc(padStock).Context)
		}
		addPads(a, 1000)
		before, _ := a.Doc(padStock).Tag()
		idle(c)
		after, _ := a.Doc(padStock).Tag()
		check(c, before == after, "its tag has changed with no write")
		c.Partition(b)
		a.Patch(padStock, `{"pads":5000}`, read[1])
		a.WantDoc(padStock, `{"pads":6204}`)
		b.Patch(padStock, `{"pads":5000}`, read[2]) // which must not subtract the same ones again
		c.Heal()
		c.Converge()
		wantEverywhere(c, padStock, `{"pads":6136}`)
		d.Delete(document.Prefix+padStock, d.Doc(padStock).Context)
		c.Converge()
		check(c, !a.Doc(padStock).Exists(), "it is still there")
	})
}

// Leeds goes on with its sum while the others' origins come and go.
func TestTheIncrementsOfAnExpiredDepotCountOnce(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 5, Retention: shortRetention, RetireAfter: 2}, func(c *sim.Cluster) {
		_, _, leeds := abc(c)
		addPads(leeds, 100, 200)
		settle(c)
		crowd(c)
		c.Converge()
		c.Partition(leeds)
		for range 3 {
			c.Sleep(2 * shortRetention)
			for _, m := range c.Members {
				if m != leeds {
					restartAndAwait(c, m)
				}
			}
		}
		addPads(leeds, 400)
		c.Heal()
		idle(c)
		wantEverywhere(c, padStock, `{"pads":715}`)
	})
}

// The machine uses no dot twice, so no fork tells of it.
func TestASumThatGoesOnFromAnOldMemoryCountsOnce(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 5}, func(c *sim.Cluster) {
		a := c.Members[4]
		addPads(a, 100, 200)
		settle(c)
		snapshot := a.Snapshot()
		for _, m := range c.Members[:4] {
			addPads(m, 1)
		}
		idle(c)
		c.Partition(a)
		a.Revert(snapshot)
		addPads(a, 1000)
		mend(c)
		wantEverywhere(c, padStock, `{"pads":1304}`)
	})
}

func TestABackupBringsBackItsUnsentIncrementsExactly(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 4}, func(c *sim.Cluster) {
		a := c.Members[0]
		addPads(a, 100)
		settle(c)
		isolate(c, a)
		addPads(a, 20)
		backup := a.Backup()
		a.Wipe()
		c.Heal()
		crowd(c)
		a.Start()
		c.Await("it to answer", 30, a.Node().Ready)
		crowd(c)
		idle(c)
		a.Restore(backup)
		a.Start()
		mend(c)
		wantEverywhere(c, padStock, `{"pads":141}`)
	})
}

// The two machines take turns here, and neither ever hears of the other. No dot is used twice.
func TestAFolderThatRunsOnTwoMachinesCostsNoIncrement(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 4}, func(c *sim.Cluster) {
		a := c.Members[0]
		settle(c)
		c.Must(a.Stop())
		first := a.Disk.Image()
		a.Start()
		c.Await("the copy to answer", 30, a.Node().Ready)
		crowd(c)
		settle(c)
		c.Partition(a)
		addPads(a, 100)
		second := a.Snapshot()
		a.RollBack(first)
		c.Heal()
		a.Start()
		c.Await("the original to answer", 30, a.Node().Ready)
		addPads(a, 1000)
		idle(c)
		a.Revert(second)
		mend(c)
		wantEverywhere(c, padStock, `{"pads":1112}`)
	})
}

func TestAStocktakeWithTheContextOfAnIncrementReplacesAllThatWasReadBeforeIt(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 2}, func(c *sim.Cluster) {
		a, b := c.Members[0], c.Members[1]
		settle(c)
		c.Partition(b)
		addInRuns(c, a, slices.Repeat([]int{1000}, 24)...)
		read := a.Doc(padStock).Context
		c.Heal()
		idle(c)
		a.Patch(padStock, `{"pads":50}`, a.Patch(padStock, `{"pads":{"$inc":-4}}`, read))
		a.WantDoc(padStock, `{"pads":50}`)
	})
}

// underALongPath returns a patch that adds to each of 1,000 counters, whose paths are fifty times as long as their text.
func underALongPath(amount int) string {
	var fields []string
	for i := range 1000 {
		fields = append(fields, fmt.Sprintf(`"c%d":{"$inc":%d}`, i, amount))
	}
	return fmt.Sprintf(`{"%s":{%s}}`, strings.Repeat("p", 1000), strings.Join(fields, ","))
}

func TestIncrementsLeaveLittleMoreInTheTrailsThanTheirOwnText(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 1}, func(c *sim.Cluster) {
		a, patch := c.Members[0], underALongPath(1)
		const patches = 20
		for range patches {
			a.Patch(padStock, patch, causal.Context{})
		}
		restartAndAwait(c, a)
		var stored int64
		for _, f := range storeFiles(a) {
			stored += f.Size
		}
		check(c, stored < 3*patches*int64(len(patch)), "%d bytes of patches have left %d in the store", patches*len(patch), stored)
	})
}

// addInRuns adds each amount in a run of its own.
func addInRuns(c *sim.Cluster, m *sim.Member, amounts ...int) {
	for _, n := range amounts {
		restartAndAwait(c, m)
		addPads(m, n)
	}
}

func TestIncrementsAtAMachineThatHasGoneBackCountOnce(t *testing.T) {
	for name, goBack := range map[string]func(*sim.Member, sim.Snapshot, sim.Image){
		"its disk":   func(m *sim.Member, _ sim.Snapshot, disk sim.Image) { m.RollBack(disk); m.Start() },
		"its memory": func(m *sim.Member, memory sim.Snapshot, _ sim.Image) { m.Revert(memory) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			sim.Run(t, sim.Config{Members: 4}, func(c *sim.Cluster) {
				a := c.Members[0]
				addPads(a, 100, 200)
				settle(c)
				memory, disk := a.Snapshot(), a.Disk.Image()
				crowd(c)
				idle(c)
				c.Partition(a)
				goBack(a, memory, disk)
				c.Await("it to answer", 10, a.Node().Ready)
				if addPads(a, 1000, 2000); name == "its memory" { // and so has used its dots twice
					c.Heal()
					wantStopped(c, a)
					listed := c.Salvage(c.Members[1], a).Values(padStock)
					check(c, slices.Equal(listed, []string{`{"pads":3300}`}), "salvage has listed %q", listed)
					wantEverywhere(c, padStock, `{"pads":312}`)
					addPads(a, 3000) // by hand
				}
				mend(c)
				wantEverywhere(c, padStock, `{"pads":3312}`)
				crowd(c)
				idle(c)
				wantEverywhere(c, padStock, `{"pads":3324}`)
			})
		})
	}
}

func TestAWriterThatCannotReadIsNotShownWhereARunningSumOverflows(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 2}, func(c *sim.Cluster) {
		a, b := c.Members[0], c.Members[1]
		probe := func(key string, sum int) (contextBytes int) {
			a.Patch(key, fmt.Sprintf(`{"n":{"$inc":%d}}`, sum), causal.Context{})
			op := replica.Op{Key: document.Prefix + key, Value: []byte(`{"n":{"$inc":9223372036854775707}}`), Blind: true, WriteOnly: true}
			return len(a.Write(op)[0].Context.Append(nil))
		}
		check(c, probe("low", 100) == probe("high", 101), "its context tells a sum of 100 from one of 101")
		c.Converge()
		b.WantDoc("high", `{"n":9223372036854775808}`)
	})
}

// The second patch overtakes the first, and so bans what it replaces. The first stays in the record until it is collapsed.
func TestATagOutlastsTheCollapseOfAPatchThatHasNothingLeft(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3}, func(c *sim.Cluster) {
		a, b, d := abc(c)
		c.Partition(a)
		a.Patch(padStock, `{"pads":1}`, causal.Context{})
		b.Patch(padStock, `{"pads":2}`, a.Doc(padStock).Context)
		c.Converge(b, d)
		c.Partition(b) // so that the first patch cannot be stable before it has been read
		c.Net.Mend(a, d)
		c.Converge(a, d)
		before := d.Doc(padStock)
		check(c, len(before.Context.Seen) == 2, "the first patch has gone too soon")
		c.Heal()
		c.Converge()
		for range 60 {
			time.Sleep(time.Second)
			d.Doc(padStock)
		}
		check(c, len(d.Doc(padStock).Context.Seen) == 1, "the first patch has not been collapsed away")
		want, _ := before.Tag()
		for _, m := range c.Members {
			got, _ := m.Doc(padStock).Tag()
			check(c, got == want, "the tag has changed with no write")
		}
	})
}
