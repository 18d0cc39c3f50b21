//go:build unported

package stories

import (
	"testing"
	"time"

	"depotledger.example/depot/internal/bugtest"
	"depotledger.example/depot/internal/format"
	"depotledger.example/depot/internal/replication/nodestate"
	"depotledger.example/depot/internal/sim"
)

// eitherSideOfTheHorizon runs a story whose short trails expire twice: with long trails, which must leave no doubt, and past those too.
func eitherSideOfTheHorizon(t *testing.T, config sim.Config, story func(*sim.Cluster)) {
	t.Run("past the long trails", func(t *testing.T) {
		t.Parallel()
		sim.Run(t, config, story)
	})
	t.Run("within the long trails", func(t *testing.T) {
		t.Parallel()
		config := config
		config.LongTrailEra = ampleLongEra
		sim.Run(t, config, func(c *sim.Cluster) {
			passEras(c, c.Members[1], 2)
			story(c)
			wantNoDoubt(c)
		})
	})
}

// tell is the operator's word to a member that can reach a peer, and must be waiting for that. With long trails none is needed.
func tell(c *sim.Cluster, m *sim.Member) {
	c.T.Helper()
	if c.Config.LongTrailEra != 0 {
		return
	}
	c.Await("it to ask the operator", 4*sim.ConvergeRounds, func() bool { return has(m, "edits_in_doubt") })
	c.Rounds(sim.ConvergeRounds)
	check(c, has(m, "edits_in_doubt") && !m.Node().Ready(), "it has not waited")
	m.Explain()
}

func TestAResumedMachineKeepsItsWritesPastTheTrailsThoughItHasRestartedWithNoSign(t *testing.T) {
	t.Parallel()
	for name, befall := range map[string]func(*sim.Cluster, *sim.Member){"nothing else": func(*sim.Cluster, *sim.Member) {}, "its store is lost": damageStore} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			eitherSideOfTheHorizon(t, sim.Config{Members: 3}, func(c *sim.Cluster) {
				a, b, _ := abc(c)
				pastTheTrails(c)
				befall(c, a)
				a.Start()
				c.Heal()
				tell(c, a)
				c.Rounds(2 * sim.ConvergeRounds)
				mend(c)
				b.Want("second life", "acknowledged")
				b.Want("common", "x")
				b.WantDoc(wagon, `{"km":1320}`)
				check(c, c.Config.LongTrailEra != 0 || c.Said("too old to compare with the others', so they are kept"), "the operator is not told")
			})
		})
	}
}

// Damage hides where the log ended, so the cluster has more of its origin than it is known to have held, and it is kept.
// Each start goes through it again, also once that origin has been retired.
func TestADamagedLogThatIsKeptBringsNothingBackPastTheTrails(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3, RetireAfter: 2}, func(c *sim.Cluster) {
		a, b, other := abc(c)
		settle(c)
		isolate(c, other) // so that the log keeps them
		deleted := lastWrites(a)
		a.Put("in the damage", "x", nil)
		c.Rounds(3)
		a.PowerCut()
		hideTheLogsEnd(a)
		a.Start()
		mend(c)
		for i := range 3 {
			fill(a, 100+5*i, 5)
			forgetLogs(c, a, b, other)
		}
		c.Await("the origin to leave the clock", 60, func() bool { return a.Node().Replica().Clock()[deleted[0].Dot.Origin] == 0 })
		outliveLastWrites(c, deleted, b, other, a)
		forgetLogs(c, a)
		check(c, len(a.Disk.Files("salvage-")) > 0, "the log is not kept")
		wantNothingBack(c, `{"km":20}`)

		c.Must(a.Stop())
		standing, err := nodestate.Load(a.Disk.FS(), sim.DataDir)
		c.Must(err)
		standing.Change(func(s *nodestate.State) { s.LogsOwn, s.Recovered, s.Stored, s.Common = nil, nil, nil, nil }) // as release 1.0 leaves it
		c.Must(standing.Save())
		a.Start()
		wantNothingBack(c, `{"km":20}`)
	})
}

// The member is cut off, so only the digest that its origin was retired with speaks for its last writes.
// The peer that it meets may have had that by a full resync.
func TestAnImageOfAStoppedMemberBringsNothingBackThoughItsOriginHasBeenRetired(t *testing.T) {
	t.Parallel()
	for name, scene := range map[string]struct {
		refilled bool
		formats  format.Range
	}{"at a peer that saw that": {}, "at a peer that was refilled since": {refilled: true}, "in format 1": {formats: older}, "refilled in format 1": {true, older}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			sim.Run(t, sim.Config{Members: 3, RetireAfter: 2, Formats: scene.formats}, func(c *sim.Cluster) {
				a, b, other := abc(c)
				settle(c)
				isolate(c, a)
				deleted := lastWrites(a)
				c.Must(a.Stop())
				image := a.Disk.Image()
				a.Start()
				c.Heal()
				for i := range 3 {
					fill(a, 100+5*i, 5)
					forgetLogs(c, a, b, other)
				}
				swept := func() bool { return b.Node().Replica().Clock()[deleted[0].Dot.Origin] == 0 }
				c.Await("the origin to leave the clock", 60, swept)
				outliveLastWrites(c, deleted, b, other)
				if scene.refilled {
					b.Wipe()
					b.Start()
					mend(c)
					c.Rounds(30)
					forgetTrails(c, b, other)
				}
				c.Partition(a)
				a.RollBack(image)
				a.Start()
				c.Net.Mend(a, b)
				c.Rounds(sim.ConvergeRounds)
				check(c, !has(a, "edits_in_doubt"), "b cannot compare the origin's end")
				wantNothingBack(c, `{"km":20}`)
			})
		})
	}
}

// Its log has dropped the write, so only its records say by which key a peer could know that.
func TestAnImagePastTheTrailsDoesNotDoubleAWriteThatItsPeersStillHold(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3, LogLimit: tinyLog}, func(c *sim.Cluster) {
		a, b, other := abc(c)
		settle(c)
		isolate(c, a)
		a.Put(wagon, "x", nil)
		fill(a, 0, 400)
		erase(a, 0, 400)
		c.Rounds(3)
		image := a.Disk.Image()
		c.Heal()
		a.Put("later", "x", nil)
		settle(c)
		for range 200 {
			b.Put("passing", "x", b.Get("passing").Context)
		}
		forgetTrails(c, b, other)
		a.RollBack(image)
		a.Options.ResumedFrom.From = time.UnixMilli(1) // the word of an operator who is unsure
		a.Start()
		mend(c)
		b.Want(wagon, "x")
		b.Want(key(0))
	})
}

// The setting stays in place after it has answered for an image, and the machine is later resumed.
func TestAWordThatIsLeftInPlaceAnswersNoLaterDoubt(t *testing.T) {
	t.Parallel()
	for name, befall := range map[string]func(*sim.Cluster, *sim.Member){"nothing else": func(*sim.Cluster, *sim.Member) {}, "its store is lost": damageStore} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			sim.Run(t, sim.Config{Members: 3}, func(c *sim.Cluster) {
				a, b, _ := abc(c)
				imageInDoubt(c)
				c.Must(a.Stop())
				a.Options.ResumedFrom.Never = true
				a.Start()
				mend(c)
				pastTheTrails(c)
				befall(c, a)
				a.Start()
				c.Heal()
				tell(c, a)
				mend(c)
				b.Want("second life", "acknowledged")
			})
		})
	}
}

// The second life's first write is deleted, so that nothing speaks for it when the third life's branch is renamed from there again.
func TestABranchThatIsRenamedTwiceFromOneBatchDoesNotGetItsOldNameBack(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3}, func(c *sim.Cluster) {
		a, b, other := abc(c)
		a.Put("common", "x", nil)
		settle(c)
		first := a.Snapshot()
		a.Put("first life", "acknowledged", nil)
		settle(c)
		isolate(c, a)
		a.Revert(first)
		a.Put("deleted", "x", nil)
		second := a.Snapshot()
		fill(a, 0, 3)
		mend(c)
		b.Delete("deleted", b.Get("deleted").Context)
		forgetTrails(c, b, other)
		isolate(c, a)
		a.Options.ResumedFrom.From = time.UnixMilli(1) // too early to place the second fork
		a.Revert(second)
		a.Put("third life", "acknowledged", nil)
		mend(c)
		b.Want("first life", "acknowledged")
		b.Want("third life", "acknowledged")
	})
}

// outliveTheShorterTrails has a's last write before some copy of it be deleted, until b has no digest of it.
// The third member still has that, under an origin that it has retired. It leaves a cut off.
func outliveTheShorterTrails(c *sim.Cluster, copyMachine func()) {
	a, b, _ := abc(c)
	c.Config.TrailEra = 1 // for those that restart
	forgetLogs(c, a, b)
	isolate(c, a)
	seen := a.Put("deleted", "x", nil)
	copyMachine()
	c.Heal()
	a.Delete("deleted", seen)
	for i := range 3 {
		fill(a, 100+5*i, 5)
		forgetLogs(c, a, b)
	}
	c.Await("the origin to leave the clocks", 60, every(c.Members, func(m *sim.Member) bool { return m.Node().Replica().Clock()[seen[0].Dot.Origin] == 0 }))
	fill(b, 0, 30)
	forgetTrails(c, b)
	isolate(c, a)
}

func TestAResumedMachineKeepsItsWritesPastTheTrailsThoughItsOriginHasBeenRetired(t *testing.T) {
	t.Parallel()
	for name, storeLost := range map[string]bool{"nothing else": false, "its store is lost": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			sim.Run(t, sim.Config{Members: 3, RetireAfter: 2}, func(c *sim.Cluster) {
				a, b, _ := abc(c)
				if retireTheFirstLife(c, 10); storeLost {
					damageStore(c, a)
				}
				a.Start()
				if c.Heal(); !storeLost { // the end proves a fork, but any of the four edits before that may be common
					tell(c, a)
				}
				c.Rounds(2 * sim.ConvergeRounds)
				mend(c)
				b.Want(key(1000), "x")
				b.Want("common", "x")
			})
		})
	}
}

// Each of these disks has some reason for what it lacks, so none is taken for a resumed machine's.
func TestAnOldDiskPastTheTrailsBringsNothingBack(t *testing.T) {
	t.Parallel()
	config := sim.Config{Members: 3}
	end := func(c *sim.Cluster) {
		mend(c)
		c.Members[1].Want("deleted")
		check(c, c.Members[1].Status().Forks == 0, "a branch was renamed")
	}
	for name, override := range map[string]bool{"a backup": false, "a backup that has been told to answer": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			sim.Run(t, config, func(c *sim.Cluster) {
				a := c.Members[0]
				var backup []byte
				outliveALastWrite(c, true, func() { backup = a.Backup() })
				a.Restore(backup)
				a.Options.AcceptStaleData = override
				a.Start()
				c.Must(a.Stop())
				a.Options.AcceptStaleData = false
				a.Start()
				end(c)
			})
		})
	}
	t.Run("an image whose marker has been deleted", func(t *testing.T) {
		t.Parallel()
		sim.Run(t, config, func(c *sim.Cluster) {
			a := c.Members[0]
			var image sim.Image
			outliveALastWrite(c, true, func() { image = a.Disk.Image() })
			a.RollBack(image)
			c.Must(nodestate.New(a.Disk.FS(), sim.DataDir, nodestate.State{}).RemoveMarkers(""))
			a.Start()
			end(c)
		})
	})
	t.Run("an image whose last write a peer had confirmed", func(t *testing.T) {
		t.Parallel()
		eitherSideOfTheHorizon(t, config, func(c *sim.Cluster) {
			a := c.Members[0]
			var image sim.Image
			outliveALastWrite(c, false, func() { c.Rounds(70); image = a.Disk.Image() })
			a.RollBack(image)
			a.Start()
			c.Heal()
			tell(c, a)
			end(c)
		})
	})
}

// Each image is taken before any peer has confirmed the last writes.
func TestAnImageOfALinkedMemberBringsNothingBackPastTheTrails(t *testing.T) {
	t.Parallel()
	for name, befall := range map[string]func(*sim.Cluster, *sim.Member){
		"nothing else":      func(*sim.Cluster, *sim.Member) {},
		"its store is lost": damageStore,
		"it restarts alone": func(c *sim.Cluster, a *sim.Member) { a.Start(); c.Rounds(10); c.Must(a.Stop()) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			eitherSideOfTheHorizon(t, sim.Config{Members: 3}, func(c *sim.Cluster) {
				a, b, other := abc(c)
				settle(c)
				c.Rounds(2)
				deleted := lastWrites(a)
				image := a.Disk.Image()
				a.Patch(wagon, `{"km":{"$inc":100}}`, nil)
				outliveLastWrites(c, deleted, b, other)
				c.Partition(a)
				a.RollBack(image)
				befall(c, a)
				a.Start()
				c.Heal()
				tell(c, a)
				wantNothingBack(c, `{"km":120}`)
			})
		})
	}
}

// The link ends after the peers have confirmed the last writes, and long before the next receipt is due.
func TestAnImageOfACutOffMemberBringsBackNothingThatWasConfirmed(t *testing.T) {
	t.Parallel()
	eitherSideOfTheHorizon(t, sim.Config{Members: 3}, func(c *sim.Cluster) {
		a, b, other := abc(c)
		a.Put("common", "x", nil)
		settle(c)
		isolate(c, other) // so that they are not stable
		deleted := lastWrites(a)
		c.Await("a peer to confirm them", 20, func() bool { return a.Status().UnsentEdits == 0 })
		isolate(c, a)
		image := a.Disk.Image()
		c.Heal()
		a.Patch(wagon, `{"km":{"$inc":100}}`, nil)
		outliveLastWrites(c, deleted, b, other)
		a.RollBack(image)
		a.Start()
		tell(c, a)
		wantNothingBack(c, `{"km":120}`)
	})
}

// secondLifeOnSilentLinks has a machine that is resumed see no end of its links, which Revert would show it at once.
// So the second life is played first, up to its end, and its disk is put back once the first life is past the trails.
func secondLifeOnSilentLinks(c *sim.Cluster, end func(*sim.Member)) {
	a, b, other := abc(c)
	a.Put("common", "x", nil)
	settle(c)
	c.Rounds(2)
	snapshot := a.Snapshot()
	c.Partition(a)
	a.Put("second life", "acknowledged", nil)
	end(a)
	image := a.Disk.Image()
	c.Rounds(7) // until its peers have given up the links that the write was sent on
	a.Revert(snapshot)
	c.Heal()
	fill(a, 0, 30)
	forgetTrails(c, b, other)
	a.RollBack(image)
	a.Start()
	tell(c, a)
	c.Rounds(2 * sim.ConvergeRounds)
	b.Want("second life", "acknowledged")
}

func TestAResumedMachineKeepsItsWritesPastTheTrailsThoughItsLinksOnlyFellSilent(t *testing.T) {
	t.Parallel()
	for name, end := range map[string]func(*sim.Cluster, *sim.Member){
		"it is stopped at once":         func(c *sim.Cluster, a *sim.Member) { c.Must(a.Stop()) },
		"it loses power 5 rounds later": func(c *sim.Cluster, a *sim.Member) { c.Rounds(5); a.PowerCut() },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			eitherSideOfTheHorizon(t, sim.Config{Members: 3}, func(c *sim.Cluster) {
				secondLifeOnSilentLinks(c, func(a *sim.Member) { end(c, a) })
			})
		})
	}
}

// Its disk is, bit for bit, an image of a linked member.
func TestAResumedMachineKeepsItsWritesPastTheTrailsThoughItLosesPowerBeforeItMissesItsPeers(t *testing.T) {
	t.Parallel()
	eitherSideOfTheHorizon(t, sim.Config{Members: 3}, func(c *sim.Cluster) { secondLifeOnSilentLinks(c, (*sim.Member).PowerCut) })
}

// The image is, bit for bit, the disk of a machine that was resumed just before its last write.
func TestAnImagePastTheTrailsBringsBackNoWriteThatNobodyHadConfirmed(t *testing.T) {
	t.Parallel()
	eitherSideOfTheHorizon(t, sim.Config{Members: 3}, func(c *sim.Cluster) {
		a := c.Members[0]
		var image sim.Image
		outliveALastWrite(c, true, func() { image = a.Disk.Image() })
		a.RollBack(image)
		a.Start()
		c.Heal()
		tell(c, a)
		mend(c)
		c.Members[1].Want("deleted")
	})
}

func TestAResumedMachineKeepsItsWritesPastTheTrailsThoughItsNeighbourHadConfirmedThem(t *testing.T) {
	t.Parallel()
	eitherSideOfTheHorizon(t, sim.Config{Members: 4, LogLimit: tinyLog}, func(c *sim.Cluster) {
		a, b, _ := abc(c)
		secondLifeOnAnIsland(c)
		a.Start()
		c.Rounds(10)
		c.Net.Mend(a, b)
		tell(c, a)
		c.Rounds(sim.ConvergeRounds)
		mend(c)
		b.Want("second life", "acknowledged")
	})
}

// The operator takes a while, and every link comes back meanwhile.
func TestAHolderOfEditsInDoubtWaitsWithTheirAuthor(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 4, LogLimit: tinyLog}, func(c *sim.Cluster) {
		a, b, _ := abc(c)
		secondLifeOnAnIsland(c)
		a.Start()
		c.Rounds(10)
		c.Net.Mend(a, b)
		c.Rounds(sim.ConvergeRounds)
		c.Heal()
		tell(c, a)
		c.Rounds(sim.ConvergeRounds)
		mend(c)
		b.Want("second life", "acknowledged")
	})
}

// The member that is behind would take them for the first life's, and then meet the rest.
func TestEditsInDoubtDoNotSpreadWhileTheirAuthorWaits(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 4, LogLimit: tinyLog}, func(c *sim.Cluster) {
		a, b, behind := abc(c)
		firstLifeUnknownToOne(c)
		a.Put("second life", "acknowledged", nil)
		a.PowerCut()
		a.Start()
		c.Net.Mend(a, b)
		c.Rounds(sim.ConvergeRounds)
		c.Net.Mend(a, behind)
		c.Rounds(sim.ConvergeRounds)
		c.Heal()
		c.Rounds(sim.ConvergeRounds)
		c.Converge(c.Members[1:]...)
		behind.Want("second life")
		tell(c, a)
		mend(c)
		b.Want("second life", "acknowledged")
	})
}

func TestTheTimeOfASnapshotPlacesAForkThatNobodyCanCompare(t *testing.T) {
	t.Parallel()
	for name, scene := range map[string]struct{ proven, storeLost bool }{"nothing else": {}, "it is proven": {proven: true}, "its store is lost": {storeLost: true}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			sim.Run(t, sim.Config{Members: 3}, func(c *sim.Cluster) {
				a := c.Members[0]
				if forkThatNobodyCanPlace(c, scene.proven); scene.storeLost {
					damageStore(c, a)
				}
				a.Start()
				c.Heal()
				tell(c, a)
				wantTheForkInItsPlace(c)
			})
		})
	}
}

func TestAWordCanBeGivenAgainAfterAStartWithoutIt(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3}, func(c *sim.Cluster) {
		for range 2 {
			imageInDoubt(c)
			tell(c, c.Members[0])
			mend(c)
			c.Members[0].Want("deleted")
		}
	})
}

// The neighbour that it meets first has been away since before the image, and so looks like the island of a second life.
func TestAnImageOfALinkedMemberBringsNothingBackThoughItFirstMeetsAMemberThatIsBehind(t *testing.T) {
	t.Parallel()
	eitherSideOfTheHorizon(t, sim.Config{Members: 3, LogLimit: tinyLog}, func(c *sim.Cluster) {
		a, b, behind := abc(c)
		settle(c)
		isolate(c, behind)
		deleted := lastWrites(a)
		c.Await("a peer to confirm them", 20, func() bool { return a.Status().UnsentEdits == 0 })
		image := a.Disk.Image()
		a.Patch(wagon, `{"km":{"$inc":100}}`, nil)
		c.Converge(a, b)
		outrunTheTrails(c, b, deleted)
		c.Partition(a)
		a.RollBack(image)
		c.Net.Mend(a, behind)
		a.Start()
		c.Await("their link", sim.ConvergeRounds, func() bool { return behind.Clock().CoversAll(a.Clock()) })
		c.Net.Mend(a, b)
		tell(c, a)
		c.Rounds(sim.ConvergeRounds)
		wantNothingBack(c, `{"km":120}`)
	})
}

// syncFalsely has a disk lose a write that a peer has had, and stay off until it is past the trails.
func syncFalsely(t *testing.T, beforeTheCut func(*sim.Cluster, *sim.Member)) {
	eitherSideOfTheHorizon(t, sim.Config{Members: 3, LogLimit: tinyLog}, func(c *sim.Cluster) {
		a, b, other := abc(c)
		settle(c)
		isolate(c, other)     // so that nothing is stable
		c.Net.CutOneWay(b, a) // or confirmed
		deleted := lastWrites(a)
		pretendToSync(a)
		a.Patch(wagon, `{"km":{"$inc":100}}`, nil)
		c.Await("its writes to leave", 2, func() bool { return b.Clock().CoversAll(a.Clock()) })
		beforeTheCut(c, a)
		a.PowerCut()
		outrunTheTrails(c, b, deleted)
		c.Net.Mend(a, b)
		a.Start()
		tell(c, a)
		c.Rounds(sim.ConvergeRounds)
		wantNothingBack(c, `{"km":120}`)
	})
}

// Its disk says that it was in touch, though that was with a member that had only the second life.
func TestAResumedMachineKeepsItsWritesPastTheTrailsThoughItLosesPowerOnAnIsland(t *testing.T) {
	t.Parallel()
	eitherSideOfTheHorizon(t, sim.Config{Members: 4, LogLimit: tinyLog}, func(c *sim.Cluster) {
		a, b, friend := abc(c)
		secondLifeOnAnIsland(c)
		c.Net.Cut(a, friend)
		c.Net.Mend(a, b)
		a.Start()
		tell(c, a)
		c.Rounds(2 * sim.ConvergeRounds)
		b.Want("second life", "acknowledged")
	})
}

func TestAnImageWaitsForAMemberThatCanCompareItsLastWrites(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3, RetireAfter: 2}, func(c *sim.Cluster) {
		a, b, _ := abc(c)
		var image sim.Image
		outliveTheShorterTrails(c, func() { image = a.Disk.Image() })
		a.RollBack(image)
		a.Start()
		c.Net.Mend(a, b)
		c.Rounds(sim.ConvergeRounds)
		check(c, has(a, "edits_in_doubt") && !a.Node().Ready(), "it does not wait")
		c.Heal()
		c.Rounds(sim.ConvergeRounds)
		mend(c)
		a.Want("deleted")
		check(c, !has(a, "edits_in_doubt"), "it is still in doubt")
	})
}

// The machine knows that it was resumed, so it renames in doubt against b.
func TestReplicasAgreeThoughOneFollowsARenameOfAnOriginThatItHasRetired(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3, RetireAfter: 2}, func(c *sim.Cluster) {
		a, b, _ := abc(c)
		var snapshot sim.Snapshot
		outliveTheShorterTrails(c, func() { snapshot = a.Snapshot() })
		a.Revert(snapshot)
		c.Net.Mend(a, b)
		c.Rounds(sim.ConvergeRounds)
		check(c, c.Said("so they are kept"), "nothing was renamed")
		mend(c)
		a.Want("deleted")
	})
}

// Recovery leaves what the store had to the next meeting, and the store does not last until that.
func TestAResumedMachineKeepsItsWritesPastTheTrailsThoughItLosesItsLogAndThenItsStore(t *testing.T) {
	t.Parallel()
	eitherSideOfTheHorizon(t, sim.Config{Members: 3}, func(c *sim.Cluster) {
		a, b, _ := abc(c)
		pastTheTrails(c)
		a.Start()
		a.Put("in the damage", "x", nil)
		a.Backup() // which flushes the store
		c.Rounds(3)
		a.PowerCut()
		hideTheLogsEnd(a)
		a.Start()
		c.Rounds(3)
		a.PowerCut()
		damageStore(c, a)
		a.Start()
		c.Heal()
		tell(c, a)
		c.Rounds(3 * sim.ConvergeRounds)
		b.Want("second life", "acknowledged")
	})
}

func TestAFalseSyncOfALinkedMemberBringsNothingBackPastTheTrails(t *testing.T) {
	t.Parallel()
	syncFalsely(t, func(*sim.Cluster, *sim.Member) {})
}

// Its disk is then an image of a member that was cut off.
func TestAFalseSyncBringsNothingBackPastTheTrailsThoughTheLinksEndedFirst(t *testing.T) {
	t.Parallel()
	syncFalsely(t, func(c *sim.Cluster, a *sim.Member) { isolate(c, a) })
}

func TestRecoveryKeepsASecondLifeThatIsJustAsLongAsARetiredFirst(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3, RetireAfter: 2}, func(c *sim.Cluster) {
		retireTheFirstLife(c, 5)
		wantTheSecondLifeRecovered(c)
	})
}

// The peers have kept no end to compare, so only its length shows that it is another life.
func TestRecoveryKeepsASecondLifeThatIsLongerThanARetiredFirstWhoseEndIsLost(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3, RetireAfter: 2}, func(c *sim.Cluster) {
		retireTheFirstLife(c, 10)
		rotAllTrails(c, c.Members[1:]...)
		wantTheSecondLifeRecovered(c)
	})
}

// Edit recovery asks nobody once it has proof of another life.
func TestRecoveryPutsAProvenForkInItsPlacePastTheTrails(t *testing.T) {
	t.Parallel()
	bugtest.ExpectFailure(t, "Forks1", `"deleted" at b is \["x"\]`, func(t *testing.T) {
		sim.Run(t, sim.Config{Members: 3}, func(c *sim.Cluster) {
			forkThatNobodyCanPlace(c, true)
			damageStore(c, c.Members[0])
			c.Members[0].Start()
			c.Heal()
			wantTheForkInItsPlace(c)
		})
	})
}
