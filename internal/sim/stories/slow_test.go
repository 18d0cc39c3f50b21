package stories

import (
	"crypto/rand"
	"fmt"
	"testing"
	"time"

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
		a.ShedOwnEdits()
		away.Disk.SlowSyncs("/"+replica.IncomingDir, 4*c.Config.Round)
		c.Heal()
		c.Await("its state delta", 120, func() bool { return away.Status().Repair.StateDeltas > 0 })
		c.Converge()
	})
}

// Each step takes it longer than a lease lasts, and the parts are more than the socket holds.
func TestADepotWhoseEverySyncTakesOverAMinuteFinishesItsFirstResync(t *testing.T) {
	t.Parallel()
	const records, syncRounds, syncsMax = 1000, 70, 100
	sim.Run(t, sim.Config{Members: 3, Retention: shortRetention}, func(c *sim.Cluster) {
		a, b, away := abc(c)
		c.Partition(away)
		fill(a, 0, records)
		c.Rounds(90)
		settle(c, a, b)
		away.Disk.SlowSyncs("/", syncRounds*c.Config.Round)
		defer away.Disk.SlowSyncs("/", 0)
		c.Heal()
		c.Await("its resync", syncsMax*syncRounds, func() bool { return c.Level() })
		sent := total(c.Members, func(m *sim.Member) uint64 { return m.Status().Repair.DeltaRecordsSent })
		check(c, sent == records && away.Status().Repair.Resumes == 0, "%d records were sent, with %d resumes", sent, away.Status().Repair.Resumes)
	})
}

func TestADepotWhoseEverySyncTakesOverFiveMinutesFinishesItsResync(t *testing.T) {
	t.Parallel()
	const syncRounds, syncsMax = 400, 100
	sim.Run(t, sim.Config{Members: 3, Retention: shortRetention}, func(c *sim.Cluster) {
		a, b, away := abc(c)
		c.Partition(away)
		fill(a, 0, 10)
		c.Rounds(90)
		settle(c, a, b)
		away.Disk.SlowSyncs("/", syncRounds*c.Config.Round)
		defer away.Disk.SlowSyncs("/", 0)
		c.Heal()
		const thrownAway = "gave up a state delta"
		for syncs := 0; syncs < syncsMax && !c.Level() && !c.Said(thrownAway); syncs++ {
			c.Rounds(syncRounds)
		}
		check(c, !c.Said(thrownAway), "it has begun again")
		check(c, c.Level(), "its resync has not ended")
	})
}

// The first of those syncs is taken for a hang, and its sender lets go.
func TestADepotFinishesItsResyncThoughOneSyncOutlastsALease(t *testing.T) {
	t.Parallel()
	const syncRounds = 700
	sim.Run(t, sim.Config{Members: 3, Retention: shortRetention}, func(c *sim.Cluster) {
		a, b, away := abc(c)
		c.Partition(away)
		fill(a, 0, 10)
		c.Rounds(90)
		settle(c, a, b)
		away.Disk.SlowSyncs("/"+replica.IncomingDir, syncRounds*c.Config.Round)
		defer away.Disk.SlowSyncs("/"+replica.IncomingDir, 0)
		c.Heal()
		c.Await("its resync", 30*syncRounds, func() bool { return c.Level() })
	})
}

func repairFromASlowDisk(t *testing.T, round time.Duration) {
	const syncRounds = 7
	sim.Run(t, sim.Config{Members: 2, Round: round}, func(c *sim.Cluster) {
		slow, damaged := c.Members[0], c.Members[1]
		stock(c)
		slow.Disk.Slow(syncRounds * c.Config.Round)
		for range 6 * syncRounds {
			damaged.Put(wagon, "x", causal.Context{})
			c.Sleep(c.Config.Round / 2)
		}
		rotAt(damaged, 30)
		check(c, len(refusedKeys(c, damaged)) > 0, "it has found no damage")
		c.Await("the repair", 10*syncRounds, func() bool {
			damaged.Put(wagon, "x", causal.Context{})
			return sound(damaged)
		})
	})
}

func TestADepotOnASlowLineFinishesItsStateDelta(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 2, LogLimit: tinyLog, Memory: tinyMemory}, func(c *sim.Cluster) {
		a, away := c.Members[0], c.Members[1]
		c.Partition(away)
		var seen causal.Context
		for range 15_000 {
			seen = a.Put(wagon, "x", seen)
		}
		a.ShedOwnEdits()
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
		a.Put(wagon, "x", causal.Context{})
		c.Rounds(600)
		settle(c, a, b)
	})
}

// Each new link begins by comparing all the edits of the origin that went on without it, which takes many rounds here.
func TestAnOldDiskWithManyOwnEditsGetsALinkOnASlowLine(t *testing.T) {
	t.Parallel()
	const edits, editBytes, rate = 2000, 64, 8 << 10
	for members, proxied := range map[int]bool{4: false, 2: true} {
		t.Run(fmt.Sprint("behind a proxy: ", proxied), func(t *testing.T) {
			t.Parallel()
			sim.Run(t, sim.Config{Members: members}, func(c *sim.Cluster) {
				old, others := c.Members[0], c.Members[1:]
				c.Net.SetProxied(old, proxied)
				rollBackManyOwnEdits(c, old, edits)
				c.Net.ShareUplink(old, others, rate)
				old.Start()
				c.Await("it to catch up", 2*(sim.ConvergeRounds+2*len(others)*edits*editBytes/rate), func() bool { return c.Level() })
				old.Want(wagon, "x")
			})
		})
	}
}

// rollBackManyOwnEdits leaves a member down, with a disk that has some edits which it had yet to send, and lacks its next.
func rollBackManyOwnEdits(c *sim.Cluster, old *sim.Member, edits int) {
	settle(c)
	c.Partition(old)
	for i := range edits {
		old.Put(key(i), "x", causal.Context{})
	}
	image := old.Disk.Image()
	old.Put(wagon, "x", causal.Context{})
	c.Heal()
	settle(c)
	old.PowerCut()
	old.RollBack(image)
}

// Sent to all its neighbours at once, the write leaves each link silent for longer than a link may be.
func TestALargeWriteLeavesADepotOnASlowLine(t *testing.T) {
	t.Parallel()
	sendLargeWrite(t, false)
}

// No window helps here.
func TestALargeWriteLeavesADepotOnASlowLineBehindAProxy(t *testing.T) {
	t.Parallel()
	sendLargeWrite(t, true)
}

func sendLargeWrite(t *testing.T, proxied bool) {
	const photoBytes, rate = 512 << 10, 20 << 10
	sim.Run(t, sim.Config{Members: 9}, func(c *sim.Cluster) {
		remote, others := c.Members[0], c.Members[1:]
		c.Net.SetProxied(remote, proxied)
		settle(c)
		c.Net.ShareUplink(remote, others, rate)
		photo := make([]byte, photoBytes)
		rand.Read(photo)
		remote.Put(wagon+"/photo", string(photo), causal.Context{})
		remote.Put(wagon, "pad replaced", causal.Context{})
		c.Await("both writes to spread", sim.ConvergeRounds+len(others)*photoBytes/rate, every(others, func(m *sim.Member) bool { return len(m.Values(wagon)) > 0 }))
	})
}

func TestABacklogLeavesADepotOnAVerySlowLine(t *testing.T) {
	t.Parallel()
	sendBacklog(t, time.Second, false, 4<<10)
}

func sendBacklog(t *testing.T, round time.Duration, proxied bool, rate int) {
	const photoBytes = 256 << 10
	sim.Run(t, sim.Config{Members: 9, Round: round}, func(c *sim.Cluster) {
		remote, others := c.Members[0], c.Members[1:]
		c.Net.SetProxied(remote, proxied)
		settle(c)
		c.Net.ShareUplink(remote, others, rate)
		photo := make([]byte, photoBytes)
		rand.Read(photo)
		remote.Put(wagon, string(photo), causal.Context{})
		c.Await("the photo to spread", sim.ConvergeRounds+len(others)*photoBytes/rate/int(round.Seconds()), func() bool { return c.Level() })
	})
}

func TestABacklogLeavesADepotOnAVerySlowLineBehindAProxy(t *testing.T) {
	t.Parallel()
	sendBacklog(t, time.Second, true, 4<<10)
}

func TestAWriteCrossesALineThatIsTooSlowForAPromptHandshake(t *testing.T) {
	t.Parallel()
	writeOverASlowLine(t, time.Second, 256, 300*time.Second)
}

func writeOverASlowLine(t *testing.T, round time.Duration, rate int, within time.Duration) {
	sim.Run(t, sim.Config{Members: 2, Round: round}, func(c *sim.Cluster) {
		remote, other := c.Members[0], c.Members[1]
		settle(c)
		c.Partition(remote)
		c.Rounds(10)
		remote.Put(wagon, "x", causal.Context{})
		c.Net.Shape(remote, other, sim.Delay, rate)
		c.Heal()
		c.Await("it to spread", int(within/round), func() bool { return c.Level() })
	})
}

// Every neighbour is sent these, and some twice as routes change.
func TestSmallWritesLeaveADepotOnAVerySlowLine(t *testing.T) {
	t.Parallel()
	const writes, writeBytes, rate = 16, 4 << 10, 4 << 10
	sim.Run(t, sim.Config{Members: 9}, func(c *sim.Cluster) {
		remote, others := c.Members[0], c.Members[1:]
		settle(c)
		c.Net.ShareUplink(remote, others, rate)
		for i := range writes {
			remote.Put(key(i), randomValue(writeBytes), causal.Context{})
		}
		c.Await("them to spread", 8*len(others)*writes*writeBytes/rate, func() bool { return c.Level() })
	})
}

func randomValue(bytes int) string {
	value := make([]byte, bytes)
	rand.Read(value)
	return string(value)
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
		remote.Put(wagon, string(photo), causal.Context{})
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
			a.Put(key(10_000+i), string(photo), causal.Context{})
		}
		a.ShedOwnEdits()
		away.Disk.SetCapacity(away.Disk.Used() + photos*photoBytes/2)
		c.Heal()
		c.Rounds(60)
		received := away.Status().Repair.DeltaBytes
		check(c, received > 0 && received < photos*photoBytes && has(away, "transfer_too_large"), "it has received %d bytes", received)
		away.Disk.Mend()
		c.Converge()
	})
}

// A sender with a full disk has no snapshot, and opens its store anew for each connection.
// The asker loses power as its incoming delta ends, before a link can bring it the watermark.
func TestAResyncDoesNotResumeFromAStoreThatHasBeenTrimmedMeanwhile(t *testing.T) {
	t.Parallel()
	const records, rate = 2500, 100 << 10
	sim.Run(t, sim.Config{Members: 3, Retention: shortRetention, RepairRate: rate}, func(c *sim.Cluster) {
		sender, b, asker := abc(c)
		c.Partition(asker)
		fill(sender, 0, records)
		seen := sender.Put(wagon, "x", causal.Context{})
		c.Rounds(90)
		settle(c, sender, b)
		c.Net.Cut(sender, b) // which holds the watermark
		deleted := sender.Write(replica.Op{Key: wagon, Context: seen, Delete: true})[0].Dot
		sender.Stop()
		sender.Start()
		c.Await("it to be ready", sim.ConvergeRounds, sender.Node().Ready)
		fillDisk := func() { sender.Disk.SetCapacity(sender.Disk.Used() * 11 / 10) }
		fillDisk()

		c.Net.Mend(sender, asker)
		c.Await("some parts", sim.ConvergeRounds, func() bool { return asker.Status().Repair.DeltaBytes > 0 })
		c.Partition(asker)
		check(c, asker.Status().Repair.DeltaRecordsReceived < records/2 && !sender.Watermark().Covers(deleted), "the cut came too late")
		check(c, len(sender.Node().Replica().Transfers().Snapshots()) == 0, "the sender has a snapshot")
		sender.Disk.SetCapacity(sim.Roomy)
		c.Net.Mend(sender, b)
		settle(c, sender, b)
		c.Rounds(5)
		c.Must(sender.Node().Replica().Damage().Save(c.T.Context())) // which flushes the store
		fillDisk()

		asker.Disk.CutPowerAt(sim.On("remove", "stage.json"), 100)
		c.Net.Mend(sender, asker)
		c.Await("its incoming delta to end", 2*sim.ConvergeRounds, func() bool { return !asker.Up() })
		c.Partition(asker)
		asker.Start()
		check(c, !asker.Clock().Covers(deleted) || asker.Watermark().Covers(deleted) || asker.Status().Tombstones > 0,
			"it has neither the tombstone nor the watermark that lets it go")
		sender.Disk.SetCapacity(sim.Roomy)
		sender.Disk.Mend()
		c.Heal()
		c.Await("its resync", 2*sim.ConvergeRounds, func() bool { return c.Level() })
		asker.Want(wagon)
	})
}

// A proxy takes the whole question at once, so its asker waits for the answer from then on.
func TestAMemberThatCanOnlyCallOutIsPingedWhileItsLongQuestionIsOnTheLine(t *testing.T) {
	t.Parallel()
	const edits, editBytes, rate = 2000, 64, 8 << 10
	sim.Run(t, sim.Config{Members: 2}, func(c *sim.Cluster) {
		old, peer := c.Members[0], c.Members[1]
		c.Net.SetProxied(old, true)
		c.Net.SetUncallable(old, true)
		rollBackManyOwnEdits(c, old, edits)
		c.Net.ShareUplink(old, []*sim.Member{peer}, rate)
		old.Start()
		c.Await("it to catch up", 2*(sim.ConvergeRounds+2*edits*editBytes/rate), func() bool { return c.Level() })
	})
}
