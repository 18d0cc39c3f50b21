package stories

import (
	"context"
	"crypto/rand"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/sim"
)

// renameBesideAnotherLife has a rename its second life's write of the wagon, and then take its first life's write of a key,
// which has the same dot. Each of the three is in a table of its own, and a compacts nothing until resume. It returns the values, which have so many bytes.
func renameBesideAnotherLife(c *sim.Cluster, key string, bytes int) (first, second string, resume func()) {
	a := c.Members[0]
	resume = holdCompactions(c, a)
	for range 8 { // so that the later tables are not worth a compaction
		a.Put("a/"+rand.Text(), noiseOf(bytes*4+16<<10), causal.Context{})
	}
	settle(c)
	a.Backup() // which flushes
	c.Rounds(20)
	snapshot, first, second := a.Snapshot(), noiseOf(bytes), noiseOf(bytes)
	a.Put(key, first, causal.Context{})
	a.Put("z", "x", causal.Context{}) // so that the block which has it at a peer might have the wagon
	c.Converge()
	c.Partition(a)
	a.Revert(snapshot)
	a.Put(wagon, second, causal.Context{})
	a.Backup()
	mend(c)
	a.Backup()
	return first, second, resume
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

// noiseOf returns a value that is stored as it is.
func noiseOf(bytes int) string {
	value := make([]byte, bytes)
	_, _ = rand.Read(value)
	return string(value)
}
