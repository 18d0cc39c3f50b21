package stories

import (
	"slices"
	"testing"
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/sim"
)

// saysBehindSince checks a member's Depot-Behind, which may leave out the few rounds that it takes to notice.
func saysBehindSince(c *sim.Cluster, m *sim.Member, since time.Time) {
	c.T.Helper()
	said, behind := m.Node().Behind()
	check(c, behind && said >= time.Since(since)-6*c.Config.Round, "%s is %v behind, and says %v, %v", m, time.Since(since), behind, said)
}

func TestMembersThatWereCutOffTogetherAreBehindUntilTheyHaveCaughtUp(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 5}, func(c *sim.Cluster) {
		rest, away := c.Members[:3], c.Members[3:]
		settle(c)
		c.Rounds(3)
		cutAt := time.Now()
		isolate(c, away...)
		for i, m := range rest {
			fill(m, 1000*i, 1000)
			for _, other := range away {
				c.Net.Shape(m, other, sim.Delay, 20<<10)
			}
		}
		c.Rounds(30)
		for _, m := range rest { // so the first hears of them only through one that is just as far behind
			c.Net.Mend(m, away[1])
		}
		c.Await("them to catch up", 10*sim.ConvergeRounds, func() bool {
			if away[0].Clock().Lacks(rest[0].Clock()) > 0 {
				saysBehindSince(c, away[0], cutAt)
			}
			return c.Level()
		})
		c.Await("it to say so", sim.ConvergeRounds, func() bool { _, behind := away[0].Node().Behind(); return !behind })
	})
}

func TestAMemberWhoseLineIsTooSlowSaysHowFarItIsBehind(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 2}, func(c *sim.Cluster) {
		const perRound = 200
		a, slow := c.Members[0], c.Members[1]
		settle(c)
		c.Rounds(3)
		c.Net.Shape(a, slow, sim.Delay, perRound*valueBytes/2)
		var writtenAt []time.Time
		for round, lacked := 0, 0; round < 40; round++ {
			fill(a, round*perRound, perRound)
			writtenAt = append(writtenAt, time.Now())
			for lacked < round && slow.Get(key((lacked+1)*perRound-1)).Exists() {
				lacked++
			}
			if round-lacked >= 10 {
				saysBehindSince(c, slow, writtenAt[lacked])
			}
			c.Rounds(1)
		}
	})
}

func TestTheStatusNamesAnExpiredDepotWhoseResyncWasCut(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3, Retention: 2 * shortRetention, RepairRate: 8 << 10}, func(c *sim.Cluster) {
		a, b, away := abc(c)
		deleteBehindTheirBacks(c, away)
		fill(a, 0, 2000)
		c.Heal()
		c.Await("its resync", sim.ConvergeRounds, func() bool { return away.Status().CatchUp != nil })
		sender, other := a, b
		if away.Status().CatchUp.Peer == b.Name {
			sender, other = b, a
		}
		c.Partition(away)
		erase(a, 0, 1)
		c.Rounds(sim.ConvergeRounds)
		check(c, a.Status().Tombstones > 0, "trimming does not wait")
		check(c, slices.Equal(sender.Status().WaitingFor, []string{away.Name}) && slices.Equal(other.Status().WaitingFor, []string{sender.Name}), "it does not say for whom")
	})
}

func TestAnExpiredMemberIsToldByOneThatJoinedMeanwhile(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 4, Retention: 2 * shortRetention}, func(c *sim.Cluster) {
		a, later, away := abc(c)
		seen := a.Put(wagon, "deleted", causal.Context{})
		settle(c)
		c.Partition(away)
		c.Rounds(60)
		c.Partition(later) // so that the watermark stands still
		joiner := c.Recruit()
		c.Partition(away)
		c.Partition(later)
		c.Must(a.Node().AddMember(c.T.Context(), joiner.Member))
		joiner.Start()
		a.Delete(wagon, seen)
		expire(c, away, a, joiner)
		isolate(c, joiner)
		c.Net.Mend(away, joiner)
		c.Await("its resync", sim.ConvergeRounds/2, func() bool { return away.Status().FullResyncs > 0 })
	})
}

func TestMembersBeyondANeighboursSlowLinesSayHowFarTheyAreBehind(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 7}, func(c *sim.Cluster) {
		const perRound = 100
		rest, selby, hull, goole := c.Members[:4], c.Members[4], c.Members[5], c.Members[6]
		settle(c)
		c.Net.Cut(selby, goole)
		for _, m := range rest {
			c.Net.Cut(m, hull)
			c.Net.Cut(m, goole)
		}
		anyBehind := func() bool {
			return slices.ContainsFunc(c.Members, func(m *sim.Member) bool { _, behind := m.Node().Behind(); return behind })
		}
		c.Rounds(20)
		check(c, !anyBehind(), "a member is behind while the lines are fast")
		for _, m := range rest {
			c.Net.Shape(m, selby, sim.Delay, perRound*valueBytes/8)
		}
		var writtenAt []time.Time
		checked := 0
		for round, lacked := 0, 0; round < 60; round++ {
			for i, m := range rest {
				fill(m, (round*len(rest)+i)*perRound, perRound)
			}
			writtenAt = append(writtenAt, time.Now())
			for lacked < round && goole.Get(key(lacked*len(rest)*perRound)).Exists() {
				lacked++
			}
			if round-lacked >= 20 {
				for _, m := range []*sim.Member{hull, goole} {
					saysBehindSince(c, m, writtenAt[lacked])
				}
				checked++
			}
			for _, m := range rest {
				_, behind := m.Node().Behind()
				check(c, !behind, "%s, of the majority, says that it is behind", m)
			}
			c.Rounds(1)
		}
		check(c, checked > 20, "they were behind for only %d rounds", checked)
		for _, m := range rest {
			c.Net.Shape(m, selby, sim.Delay, 0)
		}
		c.Net.Unclog()
		c.Await("all to be caught up", 10*sim.ConvergeRounds, func() bool { return c.Level() && !anyBehind() })
	})
}

func TestAfterACleanStopAMemberIsBehindOnlySinceThen(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 2}, func(c *sim.Cluster) {
		a := c.Members[0]
		c.Converge()
		c.Rounds(int(3 * time.Minute / c.Config.Round))
		c.Must(a.Stop())
		c.Partition(a)
		a.Start()
		c.Rounds(10)
		said, behind := a.Node().Behind()
		check(c, behind && said < time.Minute, "it says %v, %v", behind, said)
	})
}
