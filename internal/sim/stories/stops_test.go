package stories

import (
	"sync"
	"testing"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/engine"
	"depotledger.example/depot/internal/replica"
	"depotledger.example/depot/internal/sim"
)

// These stories stop a member cleanly while calls are in progress.

// A session and a context have the same kind of mark, and the same check.
func TestACallThatAStopOvertakesIsNotTakenForOneOfAnotherLife(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 2}, func(c *sim.Cluster) {
		a := c.Members[0]
		a.Put(wagon, "pad replaced", causal.Context{})
		seen := a.Get(wagon).Context
		a.Backup() // which flushes: a mark that the start replays from the log needs no judging
		restart(c, a)
		r := a.Node().Replica()

		c.Must(r.Enter()) // as a call does first
		var stop sync.WaitGroup
		defer stop.Wait()
		defer r.Leave()
		stop.Go(func() { _ = a.Stop() })
		c.Await("the replica to refuse new calls", 2, func() bool {
			_, err := r.Holds(replica.Session{})
			return err != nil
		})
		var marks engine.MarkCheck
		c.Must(marks.Check(r.Engine, wagon, seen))
	})
}

// A start's calls wait until it has greeted its neighbours, so a stop releases them just before it closes the replica.
func TestSessionsThatMeetAStopLeaveTheDiskTrusted(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 2}, func(c *sim.Cluster) {
		a := c.Members[0]
		a.Put(wagon, "pad replaced", causal.Context{})
		session := a.Node().Replica().Session()
		a.Backup()
		c.Partition(a)
		for range 20 {
			restart(c, a)
			var calls sync.WaitGroup
			n := a.Node()
			for range 200 {
				calls.Go(func() { _ = n.CheckSession(session) })
			}
			c.Sleep(0)
			c.Must(a.Stop())
			calls.Wait()
			a.Start()
			c.Must(a.Node().CheckSession(session))
		}
	})
}
