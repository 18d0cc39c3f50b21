package stories

import (
	"crypto/rand"
	"testing"
	"time"

	"depotledger.example/depot/internal/bugtest"
	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/replica"
	"depotledger.example/depot/internal/sim"
)

// These stories are about disks and lines that are slow, and never stop.

func TestADepotWithASlowDiskFinishesItsStateDelta(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3, LogLimit: tinyLog, Memory: tinyMemory}, func(c *sim.Cluster) {
		a, b, away := abc(c)
		c.Partition(away)
		fill(a, 0, 1000)
		c.Converge(a, b)
		away.Disk.SlowSyncs("/"+replica.IncomingDir, 4*c.Config.Round)
		c.Heal()
		c.Await("its state delta", 120, func() bool { return away.Status().Repair.StateDeltas > 0 })
		c.Converge()
	})
}

// The offer has the trails of many edits, and its end is still in the sender's socket when the sender begins to wait.
func TestADepotOnASlowLineFinishesItsStateDelta(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 2, LogLimit: tinyLog, Memory: tinyMemory}, func(c *sim.Cluster) {
		a, away := c.Members[0], c.Members[1]
		c.Partition(away)
		var seen causal.Context
		for range 15_000 {
			seen = a.Put(wagon, "x", seen)
		}
		c.Net.Shape(a, away, 20*time.Millisecond, 8000)
		c.Heal()
		c.Await("it to be level", 60, func() bool { return c.Level() })
		check(c, away.Status().Repair.StateDeltas == 1, "it needed no state delta")
	})
}

func TestAnExpiredDepotIsNotTrimmedPastWhileItInstallsItsResync(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3, Retention: shortRetention}, func(c *sim.Cluster) {
		a, b, away := abc(c)
		c.Partition(away)
		fill(a, 0, 10)
		c.Rounds(90)
		settle(c, a, b)
		release := away.Disk.HangSyncs("/" + replica.StoreDir)
		c.Heal()
		l := load{c: c}
		l.runFor(55)
		release()
		l.run("it to be ready", sim.ConvergeRounds, func() bool { return away.Status().FullResyncs > 0 && away.Node().Ready() })
		l.runFor(10)
		c.Converge()
		check(c, away.Status().FullResyncs == 1, "it needed %d full resyncs", away.Status().FullResyncs)
	})
}

func TestAnAskerThatOnlyPingsDoesNotHoldItsSenderForEver(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3, Retention: shortRetention}, func(c *sim.Cluster) {
		a, b, away := abc(c)
		c.Partition(away)
		fill(a, 0, 10)
		c.Rounds(90)
		defer away.Disk.HangSyncs("/" + replica.IncomingDir)()
		c.Heal()
		c.Rounds(10)
		a.Put(wagon, "x", nil)
		c.Rounds(600)
		settle(c, a, b)
	})
}

// Sent to all its neighbours at once, the write leaves each link silent for longer than a link may be.
func TestALargeWriteLeavesADepotOnASlowLine(t *testing.T) {
	t.Parallel()
	const photoBytes, rate = 512 << 10, 20 << 10
	sim.Run(t, sim.Config{Members: 9}, func(c *sim.Cluster) {
		remote, others := c.Members[0], c.Members[1:]
		settle(c)
		c.Net.ShareUplink(remote, others, rate)
		photo := make([]byte, photoBytes)
		rand.Read(photo)
		remote.Put(wagon+"/photo", string(photo), nil)
		remote.Put(wagon, "pad replaced", nil)
		c.Await("both writes to spread", sim.ConvergeRounds+len(others)*photoBytes/rate, every(others, func(m *sim.Member) bool { return len(m.Values(wagon)) > 0 }))
	})
}

func TestABacklogLeavesADepotOnAVerySlowLine(t *testing.T) {
	t.Parallel()
	bugtest.ExpectFailure(t, "Transfers6", `rounds for the photo to spread`, func(t *testing.T) {
		const photoBytes, rate = 256 << 10, 4 << 10
		sim.Run(t, sim.Config{Members: 9}, func(c *sim.Cluster) {
			remote, others := c.Members[0], c.Members[1:]
			settle(c)
			c.Net.ShareUplink(remote, others, rate)
			photo := make([]byte, photoBytes)
			rand.Read(photo)
			remote.Put(wagon, string(photo), nil)
			c.Await("the photo to spread", sim.ConvergeRounds+len(others)*photoBytes/rate, func() bool { return c.Level() })
		})
	})
}

// Each neighbour has a line of its own here, so that who is sent the write does not depend on who silences whom.
func TestALargeWriteThatEveryLinkHasLostGoesAgainToFewAtOnce(t *testing.T) {
	t.Parallel()
	const photoBytes, rate, rounds = 512 << 10, 20 << 10, 15
	sim.Run(t, sim.Config{Members: 9}, func(c *sim.Cluster) {
		remote, others := c.Members[0], c.Members[1:]
		settle(c)
		for _, m := range others {
			c.Net.Shape(remote, m, sim.Delay, rate)
		}
		photo := make([]byte, photoBytes)
		rand.Read(photo)
		remote.Put(wagon, string(photo), nil)
		c.Rounds(2)
		before := map[*sim.Member]int64{}
		for _, m := range others {
			c.Net.Reset(remote, m)
			before[m] = c.Net.Sent(remote, m)
		}
		c.Rounds(rounds)
		served := 0
		for _, m := range others {
			if c.Net.Sent(remote, m)-before[m] > photoBytes/8 {
				served++
			}
		}
		check(c, served > 0 && served <= len(others)/2, "it is going to %d neighbours at once", served)
		c.Await("it to spread", sim.ConvergeRounds+2*photoBytes/rate, func() bool { return c.Level() })
	})
}

// An offer goes by the average record, which is tiny here.
func TestAStateDeltaThatOutgrowsItsOfferDoesNotFillTheDiskOverAndOver(t *testing.T) {
	t.Parallel()
	const photos, photoBytes = 40, 100 << 10
	sim.Run(t, sim.Config{Members: 2, LogLimit: tinyLog, Memory: tinyMemory}, func(c *sim.Cluster) {
		a, away := c.Members[0], c.Members[1]
		fill(a, 0, 3000)
		settle(c)
		c.Partition(away)
		photo := make([]byte, photoBytes)
		for i := range photos {
			rand.Read(photo)
			a.Put(key(10_000+i), string(photo), nil)
		}
		away.Disk.SetCapacity(away.Disk.Used() + photos*photoBytes/2)
		c.Heal()
		c.Rounds(60)
		received := away.Status().Repair.DeltaBytes
		check(c, received > 0 && received < photos*photoBytes && has(away, "transfer_too_large"), "it has received %d bytes", received)
		away.Disk.Mend()
		c.Converge()
	})
}
