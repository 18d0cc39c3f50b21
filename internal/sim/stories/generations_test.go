package stories

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/datadir"
	"depotledger.example/depot/internal/document"
	"depotledger.example/depot/internal/replica"
	"depotledger.example/depot/internal/sim"
	"depotledger.example/depot/internal/storage/store"
)

// loseRecordEverywhere damages one key's record on every disk, once no log has its edits.
func loseRecordEverywhere(c *sim.Cluster, key string) {
	forgetLogs(c, c.Members...)
	for _, m := range c.Members {
		c.Partition(m)
	}
	for _, m := range c.Members {
		rotRecord(c, m, key)
		scrub(c, m)
		check(c, !sound(m), "%s has no damage", m)
	}
	c.Heal()
	c.Await("all to say that there is no good copy", 30, every(c.Members, func(m *sim.Member) bool { return has(m, "no_good_copy") }))
}

func inRanges(ranges []store.Range, key string) bool {
	return slices.ContainsFunc(ranges, func(r store.Range) bool { return r.Holds(key) })
}

// awaitOldGeneration checks that a member stops answering, and gives the others nothing.
func awaitOldGeneration(c *sim.Cluster, old *sim.Member) {
	c.T.Helper()
	c.Await("it to say that it is old", sim.ConvergeRounds, func() bool { return has(old, "old_generation") })
	staysSilent(c, sim.ConvergeRounds, old)
}

func TestGivingUpCostsOnlyTheKeysThatNoDiskCanRead(t *testing.T) {
	t.Parallel()
	for name, scene := range map[string]struct {
		config sim.Config
		lose   func(*sim.Cluster)
		whole  bool // an import brings back every record
	}{
		"many blocks":       {sim.Config{Members: 3}, func(c *sim.Cluster) { stock(c); loseEverywhere(c) }, false},
		"several ranges":    {sim.Config{Members: 2}, func(c *sim.Cluster) { stock(c); loseSeveralEverywhere(c) }, false},
		"many small ranges": {sim.Config{Members: 2}, func(c *sim.Cluster) { scatterDamage(c, c.Members...) }, false},
		"behind NAT, on a slow line": {sim.Config{Members: 3}, func(c *sim.Cluster) {
			a, b, relay := abc(c)
			c.Net.SetUncallable(a, true)
			c.Net.SetUncallable(b, true)
			stock(c)
			loseEverywhere(c)
			c.Net.Shape(b, relay, 700*time.Millisecond, 0)
		}, false},
		"another member has a good copy after all": {sim.Config{Members: 2}, func(c *sim.Cluster) {
			stock(c)
			c.Must(c.Members[1].Stop())
			rotBetween(c, c.Members[0], 20, 80)
			c.Must(c.Members[0].Stop())
			c.Members[1].Start()
		}, true},
		"a sector never recovers, and the log has its edits": {sim.Config{Members: 1}, func(c *sim.Cluster) {
			keepLogFromNow(c, c.Members[0])
			fill(c.Members[0], 0, stocked)
			restart(c, c.Members[0])
			c.Rounds(3) // for a compaction
			failSectors(c, c.Members[0])
		}, true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			sim.Run(t, scene.config, func(c *sim.Cluster) {
				a := c.Members[0]
				scene.lose(c)
				readable := map[string]string{}
				for _, m := range c.Up() {
					for i := range stocked {
						if item, _, err := m.Node().Get(c.T.Context(), replica.Session{}, key(i)); err == nil {
							readable[key(i)] = string(item.Siblings[0].Value)
						}
					}
				}
				a.Import(c.GiveUp(a))
				c.Converge()
				for key, value := range readable {
					a.Want(key, value)
				}
				check(c, every(c.Members, sound)() && (len(a.Items()) == stocked) == scene.whole, "%d records are left", len(a.Items()))
				settle(c)
				check(c, a.Status().UnsentEdits == 0 || len(c.Members) == 1, "its edits do not count as held")
			})
		})
	}
}

// A recorded run of release 1.1 showed the counter again, for good, a second after the restore.
func TestABackupFromBeforeALossBringsNoRemovedCounterBack(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3}, func(c *sim.Cluster) {
		const counters = "c/007"
		a, restored, third := abc(c)
		stock(c)
		a.Patch(counters, `{"n1":{"$inc":65536}}`, causal.Context{})
		a.Patch(counters, `{"n1":0}`, a.Doc(counters).Context)
		third.Patch(counters, `{"n1":{"$inc":1073741824},"n2":{"$inc":4}}`, causal.Context{})
		c.Converge()
		backup, stocktake := third.Backup(), third.Doc(counters).Context
		a.Patch(counters, `{"n1":null}`, stocktake)
		loseRecordEverywhere(c, document.Prefix+counters)
		c.GiveUp(a)
		third.Patch(counters, `{"n3":{"$inc":1}}`, causal.Context{})

		restored.Restore(backup)
		restored.Start()
		awaitOldGeneration(c, restored)
		a.WantDoc(counters, `{"n3":1}`)
		got := c.Salvage(restored, restored)
		for _, m := range c.Members {
			m.WantDoc(counters, `{"n3":1}`)
		}
		check(c, slices.Contains(got.Values(counters), `{"n1":1073741824}`), "it lists %q", got.Values(counters))
	})
}

// They have the writes that were lost, under clocks that say nothing of that, and some unsent ones.
func TestDisksOfAnOldGenerationGiveAndTakeNothingUntilTheyAreSalvaged(t *testing.T) {
	t.Parallel()
	for name, putBack := range map[string]func(m *sim.Member, image sim.Image, backup []byte){
		"an image":    func(m *sim.Member, image sim.Image, _ []byte) { m.RollBack(image) },
		"a copy":      func(m *sim.Member, image sim.Image, _ []byte) { m.RollBack(image.Copied()) },
		"backup":      func(m *sim.Member, _ sim.Image, backup []byte) { m.Restore(backup) },
		"it was away": nil,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			sim.Run(t, sim.Config{Members: 3, LogLimit: tinyLog}, func(c *sim.Cluster) {
				a, b, old := abc(c)
				stock(c)
				c.Partition(old)
				old.Put(wagon, "cracked wheel", causal.Context{})
				old.Delete(key(0), old.Get(key(0)).Context)
				old.Put(key(stocked/2), "among the lost keys", old.Get(key(stocked/2)).Context)
				old.Delete(key(stocked/2+1), old.Get(key(stocked/2+1)).Context)
				backup, image := old.Backup(), old.Disk.Image()
				c.Partition(a)
				rotBetween(c, a, 20, 80)
				rotBetween(c, b, 20, 80)
				folders := []sim.Folder{a.GiveUp()}
				c.Net.Mend(a, b)
				awaitOldGeneration(c, b)
				folders = append(folders, b.SetAside())
				if putBack != nil {
					old.Wipe()
					c.Heal()
					old.Start()
					c.Await("the refills", 3*sim.ConvergeRounds, func() bool { return c.Level() })
					a.Salvage(folders...)
					putBack(old, image, backup)
					old.Start()
				}
				left := len(a.Items())
				c.Heal()
				a.Put("later", "x", causal.Context{})
				awaitOldGeneration(c, old)
				restart(c, old)
				check(c, !old.Node().Ready() && !old.Clock().Covers(a.Get("later").Siblings[0].Dot) && len(a.Items()) == left+1, "edits have crossed")

				b.Import(c.Salvage(a, old))
				wantRepaired(c, stocked)
				a.Want(wagon, "cracked wheel")
				a.Want(key(0))
				a.Want(key(stocked/2), "among the lost keys")
				a.Want(key(stocked/2 + 1))
			})
		})
	}
}

// An old block is lost on every disk. One member was away for the removals, and can still read what they removed.
func TestTheListOfAGivenUpRangeUndoesNoRemovalThatAnyFolderKnowsOf(t *testing.T) {
	t.Parallel()
	for _, prefix := range []string{"", document.Prefix} {
		sim.Run(t, sim.Config{Members: 3}, func(c *sim.Cluster) {
			a, b, away := abc(c)
			write := func(m *sim.Member, key string, n int) {
				m.Write(replica.Op{Key: prefix + key, Value: fmt.Appendf(nil, `{"n":%d}`, n), Context: m.Get(prefix + key).Context})
			}
			deleted, replaced := "wagon/100=deleted", "wagon/100=replaced"
			write(a, deleted, 1)
			write(a, replaced, 1)
			stock(c)
			forgetLogs(c, c.Members...)
			c.Partition(away)
			for _, m := range []*sim.Member{a, b} {
				rotRecord(c, m, prefix+deleted)
			}
			// Its own log is the only place that has these, and a client has carried one context there before its version.
			carried := away.Get(prefix + replaced).Context
			away.Delete(prefix+deleted, away.Get(prefix+deleted).Context)
			write(away, replaced, 2)
			c.Must(tryOp(c, away, replica.Op{Key: prefix + replaced, Value: []byte(`{"n":3}`), Context: carried.With(away.Get(prefix + replaced).Context)}))
			scrub(c, a, b)
			c.Must(away.Stop())
			c.Heal()
			for _, m := range []*sim.Member{a, b} {
				c.Must(m.Stop())
			}
			folders := []sim.Folder{a.GiveUp(), b.SetAside(), away.SetAside()}
			c.Await("the refills", 3*sim.ConvergeRounds, func() bool { return c.Level() })
			got := a.Salvage(folders...)
			check(c, len(got.Values(deleted)) == 0, "the deleted record is listed as %q", got.Values(deleted))
			check(c, slices.Equal(got.Values(replaced), []string{`{"n":3}`}), "the replaced record is listed as %q", got.Values(replaced))
		})
	}
}

// The later folder's clock covers the value, and its store lacks it, though nobody has removed it.
func TestAFolderFromAfterAGiveUpTakesNothingOffTheListOfOneFromBefore(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 2}, func(c *sim.Cluster) {
		a, b := c.Members[0], c.Members[1]
		stock(c)
		lost := key(stocked / 2)
		want := b.Values(lost)
		forgetLogs(c, a, b)
		c.Partition(a)
		rotRecord(c, a, lost)
		scrub(c, a)
		a.GiveUp()
		before := b.SetAside()
		c.Heal()
		c.Await("the refill", 3*sim.ConvergeRounds, func() bool { return c.Level() })
		b.Want(lost)
		after := b.SetAside()
		c.Await("the second refill", 3*sim.ConvergeRounds, func() bool { return c.Level() })
		for _, folders := range [][]sim.Folder{{before}, {before, after}, {after, before}} {
			got := a.Salvage(folders...).Values(lost)
			check(c, slices.Equal(got, want), "%d folders list %q, want %q", len(folders), got, want)
		}
		a.Want(lost)
	})
}

func TestNoContextCrossesAGeneration(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 1}, func(c *sim.Cluster) {
		a := c.Members[0]
		stock(c)
		addPads(a, 4, 10)
		stocktake := a.Doc(padStock).Context
		loseRecordEverywhere(c, document.Prefix+padStock)
		c.GiveUp(a)
		addInRuns(c, a, 30, 70)
		set := replica.Op{Key: document.Prefix + padStock, Value: []byte(`{"pads":5000}`), Context: stocktake}
		wantError(c, "a set from before the loss", tryOp(c, a, set), replica.ErrRevoked)
		a.WantDoc(padStock, `{"pads":100}`)
		stocktake = a.Doc(padStock).Context
		addPads(a, 1)
		a.Patch(padStock, `{"pads":40}`, stocktake)
		a.WantDoc(padStock, `{"pads":41}`)
	})
}

// Each keeps some records that the other has given up.
func TestOfTwoMembersThatGiveUpAtOnceOneIsSalvagedByTheOther(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 2}, func(c *sim.Cluster) {
		a, b := c.Members[0], c.Members[1]
		stock(c)
		c.Partition(a)
		rotBetween(c, a, 10, 30)
		rotBetween(c, b, 60, 80)
		a.GiveUp()
		b.GiveUp()
		a.Put("from a", "x", causal.Context{})
		b.Put("from b", "x", causal.Context{})
		c.Heal()
		c.Await("one to give way", sim.ConvergeRounds, func() bool { return has(a, "old_generation") != has(b, "old_generation") })
		if has(a, "old_generation") {
			a, b = b, a
		}
		a.Import(c.Salvage(a, b))
		wantRepaired(c, stocked+2)
	})
}

func TestAFolderOfALaterGenerationRemovesNothingThatItHadGivenUp(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 2}, func(c *sim.Cluster) {
		a, b := c.Members[0], c.Members[1]
		stock(c)
		c.Partition(a)
		rotBetween(c, a, 10, 30)
		a.GiveUp()
		a.Put(wagon, "unsent", causal.Context{})
		folder := a.SetAside()
		c.Heal()
		got := b.Salvage(folder)
		check(c, len(got.Warnings) == 1, "it warns of %q", got.Warnings)
		wantRepaired(c, stocked+1)
		_, _, err := b.TryGiveUp()
		wantError(c, "giving up with no damage", err, datadir.ErrNothingToGiveUp)
	})
}

// Whatever it has come to, a member never shows the emptied range without the new generation, and the operator can go on.
func TestAPowerCutAtAnyStepOfGivingUpLosesNothingMore(t *testing.T) {
	t.Parallel()
	for n, cut := 1, true; cut; n++ {
		sim.Run(t, sim.Config{Members: 1}, func(c *sim.Cluster) {
			a := c.Members[0]
			c.Must(a.Node().Revoke(c.T.Context(), "stolen"))
			fill(a, 0, 100)
			loseRecordEverywhere(c, key([]int{0, 50}[n%2])) // the first is in one block with the roster
			damaged := a.Node().Damaged()
			c.Must(a.Stop())
			a.Disk.CutPowerAt(sim.Nth(n/2+1, sim.On("", "")), []int{0, 100, 50}[n%3])
			_, _, err := a.TryGiveUp()
			cut = err != nil
			a.Disk.Mend()
			a.Start()
			check(c, !sound(a) || a.Node().Replica().Roster().Epoch().Generation > 0, "after step %d the range is empty in the old generation", n)
			if !sound(a) {
				c.GiveUp(a)
			}
			for i := range 100 {
				check(c, len(a.Values(key(i))) == 1 || inRanges(damaged, key(i)), "%s is gone", key(i))
			}
			check(c, a.Node().Revoked("stolen"), "it would let a thief in")
		})
	}
}

func TestGivingUpUndoesNoChangeOfTheRoster(t *testing.T) {
	t.Parallel()
	for name, lose := range map[string]func(c *sim.Cluster, a *sim.Member){
		"its records are damaged": func(c *sim.Cluster, _ *sim.Member) { loseRecordEverywhere(c, "\x00revoked/stolen") },
		"and both copies":         func(c *sim.Cluster, a *sim.Member) { loseRoster(c, a, false) },
		"and its file":            func(c *sim.Cluster, a *sim.Member) { loseRoster(c, a, true) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			sim.Run(t, sim.Config{Members: 1}, func(c *sim.Cluster) {
				a := c.Members[0]
				later := c.Join(a)
				c.Converge()
				c.Must(a.Node().Revoke(c.T.Context(), "stolen"))
				a.Put(wagon, "x", causal.Context{})
				lose(c, a)
				c.Must(errors.Join(a.Stop(), later.Stop()))
				c.Heal()
				folders := []sim.Folder{a.GiveUp(), later.SetAside()}
				c.Await("the refill", 10*sim.ConvergeRounds, func() bool { return c.Level() })
				a.Import(a.Salvage(folders...))
				c.Join(a)
				c.Await("the newcomer", 3*sim.ConvergeRounds, func() bool { return c.Level() })
				for _, m := range c.Members {
					restart(c, m)
					n := m.Node()
					check(c, !n.RosterLost() && n.Revoked("stolen") && !n.Revoked("another") && len(n.Members()) == 3, "the roster of %s is not mended", m)
				}
			})
		})
	}
}

func TestAMemberWhoseRosterIsDamagedCanRemoveOneThatIsGoneAndRevokeAToken(t *testing.T) {
	t.Parallel()
	for name, lost := range map[string]bool{"it has a copy": false, "it has none": true} {
		t.Run(name, func(t *testing.T) {
			sim.Run(t, sim.Config{Members: 2}, func(c *sim.Cluster) {
				a, gone := c.Members[0], c.Members[1]
				c.Must(a.Node().Revoke(c.T.Context(), "stolen"))
				if lost {
					loseRoster(c, a, false)
					check(c, a.Node().Revoked("another"), "it vouches for a token")
					override(c, a)
					check(c, a.Node().Revoked("stolen") && !a.Node().Revoked("another"), "it does not go by what is left")
				} else {
					settle(c)
					c.Rounds(10)
					c.Partition(a)
					restart(c, a) // which flushes
					rotEveryTable(a)
					scrub(c, a)
				}
				c.Must(gone.Stop())
				check(c, remove(c, a, gone, true)(), "it is not removed")
				c.Must(a.Node().Revoke(c.T.Context(), "later"))
				c.GiveUp(a)
				restart(c, a)
				n := a.Node()
				check(c, sound(a) && !n.RosterLost() && n.Replica().Roster().Forced(gone.ID) && len(n.Revocations()) == 2, "its roster is not mended: %v", n.Revocations())
			})
		})
	}
}

func TestADictionaryWhoseRecordIsLostEverywhereIsDeclaredAgain(t *testing.T) {
	t.Parallel()
	sim.Run(t, learning(sim.Config{Members: 1}), func(c *sim.Cluster) {
		a := c.Members[0]
		teach(c, a, 1)
		speak(a, 1, 300)
		fill(a, 0, stocked) // so that the log drops its first segment
		forgetLogs(c, a)
		c.Rounds(3)
		spoilDictionaryRecord(c, a)
		scrub(c, a)
		c.GiveUp(a)
		c.Rounds(3)
		joiner := c.Join(a)
		c.Converge()
		joiner.Want(proseKey(1, 299), prose(1, 299))
	})
}

func TestTheValuesThatALostDictionaryTakesAreListedAndRemoved(t *testing.T) {
	t.Parallel()
	const written = 600
	for name, lost := range map[string]bool{"every copy is lost": true, "another member has the file": false} {
		t.Run(name, func(t *testing.T) {
			sim.Run(t, learning(sim.Config{Members: 2}), func(c *sim.Cluster) {
				a, b := c.Members[0], c.Members[1]
				teach(c, a, 1)
				speak(a, 1, written)
				for i := 0; i < written; i += 3 { // which need no dictionary
					a.Put(proseKey(1, i)+"/tag", "x", causal.Context{})
				}
				a.Put(proseKey(1, written-1), "a sibling", causal.Context{})
				for i := range 400 {
					a.Put("wide", prose(1, i), causal.Context{})
				}
				a.Put("z", "x", causal.Context{})
				settle(c)
				c.Rounds(10)
				loseDictionary(c, a, true)
				loseDictionary(c, b, lost)
				a.Start()
				b.Start()
				scrub(c, a, b)

				damaged := a.Node().Damaged()
				got := c.GiveUp(a) // which reads every key
				a.Import(got)
				c.Converge()
				for i := range written {
					k := proseKey(1, i)
					check(c, slices.Contains(b.Values(k), prose(1, i)) || lost && got.Lists(k) || inRanges(damaged, k), "%s is gone, and is not listed", k)
				}
				check(c, !got.Lists("z") && got.Lists("wide") == lost, "it lists %d keys", got.Listed)
				b.Want(proseKey(1, written-3)+"/tag", "x")
				check(c, (len(b.Values(proseKey(1, written-1))) == 1) == lost, "it shows %q", b.Values(proseKey(1, written-1)))
			})
		})
	}
}

// The second member is an old disk, whose values of the forgotten origins the first has since deleted.
func TestRetirementsThatNoMemberHasCanBeGivenUpAndNothingComesBack(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 2}, func(c *sim.Cluster) {
		a, b := c.Members[0], c.Members[1]
		retireMany(c, a)
		c.Converge()
		c.Partition(b)
		deleteAll(a, lastOfRun)
		b.Put(wagon, "unsent", causal.Context{})
		c.Must(b.Stop())
		a.Backup() // which flushes
		c.Must(a.Stop())
		startWithoutRetirements(c, a)
		c.Heal()
		folders := []sim.Folder{a.GiveUp(), b.SetAside()}
		c.Await("the refill", 3*sim.ConvergeRounds, func() bool { return c.Level() })
		a.Salvage(folders...)
		c.Converge()
		wantOnly(c, b, firstOfRun, 1)
		deleteAll(b, firstOfRun) // which waits for the dots of those origins
		settle(c)
		restart(c, a)
		check(c, len(a.Items()) == 1 && !hasLostRetirements(a), "it has %d records", len(a.Items()))
	})
}

func TestADamagedDiskCountsAsACopyOnlyOfWhatItCannotHaveLost(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 2}, func(c *sim.Cluster) {
		a, b := c.Members[0], c.Members[1]
		old := a.Put(key(stocked/2)+"+", "in the hole", causal.Context{})
		stock(c)
		check(c, awaitCopies(a, old, 2, c.Config.Round) == 2 && awaitCopies(a, a.Put("early", "x", causal.Context{}), 2, c.Config.Round) == 2, "a sound disk does not count")
		loseEverywhere(c)
		c.Rounds(2)
		check(c, awaitCopies(a, old, 2, 5*c.Config.Round) == 1, "a write in the peer's hole is said to be on its disk")
		check(c, awaitCopies(a, a.Put(wagon, "x", causal.Context{}), 2, c.Config.Round/3) == 2, "a later write is not said to be")
		check(c, awaitCopies(a, old, 2, 5*c.Config.Round) == 1, "the answer about a later write counts for the one in the hole")
		c.Rounds(sim.ConvergeRounds)
		check(c, !has(a, "edits_not_leaving"), "it says that its edits do not leave")

		c.GiveUp(b)
		c.Await("its edits to count as held", sim.ConvergeRounds, func() bool { return sound(a) && a.Status().UnsentEdits == 0 })
	})
}

// They hear of the generation, lose the link, and fill each other with nothing.
func TestEmptyMembersWaitForTheOneThatHasGivenUp(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3}, func(c *sim.Cluster) {
		a, b, third := abc(c)
		stock(c)
		loseEverywhere(c)
		c.Must(errors.Join(b.Stop(), third.Stop()))
		c.Partition(a)
		a.GiveUp()
		b.SetAside()
		third.SetAside()
		c.Await("them to fill each other", 3*sim.ConvergeRounds, func() bool { return fullResyncs(b)+fullResyncs(third) > 0 })
		c.Heal()
		c.Await("the refills", 3*sim.ConvergeRounds, func() bool { return c.Level() })
		c.Converge()
	})
}

// It would otherwise serve a cluster of its own, with no condition that says so.
func TestTheOverrideHidesNoLaterGeneration(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 2}, func(c *sim.Cluster) {
		a, b := c.Members[0], c.Members[1]
		stock(c)
		c.Partition(a)
		rotBetween(c, a, 10, 30)
		a.GiveUp()
		override(c, b)
		c.Heal()
		c.Await("it to say so", sim.ConvergeRounds, func() bool { return b.Says("old_generation") })
		staysSilent(c, 5, b)
	})
}

func TestAMemberSaysThatItsOwnOldContextWasRevokedAndNotThatItWentBackInTime(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 2}, func(c *sim.Cluster) {
		a := c.Members[0]
		a.Put(wagon, "sent", causal.Context{})
		settle(c)
		image := a.Disk.Image()
		var seen causal.Context
		a.Salvage(strand(c, func(a *sim.Member) { seen = a.Put(wagon, "unsent", a.Get(wagon).Context) }))
		c.Converge()
		a.RollBack(image) // so that it cannot tell that its edits were only lost
		a.Start()
		c.Converge()
		wantError(c, "a write with it", tryOp(c, a, replica.Op{Key: wagon, Value: []byte("fit"), Context: seen}), replica.ErrRevoked)
	})
}

// giveUpWhileAway gives up a key's block at the first of two members, and returns the other's folder, which has it whole.
func giveUpWhileAway(c *sim.Cluster, key string) sim.Folder {
	a, away := c.Members[0], c.Members[1]
	forgetLogs(c, a, away)
	c.Partition(a)
	rotRecord(c, a, key)
	scrub(c, a)
	a.GiveUp()
	folder := away.SetAside()
	c.Heal()
	c.Await("the refill", 3*sim.ConvergeRounds, func() bool { return c.Level() })
	return folder
}

func TestALateSalvageUndoesNoDeleteSinceTheGiveUp(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 2}, func(c *sim.Cluster) {
		a, deleted := c.Members[0], key(stocked/2)
		stock(c)
		folder := giveUpWhileAway(c, deleted)
		a.Delete(deleted, a.Put(deleted, "imported", causal.Context{}))
		settle(c)
		a.Salvage(folder)
		a.Want(deleted)
	})
}

func TestWritesAtEmptyDisksJoinALaterGeneration(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3}, func(c *sim.Cluster) {
		a, b, third := abc(c)
		stock(c)
		loseEverywhere(c)
		c.GiveUp(a)
		records := len(a.Items())
		c.Partition(a)
		b.Wipe()
		third.Wipe()
		for _, m := range []*sim.Member{b, third} {
			m.Start()
			override(c, m)
			addPads(m, 4)
			restart(c, m)
			c.Rounds(sim.ConvergeRounds)
			addPads(m, 1)
		}
		c.Rounds(sim.ConvergeRounds)
		c.Heal()
		c.Await("the refills", 3*sim.ConvergeRounds, func() bool { return c.Level() })
		c.Converge()
		for _, m := range c.Members {
			m.WantDoc(padStock, `{"pads":10}`)
			check(c, len(m.Items()) >= records, "%s has %d of %d records", m, len(m.Items()), records)
		}
	})
}

func TestAnEmptyDiskThatPausesAndOneThatFollowsItJoinALaterGeneration(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3}, func(c *sim.Cluster) {
		a, first, follower := abc(c)
		stock(c)
		loseEverywhere(c)
		c.GiveUp(a)
		c.Partition(a)
		first.Wipe()
		follower.Wipe()
		first.Start()
		override(c, first)
		first.Node().Replica().Renew() // as a pause does
		addPads(first, 4)
		follower.Start()
		c.Rounds(sim.ConvergeRounds)
		c.Must(follower.Node().Excuse([]string{a.Name}))
		c.Await("the follower", sim.ConvergeRounds, follower.Node().Ready)
		addPads(follower, 1)
		c.Rounds(sim.ConvergeRounds)
		c.Heal()
		c.Await("the refills", 3*sim.ConvergeRounds, func() bool { return c.Level() })
		c.Converge()
		for _, m := range c.Members {
			m.WantDoc(padStock, `{"pads":5}`)
		}
	})
}
