//go:build unported

package stories

import (
	"slices"
	"testing"

	"depotledger.example/depot/internal/replica"
	"depotledger.example/depot/internal/sim"
)

// Tablets carry the contexts of 5,000 edits from a depot that is cut off, and then expires. Nobody can tell whether it is lost.
func TestPendingRemovalsOfALostDepotCostNoResyncAndStillHoldWhenItReturns(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 4, LogLimit: tinyLog, Retention: 10 * shortRetention, Memory: 16 << 20}, func(c *sim.Cluster) {
		a, b, away := abc(c)
		home := []*sim.Member{a, b, c.Members[3]}
		c.Partition(away)
		fill(away, 0, 5000)
		deletes := make([]replica.Op, 5000)
		for i := range deletes {
			deletes[i] = replica.Op{Key: key(i), Delete: true, Context: away.Get(key(i)).Context}
		}
		for batch := range slices.Chunk(deletes, 100) {
			a.Write(batch...)
		}
		c.Must(away.Stop())
		expire(c, away, home...)
		settle(c, home...)

		c.Must(b.Stop())
		fill(a, 5000, 2000)
		c.Converge(a, c.Members[3])
		a.ShedOwnEdits()
		b.Start()
		c.Converge(home...)
		status := b.Status()
		check(c, status.Repair.StateDeltas > 0 && fullResyncs(b) == 0, "it took %d state deltas, and %d were full resyncs", status.Repair.StateDeltas, fullResyncs(b))
		check(c, status.PendingRemovals == len(deletes), "it has %d pending removals", status.PendingRemovals)

		c.Heal()
		away.Start()
		c.Await("the expiry to be lifted", sim.ConvergeRounds, nobodyIsExpired(c))
		settle(c)
		for _, m := range c.Members {
			check(c, len(m.Items()) == 2000 && m.Status().PendingRemovals == 0, "%s has %d records, and %d pending removals", m, len(m.Items()), m.Status().PendingRemovals)
		}
	})
}
