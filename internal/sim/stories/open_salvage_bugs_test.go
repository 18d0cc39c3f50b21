package stories

import (
	"strings"
	"testing"
	"time"

	"depotledger.example/depot/internal/bugtest"
	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/replica"
	"depotledger.example/depot/internal/sim"
)

// salvageOnBothSides has two members salvage one folder while they are apart, and then ends the cut.
func salvageOnBothSides(c *sim.Cluster, write func(*sim.Member)) {
	folder := strand(c, write)
	isolate(c, c.Members[0])
	for _, m := range c.Members {
		req := m.Bring(folder)
		req.Force = true
		m.SalvageAs(req)
	}
	c.Heal()
}

func TestTheFeedListsAnIncrementOnceThoughItWasSalvagedTwice(t *testing.T) {
	t.Parallel()
	bugtest.ExpectFailure(t, "Wreck4", `the feed has the increment 2 times`, func(t *testing.T) {
		sim.Run(t, sim.Config{Members: 2, KeepChanges: time.Hour}, func(c *sim.Cluster) {
			salvageOnBothSides(c, func(a *sim.Member) { a.Patch(padStock, `{"pads":{"$inc":4}}`, causal.Context{}) })
			c.Converge()
			page, err := changes(c.Members[1], replica.FeedQuery{})
			c.Must(err)
			times := 0
			for _, e := range page.Edits {
				times += strings.Count(string(e.Value), "$inc")
			}
			check(c, times == 1, "the feed has the increment %d times", times)
		})
	})
}

func TestAValueThatWasSalvagedTwiceNeverShowsTwice(t *testing.T) {
	t.Parallel()
	bugtest.ExpectFailure(t, "Known16c", `shows the value twice`, func(t *testing.T) {
		sim.Run(t, sim.Config{Members: 2}, func(c *sim.Cluster) {
			for i := range 4 { // since a sweep may happen to come at once
				salvageOnBothSides(c, func(a *sim.Member) { a.Put(key(i), "x", causal.Context{}) })
				always(c, sim.ConvergeRounds, func(m *sim.Member) { check(c, len(m.Values(key(i))) == 1, "%s shows the value twice", m) })
			}
		})
	})
}

func TestTheEditsThatFollowALostOneArriveWithNoOperator(t *testing.T) {
	t.Parallel()
	bugtest.ExpectFailure(t, "Wreck8", `the later edit still waits`, func(t *testing.T) {
		sim.Run(t, sim.Config{Members: 2, Memory: unflushed}, func(c *sim.Cluster) {
			a, lost := c.Members[0], noise()
			isolate(c, a)
			a.Write(replica.Op{Key: "lost", Value: lost})
			a.Put(wagon, "x", causal.Context{})
			a.PowerCut()
			loseEntryWith(c, a, lost[:32])
			a.Start()
			c.Heal()
			c.Rounds(5 * sim.ConvergeRounds)
			check(c, len(c.Members[1].Values(wagon)) == 1, "the later edit still waits")
		})
	})
}
