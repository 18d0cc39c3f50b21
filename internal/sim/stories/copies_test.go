package stories

import (
	"context"
	"fmt"
	"strings"
	"syscall"
	"testing"
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/replica"
	"depotledger.example/depot/internal/sim"
)

func awaitCopies(m *sim.Member, written causal.Context, wanted int, limit time.Duration) int {
	ctx, cancel := context.WithTimeout(context.Background(), limit)
	defer cancel()
	return m.Node().AwaitCopies(ctx, written.Mark.Dot, wanted)
}

func TestAWriteWithASecondCopySurvivesItsDiskAndAPowerCutEverywhere(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 2}, func(c *sim.Cluster) {
		a, b := c.Members[0], c.Members[1]
		settle(c)
		b.Disk.Slow(50 * time.Millisecond)
		copies := awaitCopies(a, a.Put(wagon, "x", causal.Context{}), 2, c.Config.Round/3)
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
		copies := awaitCopies(a, a.Put(wagon, "x", causal.Context{}), 20, 10*c.Config.Round)
		check(c, copies == 18, "it knows of %d copies, with 18 in reach", copies)
	})
}

func TestAStableWriteIsCountedOnlyOnTheDisksThatHaveIt(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 20}, func(c *sim.Cluster) {
		a, wiped := c.Members[0], c.Members[19]
		written := a.Put(wagon, "x", causal.Context{})
		settle(c)
		c.Rounds(5)
		wantCopies := func(when string, want int) {
			c.T.Helper()
			copies := awaitCopies(a, written, 30, 5*c.Config.Round)
			check(c, copies == want, "%s it knows of %d copies, want %d", when, copies, want)
		}
		wantCopies("at first", 20)

		joiner := c.Join(a)
		joiner.Wipe()
		wantCopies("with a member that has no disk", 20)

		wiped.Wipe()
		wiped.Start()
		wiped.Disk.HangSyncs("/" + replica.IncomingDir + "/") // so that it reports, and is not refilled
		c.Rounds(10)
		wantCopies("with one disk empty", 19)
	})
}

func wantUnsent(c *sim.Cluster, m *sim.Member, when string, least, most uint64) {
	c.T.Helper()
	unsent := m.Status().UnsentEdits
	check(c, least <= unsent && unsent <= most, "%s it counts %d unsent edits, want %d to %d", when, unsent, least, most)
}

func TestAWriteThatIsStableOnOneDiskIsUnsent(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3, Retention: shortRetention}, func(c *sim.Cluster) {
		a, b, away := abc(c)
		settle(c)
		away.PowerCut()
		c.Await("the expiry", 100, func() bool { return len(a.Status().Expired) == 1 })
		c.Await("the removal", sim.ConvergeRounds, remove(c, a, b, false))
		b.PowerCut()
		a.Put(wagon, "x", causal.Context{})
		settle(c, a)
		c.Rounds(3)
		wantUnsent(c, a, "with only an expired peer", 1, 100)
		restart(c, a)
		c.Rounds(3)
		wantUnsent(c, a, "after a restart", 1, 100)
	})
}

func TestAFailedDiskCountsItsUnsentEdits(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3}, func(c *sim.Cluster) {
		a := c.Members[0]
		settle(c)
		c.Partition(a)
		fill(a, 0, 10)
		a.Disk.FailAt(sim.On("sync", ".log"))
		_, err := tryWrite(c, a, wagon)
		check(c, err != nil, "the disk has not failed")
		c.Rounds(sim.ConvergeRounds)
		wantUnsent(c, a, "after the failure", 10, 11)
		check(c, a.Status().UnsentSeconds > 15, "they have waited for only %v s", a.Status().UnsentSeconds)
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

func TestAMemberWhoseClockWasResetDoesNotSayThatItWasJustLevel(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3}, func(c *sim.Cluster) {
		a := c.Members[0]
		c.Rounds(5)
		c.Partition(a)
		a.PowerCut()
		c.Sleep(5 * time.Minute)
		a.SetWallClock(-365 * 24 * time.Hour)
		a.Start()
		since, _ := a.Node().Behind()
		check(c, since >= 5*time.Minute, "it says that it is behind by only %v", since)
	})
}

func TestTheStatusOfAFailedDiskLeavesItsOwnErrorToTheLog(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 2}, func(c *sim.Cluster) {
		a := c.Members[0]
		a.Put(wagon, "x", causal.Context{})
		a.Disk.FailAt(sim.On("sync", ".log"))
		_, err := tryWrite(c, a, wagon)
		check(c, err != nil, "the write was acknowledged")
		c.Await("the condition", 3, func() bool { return has(a, "disk_failed") })
		words, status := syscall.EIO.Error(), fmt.Sprint(a.Status())
		check(c, !strings.Contains(status, words), "any token can read %s", status)
		check(c, c.Said(words), "the log does not say why")
	})
}

func TestUnsentEditsAreCountedAtTheMomentOfAsking(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3, Memory: unflushed}, func(c *sim.Cluster) {
		a := c.Members[0]
		fill(a, 0, 100)
		settle(c)
		c.Rounds(61)
		c.Partition(a)
		restart(c, a)
		wantUnsent(c, a, "after a restart with no link", 0, 0)
		fill(a, 100, 300)
		wantUnsent(c, a, "at once", 300, 300)

		a.PowerCutKeeping(100)
		loseTheWindow(c, a)
		a.Start()
		wantUnsent(c, a, "with its log just set aside", 300, 300)
		c.Rounds(sim.ConvergeRounds)
		wantUnsent(c, a, "with its log set aside", 300, 300)
		c.Heal()
		c.Await("it to know that its edits have left", 2*sim.ConvergeRounds, func() bool { return a.Node().Ready() && a.Status().UnsentEdits == 0 })
		check(c, len(c.Members[1].Items()) == 400, "they have not")
	})
}
