package stories

import (
	"slices"
	"testing"
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/node"
	"depotledger.example/depot/internal/sim"
)

// These stories are about what a waiting member takes a report to say (R16).

// outwrite has some members expire and miss a delete, and the first of them make more edits than they have missed.
func outwrite(c *sim.Cluster, home *sim.Member, away ...*sim.Member) {
	deleteBehindTheirBacks(c, away...)
	fill(home, 0, 1500)
	settle(c, slices.DeleteFunc(slices.Clone(c.Members), func(m *sim.Member) bool { return slices.Contains(away, m) })...)
	fill(away[0], 1500, 4000)
}

// resyncFromAnExpiredMember has m reach home, be refused, and lose those links before its resync has ended.
func resyncFromAnExpiredMember(c *sim.Cluster, m *sim.Member, home ...*sim.Member) {
	resyncs := m.Status().FullResyncs // first, since it may reset those links as thin ones, and turn to another at once
	for _, peer := range home {
		c.Net.Shape(m, peer, 0, 10<<10)
		c.Net.Mend(m, peer)
	}
	c.Await("it to be refused", sim.ConvergeRounds, func() bool { return has(m, "resync_needed") || m.Status().CatchUp != nil })
	staysSilent(c, 8, m)
	c.Partition(home...)
	c.Await("another resync", 2*sim.ConvergeRounds, func() bool { return m.Status().FullResyncs > resyncs })
	staysSilent(c, sim.ConvergeRounds, m)
	for _, peer := range home {
		c.Net.Shape(m, peer, 0, 0)
	}
	c.Heal()
	c.Await("it to be ready", 2*sim.ConvergeRounds, m.Node().Ready)
	m.Want(wagon)
}

// answerAllTheSame overrides the wait of a member that has heard of its expiry from a refilled disk, which must stay silent meanwhile.
func answerAllTheSame(c *sim.Cluster, expired, refilled *sim.Member) {
	staysSilent(c, 2*sim.ConvergeRounds, refilled)
	override(c, expired)
}

func TestARefilledDiskDoesNotCountAnExpiredMembersEditsForTheStableOnesThatItLacks(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3, Retention: shortRetention}, func(c *sim.Cluster) {
		a, home, away := abc(c)
		outwrite(c, home, away)
		a.Wipe()
		c.Repartition(home)
		a.Start()
		c.Await("it to copy the expired member", sim.ConvergeRounds, func() bool { return a.Status().FullResyncs > 0 })
		resyncFromAnExpiredMember(c, a, home)
	})
}

// The edits that stand in for the missing ones then become stable.
func TestARefilledDiskWaitsThoughTheMemberThatItCopiedExpiresTheHolder(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3, Retention: shortRetention}, func(c *sim.Cluster) {
		a, home, away := abc(c)
		outwrite(c, home, away)
		a.Wipe()
		c.Repartition(home)
		a.Start()
		for range 2 { // before it has expired, and after
			c.Await("a resync", 2*sim.ConvergeRounds, func() bool { return a.Status().FullResyncs > 0 && a.Status().CatchUp == nil })
			c.Net.Shape(a, home, 0, 10<<10)
			c.Net.Mend(a, home)
			c.Await("it to be refused", sim.ConvergeRounds, func() bool { return a.Status().CatchUp != nil })
			staysSilent(c, 8, a)
			c.Partition(home)
			answerAllTheSame(c, away, a)
			staysSilent(c, 100, a)
			check(c, hasExpired(home, a), "the holder has not expired")
		}
		c.Net.Shape(a, home, 0, 0)
		c.Heal()
		c.Await("it to be ready", 2*sim.ConvergeRounds, a.Node().Ready)
		a.Want(wagon)
	})
}

// The member that it copied does not hear of that resync, so the watermark goes on past one that is no longer expired.
func TestARefilledDiskWaitsThoughTheHolderThatItsWatermarkPassesHasBeenResynced(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3, Retention: shortRetention}, func(c *sim.Cluster) {
		a, home, away := abc(c)
		deleteBehindTheirBacks(c, away)
		fill(home, 0, 5000)
		settle(c, a, home)
		a.Wipe()
		c.Repartition(home)
		a.Start()
		c.Await("it to copy the expired member", sim.ConvergeRounds, func() bool { return a.Status().FullResyncs > 0 })
		away.Put("note", "x", causal.Context{})
		staysSilent(c, 100, a)
		check(c, hasExpired(home, a), "the holder has not expired")
		c.Net.Shape(a, home, 0, 40<<10)
		c.Net.Mend(a, home)
		c.Await("the holder's resync", sim.ConvergeRounds, func() bool { return !hasExpired(home, a) })
		staysSilent(c, 4, a)
		c.Partition(home)
		answerAllTheSame(c, away, a)
		fill(away, 5000, 6000)
		staysSilent(c, 100, a)
		c.Net.Shape(a, home, 0, 0)
		c.Heal()
		c.Await("it to be ready", 2*sim.ConvergeRounds, a.Node().Ready)
		a.Want(wagon)
	})
}

func TestAnExpiredMemberThatResyncsFromAnotherKeepsItsFloor(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 5, Retention: shortRetention}, func(c *sim.Cluster) {
		home, m, other := c.Members[:3], c.Members[3], c.Members[4]
		outwrite(c, home[0], other, m)
		c.Converge(m, other)
		resyncFromAnExpiredMember(c, m, home...)
	})
}

// The far member holds a later report of the lost disk than the refilled one's beats, which go on from its neighbour's.
func TestARefilledDiskWhoseWallClockIsBehindIsHeardByAFarMember(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3}, func(c *sim.Cluster) {
		a, near, far := abc(c)
		a.Put(wagon, "fit", causal.Context{})
		settle(c)
		isolate(c, near)
		c.Rounds(100)
		a.Wipe()
		c.Rounds(20) // or the far one would still relay that report
		c.Heal()
		c.Net.Cut(a, far)
		c.Rounds(30)
		a.SetWallClock(-time.Hour)
		a.Start()
		c.Await("it to be ready", sim.ConvergeRounds, a.Node().Ready)
	})
}

// loseTheAuthorsCopy leaves some writes of a on the disk of holder alone, which is down. The last is a cracked wheel.
func loseTheAuthorsCopy(c *sim.Cluster, a, holder *sim.Member, earlier func()) {
	seen := a.Put(wagon, "fit", causal.Context{})
	settle(c)
	c.Rounds(10)
	earlier()
	isolate(c, a, holder)
	a.Put(wagon, "cracked wheel", seen)
	c.Converge(a, holder)
	a.Wipe()
	holder.PowerCut()
	c.Heal()
}

// neverHides fails if m answers without the cracked wheel, which it must come to show.
func neverHides(c *sim.Cluster, m *sim.Member, rounds int) {
	c.T.Helper()
	c.Await("it to be ready", rounds, m.Node().Ready)
	check(c, slices.Equal(m.Values(wagon), []string{"cracked wheel"}), "it answered without the write")
}

// loseTheStoreOnASlowLine starts a and holder, whose refill takes a minute.
func loseTheStoreOnASlowLine(c *sim.Cluster, a, holder, whole *sim.Member) {
	damageStore(c, holder)
	c.Net.Shape(holder, a, 0, 20<<10)
	c.Net.Shape(holder, whole, 0, 20<<10)
	a.Start()
	c.Await("its refill", sim.ConvergeRounds, func() bool { return a.Status().FullResyncs > 0 })
	holder.Start()
}

func TestARefilledDiskWaitsForAWriteInALogThatWasSetAside(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3}, func(c *sim.Cluster) {
		a, holder, whole := abc(c)
		fill(whole, 0, 5000)
		loseTheAuthorsCopy(c, a, holder, func() {})
		loseTheStoreOnASlowLine(c, a, holder, whole)
		neverHides(c, a, 6*sim.ConvergeRounds)
	})
}

func TestARefilledDiskWaitsForAWriteThatHasBeenPutBackAndNotSynced(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3}, func(c *sim.Cluster) {
		a, holder, _ := abc(c)
		loseTheAuthorsCopy(c, a, holder, func() {})
		damageStore(c, holder)
		a.Start()
		c.Await("its refill", sim.ConvergeRounds, func() bool { return a.Status().FullResyncs > 0 })
		holder.Disk.Slow(8 * time.Second)
		holder.Start()
		neverHides(c, a, 6*sim.ConvergeRounds)
	})
}

func TestARefilledDiskDoesNotWaitForALogThatHasNothingNew(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3}, func(c *sim.Cluster) {
		a, holder, whole := abc(c)
		fill(whole, 0, 5000)
		c.Converge()
		a.Wipe()
		holder.PowerCut()
		loseTheStoreOnASlowLine(c, a, holder, whole)
		c.Await("it to be ready", sim.ConvergeRounds, a.Node().Ready)
		check(c, holder.Status().FullResyncs == 0, "the other refill is over")
	})
}

func TestARefilledDiskWaitsForAWriteThatFollowsTheDamageInALog(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3, Memory: unflushed}, func(c *sim.Cluster) {
		a, holder, _ := abc(c)
		before := noise()
		loseTheAuthorsCopy(c, a, holder, func() {
			a.Put("before", string(before), causal.Context{})
			c.Converge()
		})
		flipEntryWith(c, holder, before[:32])
		c.Partition(holder)
		a.Start()
		holder.Start()
		staysSilent(c, 3, a, holder) // its first pass finds that the write does not fit
		c.Heal()
		neverHides(c, a, 2*sim.ConvergeRounds)
	})
}

// One log has lost an edit that only the other has, and has a write that follows it.
func TestTwoLogsThatWereSetAsideCompleteEachOther(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 4, Memory: unflushed}, func(c *sim.Cluster) {
		a, holder, other := abc(c)
		seen, edits := a.Put(wagon, "fit", causal.Context{}), [][]byte{noise(), noise()}
		settle(c)
		isolate(c, c.Members[3])
		for _, value := range edits {
			a.Put("before", string(value), causal.Context{})
			c.Converge(a, holder, other)
			c.Rounds(2)
		}
		other.PowerCut()
		a.Put(wagon, "cracked wheel", seen)
		c.Converge(a, holder)
		a.Wipe()
		holder.PowerCut()
		flipEntryWith(c, holder, edits[1][:32])
		flipEntryWith(c, other, edits[0][:32])
		c.Heal()
		a.Start()
		holder.Start()
		other.Start()
		neverHides(c, a, 2*sim.ConvergeRounds)
		neverHides(c, other, 2*sim.ConvergeRounds)
		neverHides(c, holder, 2*sim.ConvergeRounds)
	})
}

// The holder has had all of a state delta with the write, and is slow to install it.
func TestARefilledDiskWaitsForAWriteInAStateDeltaThatIsBeingInstalled(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3, LogLimit: tinyLog, Memory: tinyMemory}, func(c *sim.Cluster) {
		a, holder, whole := abc(c)
		seen := a.Put(wagon, "fit", causal.Context{})
		settle(c)
		isolate(c, holder)
		fill(a, 0, 3000)
		c.Converge(a, whole)
		isolate(c, whole)
		a.Put(wagon, "cracked wheel", seen)
		release := holder.Disk.HangSyncs("MANIFEST")
		defer release()
		c.Net.Mend(a, holder)
		c.Await("the transfer", sim.ConvergeRounds, func() bool { return holder.Status().CatchUp != nil })
		c.Rounds(2)
		a.Wipe()
		c.Heal()
		a.Start()
		staysSilent(c, sim.ConvergeRounds, a)
		release()
		neverHides(c, a, sim.ConvergeRounds)
	})
}

func TestARefilledDiskWaitsForASpooledWriteThatHasNotBeenSynced(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3, LogLimit: tinyLog, Memory: tinyMemory}, func(c *sim.Cluster) {
		a, holder, whole := abc(c)
		seen := a.Put(wagon, "fit", causal.Context{})
		settle(c)
		isolate(c, holder)
		fill(a, 0, 3000)
		c.Converge(a, whole)
		isolate(c, whole)
		release := holder.Disk.HangSyncs("MANIFEST")
		defer release()
		c.Net.Mend(a, holder)
		c.Await("the transfer", sim.ConvergeRounds, func() bool { return holder.Status().CatchUp != nil })
		c.Rounds(2)
		a.Put(wagon, "cracked wheel", seen)
		c.Rounds(3)
		a.Wipe()
		c.Heal()
		a.Start()
		staysSilent(c, sim.ConvergeRounds, a)
		holder.Disk.Slow(8 * time.Second)
		release()
		neverHides(c, a, 4*sim.ConvergeRounds)
	})
}

// The last member's stamp of the lost disk is still on its way back along the line when the wait ends.
func TestAStampThatIsOnItsWayBackReachesAMemberWhoseWaitHasEnded(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 8}, func(c *sim.Cluster) {
		a, between, last := c.Members[0], c.Members[1:7], c.Members[7]
		a.Put(wagon, "fit", causal.Context{})
		settle(c)
		c.Partition(a, last)
		c.Rounds(150)
		a.Wipe()
		c.Rounds(60) // until no route is left to bring the others its last report
		c.Heal()
		for i, m := range c.Members {
			for _, other := range c.Members[min(i+2, len(c.Members)):] {
				c.Net.Cut(m, other)
			}
		}
		c.Rounds(60)
		a.SetWallClock(-time.Hour)
		a.Start()
		c.Await("it to be ready", sim.ConvergeRounds, a.Node().Ready)
		for _, m := range between {
			c.Await("its reports to be heard again", sim.ConvergeRounds, func() bool {
				return slices.ContainsFunc(m.Node().Members(), func(s node.MemberStatus) bool { return s.ID == a.ID && s.State == "current" })
			})
		}
	})
}

// Each of two logs has writes that follow one which is lost for good.
func TestWritesThatCanNeverBePutBackKeepNobodyWaiting(t *testing.T) {
	t.Parallel()
	for name, readOnly := range map[string]bool{"on the disks": false, "on read-only disks": true} {
		t.Run(name, func(t *testing.T) {
			sim.Run(t, sim.Config{Members: 4, Memory: unflushed}, func(c *sim.Cluster) {
				a, holders := c.Members[0], c.Members[1:3]
				settle(c)
				isolate(c, c.Members[3])
				lost := noise()
				a.Put("lost", string(lost), causal.Context{})
				c.Converge(c.Members[:3]...)
				c.Rounds(2)
				a.Put(wagon, "x", causal.Context{})
				c.Converge(c.Members[:3]...)
				a.Wipe()
				for _, m := range holders {
					m.PowerCut()
				}
				c.Heal()
				for _, m := range holders {
					flipEntryWith(c, m, lost[:32])
					m.Disk.SetReadOnly(readOnly)
					m.Start()
				}
				a.Start()
				c.Await("it to be ready", sim.ConvergeRounds, a.Node().Ready)
				a.Want(wagon)
				c.Await("the holders to be ready", sim.ConvergeRounds, every(holders, func(m *sim.Member) bool { return readOnly || m.Node().Ready() }))
			})
		})
	}
}

func TestARefilledDiskWaitsForAWriteInTheLogOfADiskThatTakesNoWrites(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3}, func(c *sim.Cluster) {
		a, holder, _ := abc(c)
		loseTheAuthorsCopy(c, a, holder, func() {})
		damageStore(c, holder)
		holder.Disk.SetReadOnly(true)
		a.Start()
		holder.Start()
		always(c, sim.ConvergeRounds, func(m *sim.Member) {
			check(c, m != a || slices.Equal(a.Values(wagon), []string{"cracked wheel"}), "it answered without the write")
		})
		mendDisk(c, holder, readOnly)
		neverHides(c, a, sim.ConvergeRounds)
	})
}

// The write is the holder's own, and only a log that was set aside has it. The refilled member had shown it.
func TestARefilledDiskWaitsForARecoveredWriteThatItHadShown(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3, Memory: unflushed}, func(c *sim.Cluster) {
		a, holder, _ := abc(c)
		seen, lost := a.Put(wagon, "fit", causal.Context{}), noise()
		settle(c)
		isolate(c, a, holder)
		holder.Put("lost", string(lost), causal.Context{})
		holder.Put(wagon, "cracked wheel", seen)
		c.Converge(a, holder)
		a.Wipe()
		holder.PowerCut()
		flipEntryWith(c, holder, lost[:32])
		loseTheWindow(c, holder)
		c.Heal()
		holder.Start()
		a.Start()
		neverHides(c, a, 2*sim.ConvergeRounds)
	})
}
