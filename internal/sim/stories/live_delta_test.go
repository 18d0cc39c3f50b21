package stories

import (
	"fmt"
	"slices"
	"testing"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/sim"
)

// workAlone leaves a member cut off, with more edits of some records than any log holds. Every other member will need
// a state delta for them.
func workAlone(c *sim.Cluster, away *sim.Member, first int) {
	isolate(c, away)
	fill(away, first, changed)
	away.ShedOwnEdits()
}

func isStaging(m *sim.Member) bool {
	p := m.Status().CatchUp
	return p != nil && p.Kind != "replay" && p.Done > 0
}

// wantLive demands that an edit of one member show at another within a round.
func wantLive(c *sim.Cluster, from, to *sim.Member, key string) {
	c.T.Helper()
	from.Put(key, "live", causal.Context{})
	c.Await(fmt.Sprintf("%s to show %s", to, key), 1, func() bool { return slices.Equal(to.Values(key), []string{"live"}) })
}

func TestMembersThatStayedLinkedShowAndRelayEachOthersEditsDuringTheirStateDeltas(t *testing.T) {
	t.Parallel()
	sim.Run(t, slowRepair(4), func(c *sim.Cluster) {
		a, relay, b, away := c.Members[0], c.Members[1], c.Members[2], c.Members[3]
		settle(c)
		c.Net.Cut(a, b)
		workAlone(c, away, 0)
		c.Net.Mend(away, relay)
		c.Net.Mend(away, b)
		c.Await("two state deltas", 40, every([]*sim.Member{relay, b}, isStaging))
		for i := range 5 {
			wantLive(c, a, b, fmt.Sprint("there/", i))
			wantLive(c, b, a, fmt.Sprint("back/", i))
			c.Rounds(1)
		}
		check(c, isStaging(relay) && isStaging(b), "the state deltas ended too soon to tell")
		c.Await("everything to spread", 100, func() bool { return c.Level() })
		c.Converge()
	})
}

func TestAStateDeltaResumesAfterARestartThoughOtherEditsHaveBeenDelivered(t *testing.T) {
	t.Parallel()
	sim.Run(t, slowRepair(3), func(c *sim.Cluster) {
		asker, writer, away := abc(c)
		settle(c)
		workAlone(c, away, 0)
		c.Net.Mend(away, asker)
		midTransfer(c, asker)
		wantLive(c, writer, asker, wagon)
		c.Rounds(3)
		restart(c, asker)
		c.Await("the state delta to resume", 20, func() bool { return asker.Status().Repair.Resumes > 0 })
		c.Await("everything to spread", 100, func() bool { return c.Level() })
		c.Converge()
	})
}

// The writer has the returning edits already, and replaces one. All that it writes from then on waits for the asker's
// state delta (R3), and is more than any log holds.
func TestEditsThatWaitForAGapAreSpooledSoThatOneStateDeltaIsEnough(t *testing.T) {
	t.Parallel()
	sim.Run(t, slowRepair(3), func(c *sim.Cluster) {
		asker, writer, away := abc(c)
		settle(c)
		workAlone(c, away, 0)
		c.Net.Cut(asker, writer)
		c.Net.Mend(away, writer)
		c.Await("the writer's state delta", 100, func() bool { return c.Level(away, writer) })
		c.Net.Mend(asker, writer)
		before := stateDeltas(asker)
		midTransfer(c, asker)
		made := 0
		for ; stateDeltas(asker) == before && made < changed; made += 20 {
			fill(writer, made, 20)
			c.Sleep(c.Config.Round / 4)
		}
		c.Converge()
		check(c, made*valueBytes > tinyLog, "only %d edits were made meanwhile, which a log could hold", made)
		check(c, stateDeltas(asker) == before+1, "it took %d state deltas", stateDeltas(asker)-before)
	})
}

// No member has both gaps, so the asker takes a state delta for each, while both authors go on writing.
func TestAnOriginThatAStateDeltaHasMadeCurrentStaysSoThroughTheNext(t *testing.T) {
	t.Parallel()
	sim.Run(t, slowRepair(3), func(c *sim.Cluster) {
		asker, a, b := abc(c)
		settle(c)
		workAlone(c, a, 0)
		workAlone(c, b, changed)
		before := stateDeltas(asker)
		c.Net.Mend(asker, a)
		c.Net.Mend(asker, b)
		for n := 0; stateDeltas(asker) < before+2; n++ {
			check(c, n < 400, "the state deltas do not end")
			fill(a, 2*changed, 10)
			fill(b, 3*changed, 10)
			c.Sleep(c.Config.Round / 4)
		}
		c.Await("the asker to be current", 3, func() bool {
			return asker.Clock().CoversAll(a.Clock()) && asker.Clock().CoversAll(b.Clock())
		})
		check(c, stateDeltas(asker) == before+2, "it took %d state deltas", stateDeltas(asker)-before)
		c.Await("everything to spread", 100, func() bool { return c.Level() })
		c.Converge()
	})
}

// The edits take some rounds to cross the first line, and the last member hears of them only from their author's report.
func TestEveryMemberThatLacksAReturningDepotsOfflineEditsSaysAtOnceThatItIsBehind(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 4}, func(c *sim.Cluster) {
		first, others, away := c.Members[0], c.Members[:3], c.Members[3]
		settle(c)
		isolate(c, away)
		fill(away, 0, changed)
		c.Rounds(10)
		isBehind := func(m *sim.Member) bool { _, behind := m.Node().Behind(); return behind }
		check(c, !slices.ContainsFunc(others, isBehind), "the majority says that it is behind")
		c.Net.Shape(away, first, sim.Delay, changed*valueBytes/15)
		c.Net.Mend(away, first)
		c.Await("the link", 20, func() bool { return away.Status().Neighbours > 0 })
		c.Await("all to say that they are behind", 3, every(others, isBehind))
		for !c.Level() {
			for _, m := range others {
				check(c, isBehind(m) || m.Clock().CoversAll(away.Clock()), "%s lacks the edits, and does not say so", m)
			}
			c.Rounds(1)
		}
		c.Await("all to say that they are current", 3, func() bool { return !slices.ContainsFunc(others, isBehind) })
	})
}
