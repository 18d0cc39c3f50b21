//go:build unported

package stories

import (
	"testing"

	"depotledger.example/depot/internal/sim"
)

func TestAFullDiskAnswersReadsAgainIfItsLinkGoesWhileItIsInAShadow(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 4}, func(c *sim.Cluster) {
		a, b, holder := abc(c)
		other := c.Members[3]
		a.Put("common", "x", nil)
		settle(c)
		snapshot := a.Snapshot()
		isolate(c, holder)
		a.Put("first life", "x", nil)
		c.Converge(a, b, other)
		isolate(c, b, other) // which keep a link, so that they do not give way
		a.Revert(snapshot)
		a.Put("second life", "x", nil)
		c.Net.Mend(a, holder)
		c.Converge(a, holder)
		a.PowerCut()
		isolate(c, holder)
		holder.Put(wagon, "x", nil)
		c.Rounds(2)
		leaveFree(c, holder, 0)
		c.Net.Mend(b, holder)
		c.Await("it to find the fork", 2*sim.ConvergeRounds, func() bool { return holder.Node().Replica().Branches().Postponed() != nil })
		c.Partition(holder)
		c.Rounds(2 * sim.ConvergeRounds)
		check(c, c.Said("mends its data in memory"), "it has been in no shadow")
		for range sim.ConvergeRounds {
			c.Rounds(1)
			holder.Want(wagon, "x")
		}
		c.Net.Mend(b, holder)
		c.Await("the write to leave", 4*sim.ConvergeRounds, func() bool { return len(b.Values(wagon)) > 0 })
	})
}
