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

// Its question is more than a socket holds, and nothing tells it that the connection is gone. Nor can its peer call it.
func TestACallThatIsCutDuringItsMeetingIsMadeAgainInTime(t *testing.T) {
	t.Parallel()
	const edits, socketBytes, rate = 2000, 64 << 10, 8 << 10
	sim.Run(t, sim.Config{Members: 2}, func(c *sim.Cluster) {
		old, peer := c.Members[0], c.Members[1]
		c.Net.SetUncallable(old, true)
		rollBackManyOwnEdits(c, old, edits)
		c.Net.Shape(old, peer, sim.Delay, rate)
		before := c.Net.Sent(old, peer)
		old.Start()
		c.Await("its question", sim.ConvergeRounds, func() bool { return c.Net.Sent(old, peer)-before >= socketBytes })
		c.Partition(old)
		peer.PowerCut()
		peer.Start()
		c.Net.Shape(old, peer, sim.Delay, 0)
		c.Rounds(1)
		c.Heal()
		c.Await("it to catch up", sim.ConvergeRounds, func() bool { return c.Level() })
		old.Want(wagon, "x")
	})
}
