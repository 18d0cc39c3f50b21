package stories

import (
	"testing"

	"depotledger.example/depot/internal/bugtest"
	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/replica"
	"depotledger.example/depot/internal/sim"
)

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

func TestSalvagesOfAnEarlierAndALaterFolderAcrossACutUndoNoDelete(t *testing.T) {
	t.Parallel()
	bugtest.ExpectFailure(t, "Gantry3", `the deleted value is back`, func(t *testing.T) {
		sim.Run(t, sim.Config{Members: 3}, func(c *sim.Cluster) {
			a, b, third := abc(c)
			settle(c)
			isolate(c, third)
			seen := a.Put(wagon, "x", causal.Context{})
			c.Await("the write to spread", sim.ConvergeRounds, func() bool { return len(b.Values(wagon)) > 0 })
			c.Must(b.Stop())
			a.Delete(wagon, seen)
			folders := []sim.Folder{a.SetAside(), b.SetAside()}
			c.Heal()
			c.Await("the refills", 3*sim.ConvergeRounds, func() bool { return c.Level() })
			c.Converge()
			isolate(c, b)
			for i, folder := range folders {
				req := c.Members[i].Bring(folder)
				req.Force = true
				c.Members[i].SalvageAs(req)
			}
			c.Heal()
			c.Converge()
			check(c, len(third.Values(wagon)) == 0, "the deleted value is back")
		})
	})
}
