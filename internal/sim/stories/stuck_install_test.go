package stories

import (
	"context"
	"sync/atomic"
	"syscall"
	"testing"

	"depotledger.example/depot/internal/replica"
	"depotledger.example/depot/internal/sim"
)

// The disk fills just as a compaction writes the manifest. Then a block of the records, which that leaves alone, is damaged.
func TestTheKeysBeforeNewDamageAreListedWhileACompactionWaitsForRoom(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 2}, func(c *sim.Cluster) {
		a, ended := c.Members[0], make(chan error, 1)
		stock(c)
		isolate(c, a)
		resume := holdCompactions(c, a)
		for range 8 { // which makes a compaction of the keys before the records due
			a.Put(wagon, "x", a.Get(wagon).Context)
			c.Must(a.Stop()) // which flushes
			a.Start()
		}
		c.Rounds(10)
		var full atomic.Bool
		a.Disk.RefuseFrom(func(op sim.Op) bool { return sim.On("", "MANIFEST")(op) && !full.Swap(true) }, syscall.ENOSPC)
		defer a.Disk.Mend()
		resume()
		c.Await("the compaction to come to the manifest", 20, full.Load)
		rotRecord(c, a, key(stocked/2))
		go func() {
			_, _, err := a.Node().Scan(c.T.Context(), replica.Session{}, replica.Query{Limit: stocked})
			ended <- err
		}()
		c.Await("the listing to end", 5, func() bool { return len(ended) > 0 })
		c.Must(<-ended)
		check(c, !sound(a), "it has met no damage")
	})
}

// holdCompactions puts off a member's compactions, from its next start until resume.
func holdCompactions(c *sim.Cluster, m *sim.Member) (resume func()) {
	held, resume := context.WithCancel(c.T.Context())
	m.Options.BeforeCompaction = func(open context.Context) {
		select {
		case <-held.Done():
		case <-open.Done():
		}
	}
	return resume
}
