package stories

import (
	"fmt"
	"testing"

	"depotledger.example/depot/internal/bugtest"
	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/document"
	"depotledger.example/depot/internal/format"
	"depotledger.example/depot/internal/sim"
)

func order(i int) string { return fmt.Sprint("order/", i) }

func bookHours(m *sim.Member, orders int) {
	for i := range orders {
		m.Patch(order(i), `{"hours":{"$inc":3}}`, causal.Context{})
	}
}

func deleteOrders(m *sim.Member, orders int) {
	for i := range orders {
		m.Delete(document.Prefix+order(i), m.Doc(order(i)).Context)
	}
}

// storedCounts returns how many sums and offsets a member stores for a document.
func storedCounts(c *sim.Cluster, m *sim.Member, key string) int {
	record, err := m.Node().Replica().Store().Get(document.Prefix + key)
	c.Must(err)
	return len(record.Sums) + len(record.Offsets)
}

func awaitSumsDropped(c *sim.Cluster, key string, members ...*sim.Member) {
	c.T.Helper()
	c.Await("the spent sums to go", 120, every(members, func(m *sim.Member) bool { return storedCounts(c, m, key) == 0 }))
}

// deleteAndDrop deletes the first order, whose origin has ended, and waits until the members have dropped its sums.
func deleteAndDrop(c *sim.Cluster, members ...*sim.Member) {
	c.T.Helper()
	deleteOrders(members[0], 1)
	awaitSumsDropped(c, order(0), members...)
}

// bookAndStop gives two orders a sum whose origin has ended.
func bookAndStop(c *sim.Cluster, m *sim.Member) {
	bookHours(m, 2)
	restart(c, m)
	settle(c)
}

func wantOnlySecondOrder(members ...*sim.Member) {
	for _, m := range members {
		m.WantDoc(order(0), "")
		m.WantDoc(order(1), `{"hours":3}`)
	}
}

func TestADeletedCounterGoesOnlyOnceItsOriginHasEndedCleanlyAtLevel4(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3, Level: format.Previous}, func(c *sim.Cluster) {
		a, stops, crashes := abc(c)
		bookHours(stops, 1)
		crashes.Patch("crashed", `{"hours":{"$inc":3}}`, causal.Context{})
		a.Patch("running", `{"hours":{"$inc":3}}`, causal.Context{})
		settle(c)
		for _, key := range []string{order(0), "crashed", "running"} {
			a.Delete(document.Prefix+key, a.Doc(key).Context)
		}
		restart(c, stops)
		crashes.PowerCut()
		crashes.Start()
		c.Rounds(100)
		check(c, storedCounts(c, a, order(0)) == 2, "a sum has gone that release 3.0 could bring back")
		c.Must(a.Node().Format().Raise())
		awaitSumsDropped(c, order(0), c.Members...)
		check(c, storedCounts(c, a, "crashed")+storedCounts(c, a, "running") == 4, "a sum has gone that may yet go on")
	})
}

func TestAMemberThatKeepsRunningEndsItsOriginOnceManyOfItsSumsAreSpent(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 2}, func(c *sim.Cluster) {
		a, b := c.Members[0], c.Members[1]
		const rounds, orders = 6, 300
		for range rounds {
			a.Patch("stock", `{"pads":{"$inc":1}}`, causal.Context{})
			bookHours(a, orders)
			settle(c)
			deleteOrders(b, orders)
			c.Rounds(80)
			if storedCounts(c, b, "stock") == 1 {
				awaitSumsDropped(c, order(orders-1), a, b)
			}
		}
		b.WantDoc("stock", fmt.Sprintf(`{"pads":%d}`, rounds))
		sums := storedCounts(c, b, "stock")
		check(c, 2 <= sums && sums < rounds, "the live counter has %d sums, so ends have not grown rarer", sums)
	})
}

func TestAnOldContextReplacesNothingThatHasBeenDropped(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 2}, func(c *sim.Cluster) {
		a, b := c.Members[0], c.Members[1]
		bookHours(b, 1)
		mixed, old := b.Patch(order(0), `{"hours":{"$inc":1}}`, causal.Context{}), b.Doc(order(0)).Context
		restart(c, b)
		settle(c)
		deleteAndDrop(c, a, b)
		b.Patch(order(0), `{"hours":{"$inc":5}}`, causal.Context{})
		c.Converge()
		a.Patch(order(0), `{"hours":null,"status":"open"}`, mixed)
		a.Patch(order(0), `{"hours":100}`, old)
		c.Converge()
		b.WantDoc(order(0), `{"hours":105,"status":"open"}`)
	})
}

func TestAnExpiredDepotBringsBackNoCountThatHasBeenDropped(t *testing.T) {
	t.Parallel()
	for _, logged := range []bool{true, false} {
		sim.Run(t, sim.Config{Members: 3, Retention: shortRetention, LogLimit: 64 << 10}, func(c *sim.Cluster) {
			a, b, away := abc(c)
			bookAndStop(c, b)
			c.Partition(away)
			away.Patch(order(0), `{"hours":{"$inc":4}}`, causal.Context{})
			if !logged { // so that the others take a state delta from it
				speak(away, 1, 2000)
				away.ShedOwnEdits()
			}
			deleteAndDrop(c, a, b)
			c.Heal()
			c.Await("its edits to arrive", 100, func() bool { return c.Level() })
			for _, m := range c.Members {
				m.WantDoc(order(0), `{"hours":4}`)
				m.WantDoc(order(1), `{"hours":3}`)
			}
		})
	}
}

func TestAnOldBackupBringsBackNoCountThatHasBeenDropped(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3}, func(c *sim.Cluster) {
		a, b, _ := abc(c)
		bookHours(b, 2)
		backup := b.Backup() // which does not know that the origin has ended
		restart(c, b)
		settle(c)
		deleteAndDrop(c, c.Members...)
		b.Restore(backup)
		b.Start()
		c.Converge()
		wantOnlySecondOrder(a, b)
		awaitSumsDropped(c, order(0), b)
	})
}

func TestASalvageBringsBackNoCountThatTheClusterHasDropped(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3}, func(c *sim.Cluster) {
		a, b, old := abc(c)
		bookAndStop(c, b)
		folder := old.SetAside()
		c.Converge()
		deleteAndDrop(c, c.Members...)
		old.Salvage(folder)
		c.Converge()
		wantOnlySecondOrder(a, old)
	})
}

func TestASalvageEntersADeleteWhoseSumsItsFolderHasDropped(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 1}, func(c *sim.Cluster) {
		a := c.Members[0]
		bookAndStop(c, a)
		backup := a.Backup()
		deleteAndDrop(c, a)
		folder := a.SetAside()
		a.Restore(backup)
		override(c, a)
		a.WantDoc(order(0), `{"hours":3}`)
		a.Salvage(folder)
		wantOnlySecondOrder(a)
	})
}

func TestADeletedCounterGoesThoughItsOriginCrashed(t *testing.T) {
	bugtest.ExpectFailure(t, "Guide1b", "the spent sums to go", func(t *testing.T) {
		sim.Run(t, sim.Config{Members: 1}, func(c *sim.Cluster) {
			a := c.Members[0]
			bookHours(a, 1)
			a.PowerCut()
			a.Start()
			deleteAndDrop(c, a)
		})
	})
}
