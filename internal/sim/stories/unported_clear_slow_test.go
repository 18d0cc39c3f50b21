//go:build unported

package stories

import (
	"testing"
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/sim"
)

// The state delta has room for only the end of a long trail, and one answer with the rest takes over 20 rounds.
func TestTrailsAreFetchedOverASlowLine(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3, LogLimit: tinyLog, RetireAfter: 10_000}, func(c *sim.Cluster) {
		a, b, newcomer := abc(c)
		isolate(c, newcomer)
		crowdTrails(c, b)                   // first, or the log would still hold them, and they would race the state delta
		origin := causal.NewOrigin(b.ID, 1) // the first of the crowd has the least room in that
		for i := range 8000 {
			batch := causal.Batch{First: causal.Dot{Origin: origin, Counter: uint64(i + 1)}, Edits: []causal.Edit{{Key: key(i), Value: []byte("x")}}}
			_, err := b.Node().Replica().Deliver(c.T.Context(), [][]byte{batch.Append(nil)})
			c.Must(err)
		}
		c.Partition(a)
		c.Rounds(2)
		c.Net.Mend(b, newcomer)
		for began, last := time.Now(), b.Clock(); !newcomer.Clock().CoversAll(last); c.Sleep(time.Millisecond) {
			check(c, time.Since(began) < time.Minute, "no state delta has come")
		}
		const rate = 2 << 10
		c.Net.Shape(b, newcomer, sim.Delay, rate)
		trails := newcomer.Node().Replica().Trails()
		gaps, err := trails.Gaps(c.T.Context())
		c.Must(err)
		check(c, len(gaps) == 1 && (gaps[0].Last-gaps[0].After)*causal.TrailBatchBytes > 20*rate, "one answer would fill %v in 20 rounds", gaps)
		c.Await("the search to end", 1000, func() bool { _, owed := trails.Owed(); return !owed })
		gaps, err = trails.Gaps(c.T.Context())
		c.Must(err)
		check(c, len(gaps) == 0, "its trails have %d gaps", len(gaps))
	})
}
