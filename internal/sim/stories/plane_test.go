package stories

import (
	"flag"
	"testing"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/sim"
)

// The 57th member replaces the rings with a plane, so nearly every link changes.
func TestAClusterGrowsIntoAPlaneWhileAMemberIsAway(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 56, Memory: tinyMemory}, func(c *sim.Cluster) {
		writer, away := c.Members[0], c.Members[1]
		c.Converge()
		c.Must(away.Stop())
		c.Join(writer)
		for i := range 10 {
			writer.Put(key(i), "v", causal.Context{})
			c.Await("an edit to be pushed to the founders", 1, every(c.Members[2:56], func(m *sim.Member) bool { return len(m.Values(key(i))) == 1 }))
			c.Rounds(1)
		}
		c.Partition(away)
		away.Start()
		fill(away, 100, 3000)
		c.Heal()
		c.Converge()
		var ids []causal.MemberID
		for _, m := range c.Members {
			ids = append(ids, m.ID)
		}
		c.Await("the rings' links to close", 90, every(c.Members, func(m *sim.Member) bool { return m.Status().Neighbours == len(neighbours(m.ID, ids)) }))
	})
}

var splitMembers = flag.Int("split-members", 60, "the size of the cluster that is split in halves")

// Neither half's logs hold what the other has missed, so every member needs a state delta.
func TestTheHalvesOfAPlaneAgreeWithinTheBound(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: *splitMembers, LogLimit: tinyLog, Memory: tinyMemory}, func(c *sim.Cluster) {
		const edits = 2400
		c.Converge()
		c.Partition(c.Members[:len(c.Members)/2]...)
		c.Rounds(7)
		each := edits / len(c.Members)
		for i, m := range c.Members {
			fill(m, each*i, each)
		}
		for i, m := range []*sim.Member{c.Members[0], c.Members[len(c.Members)-1]} {
			fill(m, edits+500*i, 500) // more than even their authors' logs keep
		}
		c.Rounds(6)
		c.Heal()
		rounds := c.Converge()
		check(c, every(c.Members, func(m *sim.Member) bool { return m.Status().Repair.StateDeltas > 0 })(), "some logs held the gap")
		t.Logf("%d members agreed after %.1f rounds", len(c.Members), rounds)
	})
}
