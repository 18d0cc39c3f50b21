//go:build unported

package stories

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"depotledger.example/depot/internal/bugtest"
	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/document"
	"depotledger.example/depot/internal/replica"
	"depotledger.example/depot/internal/sim"
)

func tellTheTime(c *sim.Cluster, m *sim.Member, from time.Time) {
	c.T.Helper()
	check(c, has(m, "edits_in_doubt"), "it does not ask the operator")
	c.Must(m.Stop())
	m.Options.ResumedFrom.From = from
	m.Start()
	m.Options.ResumedFrom.From = time.Time{}
	c.Rounds(sim.ConvergeRounds)
	mend(c)
}

// The lagging member holds a value and its copy, which have one mark, when the copy of their overwrite comes. The original overwrite comes later.
func TestAWriteThatIsKeptInDoubtTakesItsOwnCopyAtAMemberThatStillHoldsTheOriginal(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3, Memory: unflushed}, func(c *sim.Cluster) {
		a, b, lagging := abc(c)
		fill(b, 0, 100) // so that a replay is less than a state delta
		settle(c)
		early := time.Now()
		c.Rounds(2)
		seen := a.Put(wagon, "fit", nil)
		c.Converge()
		isolate(c, lagging)
		seen = a.Put(wagon, "pad worn", seen)
		image := a.Disk.Image()
		a.Put(wagon, "pad replaced", seen)
		for range 3 {
			for range 5 {
				b.Delete("passing", b.Put("passing", "x", nil))
			}
			c.Rounds(10)
			b.Backup() // which flushes the store
		}
		c.Must(b.Stop())
		b.Start()
		putBackWithoutAStore(c, a, image)
		c.Must(a.Stop())
		a.Options.ResumedFrom.From = early
		a.Start()
		c.Rounds(sim.ConvergeRounds)
		b.Want(wagon, "pad worn", "pad replaced")

		c.Net.Mend(a, lagging)
		for end := time.Now().Add(sim.ConvergeRounds * c.Config.Round); len(lagging.Clock().OfMember(a.ID)) == 1 && time.Now().Before(end); {
			c.Sleep(sim.Delay / 2)
		}
		c.Net.Cut(a, lagging) // before it can send a state delta
		lagging.Want(wagon, "fit", "pad worn")
		c.Net.Mend(b, lagging)
		c.Rounds(sim.ConvergeRounds)
		check(c, lagging.Status().Repair.StateDeltas == 0, "it has taken a state delta")
		lagging.Want(wagon, "pad worn", "pad replaced")
		mend(c)
	})
}

func TestRecoveryDoesNotJudgeAgainWhatItHasFoundCommon(t *testing.T) {
	t.Parallel()
	config := sim.Config{Members: 3, Memory: unflushed, LogLimit: tinyLog}
	for name, words := range map[string]func(early replica.Resume) []replica.Resume{
		"the time is left in":   func(early replica.Resume) []replica.Resume { return []replica.Resume{early} },
		"the time is taken out": func(early replica.Resume) []replica.Resume { return []replica.Resume{early, {}} },
		"never is taken out":    func(replica.Resume) []replica.Resume { return []replica.Resume{{Never: true}, {}} },
		"never is corrected":    func(early replica.Resume) []replica.Resume { return []replica.Resume{{Never: true}, early} },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			sim.Run(t, config, func(c *sim.Cluster) {
				recoverWhileOneIsAway(c, false, func(a *sim.Member, early time.Time) {
					check(c, has(a, "edits_in_doubt"), "it does not ask the operator")
					want := []string{"new"}
					for _, word := range words(replica.Resume{From: early}) {
						c.Must(a.Stop())
						a.Options.ResumedFrom = word
						a.Start()
						if c.Rounds(2 * sim.ConvergeRounds); !word.From.IsZero() {
							want = []string{"new", "old"}
						}
					}
					c.Members[1].Want("replaced", want...)
				})
			})
		})
	}
	t.Run("the fork is proven", func(t *testing.T) {
		t.Parallel()
		sim.Run(t, config, func(c *sim.Cluster) {
			recoverWhileOneIsAway(c, true, func(*sim.Member, time.Time) {})
			check(c, len(c.Members[1].Values(key(1000))) == 1, "the second life's first write is not shown once")
		})
	})
}

// b is a bystander: it holds a branch of a's that must be renamed. It has also been cut off, and a block of
// its store that holds unsent writes is damaged. Its log has them all, so they must come back.
func TestARenameKeepsTheOnlyGoodCopyOfUnsentWrites(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 4}, func(c *sim.Cluster) {
		a, b, other := abc(c)
		a.Put("common", "x", nil)
		settle(c)
		snapshot := a.Snapshot()
		isolate(c, a, b)
		a.Put("first life", "x", nil)
		c.Converge(a, b)

		c.Partition(b)
		a.Revert(snapshot)
		a.Put("second life", "x", nil)
		c.Net.Mend(a, other)
		c.Net.Mend(a, c.Members[3])

		fill(b, 0, stocked) // acknowledged, and they have reached nobody
		c.Must(b.Stop())
		b.Start() // which flushes them to the store; the log keeps them too
		c.Rounds(10)
		rotAt(b, 50)
		inDoubt := refusedKeys(c, b)
		check(c, len(inDoubt) > 0, "the damage was not noticed")

		c.Heal()
		c.Rounds(4 * sim.ConvergeRounds)
		if !sound(b) { // the runbook's next step
			_, err := b.Node().AcceptLoss(c.T.Context())
			c.Must(err)
		}
		c.Await("the damage to end", sim.ConvergeRounds, every(c.Members, sound))
		c.Converge()
		lost := slices.DeleteFunc(slices.Clone(inDoubt), func(key string) bool { return len(other.Values(key)) == 1 })
		if len(lost) > 0 {
			t.Fatalf("%d acknowledged writes are lost (%s to %s), though b's log was never damaged", len(lost), lost[0], lost[len(lost)-1])
		}
	})
}

// No trail of the first life says that the sum which the last goes on from is not that one's.
func TestASumThatTwoRecoveredLivesShareCountsOncePastTheTrails(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3, Memory: unflushed}, func(c *sim.Cluster) {
		a, b, other := abc(c)
		settle(c)
		snapshot := a.Snapshot()
		fill(a, 100, 10)
		forgetTrails(c, b, other)
		for life := range 2 {
			isolate(c, a)
			if a.Revert(snapshot); life == 0 {
				a.Patch(wagon, `{"km":{"$inc":10}}`, nil)
				snapshot = a.Snapshot()
			}
			a.Patch(wagon, fmt.Sprintf(`{"km":{"$inc":%d}}`, 1+life), nil)
			a.PowerCut()
			damageStore(c, a)
			a.Start()
			if c.Heal(); life == 0 {
				tell(c, a)
			}
			mend(c)
		}
		b.WantDoc(wagon, `{"km":13}`)
	})
}

func TestALifeThatIsRecoveredInDoubtStillReplacesItsOwnWrites(t *testing.T) {
	t.Parallel()
	eitherSideOfTheHorizon(t, sim.Config{Members: 3, Memory: unflushed}, func(c *sim.Cluster) {
		a, b, other := abc(c)
		settle(c)
		snapshot := a.Snapshot()
		fill(a, 0, 30)
		forgetTrails(c, b, other)
		isolate(c, a)
		a.Revert(snapshot)
		a.Delete("deleted", a.Put("deleted", "x", nil))
		a.Put("replaced", "new", a.Put("replaced", "old", nil))
		a.PowerCut()
		damageStore(c, a)
		a.Start()
		c.Heal()
		tell(c, a)
		mend(c)
		b.Want("deleted")
		b.Want("replaced", "new")
	})
}

// recoverAnImageFromAnEarlyTime has an unsure operator keep edits that the others had, and that only b's memory can still judge.
func recoverAnImageFromAnEarlyTime(c *sim.Cluster) (image sim.Image, early time.Time) {
	a, b, other := abc(c)
	settle(c)
	isolate(c, a)
	old := a.Put("old", "x", nil)
	c.Rounds(2)
	early = time.Now()
	c.Rounds(2)
	a.Delete("deleted", a.Put("deleted", "x", nil))
	image = a.Disk.Image()
	mend(c)
	a.Delete("old", old)
	fill(a, 0, 400)
	for range 3 {
		for range 5 {
			b.Delete("passing", b.Put("passing", "x", nil))
		}
		forgetLogs(c, other)
		b.Backup() // which flushes the store
	}
	putBackWithoutAStore(c, a, image)
	isolate(c, b) // so that it gets the copies in one group
	tellTheTime(c, a, early)
	b.Want("old")
	return image, early
}

func TestAnImageThatIsRecoveredAgainBringsNothingBackFromBeforeTheOperatorsTime(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3, Memory: unflushed, LogLimit: tinyLog}, func(c *sim.Cluster) {
		a, b, _ := abc(c)
		image, early := recoverAnImageFromAnEarlyTime(c)
		putBackWithoutAStore(c, a, image)
		b.Want("old")
		tellTheTime(c, a, early)
		b.Want("old")
	})
}

// removalPastTheTrails has b delete a write of a's second life, which then loses its store. No trail says that the first life had another edit
// under that dot, and the members from some index on have restarted, so that their memory does not either.
func removalPastTheTrails(t *testing.T, members, restarted int) {
	sim.Run(t, sim.Config{Members: members, Memory: unflushed}, func(c *sim.Cluster) {
		a, b := c.Members[0], c.Members[1]
		settle(c)
		snapshot := a.Snapshot()
		fill(a, 0, 30)
		for range 3 {
			for range 5 {
				b.Delete("passing", b.Put("passing", "x", nil))
			}
			forgetLogs(c, c.Members[restarted:]...)
			b.Backup() // which flushes the store
		}
		isolate(c, a)
		a.Revert(snapshot)
		b.Delete("deleted", a.Put("deleted", "x", nil))
		a.Put("second life", "acknowledged", nil)
		a.PowerCut()
		damageStore(c, a)
		a.Start()
		c.Heal()
		tell(c, a)
		mend(c)
		b.Want("second life", "acknowledged")
		a.Want("deleted")
	})
}

func TestADeleteThatIsKeptInDoubtTakesItsOwnCopyAtAMemberThatRemembersTheOriginal(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3, Memory: unflushed, LogLimit: tinyLog}, func(c *sim.Cluster) {
		recoverAnImageFromAnEarlyTime(c)
		c.Members[1].Want("deleted")
	})
}

func TestRecoveryBringsBackNoWriteWhoseRemovalNoTrailCouldJudge(t *testing.T) {
	t.Parallel()
	removalPastTheTrails(t, 2, 2)
}

func TestABystanderKeepsARemovalOfAnotherLifesWriteThatNoTrailCanJudge(t *testing.T) {
	t.Parallel()
	bugtest.ExpectFailure(t, "Forks12", `with equal clocks`, func(t *testing.T) { removalPastTheTrails(t, 3, 2) })
}

func TestADeleteTakesAnotherLifesWriteThoughItsOwnMemberCannotJudgeThat(t *testing.T) {
	t.Parallel()
	bugtest.ExpectFailure(t, "Forks12", `"deleted" at a is \["x"\]`, func(t *testing.T) { removalPastTheTrails(t, 2, 1) })
}

// A machine is resumed from a snapshot of its memory and takes writes while it is cut off. Then its store loses its
// manifests, or one bit of its log flips, so the log is set aside and read again. The writes that can be read must come back.
func TestRecoveryKeepsTheWritesOfAResumedMachine(t *testing.T) {
	t.Parallel()
	for name, spoil := range map[string]func(*sim.Cluster, *sim.Member){"store": damageStore, "log": damageLog} {
		t.Run("damage to the "+name, func(t *testing.T) {
			sim.Run(t, sim.Config{Members: 3, Memory: unflushed}, func(c *sim.Cluster) {
				a, b, _ := abc(c)
				a.Put("common", "x", nil)
				settle(c)
				snapshot := a.Snapshot()
				fill(a, 0, 200) // the first life
				c.Converge()

				c.Partition(a)
				a.Revert(snapshot)
				a.Put("before the damaged block", "acknowledged", nil)
				seen := a.Put(wagon, "deleted by a tablet", a.Put(wagon, "overwritten", nil))
				b.Delete(wagon, seen)
				fill(a, 1000, 100)
				a.Put("after the damaged block", "acknowledged", a.Put("after the damaged block", "overwritten", nil))
				b.Delete("late", a.Put("late", "deleted by a tablet", nil))
				c.Rounds(3)
				a.PowerCut()
				spoil(c, a)
				a.Start()
				c.Heal()
				c.Rounds(3 * sim.ConvergeRounds)
				c.Converge()
				for _, key := range []string{"before the damaged block", "after the damaged block"} {
					if len(b.Values(key)) != 1 {
						t.Errorf("%q is lost; forks found: %d; files of the log that are still set aside: %d", key, a.Status().Forks, len(a.Disk.Files("salvage-")))
					}
				}
				b.Want(wagon)
				b.Want("late")
				check(c, len(b.Values(key(0))) == 1 && len(b.Values(key(199))) == 1, "the first life's writes are not shown once")
			})
		})
	}
}

// The state delta that refills the machine lacks the start of its first life's trail, which the neighbours then send slowly.
func TestRecoveryWaitsForTheTrailsThatTellTwoLivesApart(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3, Memory: unflushed, RetireAfter: 10_000}, func(c *sim.Cluster) {
		a, b, _ := abc(c)
		a.Put("common", "x", nil)
		settle(c)
		snapshot := a.Snapshot()
		fill(a, 0, 4000)
		c.Converge()
		c.Partition(a)
		crowdTrails(c, b)
		a.Revert(snapshot)
		a.Put("second life", "acknowledged", nil)
		a.PowerCut()
		damageStore(c, a)
		a.Options.RepairRate = 2 << 10
		a.Start()
		c.Heal()
		c.Await("the machine to answer", 10*sim.ConvergeRounds, func() bool { return a.Node().Ready() })
		a.Want("second life", "acknowledged")
		mend(c)
		b.Want("second life", "acknowledged")
		wantNoDoubt(c)
	})
}

func TestRecoveryKeepsTheWritesOfALifeThatWasResumedFromARecoveredOne(t *testing.T) {
	t.Parallel()
	livesResumedFromRecoveredOnes(t, false)
}

// A third member has the last life's originals, with those that it shares with the one before. It comes back once both have been recovered.
func TestALifeThatWasResumedFromARecoveredOneShowsOnceThoughAHolderOfItReturns(t *testing.T) {
	t.Parallel()
	bugtest.ExpectFailure(t, "Forks10", `is \["x" "x"\]`, func(t *testing.T) {
		sim.Run(t, sim.Config{Members: 4, Memory: unflushed}, func(c *sim.Cluster) {
			a, b, holder := abc(c)
			a.Put("common", "x", nil)
			settle(c)
			snapshot := a.Snapshot()
			isolate(c, holder)
			fill(a, 100, 10)
			for life := range 2 {
				c.Rounds(5)
				isolate(c, a)
				a.Revert(snapshot)
				a.Put(key(life), "x", nil)
				snapshot = a.Snapshot()
				if a.Put(key(10+life), "x", nil); life == 1 {
					c.Net.Mend(a, holder)
					c.Converge(a, holder)
				}
				a.PowerCut()
				damageStore(c, a)
				c.Heal()
				c.Partition(holder)
				a.Start()
				c.Rounds(3 * sim.ConvergeRounds)
			}
			mend(c)
			b.Want(key(0), "x")
		})
	})
}

func TestRecoveryKeepsASetByALifeThatWasResumedFromARecoveredOne(t *testing.T) {
	t.Parallel()
	bugtest.ExpectFailure(t, "Forks10", "shares a counter that it sets", func(t *testing.T) { livesResumedFromRecoveredOnes(t, true) })
}

// The damage comes after the rename, and before b's writes have left. One of those replaces a version of the renamed branch.
func TestTheLogKeepsUnsentWritesThroughARename(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 5}, func(c *sim.Cluster) {
		a, b, friend := abc(c)
		rest := c.Members[3:]
		settle(c)
		snapshot := a.Snapshot()
		isolate(c, a, b, friend)
		seen := a.Put(wagon, "first life", nil)
		c.Converge(a, b, friend)
		c.Partition(b)
		c.Partition(friend)
		a.Revert(snapshot)
		a.Put("second life", "x", nil)
		for _, m := range rest {
			c.Net.Mend(a, m)
		}
		b.Put(wagon, "over it", seen)
		fill(b, 0, stocked)
		c.Rounds(10)

		before := b.Node().Replica()
		c.Net.Mend(b, rest[0])
		for began := time.Now(); before.Failure() == nil; c.Sleep(time.Millisecond) {
			check(c, time.Since(began) < time.Minute, "no fork was found")
		}
		isolate(c, b)
		rotAt(b, 50)
		check(c, len(refusedKeys(c, b)) > 0, "the damage was not noticed")
		c.Heal()
		c.Await("the damage to be repaired", 4*sim.ConvergeRounds, every(c.Members, sound))
		mend(c)
		friend.Want(wagon, "over it")
		check(c, len(friend.Items()) == stocked+2, "%d records are left", len(friend.Items()))
	})
}

// near takes the first life's key, which overlaps no copy, and must rename it once b has.
func TestARenameLeavesTheOffsetOfACopiedSum(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 5, Memory: unflushed}, func(c *sim.Cluster) {
		a, b, near := abc(c)
		last := setOverACopy(c, true)
		isolate(c, a)
		c.Net.Mend(last, near)
		c.Net.Mend(a, b)
		c.Rounds(2 * sim.ConvergeRounds)
		near.Want("first life", "x")
		mend(c)
		b.WantDoc(wagon, `{"km":105}`)
	})
}

// The sum that it saw has gone from the record, and its dot has come only under the new name.
func TestASetWithAStaleContextOfTheRenamedBranchReplacesWhatItSaw(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3}, func(c *sim.Cluster) {
		a, b, _ := abc(c)
		forkedCounter(c)
		a.Patch(wagon, `{"km":{"$inc":1}}`, nil)
		seen := a.Doc(wagon).Context
		a.Patch(wagon, `{"km":{"$inc":2}}`, nil)
		mend(c)
		b.Patch(wagon, `{"km":5}`, seen)
		c.Converge()
		a.WantDoc(wagon, `{"at":"second life","by":"first life","km":107}`)
	})
}

// Each life removes a write of its own, adds to a counter, and loses its store before it meets a peer.
func TestRecoveryKeepsTheWritesOfEachLifeThatLosesItsStore(t *testing.T) {
	t.Parallel()
	livesThatLoseTheirStores(t, 3)
}

func TestRecoveryKeepsTheWritesOfMoreLivesThanAnOriginHasTwins(t *testing.T) {
	t.Parallel()
	bugtest.ExpectFailure(t, "Forks10", "another life of this machine has used", func(t *testing.T) { livesThatLoseTheirStores(t, 5) })
}

func TestMoreLivesThanAnOriginHasTwinsKeepTheirIncrementsThoughTheyDoNotOverlap(t *testing.T) {
	t.Parallel()
	bugtest.ExpectFailure(t, "Forks10", "too many lives of this machine", func(t *testing.T) { livesThatDoNotOverlap(t, 0, 1, 2, 3, 4) })
}

// The fifth life waits for the operator if it adds to the counter too, and otherwise shares a twin.
func TestALifeThatMustShareATwinMakesNoCounterWrongUnasked(t *testing.T) {
	t.Parallel()
	for name, adds := range map[string]bool{"it adds": true, "it does not": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			sim.Run(t, sim.Config{Members: 3, Memory: unflushed}, func(c *sim.Cluster) {
				a, b, _ := abc(c)
				snapshots := distantSnapshots(c, 5)
				for _, snapshot := range snapshots[:4] {
					resumeAndAdd(c, snapshot)
				}
				settle(c)
				isolate(c, a)
				a.Revert(snapshots[4])
				if a.Put("fifth life", "x", nil); !adds {
					loseTheStoreAndMend(c, a)
					b.WantDoc(wagon, `{"km":5004}`)
					b.Want("fifth life", "x")
					return
				}
				a.Patch(wagon, `{"km":{"$inc":1}}`, nil)
				a.PowerCut()
				damageStore(c, a)
				a.Start()
				c.Heal()
				c.Rounds(3 * sim.ConvergeRounds)
				b.WantDoc(wagon, `{"km":5004}`)
				check(c, has(a, "salvage_waits") && !a.Node().Ready() && c.Said("too many lives"), "it does not wait and say why")
				c.Must(a.Stop())
				a.Options.AcceptStaleData = true
				a.Start()
				c.Rounds(sim.ConvergeRounds)
				a.Options.AcceptStaleData = false
				c.Must(a.Stop())
				a.Start()
				mend(c)
				b.Want("fifth life", "x")
				b.Patch(wagon, `{"km":5005}`, b.Doc(wagon).Context)
				c.Converge()
				a.WantDoc(wagon, `{"km":5005}`)
			})
		})
	}
}

// Nobody has the trails any more. Only the second life's last write shows the fork, since the value that it replaced is still there.
func TestRecoveryKeepsTheWritesThatPrecedeTheFirstSignOfAFork(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3, Memory: unflushed}, func(c *sim.Cluster) {
		a, b, other := abc(c)
		seen := a.Put(wagon, "common", nil)
		settle(c)
		snapshot := a.Snapshot()
		fill(a, 0, 30)
		forgetTrails(c, b, other)
		c.Partition(a)
		a.Revert(snapshot)
		a.Put("a new key", "acknowledged", nil)
		a.Put(wagon, "second life", seen)
		a.PowerCut()
		damageStore(c, a)
		a.Start()
		c.Heal()
		c.Rounds(3 * sim.ConvergeRounds)
		c.Converge()
		b.Want(wagon, "second life")
		b.Want("a new key", "acknowledged")
		wantNoDoubt(c)
	})
}

// The first life of a machine recovers some edits from a damaged log, as copies. The machine is then resumed
// from an earlier snapshot of its memory, and gives the dots of those edits to new writes. Both must be kept.
func TestWritesSurviveThoughCopiesCarryTheirDots(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3, Memory: unflushed}, func(c *sim.Cluster) {
		a, b, _ := abc(c)
		a.Put("common", "x", nil)
		settle(c)
		snapshot := a.Snapshot()
		c.Partition(a)
		c.Rounds(7)
		first := noise()
		a.Put("the first life's first", string(first), nil)
		c.Rounds(1)
		a.Put("first life", "acknowledged", nil)
		c.Rounds(3)
		a.PowerCut()
		flipEntryWith(c, a, first[:32])
		a.Start()
		c.Heal()
		c.Await("the first life's write to spread", 2*sim.ConvergeRounds, func() bool { return len(b.Values("first life")) == 1 })
		c.Converge()

		c.Partition(a)
		a.Revert(snapshot)
		a.Put("the second life's first", "acknowledged", nil)
		a.Put("second life", "acknowledged", nil)
		c.Heal()
		c.Rounds(3 * sim.ConvergeRounds)
		for _, m := range c.Members {
			for _, key := range []string{"first life", "second life"} {
				if len(m.Values(key)) != 1 {
					t.Errorf("%s lacks %q; all clocks are equal: %t; forks found: %d", m, key, c.Level(), m.Status().Forks)
				}
			}
		}
	})
}

func TestACounterIsExactThoughRecoveryBringsBackTheOtherLifesIncrements(t *testing.T) {
	t.Parallel()
	for name, story := range map[string]struct {
		set  bool
		want string
	}{"both add": {false, `{"km":1123}`}, "the second adds, sets and adds": {true, `{"km":108}`}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			sim.Run(t, sim.Config{Members: 3, Memory: unflushed}, func(c *sim.Cluster) {
				a, b, _ := abc(c)
				a.Patch(wagon, `{"km":{"$inc":1000}}`, nil)
				settle(c)
				snapshot := a.Snapshot()
				a.Patch(wagon, `{"km":{"$inc":100}}`, nil)
				c.Converge()
				c.Partition(a)
				a.Revert(snapshot)
				if a.Patch(wagon, `{"km":{"$inc":20}}`, nil); story.set {
					a.Patch(wagon, `{"km":5}`, a.Doc(wagon).Context)
				}
				a.Patch(wagon, `{"km":{"$inc":3}}`, nil)
				c.Rounds(3)
				a.PowerCut()
				damageStore(c, a)
				a.Start()
				c.Heal()
				c.Rounds(3 * sim.ConvergeRounds)
				c.Converge()
				b.WantDoc(wagon, story.want)
			})
		})
	}
}

// The edits are made up, and come as if by links that were open before either did.
func TestACopyAndAnotherLifesEditUnderOneDotAreBothKept(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3}, func(c *sim.Cluster) {
		a, b, other := abc(c)
		settle(c)
		c.Rounds(3)
		made := causal.Dot{Origin: replica.DrawOrigin(a.ID), Counter: 1}
		for m, batch := range map[*sim.Member]causal.Batch{b: {First: made}, other: {First: causal.Dot{Origin: replica.DrawOrigin(a.ID), Counter: 1}, Of: made}} {
			batch.Follows, batch.Edits = causal.FirstLink(made.Origin), []causal.Edit{{Key: wagon, Value: []byte(m.Name)}}
			_, err := m.Node().Replica().Deliver(c.T.Context(), [][]byte{batch.Append(nil)})
			c.Must(err)
		}
		c.Rounds(sim.ConvergeRounds)
		mend(c)
		a.Want(wagon, "b", "c")
	})
}

func TestASetThatWasReadBeforeAForkWasMendedReplacesWhatItSaw(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3}, func(c *sim.Cluster) {
		a, b, _ := abc(c)
		forkedCounter(c)
		seen := a.Doc(wagon).Context
		mend(c)
		a.Patch(wagon, `{"km":5}`, seen)
		c.Converge()
		b.WantDoc(wagon, `{"at":"second life","by":"first life","km":105}`)
	})
}

func TestAContextFromOneLifeReplacesItsFieldsAtTheOtherAndNoCounter(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3}, func(c *sim.Cluster) {
		a, b, _ := abc(c)
		seen := forkedCounter(c)
		refusesSet(c, a, seen, document.ErrReadAgain)
		a.Patch(wagon, `{"by":"tablet"}`, seen)
		mend(c)
		b.WantDoc(wagon, `{"at":"second life","by":"tablet","km":1120}`)
		a.Patch(wagon, `{"km":5}`, seen)
		c.Converge()
		b.WantDoc(wagon, `{"at":"second life","by":"tablet","km":25}`)
	})
}

// The depot holds neither life's edits, so nothing there would say which of them the set's offset is for.
func TestASetAtADepotThatHoldsNeitherLifeIsRefusedUntilItsSumHasCome(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 4}, func(c *sim.Cluster) {
		a, b, away := abc(c)
		a.Patch(wagon, `{"km":{"$inc":1000}}`, nil)
		settle(c)
		snapshot := a.Snapshot()
		isolate(c, away)
		a.Patch(wagon, `{"km":{"$inc":100}}`, nil)
		c.Converge(a, b, c.Members[3])
		isolate(c, a)
		a.Revert(snapshot)
		a.Patch(wagon, `{"km":{"$inc":20}}`, nil)
		seen := a.Doc(wagon).Context
		refusesSet(c, away, seen, causal.ErrTooFarAhead)
		c.Net.Mend(a, b)
		c.Rounds(sim.ConvergeRounds)
		mend(c)
		b.WantDoc(wagon, `{"km":1120}`)
		away.Patch(wagon, `{"km":5}`, seen)
		c.Converge()
		b.WantDoc(wagon, `{"km":105}`)
	})
}

// Both lives have gone on from the dot that the set saw, so no record has that sum.
func TestASetAtADepotThatHeldNeitherLifeIsExactOnceItHasTheOneThatItSaw(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 4}, func(c *sim.Cluster) {
		a, b, away := abc(c)
		seen := setBetweenLives(c)
		c.Net.Mend(a, away)
		c.Converge(a, away)
		away.Patch(wagon, `{"km":5}`, seen)
		c.Converge(a, away)
		mend(c)
		b.WantDoc(wagon, `{"km":306}`)
	})
}

// The set is tried again after each meeting. Whoever has fewer links renames its branch.
func TestASetAtADepotThatHeldNeitherLifeIsExactOrRefusedWhicheverItMeetsFirst(t *testing.T) {
	t.Parallel()
	for name, meet := range map[string]func(c *sim.Cluster, a, b, away *sim.Member){
		"the other":         func(c *sim.Cluster, _, b, away *sim.Member) { c.Net.Mend(b, away) },
		"both, once mended": func(c *sim.Cluster, a, b, _ *sim.Member) { c.Net.Mend(a, b) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			sim.Run(t, sim.Config{Members: 4}, func(c *sim.Cluster) {
				a, b, away := abc(c)
				set := replica.Request{Ops: []replica.Op{{Key: document.Prefix + wagon, Value: []byte(`{"km":5}`), Context: setBetweenLives(c)}}}
				meet(c, a, b, away)
				c.Rounds(sim.ConvergeRounds)
				_, _, err := away.Node().Write(c.T.Context(), replica.Session{}, set)
				check(c, errors.Is(err, document.ErrReadAgain) || errors.Is(err, causal.ErrTooFarAhead), "without the life that it saw, the set got %v", err)
				mend(c)
				want := `{"km":306}`
				if _, _, err = away.Node().Write(c.T.Context(), replica.Session{}, set); err != nil {
					wantError(c, "the set", err, document.ErrReadAgain)
					want = `{"km":1321}`
				}
				c.Converge()
				b.WantDoc(wagon, want)
			})
		})
	}
}

// Nothing says how much of the sum that it saw is shared with the life that is left.
func TestASetThatSawALostLifeIsRefusedUntilItsClientReadsAgain(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 4}, func(c *sim.Cluster) {
		a, b, away := abc(c)
		seen := setBetweenLives(c)
		a.Wipe()
		a.Start()
		mend(c)
		refusesSet(c, away, seen, document.ErrReadAgain)
		b.WantDoc(wagon, `{"km":1300}`)
		away.Patch(wagon, `{"km":7}`, away.Doc(wagon).Context)
		a.Patch(wagon, `{"km":{"$inc":3}}`, nil)
		c.Converge()
		b.WantDoc(wagon, `{"km":10}`)
	})
}

// The first life adds 100 and 200, and the second 20, which reaches only away. So the dot that the set saw has not come there.
func TestASetThatSawALongerLifeCutsNoSumOfTheOther(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 5}, func(c *sim.Cluster) {
		a, b, away := abc(c)
		a.Patch(wagon, `{"km":{"$inc":1000}}`, nil)
		settle(c)
		snapshot := a.Snapshot()
		isolate(c, away)
		a.Patch(wagon, `{"km":{"$inc":100}}`, nil)
		a.Patch(wagon, `{"km":{"$inc":200}}`, nil)
		c.Converge(a, b, c.Members[3], c.Members[4])
		seen := b.Doc(wagon).Context
		isolate(c, a)
		a.Revert(snapshot)
		a.Patch(wagon, `{"km":{"$inc":20}}`, nil)
		refusesSet(c, away, seen, causal.ErrTooFarAhead)
		c.Net.Mend(a, away)
		c.Converge(a, away)
		refusesSet(c, away, seen, causal.ErrTooFarAhead)
		c.Net.Mend(a, b)
		c.Rounds(sim.ConvergeRounds)
		mend(c)
		away.Patch(wagon, `{"km":5}`, seen)
		c.Converge()
		b.WantDoc(wagon, `{"km":25}`)
	})
}

// The last member meets both sides at once, so no comparison of digests keeps the set from the first life.
func TestASetOfACopiedSumWaitsForTheCopy(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 5, Memory: unflushed}, func(c *sim.Cluster) {
		_, b, near := abc(c)
		last := setOverACopy(c, false)
		c.Net.Mend(last, near)
		c.Net.Mend(last, b)
		c.Rounds(sim.ConvergeRounds)
		mend(c)
		b.WantDoc(wagon, `{"km":105}`)
	})
}
