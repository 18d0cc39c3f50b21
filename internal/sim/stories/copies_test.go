package stories

import (
	"context"
	"testing"
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/sim"
)

func awaitCopies(m *sim.Member, written causal.Context, wanted int, limit time.Duration) int {
	ctx, cancel := context.WithTimeout(context.Background(), limit)
	defer cancel()
	return m.Node().AwaitCopies(ctx, written[0].Dot, wanted)
}

func TestAWriteWithASecondCopySurvivesItsDiskAndAPowerCutEverywhere(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 2}, func(c *sim.Cluster) {
		a, b := c.Members[0], c.Members[1]
		settle(c)
		b.Disk.Slow(50 * time.Millisecond)
		copies := awaitCopies(a, a.Put(wagon, "x", nil), 2, c.Config.Round/3)
		check(c, copies == 2, "it knows of %d copies, and must not have to wait for a round", copies)
		b.PowerCut()
		a.PowerCut()
		b.Start()
		b.Want(wagon, "x")
	})
}

func TestOnlyDisksThatHoldAWriteAreCountedNeighboursOrNot(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 20}, func(c *sim.Cluster) {
		a := c.Members[0]
		settle(c)
		check(c, a.Status().Neighbours < 17, "all are its neighbours")
		c.Partition(c.Members[18:]...)
		c.Rounds(10)
		copies := awaitCopies(a, a.Put(wagon, "x", nil), 20, 10*c.Config.Round)
		check(c, copies == 18, "it knows of %d copies, with 18 in reach", copies)
	})
}

func TestAMemberIsBehindOnTheSmallerSideOfACutAndCountsItsTimeDownToo(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 5}, func(c *sim.Cluster) {
		a, b, other := abc(c)
		level := func(m *sim.Member) bool { _, behind := m.Node().Behind(); return !behind }
		c.Await("all to be level", 5, every(c.Members, level))
		c.Partition(a, b)
		c.Rounds(60)
		since, behind := a.Node().Behind()
		check(c, behind && since > 50*time.Second && since <= 61*time.Second && level(other), "after a minute it is behind by %v (%v)", since, behind)

		a.PowerCut()
		c.Sleep(20 * time.Minute)
		a.Start()
		since, _ = a.Node().Behind()
		check(c, since >= 20*time.Minute, "after a restart it is behind by only %v", since)
		c.Heal()
		c.Await("all to be level again", 20, every(c.Members, level))
	})
}
