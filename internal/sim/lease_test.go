package sim_test

import (
	"crypto/rand"
	"fmt"
	"strings"
	"testing"
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/sim"
)

// An expired member holds nothing back. Were it not for its sender's lease, it
// would land behind the watermark, and be refused again.
func TestAMemberIsNotTrimmedPastWhileItResyncs(t *testing.T) {
	sim.Run(t, sim.Config{Members: 3, Retention: 20 * time.Second, RepairRate: 4 << 10}, func(c *sim.Cluster) {
		a, b, away := c.Member("a"), c.Member("b"), c.Member("c")
		c.Partition(away)
		for i := range 2000 {
			a.Put(fmt.Sprint("wagon/", i), strings.Repeat(rand.Text(), 10), causal.Context{})
		}
		c.Await("c to expire", 30, func() bool { return len(a.Status().Expired) > 0 })
		c.Heal()
		staging := func() bool { return away.Node().Replica().Transfers().Incoming() != nil }
		c.Await("a transfer to begin", 20, staging)
		c.Rounds(1)
		lent, writes := away.Node().Replica().Transfers().Incoming().Offer.Clock, 0
		for ; staging(); c.Rounds(1) {
			for _, m := range []*sim.Member{a, b} {
				if past := m.Watermark().Beyond(lent); len(past) > 0 {
					c.T.Fatalf("the watermark of %s has passed the snapshot on its way to c: %v", m, past)
				}
			}
			writes++
			b.Put(fmt.Sprint("brake/", writes), "checked", causal.Context{})
		}
		c.Converge()
		if resyncs := away.Status().FullResyncs; resyncs != 1 || writes < 5 {
			c.T.Fatalf("want one resync of at least 5 rounds, and got %d, the first of %d", resyncs, writes)
		}
	})
}

// No reset reaches the sender, whose write would block until it timed out.
func TestASenderLetsGoOfAnAskerThatRebootedBehindACut(t *testing.T) {
	sim.Run(t, sim.Config{Members: 3, RepairRate: 64 << 10}, func(c *sim.Cluster) {
		a, asker := c.Member("a"), c.Member("c")
		for i := range 400 { // far more than a socket holds
			var value strings.Builder
			for range 40 {
				value.WriteString(rand.Text())
			}
			a.Put(fmt.Sprint("wagon/", i), value.String(), causal.Context{})
		}
		c.Converge()
		asker.Wipe()
		asker.Start()
		c.Await("a transfer to begin", 20, func() bool { return asker.Status().Repair.DeltaRecordsReceived > 0 })
		c.Net.Cut(asker, c.Members[asker.Node().Replica().Transfers().Incoming().Sender-1])
		asker.Wipe()
		asker.Start()
		c.Converge() // from the other, since a second call would end the first
		c.Heal()
		a.Put("brake/7", "checked", causal.Context{})
		c.Await("the lease to end", 30, func() bool { return a.Watermark().CoversAll(a.Clock()) })
	})
}
