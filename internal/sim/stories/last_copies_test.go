package stories

import (
	"testing"
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/replication/nodestate"
	"depotledger.example/depot/internal/replication/stability"
	"depotledger.example/depot/internal/sim"
)

// writeBesideNewcomers has a member admit two others while the rest are out of reach, and overwrite a value that only those get.
func writeBesideNewcomers(c *sim.Cluster) (newcomers []*sim.Member, written causal.Context) {
	a, b, third := abc(c)
	seen := a.Put(wagon, "fit", causal.Context{})
	settle(c)
	newcomers = []*sim.Member{c.Recruit(), c.Recruit()}
	c.Partition(b, third)
	for _, m := range newcomers {
		c.Must(a.Node().AddMember(c.T.Context(), m.Member))
		m.Start()
	}
	written = a.Put(wagon, "cracked wheel", seen)
	c.Await("the newcomers to have the write", 2*sim.ConvergeRounds, every(newcomers, func(m *sim.Member) bool { return m.Clock().Covers(written.Mark.Dot) }))
	c.Rounds(5)
	return newcomers, written
}

func TestANewMemberIsNoCopyUntilAnOlderOneHoldsItsAdmission(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3}, func(c *sim.Cluster) {
		a, witness, unaware := abc(c)
		newcomers, written := writeBesideNewcomers(c)
		copies := awaitCopies(a, written, 2, 5*c.Config.Round)
		check(c, copies == 1, "it counts %d copies, though a new disk in its place would wait for none of the others", copies)
		wantUnsent(c, a, "beside newcomers alone", 3, 3)
		check(c, !mayGo(a), "its disk may go")

		c.Partition(unaware) // so that the admissions do not become stable
		c.Net.Mend(a, witness)
		c.Converge(a, witness)
		c.Rounds(3)
		c.Partition(witness)
		written = a.Put(wagon, "scrapped", written)
		c.Rounds(3)
		copies = awaitCopies(a, written, 3, 5*c.Config.Round)
		check(c, copies == 3, "it counts %d copies, though an older member knows of the newcomers", copies)
		wantUnsent(c, a, "with a witness", 0, 0)

		a.Wipe()
		c.Heal()
		c.Partition(newcomers...)
		a.Start()
		showsOnly(c, a, "scrapped")
	})
}

// wantCopies has a member write, gives that time to reach another, and checks how many copies it counts.
func wantCopies(c *sim.Cluster, author, holder *sim.Member, when string, want int) {
	c.T.Helper()
	written := author.Put(when, "x", causal.Context{})
	c.Await("the write to arrive", 2*sim.ConvergeRounds, func() bool { return holder.Clock().Covers(written.Mark.Dot) })
	copies := awaitCopies(author, written, 2, 5*c.Config.Round)
	check(c, copies == want, "%s it counts %d copies, want %d", when, copies, want)
}

func TestAStartRemembersWhoHoldsAnAdmission(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3}, func(c *sim.Cluster) {
		a, witness, away := abc(c)
		settle(c)
		away.PowerCut()
		added := c.Join(a)
		c.Rounds(sim.ConvergeRounds)
		witness.PowerCut()
		added.PowerCut() // or it would pass on the witness's last report
		c.Must(a.Stop())
		added.Start()
		a.Start()
		c.Await("it to be ready", sim.ConvergeRounds, a.Node().Ready)
		wantCopies(c, a, added, "after a start", 2)
		_, err := a.Node().RemoveMember(c.T.Context(), witness.Name, true)
		c.Must(err)
		c.Rounds(2)
		wantCopies(c, a, added, "without the witness", 1)
	})
}

func TestANewMemberIsNoCopyThoughTheOlderOnesHaveExpired(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 2, Retention: shortRetention}, func(c *sim.Cluster) {
		a, older := c.Members[0], c.Members[1]
		a.Put(wagon, "x", causal.Context{})
		settle(c)
		added := c.Recruit()
		c.Partition(older)
		c.Must(a.Node().AddMember(c.T.Context(), added.Member))
		added.Start()
		c.Await("the admission to be stable", 200, func() bool { return a.Watermark().CoversAll(a.Clock()) })
		wantCopies(c, a, added, "beside an expired member", 1)
		c.Heal()
		c.Converge()
		c.Rounds(5)
		older.PowerCut()
		wantCopies(c, a, added, "with a witness", 2)
	})
}

func TestASoleFounderCountsNoMemberThatAnotherHasNotHeardOf(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 1}, func(c *sim.Cluster) {
		a := c.Members[0]
		first, late := c.Recruit(), c.Recruit()
		c.Must(a.Node().AddMember(c.T.Context(), first.Member))
		c.Must(a.Node().AddMember(c.T.Context(), late.Member)) // so that no admission is stable
		first.Start()
		wantCopies(c, a, first, "with the first member", 2)
		first.PowerCut()
		_, err := a.Node().RemoveMember(c.T.Context(), late.Name, true) // or it alone would hold back the second
		c.Must(err)
		second := c.Join(a)
		wantCopies(c, a, second, "with one that the first has not heard of", 1)
		first.Start()
		c.Rounds(sim.ConvergeRounds)
		first.PowerCut()
		wantCopies(c, a, second, "with a witness", 2)
	})
}

func TestASoleFounderWaitsForAnEarlierMemberThatItRemembersNoReportOf(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 1, Retention: shortRetention}, func(c *sim.Cluster) {
		a, earlier := c.Members[0], c.Recruit()
		c.Must(a.Node().AddMember(c.T.Context(), earlier.Member)) // after a kill, one that was filled looks no different
		added := c.Join(a)
		wantCopies(c, a, added, "beside an unheard member", 1)
		c.Await("the admission to be stable", 200, func() bool { return a.Watermark().CoversAll(a.Clock()) })
		wantCopies(c, a, added, "beside an expired member", 1)
		_, err := a.Node().RemoveMember(c.T.Context(), earlier.Name, true)
		c.Must(err)
		c.Rounds(2)
		wantCopies(c, a, added, "after its removal", 2)
	})
}

func TestAMemberThatAllKnewOfOutlastsItsWitness(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 2, Retention: shortRetention}, func(c *sim.Cluster) {
		a, witness := c.Members[0], c.Members[1]
		settle(c)
		added, newest := c.Join(a), c.Join(a)
		settle(c)
		c.Rounds(sim.ConvergeRounds)
		newest.PowerCut()
		a.Put(wagon, "x", causal.Context{})
		c.Await("the newest to expire", 200, func() bool { return a.Watermark().CoversAll(a.Clock()) })
		c.Must(a.Stop())
		a.Start()
		c.Await("it to be ready", sim.ConvergeRounds, a.Node().Ready)
		witness.PowerCut()
		_, err := a.Node().RemoveMember(c.T.Context(), witness.Name, true)
		c.Must(err)
		c.Rounds(2)
		wantCopies(c, a, added, "without the witness", 2)
	})
}

// upgradeBesideExpired leaves the last founder with two members that it added. Both knew of each other, but one expired before the founder left release 1.0.
// The other founder is then removed, by force or after a drain.
func upgradeBesideExpired(c *sim.Cluster, force bool) (founder, added, expired *sim.Member) {
	founder, witness := c.Members[0], c.Members[1]
	settle(c)
	expired, added = c.Join(founder), c.Join(founder)
	settle(c)
	expired.PowerCut()
	founder.Put(wagon, "x", causal.Context{})
	expire(c, expired, founder, witness, added)
	settle(c, founder, witness, added)

	c.Must(founder.Stop())
	standing, err := nodestate.Load(founder.Disk.FS(), sim.DataDir)
	c.Must(err)
	standing.Change(func(s *nodestate.State) {
		members := map[causal.MemberID]stability.MemberState{}
		for id, m := range s.Stability.Members {
			members[id] = stability.MemberState{Held: m.Held, Expired: m.Expired, Resynced: m.Resynced} // as release 1.0 leaves it
		}
		s.Stability.Members = members
	})
	c.Must(standing.Save())
	founder.Start()
	c.Converge()
	c.Rounds(sim.ConvergeRounds)
	c.Await("the witness's removal", sim.ConvergeRounds, remove(c, founder, witness, force))
	witness.Wipe()
	c.Rounds(sim.ConvergeRounds)
	return founder, added, expired
}

func TestAnExpiredMemberHoldsUpNeitherCopiesNorADrainAfterAnUpgrade(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 2, Retention: shortRetention}, func(c *sim.Cluster) {
		founder, added, _ := upgradeBesideExpired(c, false)
		if copies := awaitCopies(founder, founder.Put("last", "x", causal.Context{}), 2, 5*c.Config.Round); copies != 2 {
			c.T.Errorf("it counts %d copies", copies)
		}
		c.Await("the founder's removal", sim.ConvergeRounds, remove(c, added, founder, false))
	})
}

// The expired member has never heard of the one that holds the copy, and is all that the founder's next disk can reach.
func TestARefilledDiskWaitsForTheSuccessorOfAMemberThatHasDrained(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 2, Retention: shortRetention}, func(c *sim.Cluster) {
		founder, leaver := c.Members[0], c.Members[1]
		seen := founder.Put(wagon, "fit", causal.Context{})
		unaware := c.Join(founder)
		settle(c)
		unaware.PowerCut()
		successor := c.Join(founder)
		expire(c, unaware, founder, leaver)
		c.Await("the removal", sim.ConvergeRounds, remove(c, founder, leaver, false))
		leaver.Wipe()
		c.Rounds(2)
		copies := awaitCopies(founder, founder.Put(wagon, "cracked wheel", seen), 2, 5*c.Config.Round)
		check(c, copies == 2, "it counts %d copies", copies)

		founder.Wipe()
		c.Partition(successor)
		unaware.Start()
		founder.Start()
		showsOnly(c, founder, "cracked wheel")
		c.Heal()
		c.Await("it to be ready", 2*sim.ConvergeRounds, founder.Node().Ready)
		founder.Want(wagon, "cracked wheel")
	})
}

func TestADrainThatAnExpiredMemberHoldsUpEndsWhenThatReturnsOrIsRemoved(t *testing.T) {
	t.Parallel()
	for name, then := range map[string]func(c *sim.Cluster, added, expired *sim.Member){
		"it returns":    func(_ *sim.Cluster, _, expired *sim.Member) { expired.Start() },
		"it is removed": func(c *sim.Cluster, added, expired *sim.Member) { remove(c, added, expired, true)() },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			sim.Run(t, sim.Config{Members: 2, Retention: shortRetention}, func(c *sim.Cluster) {
				founder, added, expired := upgradeBesideExpired(c, true)
				founder.Put("last", "x", causal.Context{})
				remove(c, added, founder, false)()
				c.Rounds(sim.ConvergeRounds)
				check(c, !mayGo(founder), "its disk may go, though its next would not wait for the only copy")
				then(c, added, expired)
				c.Await("the founder's removal", sim.ConvergeRounds, remove(c, added, founder, false))
				added.Want("last", "x")
			})
		})
	}
}

// Nothing in reach of this disk shows that the newcomers exist, so it answers without their edits until they call.
func TestARefilledDiskGetsItsEditsBackFromAMemberThatNoneInReachKnewOf(t *testing.T) {
	t.Parallel()
	for name, then := range map[string]func(c *sim.Cluster, a, b *sim.Member){
		"one lost disk": func(*sim.Cluster, *sim.Member, *sim.Member) {},
		"the witness's disk too": func(c *sim.Cluster, a, b *sim.Member) {
			c.Net.Cut(b, c.Members[2])
			c.Net.Mend(a, b)
			c.Converge(a, b)
			b.Wipe()
			a.PowerCut()
			b.Start()
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			sim.Run(t, sim.Config{Members: 3}, func(c *sim.Cluster) {
				a, b, _ := abc(c)
				newcomers, _ := writeBesideNewcomers(c)
				then(c, a, b)
				a.Wipe()
				c.Heal()
				c.Partition(newcomers...)
				a.Start()
				c.Await("it to be ready", 2*sim.ConvergeRounds, a.Node().Ready)
				a.Put(wagon, "scrapped", a.Get(wagon).Context)
				c.Heal()
				c.Await("all to be level", 2*sim.ConvergeRounds, func() bool { return c.Level() })
				c.Converge()
				a.Want(wagon, "cracked wheel", "scrapped")
			})
		})
	}
}

func TestADiskThatIsRefilledUnderAnOverrideGetsItsEditsBack(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3}, func(c *sim.Cluster) {
		a := c.Members[0]
		newcomers, _ := writeBesideNewcomers(c)
		a.Wipe()
		c.Heal()
		c.Partition(newcomers...)
		a.Options.AcceptStaleData = true
		a.Start()
		a.Options.AcceptStaleData = false
		c.Rounds(sim.ConvergeRounds)
		a.Put(wagon, "scrapped", a.Get(wagon).Context)
		c.Heal()
		c.Await("all to be level", 2*sim.ConvergeRounds, func() bool { return c.Level() })
		c.Converge()
		a.Want(wagon, "cracked wheel", "scrapped")
	})
}

func TestARefilledDiskWaitsForAMemberThatHasBeenAddedAgain(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3}, func(c *sim.Cluster) {
		a, b, _ := abc(c)
		newcomers, _ := writeBesideNewcomers(c)
		a.Wipe()
		c.Heal()
		c.Partition(newcomers...)
		c.Must(b.Node().AddMember(c.T.Context(), newcomers[0].Member))
		a.Start()
		showsOnly(c, a, "cracked wheel")
		c.Heal()
		c.Await("it to be ready", 2*sim.ConvergeRounds, a.Node().Ready)
		a.Want(wagon, "cracked wheel")
	})
}

func mayGo(m *sim.Member) bool { return m.Status().UnsharedEdits == 0 }

func TestADiskThatHasTheLastCopyOfAnothersEditsMayNotGo(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 4}, func(c *sim.Cluster) {
		author, holder, far := abc(c)
		far.Put(wagon, "x", causal.Context{})
		settle(c)
		c.Partition(author, holder)
		fill(author, 0, 50)
		c.Await("either disk to be free to go", sim.ConvergeRounds, every([]*sim.Member{author, holder}, mayGo))
		c.Converge(author, holder)
		author.Wipe()
		c.Rounds(10)
		check(c, !mayGo(holder), "with nobody in reach, its disk may go")

		author.Start()
		author.Disk.HangSyncs("/stage/") // so that it reports, and is not refilled
		for range 10 {
			c.Rounds(1)
			check(c, !mayGo(holder), "with an empty disk in reach, its own may go")
		}
		c.Heal()
		c.Await("its disk to be free to go", sim.ConvergeRounds, func() bool { return mayGo(holder) })
		check(c, len(far.Items()) == 51 || len(c.Members[3].Items()) == 51, "nobody else has the edits")
	})
}

func TestEditsThatNoMemberInReachHasReportedAreCountedWhoeverMadeThem(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3}, func(c *sim.Cluster) {
		author, holder, full := abc(c)
		author.Put(wagon, "x", causal.Context{})
		settle(c)
		full.Disk.SetCapacity(1)
		c.Rounds(5)
		fill(author, 0, 50)
		c.Converge(author, holder)
		c.Rounds(3)
		check(c, mayGo(holder), "beside their author, its disk may not go")
		author.Wipe()
		c.Rounds(10)
		unshared := holder.Status().UnsharedEdits
		check(c, unshared == 50, "it counts %d edits that are nowhere else, want 50", unshared)
	})
}

func TestADiskMayNotGoWhileALogThatWasSetAsideHasAnothersLastCopy(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3}, func(c *sim.Cluster) {
		author, holder, far := abc(c)
		far.Put(wagon, "x", causal.Context{})
		settle(c)
		c.Partition(far)
		fill(author, 0, 50)
		c.Converge(author, holder)
		author.Wipe()
		holder.PowerCut()
		damageStore(c, holder)
		holder.Start()
		for range 30 {
			c.Rounds(1)
			check(c, !mayGo(holder), "with the edits in its old log alone, its disk may go")
		}
		c.Heal()
		c.Await("its disk to be free to go", 2*sim.ConvergeRounds, func() bool { return mayGo(holder) })
		check(c, len(far.Items()) == 51, "nobody else has the edits")
	})
}

func TestADiskMayGoWhileTheOtherMembersKeepWriting(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 4}, func(c *sim.Cluster) {
		settle(c)
		defer keepWriting(c.Members[1:], 50*time.Millisecond)()
		for range 50 {
			c.Sleep(c.Config.Round * 9 / 10)
			check(c, mayGo(c.Members[0]), "its disk may not go")
		}
	})
}

func TestEditsThatALeaseHolderHasAreNotUnsent(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3, RepairRate: 16 << 10}, func(c *sim.Cluster) {
		a, sender, slow := abc(c)
		fill(sender, 0, 10000)
		settle(c)
		slow.Wipe()
		c.Net.Cut(a, slow)
		slow.Start()
		c.Rounds(5)
		a.Put(wagon, "x", causal.Context{})
		c.Rounds(sim.ConvergeRounds)
		check(c, slow.Status().CatchUp != nil, "the transfer is over")
		sender.Want(wagon, "x")
		wantUnsent(c, a, "beside a lease", 0, 0)
		check(c, mayGo(a), "its disk may not go")
	})
}

func TestARemovedMemberThatAnEmptyDiskTurnsAwayMayNotGo(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 2}, func(c *sim.Cluster) {
		staying, gone := c.Members[0], c.Members[1]
		gone.Put(wagon, "x", causal.Context{})
		settle(c)
		c.Await("the removal", sim.ConvergeRounds, remove(c, staying, gone, false))
		c.Await("its disk to be free to go", sim.ConvergeRounds, func() bool { return handedOver(gone) && mayGo(gone) })
		staying.Wipe()
		staying.Start()
		c.Await("it to say that it has the last copy", sim.ConvergeRounds, func() bool { return !handedOver(gone) && !mayGo(gone) })
	})
}

// The refilled peer has no hash by which to judge the backup's last edit.
func TestADiskThatIsRestoredUnderAnOverrideLinksWithARefilledPeer(t *testing.T) {
	t.Parallel()
	for _, restarts := range []bool{false, true} {
		sim.Run(t, sim.Config{Members: 2}, func(c *sim.Cluster) {
			a, b := c.Members[0], c.Members[1]
			settle(c)
			c.Partition(a)
			a.Put("in the backup", "x", causal.Context{})
			backup := a.Backup()
			c.Heal()
			a.Put("after it", "x", causal.Context{})
			settle(c)
			b.Wipe()
			b.Start()
			c.Converge()
			c.Partition(a)
			a.Restore(backup)
			a.Options.AcceptStaleData = true
			a.Start()
			a.Options.AcceptStaleData = false
			if a.Put(wagon, "x", causal.Context{}); restarts {
				a.PowerCut()
				a.Start()
			}
			c.Heal()
			c.Rounds(sim.ConvergeRounds)
			check(c, !has(a, "edits_in_doubt"), "it takes itself for a resumed machine")
			c.Converge()
			a.Want("after it", "x")
			b.Want(wagon, "x")
		})
	}
}
