//go:build unported

package stories

import (
	"fmt"
	"testing"
	"time"

	"depotledger.example/depot/internal/bugtest"
	"depotledger.example/depot/internal/sim"
	"depotledger.example/depot/internal/storage/disk"
)

// The install is held until the search has begun, which must not end on finding no gap in the store as it was.
func TestASearchOfTheTrailsWaitsForTheInstallThatOwesIt(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3, LogLimit: tinyLog, RetireAfter: 10_000}, func(c *sim.Cluster) {
		_, _, newcomer := abc(c)
		newcomer.Disk.SlowSyncs("-trails", c.Config.Round)
		shortTrail(c, false)
		trails := newcomer.Node().Replica().Trails()
		c.Await("the search to end", sim.ConvergeRounds, func() bool { _, owed := trails.Owed(); return !owed })
		gaps, err := trails.Gaps(c.T.Context())
		c.Must(err)
		check(c, len(gaps) == 0, "its trails have %d gaps", len(gaps))
	})
}

// The newcomer loses power just after it has fetched the trail, whose only other holder is then out of reach.
func TestTrailsThatHaveBeenFetchedOutlastAPowerCut(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3, LogLimit: tinyLog, RetireAfter: 10_000}, func(c *sim.Cluster) {
		_, _, newcomer := abc(c)
		shortTrail(c, false)
		for began := time.Now(); ; c.Sleep(time.Millisecond) {
			if _, owed := newcomer.Node().Replica().Trails().Owed(); !owed {
				break
			}
			check(c, time.Since(began) < time.Minute, "the search has not ended")
		}
		c.Partition(newcomer)
		newcomer.PowerCut()
		newcomer.Start()
		gaps, err := newcomer.Node().Replica().Trails().Gaps(c.T.Context())
		c.Must(err)
		check(c, len(gaps) == 0, "its trails have %d gaps again", len(gaps))
	})
}

// loseTheOnlyTrail has a add 10 while it is cut off, and then 100 in its first life. That reaches only b, whose
// log drops it, and whose trails are then damaged. The second life adds nothing, writes a key, and is left cut off.
func loseTheOnlyTrail(c *sim.Cluster) {
	a, b := c.Members[0], c.Members[1]
	settle(c)
	isolate(c, a)
	a.Patch(wagon, `{"km":{"$inc":10}}`, nil)
	snapshot := a.Snapshot()
	c.Heal()
	a.Patch(wagon, `{"km":{"$inc":100}}`, nil)
	fill(a, 0, 400)
	forgetLogs(c, b)
	isolate(c, a)

	b.Disk.Flip(b.Disk.Files(disk.TableSuffix)[1].Path, 3) // of the tables, only that of the records is larger
	scrub(c, b)
	c.Rounds(3)
	_, owed := b.Node().Replica().Trails().Owed()
	check(c, owed && sound(b), "the damage was not to the trails alone")
	a.Revert(snapshot)
	a.Put("second life", "acknowledged", nil)
}

// Nothing else tells it from an old disk, since the others have no digest left to compare.
func TestASignOfAResumeOutlastsARestart(t *testing.T) {
	t.Parallel()
	eitherSideOfTheHorizon(t, sim.Config{Members: 3}, func(c *sim.Cluster) {
		a, b, other := abc(c)
		a.Put("common", "x", nil)
		settle(c)
		snapshot := a.Snapshot()
		fill(a, 0, 30)
		forgetTrails(c, b, other)
		c.Partition(a)
		a.Revert(snapshot)
		a.Put("before the sign", "x", nil)
		a.Suspend(3 * time.Hour)
		a.Put("after the sign", "x", nil)
		c.Rounds(2)
		a.PowerCut()
		a.Start()
		c.Heal()
		tell(c, a)
		mend(c)
		b.Want("before the sign", "x")
	})
}

func TestAForkIsPutInItsPlaceThoughItsOnlyTrailWasDamaged(t *testing.T) {
	t.Parallel()
	bugtest.ExpectFailure(t, "Forks1", `"km":120`, func(t *testing.T) {
		sim.Run(t, sim.Config{Members: 2, LogLimit: tinyLog}, func(c *sim.Cluster) {
			loseTheOnlyTrail(c)
			mend(c)
			c.Members[1].Want("second life", "acknowledged")
			c.Members[1].WantDoc(wagon, `{"km":110}`)
		})
	})
}

func TestRecoveryKeepsAnotherLifesWriteThoughItsOnlyTrailWasDamaged(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 2, LogLimit: tinyLog}, func(c *sim.Cluster) {
		a := c.Members[0]
		loseTheOnlyTrail(c)
		a.PowerCut()
		damageStore(c, a)
		a.Start()
		c.Heal()
		tell(c, a)
		c.Rounds(3 * sim.ConvergeRounds)
		c.Converge()
		c.Members[1].Want("second life", "acknowledged")
	})
}

// Both lives write one key under one dot, at times whose lowest 16 bits agree. A tablet that has seen
// only the first life's value then replaces that.
func TestAContextSparesAnotherLifesWriteWhateverItsTime(t *testing.T) {
	t.Parallel()
	for _, when := range []string{"before the fork is found", "after it is mended"} {
		t.Run(when, func(t *testing.T) {
			sim.Run(t, sim.Config{Members: 3}, func(c *sim.Cluster) {
				a, b, _ := abc(c)
				a.Put("common", "x", nil)
				settle(c)
				snapshot := a.Snapshot()
				seen := a.Put(wagon, "first life", nil)
				made := a.Get(wagon).Siblings[0].Time
				c.Converge()
				b.Put(wagon, "another crew", b.Get(wagon).Context)

				c.Partition(a)
				a.Revert(snapshot)
				c.Rounds(3)
				sleepUntilAlike(c, made, 16)
				a.Put(wagon, "second life", nil)
				if when == "after it is mended" {
					mend(c)
				}
				a.Put(wagon, "tablet", seen)
				mend(c)
				b.Want(wagon, "second life", "another crew", "tablet")
			})
		})
	}
}

// As TestAMemberThatMeetsBothBranchesAtOnceMissesNoRemoval, but both lives write one key at times whose lowest
// 12 bits agree, and the late member has restarted, so that only its trails remember the edit.
func TestAnEditOverOneBranchSparesTheOtherWhateverItsTime(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3}, func(c *sim.Cluster) {
		a, b, late := abc(c)
		a.Put("common", "x", nil)
		settle(c)
		snapshot := a.Snapshot()
		isolate(c, late)
		first := a.Put(wagon, "first life", nil)
		made := a.Get(wagon).Siblings[0].Time
		c.Converge(a, b)
		position := b.Node().Replica().Log().Head()
		b.Put(wagon, "over it", first)
		entries, err := b.Node().Replica().Log().From(position + 1).Next()
		c.Must(err)

		c.Partition(a)
		a.Revert(snapshot)
		c.Rounds(3)
		sleepUntilAlike(c, made, 12)
		second := a.Put(wagon, "second life", nil)
		check(c, second[0].Dot == first[0].Dot, "no dot was used twice")
		c.Net.Mend(a, late)
		c.Converge(a, late)
		c.Partition(a)
		for range 2 {
			c.Must(late.Stop())
			late.Start()
		}
		_, _ = late.Node().Replica().Deliver(c.T.Context(), [][]byte{entries[0].Batch}) // as by a link that began before either branch came
		c.Net.Mend(a, late)
		c.Rounds(sim.ConvergeRounds) // so that b has the fewest links, and renames its branch
		c.Heal()
		c.Rounds(3 * sim.ConvergeRounds)
		for _, m := range c.Members {
			if got := m.Values(wagon); len(got) != 2 {
				t.Errorf("%s shows %q, want \"over it\" and \"second life\"; all clocks are equal: %t", m, got, c.Level())
			}
		}
	})
}

// The peer's tables were damaged, and all their records were repaired. That left a gap in its trails.
func TestAForkIsFoundThoughThePeersTablesWereRepaired(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 2}, func(c *sim.Cluster) {
		a, b := c.Members[0], c.Members[1]
		a.Put("common", "x", nil)
		settle(c)
		snapshot := a.Snapshot()
		a.Put("first life", "x", nil)
		fill(a, 0, 30)
		settle(c)
		c.Rounds(10)
		spoilEveryTable(c, b)

		c.Partition(a)
		a.Revert(snapshot)
		a.Put("second life", "x", nil)
		a.PowerCut()
		a.Start()
		c.Heal()
		c.Rounds(3 * sim.ConvergeRounds)
		for _, m := range c.Members {
			for _, key := range []string{"first life", "second life"} {
				if len(m.Values(key)) != 1 {
					t.Errorf("%s lacks %q; all clocks are equal: %t; forks found: %d", m, key, c.Level(), m.Status().Forks)
				}
			}
		}
		wantNoDoubt(c)
	})
}

// The second life meets only the newcomer, either once the rest of the trail has had time to come, or while it is on its way.
func TestAForkIsFoundByAMemberThatHadItsEditsByAStateDelta(t *testing.T) {
	t.Parallel()
	for _, slow := range []bool{false, true} {
		t.Run(fmt.Sprint("the trails come slowly: ", slow), func(t *testing.T) {
			t.Parallel()
			sim.Run(t, sim.Config{Members: 3, LogLimit: tinyLog, RetireAfter: 10_000}, func(c *sim.Cluster) {
				a, b, newcomer := abc(c)
				shortTrail(c, slow)
				if !slow {
					c.Rounds(5)
					c.Partition(b)
				}
				c.Net.Mend(a, newcomer)
				c.Rounds(4 * sim.ConvergeRounds)
				newcomer.Want("second life", "x")
				mend(c)
				a.Want("first life", "x")
				wantNoDoubt(c)
			})
		})
	}
}

func TestAForkIsFoundThoughNoMemberInReachHasItsTrail(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3, LogLimit: tinyLog, RetireAfter: 10_000}, func(c *sim.Cluster) {
		a, b, newcomer := abc(c)
		shortTrail(c, false)
		isolate(c, b)
		c.Net.Mend(a, newcomer)
		c.Rounds(4 * sim.ConvergeRounds)
		mend(c)
		newcomer.Want("second life", "x")
	})
}

// Its last write is more than the log's limit, which leaves nothing in the log but its own edits.
func TestAForkIsFoundInOwnEditsThatHaveAllLeftTheLogsWindow(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3, LogLimit: 4 * tinyLog}, func(c *sim.Cluster) {
		holder, b, away := abc(c)
		longerSecondLife(c)
		holder.Put(key(400), randomValue(4*tinyLog), nil)
		c.Rounds(2)
		away.PowerCut()
		holder.Backup() // which flushes
		log := holder.Node().Replica().Log()
		check(c, log.Oldest().Position() > log.Head(), "the window is not empty")
		c.Must(holder.Stop())
		holder.Disk.Flip(holder.Disk.Files(disk.TableSuffix)[2].Path, 3) // only those of the records and of the long value are larger
		holder.Disk.SetReadOnly(true)
		c.Heal()
		c.Must(holder.TryStart())
		c.Rounds(3 * sim.ConvergeRounds)
		holder.PowerCut()
		holder.Disk.SetReadOnly(false)
		holder.Start()
		away.Start()
		c.Rounds(2 * sim.ConvergeRounds)
		c.Converge()
		b.Want("first life", "x")
		b.Want(wagon, "second life")
	})
}
