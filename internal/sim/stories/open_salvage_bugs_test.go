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

func TestSalvagesAcrossACutUndoNoDeleteThatHadBeenTrimmed(t *testing.T) {
	t.Parallel()
	bugtest.ExpectFailure(t, "Gantry3b", `the deleted value is back`, func(t *testing.T) {
		sim.Run(t, sim.Config{Members: 5, Retention: shortRetention}, func(c *sim.Cluster) {
			a, b, third, others := c.Members[0], c.Members[1], c.Members[2], c.Members[3:]
			settle(c)
			isolate(c, third)
			seen := a.Put(wagon, "x", causal.Context{})
			c.Await("the write to spread", sim.ConvergeRounds, func() bool { return len(b.Values(wagon)) > 0 })
			c.Must(b.Stop())
			a.Delete(wagon, seen)
			expire(c, b, a)
			c.Await("the tombstone to go", 3*sim.ConvergeRounds, func() bool { return a.Status().Tombstones == 0 })
			a.Backup() // which flushes
			for _, m := range others {
				c.Must(m.Stop())
			}
			folders := []sim.Folder{a.SetAside(), b.SetAside()}
			for _, m := range others {
				m.SetAside()
			}
			salvageAcrossACut(c, folders)
		})
	})
}
