package stories

import (
	"testing"
	"time"

	"depotledger.example/depot/internal/bugtest"
	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/replica"
	"depotledger.example/depot/internal/sim"
)

// wantNoDoubt demands that the lives were told apart. Writes that are only kept in doubt may show twice.
func wantNoDoubt(c *sim.Cluster) {
	c.T.Helper()
	check(c, !c.Said("too old to compare"), "some writes could not be compared")
}

// pastTheTrails has a's first life go on until nobody has its digests. The second life writes a new key and adds
// to a counter, neither of which any record can speak for, and loses power with no sign of its resume.
func pastTheTrails(c *sim.Cluster) {
	a, b, other := abc(c)
	a.Patch(wagon, `{"km":{"$inc":1000}}`, causal.Context{})
	settle(c)
	a.Put("common", "x", causal.Context{}) // which is not stable in the snapshot
	snapshot := a.Snapshot()
	a.Patch(wagon, `{"km":{"$inc":100}}`, causal.Context{})
	a.Patch(wagon, `{"km":{"$inc":100}}`, causal.Context{})
	a.Patch(wagon, `{"km":{"$inc":100}}`, causal.Context{})
	fill(a, 0, 30)
	forgetTrails(c, b, other)
	c.Partition(a)
	a.Revert(snapshot)
	a.Put("second life", "acknowledged", causal.Context{})
	a.Patch(wagon, `{"km":{"$inc":20}}`, causal.Context{})
	a.PowerCut()
}

// retireTheFirstLife has the first life restart until its origin has been retired, and nobody has its digests.
// The first had made five edits under it. The second makes some, and loses power.
func retireTheFirstLife(c *sim.Cluster, edits int) {
	a, b, other := abc(c)
	origin := a.Put("common", "x", causal.Context{}).Mark.Dot.Origin
	settle(c)
	snapshot := a.Snapshot()
	for i := range 3 {
		fill(a, 5*i, 5)
		forgetLogs(c, a, b, other)
	}
	forgetTrails(c, b, other)
	c.Await("the origin to leave the clocks", 60, func() bool { return b.Node().Replica().Clock()[origin]+other.Node().Replica().Clock()[origin] == 0 })
	c.Partition(a)
	a.Revert(snapshot)
	for i := range edits {
		a.Put(key(1000+i), "x", causal.Context{})
	}
	a.PowerCut()
}

func wantTheSecondLifeRecovered(c *sim.Cluster) {
	a, b, _ := abc(c)
	damageStore(c, a)
	a.Start()
	c.Heal()
	c.Rounds(3 * sim.ConvergeRounds)
	b.Want(key(1000), "x")
}

// recoverBesideAnOriginThatReleaseOneRetired is that story at peers that have kept no end. Damage to all their trails stands in for that release.
func recoverBesideAnOriginThatReleaseOneRetired(t *testing.T) {
	sim.Run(t, sim.Config{Members: 3, RetireAfter: 2}, func(c *sim.Cluster) {
		retireTheFirstLife(c, 5)
		rotAllTrails(c, c.Members[1:]...)
		wantTheSecondLifeRecovered(c)
	})
}

func rotAllTrails(c *sim.Cluster, members ...*sim.Member) {
	for _, m := range members {
		m.Backup() // which flushes
		c.Must(m.Stop())
		rotBlocks(c, m, func(from, to []byte) bool { return string(from) < "w" && "v\xff" < string(to) })
		m.Start()
		scrub(c, m)
		check(c, sound(m), "the damage was not to the trails alone")
	}
}

// outliveALastWrite has a's last write before some copy of its disk spread, and be deleted and trimmed, until nobody has its digest.
// The write is not stable in the copy, since the third member is away.
func outliveALastWrite(c *sim.Cluster, cutOff bool, copyDisk func()) {
	a, b, other := abc(c)
	settle(c)
	isolate(c, other)
	if cutOff {
		isolate(c, a)
	}
	seen := a.Put("deleted", "x", causal.Context{})
	copyDisk()
	c.Heal()
	a.Delete("deleted", seen)
	fill(a, 0, 30)
	forgetTrails(c, b, other)
	c.Partition(a)
}

// lastWrites makes two that no record will speak for, once the first has been deleted and the counter has gone on.
func lastWrites(a *sim.Member) (deleted causal.Context) {
	a.Patch(wagon, `{"km":{"$inc":20}}`, causal.Context{})
	return a.Put("deleted", "x", causal.Context{})
}

// outliveLastWrites has another member replace them, until nobody has their digests.
func outliveLastWrites(c *sim.Cluster, deleted causal.Context, rest ...*sim.Member) {
	rest[0].Delete("deleted", deleted)
	fill(rest[0], 0, 30)
	forgetTrails(c, rest...)
}

func wantNothingBack(c *sim.Cluster, doc string) {
	c.T.Helper()
	c.Heal()
	c.Rounds(2 * sim.ConvergeRounds)
	mend(c)
	b := c.Members[1]
	b.Want("deleted")
	b.WantDoc(wagon, doc)
	check(c, b.Status().Forks == 0, "a branch was renamed")
}

func hideTheLogsEnd(m *sim.Member) {
	last := largestSegment(m)
	m.Disk.Flip(last.Path, last.Size-3)
	m.Disk.Flip(sim.DataDir+"/"+replica.LogDir+"/synced", 2)
}

// Only its own store has more than the log is known to have held. Its recovery waits for an absent member until it is past the trails.
func TestADamagedLogThatIsBehindItsStoreBringsNothingBackPastTheTrails(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3}, func(c *sim.Cluster) {
		a, b, other := abc(c)
		settle(c)
		isolate(c, other)
		isolate(c, a)
		deleted := lastWrites(a)
		a.Put("in the damage", "x", causal.Context{})
		a.Backup() // which flushes the store
		c.Rounds(3)
		a.PowerCut()
		hideTheLogsEnd(a)
		a.Start()
		c.Net.Mend(a, b)
		c.Await("its writes to leave", 2*sim.ConvergeRounds, func() bool { return b.Clock().CoversAll(a.Clock()) })
		b.Delete("deleted", deleted)
		for i := range 20 {
			b.Put(key(i), "x", causal.Context{})
			c.Rounds(1)
		}
		c.Await("it to pass the trails", sim.ConvergeRounds, func() bool { return a.Clock().CoversAll(b.Clock()) })
		c.Rounds(3) // so that its log is synced
		c.Must(a.Stop())
		a.Start()
		check(c, a.Clock().CoversAll(b.Clock()), "it is not past the trails")
		wantNothingBack(c, `{"km":20}`)
	})
}

// The origin is retired short of what a damaged log had. An image then brings the rest, and is put back once more.
func TestAnImageIsComparedWithEditsThatCameAfterTheirOriginWasRetired(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3, RetireAfter: 2}, func(c *sim.Cluster) { imageAfterARetirement(c, true, func() {}) })
}

func imageAfterARetirement(c *sim.Cluster, goesOn bool, retired func()) {
	a, b, other := abc(c)
	settle(c)
	isolate(c, a)
	origin := a.Put("early", "x", causal.Context{}).Mark.Dot.Origin
	short := a.Disk.Image()
	deleted := lastWrites(a)
	a.PowerCut()
	image := a.Disk.Image()
	if goesOn {
		a.RollBack(short)
	}
	a.Start()
	c.Heal()
	for i := range 3 {
		fill(a, 100+5*i, 5)
		forgetLogs(c, a, b, other)
	}
	c.Await("the origin to leave the clocks", 60, every(c.Members, func(m *sim.Member) bool { return m.Node().Replica().Clock()[origin] == 0 }))
	if retired(); goesOn {
		a.RollBack(image)
		a.Start()
	}
	mend(c)
	b.Want("deleted", "x")
	b.Delete("deleted", deleted)
	forgetLogs(c, b, other)
	a.RollBack(image)
	a.Start()
	c.Rounds(2 * sim.ConvergeRounds)
	check(c, !has(a, "edits_in_doubt"), "it waits for the operator")
	wantNothingBack(c, `{"km":20}`)
	wantNoDoubt(c)
}

// firstLifeUnknownToOne has a's first life reach all but the third member, until they have no digest of its start.
// It leaves that member cut off, and so too the machine, which has just been resumed.
func firstLifeUnknownToOne(c *sim.Cluster) {
	a, b, friend := abc(c)
	a.Put("common", "x", causal.Context{})
	settle(c)
	snapshot := a.Snapshot()
	isolate(c, friend)
	a.Delete("first life", a.Put("first life", "x", causal.Context{}))
	fill(a, 0, 400)
	for range 20 {
		b.Put("passing", "x", b.Get("passing").Context)
	}
	c.Converge(a, b, c.Members[3])
	for _, m := range []*sim.Member{b, c.Members[3]} {
		c.Must(m.Stop())
		m.Start()
	}
	c.Partition(a)
	a.Revert(snapshot)
}

// secondLifeOnAnIsland has the second life reach that member. It leaves the machine off.
func secondLifeOnAnIsland(c *sim.Cluster) {
	a, _, friend := abc(c)
	firstLifeUnknownToOne(c)
	c.Net.Mend(a, friend)
	a.Put("second life", "acknowledged", causal.Context{})
	c.Converge(a, friend)
	c.Rounds(70)
	a.PowerCut()
}

// forkThatNobodyCanPlace has both lives share an increment and a write that no record speaks for. If the fork is to be proven,
// each life's next edit is to the counter. The second sets its clock back, and loses power.
func forkThatNobodyCanPlace(c *sim.Cluster, proven bool) {
	a, b, other := abc(c)
	settle(c)
	isolate(c, a)
	deleted := lastWrites(a)
	c.Rounds(1)
	snapshot := a.Snapshot()
	if c.Heal(); !proven {
		fill(a, 200, 5)
	}
	a.Patch(wagon, `{"km":{"$inc":100}}`, causal.Context{})
	fill(a, 100, 5)
	settle(c)
	outliveLastWrites(c, deleted, b, other)
	isolate(c, a)
	a.Revert(snapshot)
	a.Patch(wagon, `{"km":{"$inc":3}}`, causal.Context{})
	a.SetWallClock(-time.Hour)
	a.Put("second life", "acknowledged", causal.Context{})
	a.PowerCut()
}

func wantTheForkInItsPlace(c *sim.Cluster) {
	c.Rounds(3 * sim.ConvergeRounds)
	mend(c)
	b := c.Members[1]
	b.Want("deleted")
	b.Want("second life", "acknowledged")
	b.WantDoc(wagon, `{"km":123}`)
}

// imageInDoubt puts back an image of a's disk whose last write has been deleted, and which nobody can compare.
func imageInDoubt(c *sim.Cluster) {
	a, b, other := abc(c)
	settle(c)
	isolate(c, a)
	deleted := a.Put("deleted", "x", causal.Context{})
	image := a.Disk.Image()
	c.Heal()
	fill(a, 100, 5)
	settle(c)
	outliveLastWrites(c, deleted, b, other)
	a.RollBack(image)
	a.Start()
	c.Await("it to ask the operator", 4*sim.ConvergeRounds, func() bool { return has(a, "edits_in_doubt") })
}

func TestAForkPastTheTrailsIsFoundWithoutItsAuthor(t *testing.T) {
	t.Parallel()
	bugtest.ExpectFailure(t, "Forks4", `with equal clocks`, func(t *testing.T) {
		sim.Run(t, sim.Config{Members: 4, LogLimit: tinyLog}, func(c *sim.Cluster) {
			secondLifeOnAnIsland(c)
			c.Heal()
			c.Rounds(sim.ConvergeRounds)
			c.Converge()
			c.Members[1].Want("second life", "acknowledged")
		})
	})
}

// The holder's log and trails have lost the common write, so it renames from the start, and takes that write again from a peer that lacks its delete.
// The machine renames from the fork meanwhile, and does not.
func TestReplicasAgreeThoughTwoHoldersOfABranchPlaceItsForkDifferently(t *testing.T) {
	t.Parallel()
	bugtest.ExpectFailure(t, "Forks1", `with equal clocks`, func(t *testing.T) {
		sim.Run(t, sim.Config{Members: 5, LogLimit: tinyLog}, func(c *sim.Cluster) {
			a, b, other := abc(c)
			holder := c.Members[3]
			settle(c)
			isolate(c, c.Members[4]) // so that nothing is stable
			seen := a.Put("deleted", "x", causal.Context{})
			c.Converge(a, b, other, holder)
			snapshot := a.Snapshot()
			isolate(c, holder)
			fill(a, 0, 2)
			c.Converge(a, b, other)
			isolate(c, a)
			a.Revert(snapshot)
			c.Net.Mend(a, holder)
			a.Put("second life", "acknowledged", causal.Context{})
			c.Converge(a, holder)
			holder.Delete("deleted", seen)
			c.Converge(a, holder)
			c.Partition(holder)
			isolate(c, b)
			fill(holder, 1000, 400)
			c.Must(holder.Stop())
			holder.Start()
			c.Net.Mend(a, other)
			c.Net.Mend(holder, b)
			c.Rounds(sim.ConvergeRounds)
			mend(c)
		})
	})
}

// outrunTheTrails has a member replace the last writes and go on until it has no digest of them, though nothing is stable. Its log must be tiny.
func outrunTheTrails(c *sim.Cluster, m *sim.Member, deleted causal.Context) {
	m.Delete("deleted", deleted)
	fill(m, 0, 400)
	for range 20 {
		m.Put("passing", "x", m.Get("passing").Context)
	}
	c.Rounds(10)
	c.Must(m.Stop())
	m.Start()
}
