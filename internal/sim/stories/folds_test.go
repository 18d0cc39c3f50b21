package stories

import (
	"fmt"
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
		m.Patch(padStock, fmt.Sprintf(`{"pads":{"$inc":%d}}`, n), nil)
	}
}

// crowd has each member that is up add 1 and then 2 to the pads.
func crowd(c *sim.Cluster) {
	for _, m := range c.Up() {
		addPads(m, 1, 2)
	}
}

// folded reports whether a member holds the pads as a fold, and at most so many other versions.
func folded(others int) func(*sim.Member) bool {
	return func(m *sim.Member) bool {
		seen := m.Doc(padStock).Context
		return document.HasFold(seen) && len(seen) <= 1+others
	}
}

func awaitFold(c *sim.Cluster, others int) {
	c.T.Helper()
	c.Await("the counter to be folded", 60, every(c.Up(), folded(others)))
	settle(c)
}

func restartAndAwait(c *sim.Cluster, m *sim.Member) {
	restart(c, m)
	c.Await("it to answer", 10, m.Node().Ready)
}

func TestAQuietCounterIsOneNumberHoweverOftenItsDepotsRestart(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 5, RetireAfter: 2, KeepChanges: 1 << 50}, func(c *sim.Cluster) {
		for range 6 {
			for _, m := range c.Members {
				restartAndAwait(c, m)
			}
			crowd(c)
		}
		c.Rounds(40) // in which nobody reads it
		check(c, every(c.Members, folded(0))(), "it has %d versions", len(c.Members[0].Doc(padStock).Context))
		wantEverywhere(c, padStock, `{"pads":90}`)

		a := c.Members[0]
		page, _, err := a.Node().Replica().Feed().Read(t.Context(), replica.FeedQuery{Limit: 1000})
		check(c, err == nil && len(page.Edits) == 60, "the feed has %d of 60 edits (%v)", len(page.Edits), err)
		clock := a.Clock()
		c.Rounds(40)
		check(c, clock.CoversAll(a.Clock()), "it is still being folded")
	})
}

func TestStocktakesThatWereReadBeforeAFoldReplaceOnlyWhatTheySaw(t *testing.T) {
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
		awaitFold(c, 1)
		after, _ := a.Doc(padStock).Tag()
		check(c, before == after, "the fold has changed its tag")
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

// Leeds goes on with its sum, and takes stock, while the others' origins come and go.
func TestNoCounterIsFoldedWhileADepotIsExpired(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 5, Retention: shortRetention, RetireAfter: 2}, func(c *sim.Cluster) {
		york, _, leeds := abc(c)
		addPads(leeds, 100, 200)
		settle(c)
		crowd(c)
		c.Converge()
		c.Partition(leeds)
		for range 3 {
			c.Sleep(2 * shortRetention)
			check(c, !document.HasFold(york.Doc(padStock).Context), "it has been folded without Leeds")
			for _, m := range c.Members {
				if m != leeds {
					restartAndAwait(c, m)
				}
			}
		}
		addPads(leeds, 400)
		c.Heal()
		awaitFold(c, 1)
		wantEverywhere(c, padStock, `{"pads":715}`)
	})
}

func TestIncrementsAtAMachineThatHasGoneBackToBeforeAFoldCountOnce(t *testing.T) {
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
				awaitFold(c, 0)
				c.Partition(a)
				goBack(a, memory, disk)
				c.Await("it to answer", 10, a.Node().Ready)
				addPads(a, 1000, 2000)
				mend(c)
				wantEverywhere(c, padStock, `{"pads":3312}`)
				crowd(c)
				awaitFold(c, 0)
				wantEverywhere(c, padStock, `{"pads":3324}`)
			})
		})
	}
}

// The machine uses no dot twice, so nothing says how much of its sum the fold has.
func TestATotalThatCannotBeKnownIsAConflictUntilItIsSet(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 5}, func(c *sim.Cluster) {
		a, b := c.Members[4], c.Members[0] // the last has the last turn to fold
		addPads(a, 100, 200)
		settle(c)
		snapshot := a.Snapshot()
		for _, m := range c.Members[:4] {
			addPads(m, 1)
		}
		c.Await("the counter to be folded", 60, func() bool { return folded(0)(b) })
		settle(c)
		c.Partition(a)
		a.Revert(snapshot)
		addPads(a, 1000)
		mend(c)
		wantEverywhere(c, padStock, `{} /pads 1604 null`)
		addPads(b, 1)
		b.Patch(padStock, `{"pads":1305}`, b.Doc(padStock).Context)
		crowd(c)
		c.Converge()
		awaitFold(c, 1)
		wantEverywhere(c, padStock, `{"pads":1320}`)
	})
}

// The second patch overtakes the first, and so can only describe what it replaces. The first stays in the record until it is collapsed.
func TestATagOutlastsTheCollapseOfAPatchThatHasNothingLeft(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3}, func(c *sim.Cluster) {
		a, b, d := abc(c)
		c.Partition(a)
		a.Patch(padStock, `{"pads":1}`, nil)
		b.Patch(padStock, `{"pads":2}`, a.Doc(padStock).Context)
		c.Heal()
		c.Converge()
		before := d.Doc(padStock)
		check(c, len(before.Context) == 2, "the first patch has gone too soon")
		for range 60 {
			time.Sleep(time.Second)
			d.Doc(padStock)
		}
		check(c, len(d.Doc(padStock).Context) == 1, "the first patch has not been collapsed away")
		want, _ := before.Tag()
		for _, m := range c.Members {
			got, _ := m.Doc(padStock).Tag()
			check(c, got == want, "the tag has changed with no write")
		}
	})
}
