//go:build unported

package stories

import (
	"fmt"
	"slices"
	"testing"

	"depotledger.example/depot/internal/bugtest"
	"depotledger.example/depot/internal/sim"
)

// acceptLossOfARename damages the table of a's rename, and all that b has of the wagon. One of them then accepts the loss.
func acceptLossOfARename(c *sim.Cluster, second string, resume func(), acceptor *sim.Member) {
	a, b := c.Members[0], c.Members[1]
	forgetLogs(c, a, b)
	isolate(c, a) // in which time the compactions of the start end
	flipInNewestTable(c, a, []byte(second[:32]))
	rotRecord(c, b, wagon)
	resume()
	scrub(c, a, b)
	c.Heal()
	c.Await("it to say that there is no good copy", 30, func() bool { return has(acceptor, "no_good_copy") })
	_, err := acceptor.Node().AcceptLoss(c.T.Context())
	c.Must(err)
	c.Await("the other to copy the result", sim.ConvergeRounds, every(c.Members, sound))
}

func loseTrails(c *sim.Cluster, members ...*sim.Member) {
	for _, m := range members {
		m.Backup() // which flushes
		c.Must(m.Stop())
		m.Start()
		c.Rounds(3) // for the compactions of the start
		rotBlocks(c, m, func(from, to []byte) bool { return string(from) < "w" && "v" < string(to) })
		scrub(c, m)
		c.Rounds(3)
		check(c, sound(m) && m.Node().Replica().Trails().Unsettled(), "the damage at %s was not to the trails alone", m)
	}
}

// They have asked each other, so neither hopes for more.
func TestASumThatTwoLivesShareCountsOnceThoughEveryHolderOfOneHasLostItsTrails(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 6, LogLimit: tinyLog}, func(c *sim.Cluster) {
		outliveASharedSum(c, c.Members[1:3]...)
		c.Await("the search to end", 300, func() bool { return !c.Members[1].Node().Replica().Trails().Unsettled() })
		c.Repartition(c.Members[2]) // so that only one of them names the branch
		c.Rounds(sim.ConvergeRounds)
		mend(c)
		c.Members[0].WantDoc(wagon, `{"km":1120}`)
	})
}

func TestAnAcceptedLossKeepsTheOtherLifesWriteAboveAnOldName(t *testing.T) {
	t.Parallel()
	for _, bytes := range []int{100, 40 << 10} {
		for acceptor := range 2 {
			t.Run(fmt.Sprintf("%d bytes, at member %d", bytes, acceptor), func(t *testing.T) {
				sim.Run(t, sim.Config{Members: 2}, func(c *sim.Cluster) {
					first, second, resume := renameBesideAnotherLife(c, wagon, bytes)
					acceptLossOfARename(c, second, resume, c.Members[acceptor])
					for _, m := range c.Members {
						check(c, slices.Contains(m.Values(wagon), first), "%s lacks the first life's write, whose block was sound", m)
					}
				})
			})
		}
	}
}

// The removal is in a sound table, but under the new name.
func TestAnAcceptedLossBringsBackNoValueUnderItsOldName(t *testing.T) {
	t.Parallel()
	for acceptor := range 2 {
		t.Run(fmt.Sprint("at member ", acceptor), func(t *testing.T) {
			sim.Run(t, sim.Config{Members: 2}, func(c *sim.Cluster) {
				a := c.Members[0]
				_, second, resume := renameBesideAnotherLife(c, "another key", 100)
				a.Put(wagon, "later", a.Get(wagon).Context)
				acceptLossOfARename(c, second, resume, c.Members[acceptor])
				for _, m := range c.Members {
					m.Want(wagon, "later")
				}
			})
		})
	}
}

// outliveASharedSum has both lives of a go on with one running sum, and some members hold the first. Their logs drop its increment, and damage takes their trails.
// The second life is the longer, and its side has more links.
func outliveASharedSum(c *sim.Cluster, holders ...*sim.Member) {
	a := c.Members[0]
	a.Patch(wagon, `{"km":{"$inc":1000}}`, nil)
	settle(c)
	snapshot, first := a.Snapshot(), append([]*sim.Member{a}, holders...)
	isolate(c, first...)
	a.Patch(wagon, `{"km":{"$inc":100}}`, nil)
	for i := range 40 {
		fill(a, 10*i, 10)
		c.Converge(first...)
	}
	c.Repartition(holders...)
	a.Revert(snapshot)
	a.Patch(wagon, `{"km":{"$inc":20}}`, nil)
	fill(a, 1000, 500)
	isolate(c, holders[0]) // or it would fetch its trails from one that has yet to lose them
	loseTrails(c, holders...)
	c.Repartition(holders...)
	c.Rounds(sim.ConvergeRounds)
}

func TestASumThatTwoLivesShareCountsOnceThoughBothHaveLostTheirTrails(t *testing.T) {
	t.Parallel()
	bugtest.ExpectFailure(t, "Forks26", `want \{"km":1120\}`, func(t *testing.T) {
		sim.Run(t, sim.Config{Members: 3, LogLimit: tinyLog}, func(c *sim.Cluster) {
			a, b, other := abc(c)
			outliveASharedSum(c, b)
			c.Converge(a, other)
			isolate(c, a)
			loseTrails(c, a, other)
			mend(c)
			a.WantDoc(wagon, `{"km":1120}`)
		})
	})
}

func TestASumThatTwoLivesShareCountsOnceThoughAHolderOfOneHasLostItsTrails(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3, LogLimit: tinyLog}, func(c *sim.Cluster) {
		outliveASharedSum(c, c.Members[1])
		mend(c)
		c.Members[0].WantDoc(wagon, `{"km":1120}`)
	})
}
