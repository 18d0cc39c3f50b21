package stories

import (
	"testing"
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/document"
	"depotledger.example/depot/internal/replica"
	"depotledger.example/depot/internal/sim"
)

// These stories put back an image of a running member's disk. That is, bit for bit, the disk of a machine which was
// resumed just before its last writes, and only a peer that still has their hashes can tell the two apart.

// lastWrites makes two that no record will speak for, once the first has been deleted and the counter has gone on.
func lastWrites(a *sim.Member) (deleted causal.Context) {
	a.Patch(wagon, `{"km":{"$inc":20}}`, causal.Context{})
	return a.Put("deleted", "x", causal.Context{})
}

// outliveLastWrites copies a's disk just after its last writes. The cluster then replaces those, and every log forgets them.
// It leaves a cut off.
func outliveLastWrites(c *sim.Cluster, copyDisk func(a *sim.Member)) (origin causal.Origin) {
	a, b := c.Members[0], c.Members[1]
	settle(c)
	deleted := lastWrites(a)
	copyDisk(a)
	c.Heal()
	a.Patch(wagon, `{"km":{"$inc":100}}`, causal.Context{})
	c.Converge()
	b.Delete("deleted", deleted)
	fill(b, 0, 30)
	forgetLogs(c, c.Members[1:]...)
	return deleted.Mark.Origin
}

// wantNothingBack demands that the cluster ends as if no disk had gone back.
func wantNothingBack(c *sim.Cluster) {
	c.T.Helper()
	mend(c)
	for _, m := range c.Members {
		m.Want("deleted")
		m.WantDoc(wagon, `{"km":120}`)
		check(c, m.Status().Forks == 0 && !has(m, "edits_in_doubt"), "%s has found a fork, or is in doubt", m)
	}
}

func TestAnImageThatIsOlderThanEveryLogNeedsNoOperator(t *testing.T) {
	t.Parallel()
	type scene struct {
		members int
		// These come before the image is taken, after the cluster has gone on, and once the image is back.
		before func(c *sim.Cluster, a *sim.Member)
		since  func(c *sim.Cluster, origin causal.Origin)
		then   func(c *sim.Cluster, a *sim.Member)
	}
	cutOff := func(c *sim.Cluster, a *sim.Member) { isolate(c, a) }
	for name, s := range map[string]scene{
		"of a linked member":    {members: 3},
		"in a cluster of two":   {members: 2},
		"among many members":    {members: 9},
		"of a cut-off member":   {members: 3, before: cutOff},
		"its origin is retired": {members: 3, before: cutOff, since: retireOrigin},
		"six days have passed": {members: 3, since: func(c *sim.Cluster, _ causal.Origin) {
			for _, m := range c.Members {
				c.Must(m.Stop())
			}
			c.Sleep(6 * 24 * time.Hour)
			for _, m := range c.Members {
				m.Start()
			}
			c.Sleep(time.Hour + time.Minute) // in which the tables of hashes are pruned
		}},
		"one neighbour was refilled": {members: 3, since: func(c *sim.Cluster, _ causal.Origin) {
			c.Members[1].Wipe()
			c.Members[1].Start()
			settle(c)
		}},
		"its store is lost": {members: 3, then: damageStore},
		"it first restarts alone": {members: 3, then: func(c *sim.Cluster, a *sim.Member) {
			a.Start()
			c.Rounds(10)
			c.Must(a.Stop())
		}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			sim.Run(t, sim.Config{Members: s.members, RetireAfter: 2}, func(c *sim.Cluster) {
				a := c.Members[0]
				var image sim.Image
				origin := outliveLastWrites(c, func(a *sim.Member) {
					if s.before != nil {
						s.before(c, a)
						a.Put("unsent", "x", causal.Context{})
					}
					image = a.Disk.Image()
				})
				if s.since != nil {
					s.since(c, origin)
				}
				c.Partition(a)
				if a.RollBack(image); s.then != nil {
					s.then(c, a)
				}
				a.Start()
				wantNothingBack(c)
			})
		})
	}
}

// Each of these disks has a reason for what it lacks, or lacks nothing of its own origin, so it needs no hash.
func TestAnOldDiskThatExplainsItselfNeedsNoOperatorThoughNoPeerHasItsHashes(t *testing.T) {
	t.Parallel()
	for name, copyDisk := range map[string]func(c *sim.Cluster, a *sim.Member) (putBack func()){
		"a backup": func(_ *sim.Cluster, a *sim.Member) func() {
			backup := a.Backup()
			return func() { a.Restore(backup) }
		},
		"a copied folder": func(_ *sim.Cluster, a *sim.Member) func() {
			image := a.Disk.Image().Copied()
			return func() { a.RollBack(image) }
		},
		"an image whose store is lost": func(c *sim.Cluster, a *sim.Member) func() {
			image := a.Disk.Image()
			return func() { a.RollBack(image); damageStore(c, a) }
		},
		"an image of a stopped member": func(c *sim.Cluster, a *sim.Member) func() {
			c.Must(a.Stop())
			image := a.Disk.Image()
			a.Start()
			return func() { a.RollBack(image) }
		},
		"an image whose writes were stable": func(c *sim.Cluster, a *sim.Member) func() {
			settle(c)
			a.Backup() // which flushes the watermark
			image := a.Disk.Image()
			return func() { a.RollBack(image) }
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			sim.Run(t, sim.Config{Members: 3}, func(c *sim.Cluster) {
				var putBack func()
				outliveLastWrites(c, func(a *sim.Member) { putBack = copyDisk(c, a) })
				loseHashes(c, c.Members[1:]...)
				putBack()
				c.Members[0].Start()
				wantNothingBack(c)
			})
		})
	}
}

// wantInDoubt demands that a member asks for the operator, answers nothing and has no link, for as long as nobody acts.
func wantInDoubt(c *sim.Cluster, a *sim.Member) {
	c.T.Helper()
	c.Await("it to ask the operator", sim.ConvergeRounds, func() bool { return has(a, "edits_in_doubt") })
	c.Rounds(4 * sim.ConvergeRounds)
	check(c, has(a, "edits_in_doubt") && !a.Node().Ready() && a.Status().Neighbours == 0, "it has not waited")
}

// imageInDoubt puts back an image of a's disk whose last writes no peer can judge.
func imageInDoubt(c *sim.Cluster) {
	a := c.Members[0]
	var image sim.Image
	outliveLastWrites(c, func(a *sim.Member) { image = a.Disk.Image() })
	loseHashes(c, c.Members[1:]...)
	a.RollBack(image)
	a.Start()
	wantInDoubt(c, a)
}

func TestAnImageThatNoPeerCanJudgeGoesOnAtTheOperatorsWord(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3}, func(c *sim.Cluster) {
		a := c.Members[0]
		imageInDoubt(c)
		restart(c, a)
		wantInDoubt(c, a)
		a.Vouch()
		wantNothingBack(c)
	})
}

func TestAnImageWaitsForANeighbourThatCanJudgeItsLastWrites(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3}, func(c *sim.Cluster) {
		a, b, _ := abc(c)
		var image sim.Image
		outliveLastWrites(c, func(a *sim.Member) { image = a.Disk.Image() })
		loseHashes(c, b)
		c.Partition(a)
		a.RollBack(image)
		a.Start()
		c.Net.Mend(a, b)
		wantInDoubt(c, a)
		wantNothingBack(c)
	})
}

// The member that is behind holds just the image's edits, which proves nothing. It is then held up by nothing.
func TestAPeerThatIsNoFurtherThanAnImageEndsNoDoubt(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3, LogLimit: tinyLog}, func(c *sim.Cluster) {
		a, b, behind := abc(c)
		settle(c)
		deleted := lastWrites(a)
		image := a.Disk.Image()
		c.Converge()
		isolate(c, behind)
		a.Patch(wagon, `{"km":{"$inc":100}}`, causal.Context{})
		c.Converge(a, b)
		b.Delete("deleted", deleted)
		fill(b, 0, 600)
		c.Converge(a, b)
		loseHashes(c, b)
		a.RollBack(image)
		a.Start()
		wantInDoubt(c, a)
		c.Net.Mend(a, behind)
		wantInDoubt(c, a)

		c.Net.Mend(b, behind)
		behind.Put("meanwhile", "x", causal.Context{})
		c.Converge(b, behind)
		a.Vouch()
		wantNothingBack(c)
	})
}

// The word that answered for an image stays in the settings, and the machine is later resumed.
func TestASecondLifeThatNoPeerCanJudgeWaitsAndSpreadsToNobody(t *testing.T) {
	t.Parallel()
	for name, end := range map[string]func(c *sim.Cluster, a *sim.Member){
		"it is still running": func(*sim.Cluster, *sim.Member) {},
		"it is stopped":       restart,
		"it loses power":      func(_ *sim.Cluster, a *sim.Member) { a.PowerCut(); a.Start() },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			sim.Run(t, sim.Config{Members: 3, LogLimit: tinyLog}, func(c *sim.Cluster) {
				a, b, behind := abc(c)
				imageInDoubt(c)
				a.Vouch()
				mend(c)
				a.Delete(document.Prefix+wagon, a.Doc(wagon).Context)

				first, second := life{"first", 600, 100}, life{"second", 0, 20}
				snapshot := commonPast(c)
				c.Converge()
				isolate(c, behind)
				first.play(a)
				c.Converge(a, b)
				loseHashes(c, b)
				c.Partition(a)
				a.Revert(snapshot)
				second.play(a)
				end(c, a)
				c.Net.Mend(a, b)
				wantInDoubt(c, a)
				c.Net.Mend(a, behind)
				wantInDoubt(c, a)
				c.Heal()
				c.Converge(b, behind)
				wantLife(c, first, second, b, behind)

				salvageSecond(c, first, second, b, a)
			})
		})
	}
}

// The disk drops a write that it has said is synced, after a peer has had it. It then stays off until every log has dropped that.
func TestADiskThatOnlyPretendedToSyncNeedsNoOperator(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3, LogLimit: tinyLog}, func(c *sim.Cluster) {
		a, b, other := abc(c)
		settle(c)
		isolate(c, other) // so that nothing is stable
		deleted := lastWrites(a)
		pretendToSync(a)
		a.Patch(wagon, `{"km":{"$inc":100}}`, causal.Context{})
		c.Await("its writes to leave", 2, func() bool { return b.Clock().CoversAll(a.Clock()) })
		a.PowerCut()
		b.Delete("deleted", deleted)
		fill(b, 0, 600)
		restart(c, b)
		a.Start()
		wantNothingBack(c)
	})
}

// An origin is retired short of what one image has. That image then brings the rest, and is put back once more.
func TestAnImageIsJudgedByEditsThatCameAfterTheirOriginWasRetired(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3, RetireAfter: 2}, func(c *sim.Cluster) {
		a, b, other := abc(c)
		settle(c)
		isolate(c, a)
		origin := a.Patch(wagon, `{"km":{"$inc":100}}`, causal.Context{}).Mark.Origin
		short := a.Disk.Image()
		deleted := lastWrites(a)
		a.PowerCut()
		image := a.Disk.Image()
		a.RollBack(short)
		a.Start()
		c.Heal()
		retireOrigin(c, origin)
		a.RollBack(image)
		a.Start()
		mend(c)
		b.Want("deleted", "x")
		b.Delete("deleted", deleted)
		forgetLogs(c, b, other)
		a.RollBack(image)
		a.Start()
		wantNothingBack(c)
	})
}

// Nothing tells the caller that the connection is gone, nor can its peer call it.
func TestACallThatIsCutDuringItsMeetingIsMadeAgainInTime(t *testing.T) {
	t.Parallel()
	const origins, socketBytes, rate = 8000, 64 << 10, 8 << 10
	sim.Run(t, sim.Config{Members: 2, RetireAfter: 2 * origins}, func(c *sim.Cluster) {
		caller, peer := c.Members[0], c.Members[1]
		c.Net.SetUncallable(caller, true)
		isolate(c, caller)
		for i := range origins { // so that its heads are more than a socket holds
			b := causal.Batch{First: causal.Dot{Origin: replica.DrawOrigin(caller.ID), Counter: 1}, Edits: []causal.Edit{{Key: key(i), Value: []byte("x")}}}
			_, err := caller.Node().Replica().Deliver(c.T.Context(), [][]byte{b.Append(nil)})
			c.Must(err)
		}
		c.Net.Shape(caller, peer, sim.Delay, rate)
		before := c.Net.Sent(caller, peer)
		c.Heal()
		c.Await("its heads", sim.ConvergeRounds, func() bool { return c.Net.Sent(caller, peer)-before >= socketBytes })
		c.Partition(caller)
		peer.PowerCut()
		peer.Start()
		c.Net.Shape(caller, peer, sim.Delay, 0)
		c.Rounds(1)
		c.Heal()
		c.Converge()
	})
}
