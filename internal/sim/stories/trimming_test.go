package stories

import (
	"slices"
	"testing"
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/node"
	"depotledger.example/depot/internal/replica"
	"depotledger.example/depot/internal/sim"
)

func TestDeletedRecordsGiveTheirSpaceBack(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3}, func(c *sim.Cluster) {
		a, b, _ := abc(c)
		fill(a, 0, 5000)
		settle(c)
		c.Rounds(10)
		full := b.Disk.Used()
		check(c, full > 5000*valueBytes && b.Status().LogBytes == 0, "the disk holds %d bytes, %d of them stable log", full, b.Status().LogBytes)

		erase(b, 0, 4900)
		settle(c)
		c.Await("the space to come back", 20, every(c.Members, func(m *sim.Member) bool { return m.Disk.Used() < full/10 }))
		t.Logf("5,000 records took %d bytes, and the 100 that are left take %d", full, b.Disk.Used())
	})
}

func TestTrimmingWaitsForAMemberThatIsAwayAndEveryNodeNamesIt(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 14}, func(c *sim.Cluster) { // not all are its neighbours
		a, away, others := c.Members[0], c.Members[13], c.Members[:13]
		a.Put(wagon, "x", causal.Context{})
		settle(c)
		c.Partition(away)
		a.Delete(wagon, a.Get(wagon).Context)

		c.Rounds(60)
		for _, m := range others {
			s := m.Status()
			check(c, s.Tombstones == 1 && slices.Equal(s.WaitingFor, []string{away.Name}) && has(m, "trimming_waits"), "%s does not wait for %s", m, away)
		}
		c.Heal()
		settle(c)
		away.Want(wagon)
		c.Await("nobody to be waited for", 20, every(c.Members, func(m *sim.Member) bool { return len(m.Status().WaitingFor) == 0 }))
		check(c, away.Status().FullResyncs == 0, "it needed a full resync")
	})
}

func TestAStallCostsNoDiskForRecordsThatAreOnlyOverwritten(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3, LogLimit: tinyLog}, func(c *sim.Cluster) {
		a, b, away := abc(c)
		away.PowerCut()
		var peak int64
		for range 100 {
			fill(a, 0, 100)
			c.Rounds(1)
			peak = max(peak, b.Disk.Used())
		}
		t.Logf("10,000 edits to 100 records, %d bytes of values, took at most %d bytes of disk", 10_000*valueBytes, peak)
		check(c, peak < 10_000*valueBytes/2, "the disk grew to %d bytes", peak)
	})
}

// expire keeps the member silent until the others have stopped waiting for it.
func expire(c *sim.Cluster, silent *sim.Member, judges ...*sim.Member) {
	c.T.Helper()
	c.Await(silent.Name+" to expire", 2*int(c.Config.Retention/c.Config.Round), func() bool { return hasExpired(silent, judges...) })
}

func hasExpired(silent *sim.Member, judges ...*sim.Member) bool {
	return every(judges, func(m *sim.Member) bool { return slices.Contains(m.Status().Expired, silent.Name) })()
}

func nobodyIsExpired(c *sim.Cluster) func() bool {
	return every(c.Up(), func(m *sim.Member) bool { return len(m.Status().Expired) == 0 })
}

func TestAnExpiredMemberResurrectsNothingAndLosesNothingOfItsOwn(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3, Retention: shortRetention}, func(c *sim.Cluster) {
		a, b, away := abc(c)
		for _, key := range []string{"deleted at home", "deleted offline", "edited on both sides", "deleted and edited"} {
			a.Put(key, "old", causal.Context{})
		}
		settle(c)
		c.Partition(away)
		began := time.Now()
		a.Delete("deleted at home", a.Get("deleted at home").Context)
		a.Delete("deleted and edited", a.Get("deleted and edited").Context)
		a.Put("edited on both sides", "home", a.Get("edited on both sides").Context)
		away.Delete("deleted offline", away.Get("deleted offline").Context)
		away.Put("deleted and edited", "offline", away.Get("deleted and edited").Context)
		away.Put("edited on both sides", "offline", away.Get("edited on both sides").Context)

		expire(c, away, a, b)
		check(c, time.Since(began) >= shortRetention-3*c.Config.Round, "it expired after only %s", time.Since(began))
		settle(c, a, b) // so the tombstones are gone
		away.Want("deleted at home", "old")

		c.Heal()
		c.Converge()
		for _, m := range c.Members {
			m.Want("deleted at home")
			m.Want("deleted offline")
			m.Want("deleted and edited", "offline")
			m.Want("edited on both sides", "home", "offline")
		}
		c.Await("the expiry to be lifted", 10, nobodyIsExpired(c))
		check(c, away.Status().FullResyncs == 1 && a.Status().FullResyncs+b.Status().FullResyncs == 0, "the wrong members resynced")
	})
}

func TestAnExpiredMemberIsRefusedUntilItsResyncLands(t *testing.T) {
	t.Parallel()
	config := slowRepair(3)
	config.Retention = 10 * shortRetention
	sim.Run(t, config, func(c *sim.Cluster) {
		a, b, _ := abc(c)
		away := longOutage(c)
		away.Put(wagon, "made offline", causal.Context{})
		expire(c, away, a, b)
		c.Heal()
		midTransfer(c, away)

		_, err := tryRead(c, away, replica.Session{})
		wantError(c, "a read during the resync", err, node.ErrSyncing)
		a.Put("made meanwhile", "x", causal.Context{})
		c.Rounds(3)
		a.Want(wagon, "made offline")
		check(c, has(away, "resync_needed") && !away.Clock().CoversAll(a.Clock().OfMember(a.ID)), "it has taken edits before its resync")

		c.Partition(away)
		staysSilent(c, 15, away)
		override(c, away)
		away.Want(wagon, "made offline")

		c.Heal()
		finishTransfer(c)
		a.Want(wagon, "made offline")
	})
}

// Its edits replace those of origins that the others have retired meanwhile, and have left the log's window, so only a replay can carry them.
func TestAnExpiredMemberWithNoRoomToResyncStillSendsItsEdits(t *testing.T) {
	t.Parallel()
	for name, free := range map[string]int64{"its disk is full": 0, "it has room, but not for a second store": stocked * valueBytes * 3 / 4} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			sim.Run(t, sim.Config{Members: 3, Retention: shortRetention, LogLimit: tinyLog}, func(c *sim.Cluster) {
				a, b, _ := abc(c)
				fill(b, 0, stocked)
				settle(c)
				c.Partition(a)
				for i := range stocked {
					a.Put(key(i), "seen", a.Get(key(i)).Context)
				}
				a.Put(wagon, "cracked axle", causal.Context{})
				retired := b.Node().Replica().Origin()
				for range 5 {
					restart(c, b)
					fill(b, stocked, stocked/2)
				}
				c.Sleep(2 * shortRetention)
				awaitSweep(c, retired, c.Members[1:]...)
				a.Disk.SetCapacity(a.Disk.Used() + free)
				c.Heal()
				c.Await("its writes to reach a peer", sim.ConvergeRounds, func() bool { return len(b.Values(wagon)) > 0 })
				check(c, fullResyncs(a) == 0 && !a.Node().Ready(), "it had room to resync")
				a.Disk.Mend()
				c.Await("its resync", sim.ConvergeRounds, func() bool { return c.Level() })
				c.Converge()
			})
		})
	}
}

func TestALoneDepotNeverExpiresTheRest(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 5, Retention: shortRetention}, func(c *sim.Cluster) {
		lone, rest := c.Members[0], c.Members[1:]
		lone.Put(wagon, "x", causal.Context{})
		settle(c)
		c.Partition(lone)
		lone.Delete(wagon, lone.Get(wagon).Context)
		c.Sleep(5 * shortRetention)
		s := lone.Status()
		check(c, len(s.Expired) == 0 && s.Tombstones == 1 && s.State == "ready", "the lone depot stopped waiting")

		c.Heal()
		settle(c)
		rest[0].Want(wagon)
		check(c, total(rest, func(m *sim.Member) uint64 { return m.Status().FullResyncs }) == 0, "one of the rest had to resync")
	})
}

func TestTimeSpentSwitchedOffExpiresNobody(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3, Retention: shortRetention}, func(c *sim.Cluster) {
		a, b, late := abc(c)
		c.Rounds(10)
		for _, m := range c.Members {
			m.PowerCut()
		}
		c.Sleep(10 * shortRetention)
		a.Start()
		b.Start()
		c.Sleep(shortRetention / 2)
		check(c, nobodyIsExpired(c)(), "%s has expired", late)
		expire(c, late, a, b)
	})
}

// Each side needs a majority, so the member in the middle serves both in turn,
// and forgets the first by going back to an old disk.
func TestTwoSidesThatExpiredEachOtherMergeWithNothingLost(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3, Retention: shortRetention}, func(c *sim.Cluster) {
		east, west, middle := abc(c)
		east.Put("deleted in the east", "old", causal.Context{})
		east.Put("deleted in the west", "old", causal.Context{})
		settle(c)
		before := middle.Disk.Image()
		goItAlone := func(side, other *sim.Member, name string) {
			c.Partition(other)
			side.Delete("deleted in the "+name, side.Get("deleted in the "+name).Context)
			side.Put(wagon, name, causal.Context{})
			expire(c, other, side)
			settle(c, side)
		}
		goItAlone(east, west, "east")
		middle.RollBack(before)
		c.Net.Mend(west, middle)
		c.Partition(east)
		middle.Start()
		goItAlone(west, east, "west")
		middle.PowerCut()

		c.Heal()
		c.Converge()
		middle.Start()
		c.Converge()
		for _, m := range c.Members {
			m.Want("deleted in the east")
			m.Want("deleted in the west")
			m.Want(wagon, "east", "west")
		}
		c.Await("the expiries to be lifted", 20, nobodyIsExpired(c))
		settle(c)
	})
}
