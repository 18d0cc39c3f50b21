//go:build unported

package stories

import (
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
