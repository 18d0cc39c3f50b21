package stories

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/sim"
)

// mend waits for a fork to be found and renamed, and for each branch to reach the other's holders.
func mend(c *sim.Cluster) {
	c.T.Helper()
	c.Heal()
	c.Rounds(sim.ConvergeRounds) // equal clocks say nothing until then
	settle(c)
}

// isolate parts some members from the rest, for long enough that their links end.
func isolate(c *sim.Cluster, side ...*sim.Member) {
	c.Partition(side...)
	c.Rounds(7)
}

// forgetLogs lets the members drop all that is stable from their logs, and from their memory.
func forgetLogs(c *sim.Cluster, members ...*sim.Member) {
	settle(c)
	c.Rounds(10)
	for _, m := range members {
		c.Must(m.Stop())
		m.Start()
	}
}

// forgetTrails is forgetLogs for trails too, if their eras are short.
func forgetTrails(c *sim.Cluster, members ...*sim.Member) {
	forgetLogs(c, members...)
	for range 5 {
		members[0].Delete("passing", members[0].Put("passing", "x", causal.Context{}))
	}
	forgetLogs(c, members...)
}

// cloneInTwoHalves has one branch of a's reach b and its friend, and another reach the other two members. a is then off.
func cloneInTwoHalves(c *sim.Cluster) (left, right causal.Context) {
	a, sides := c.Members[0], [][]*sim.Member{c.Members[1:3], c.Members[3:5]}
	a.Put("common", "x", causal.Context{})
	settle(c)
	snapshot := a.Snapshot()
	var seen []causal.Context
	for i, side := range sides {
		c.Partition(a)
		a.Revert(snapshot)
		isolate(c, side...)
		for _, m := range side {
			c.Net.Mend(a, m)
		}
		seen = append(seen, a.Put(wagon, side[0].Name, causal.Context{}))
		a.Put("overwritten", "x", causal.Context{})
		fill(a, 100*i, 10+10*i)
		c.Converge(append(slices.Clip(side), a)...)
	}
	for _, side := range sides {
		side[1].Put("overwritten", side[1].Name, side[1].Get("overwritten").Context)
	}
	a.PowerCut()
	return seen[0], seen[1]
}

var forkSeeds = flag.Int("forks", 24, "how many random histories with reverted machines to play")

// The tablet's context is of a life that was lost, so no fork will ever be found to explain a refusal.
func TestAWriteWithTheContextOfAnotherBranchSpreadsAsAnyOther(t *testing.T) {
	t.Parallel()
	for _, restarted := range []bool{false, true} { // which empties the marks in memory
		t.Run(fmt.Sprint("restarted: ", restarted), func(t *testing.T) {
			t.Parallel()
			sim.Run(t, sim.Config{Members: 3}, func(c *sim.Cluster) {
				a, b, other := abc(c)
				a.Put("common", "x", causal.Context{})
				settle(c)
				snapshot := a.Snapshot()
				isolate(c, a)
				seen, seenDoc := a.Put(wagon, "lost", causal.Context{}), a.Patch(wagon, `{"by":"lost"}`, causal.Context{})
				a.Revert(snapshot)
				fill(a, 0, 2)
				if c.Heal(); restarted {
					forgetLogs(c, b)
					settle(c)
				}
				for !b.Clock().Covers(seenDoc.Seen[0].Last()) { // and not so long that the links compare these digests
					c.Sleep(time.Millisecond)
				}
				for _, by := range []string{"tablet", "tablet again"} { // the second context has the lost version as an ancestor
					seen, seenDoc = b.Put(wagon, by, seen), b.Patch(wagon, fmt.Sprintf(`{"by":%q}`, by), seenDoc)
					c.Sleep(c.Config.Round / 4)
					other.Want(wagon, by)
					other.WantDoc(wagon, fmt.Sprintf(`{"by":%q}`, by))
				}
			})
		})
	}
}
