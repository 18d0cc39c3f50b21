//go:build unported

package stories

import (
	"testing"
	"time"

	"depotledger.example/depot/internal/sim"
)

func recoverASectorAfterARename(t *testing.T, then func(*sim.Cluster, *sim.Member)) {
	sim.Run(t, sim.Config{Members: 3, LogLimit: tinyLog}, func(c *sim.Cluster) {
		a, b, other := abc(c)
		a.Put("common", "x", nil)
		settle(c)
		snapshot := a.Snapshot()
		isolate(c, other)
		a.Put(wagon, "before", nil)
		c.Converge(a, b)
		b.Backup() // which flushes
		table := tableWith(c, b, []byte("before"))
		fill(a, 0, 1000) // so that it leaves the log
		c.Converge(a, b)
		isolate(c, b)
		a.Revert(snapshot)
		a.Put(wagon, "after", nil)
		c.Net.Mend(a, other)
		c.Rounds(sim.ConvergeRounds)
		c.Converge(a, other)

		end := b.Disk.FailReads(func(path string, at int64) bool { return path == table.Path && at == 0 })
		scrub(c, b)
		c.Net.Mend(b, other)
		for began := time.Now(); !b.Node().Replica().Branches().JustRenamed(); time.Sleep(time.Millisecond) {
			check(c, time.Since(began) < sim.ConvergeRounds*c.Config.Round, "it has not renamed its branch")
		}
		c.Partition(b)
		end()
		then(c, b)
	})
}
