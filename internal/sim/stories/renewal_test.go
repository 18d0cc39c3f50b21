package stories

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/files/shelf"
	"depotledger.example/depot/internal/format"
	"depotledger.example/depot/internal/replica"
	"depotledger.example/depot/internal/sim"
	"depotledger.example/depot/internal/storage/envelope"
)

// inspector is short enough to be one of a dictionary's phrases.
const inspector = "Raghunathan"

const exams, kept = 60, 100

func examKey(i int) string { return fmt.Sprint("exam/", i) }

// learnName has m write exams until it uses a dictionary that has the inspector's name,
// and then write values that will outlive the exams with that.
func learnName(c *sim.Cluster, m *sim.Member) *envelope.Dictionary {
	c.T.Helper()
	for round := 0; inUse(m) == nil; round++ {
		check(c, round < 30, "%s has no dictionary", m)
		for i := range exams {
			m.Put(examKey(i), prose(1, i)+inspector, m.Get(examKey(i)).Context)
		}
		c.Rounds(1)
	}
	speak(m, 1, kept)
	settle(c)
	check(c, bytes.Contains(inUse(m).Record, []byte(inspector[1:10])), "the dictionary has not learnt the name")
	return inUse(m)
}

func deleteExams(m *sim.Member) {
	for i := range exams {
		m.Delete(examKey(i), m.Get(examKey(i)).Context)
	}
}

func holds(m *sim.Member, d *envelope.Dictionary) bool { return len(m.Disk.Files(d.ID.String())) > 0 }

func awaitRetired(c *sim.Cluster, d *envelope.Dictionary, members ...*sim.Member) {
	c.T.Helper()
	c.Await("the dictionary to be retired", 60, every(members, func(m *sim.Member) bool {
		return slices.Contains(m.Node().Replica().Dictionaries().Retired(), d.ID)
	}))
}

// awaitDropped waits until no member has a dictionary's files. It then restarts them, so that none has it in memory.
func awaitDropped(c *sim.Cluster, d *envelope.Dictionary, members ...*sim.Member) {
	c.T.Helper()
	c.Await("the dictionary to be dropped", 200, every(members, func(m *sim.Member) bool { return !holds(m, d) }))
	for _, m := range members {
		restart(c, m)
		c.Await("it to be ready", 30, func() bool { return m.Node().Ready() })
	}
}

// awaitNameGone searches the disks as someone would who still had the old dictionary.
func awaitNameGone(c *sim.Cluster, old *envelope.Dictionary, members ...*sim.Member) {
	c.T.Helper()
	for _, m := range members {
		codec := envelope.NewCodec(func(id envelope.ID) (*envelope.Dictionary, error) {
			if id == old.ID {
				return old, nil
			}
			return m.Node().Replica().Dictionaries().Find(id)
		})
		awaitPurged(c, inspector[1:10], 100, codec.Decode, m)
	}
}

func wantSameDigests(c *sim.Cluster, members ...*sim.Member) {
	c.T.Helper()
	values := func(m *sim.Member) (all []string) {
		page, _, err := m.Node().Scan(c.T.Context(), replica.Session{}, replica.Query{Limit: 1000, Stored: true})
		c.Must(err)
		for _, item := range page.Items {
			all = append(all, string(item.Siblings[0].Value))
		}
		return all
	}
	for _, m := range members[1:] {
		check(c, slices.Equal(values(m), values(members[0])), "%s and %s hash different bytes", m, members[0])
	}
}

func TestADeletedNameLeavesTheDictionariesOfEveryMemberAndBackup(t *testing.T) {
	t.Parallel()
	sim.Run(t, learning(sim.Config{Members: 3}), func(c *sim.Cluster) {
		a, b, _ := abc(c)
		old := learnName(c, b)
		c.Rounds(100)
		check(c, inUse(b).ID == old.ID && passes(b) == 0, "there was a renewal or a pass for no reason")
		deleteExams(b)
		awaitDropped(c, old, c.Members...)
		joiner := c.Join(a)
		c.Converge()
		awaitNameGone(c, old, c.Members...)
		check(c, !bytes.Contains(b.Backup(), []byte(inspector[1:10])), "a new backup has the name")
		wantProse(1, kept, c.Members...)
		stored, err := joiner.Node().Replica().Store().Get(proseKey(1, 0))
		c.Must(err)
		id, _ := envelope.DictionaryOf(stored.Versions[0].Value)
		check(c, id == inUse(a).ID && len(stored.Versions[0].Value) < len(prose(1, 0))/3, "a value is no longer compressed")
	})
}

func TestADictionaryIsRenewedAfterAMonthThoughItsKeysLive(t *testing.T) {
	t.Parallel()
	sim.Run(t, learning(sim.Config{Members: 1}), func(c *sim.Cluster) {
		a := c.Members[0]
		old := learnName(c, a)
		for i := range exams {
			a.Put(examKey(i), prose(1, i), a.Get(examKey(i)).Context)
		}
		sleepStopped(c, a, 30*24*time.Hour-time.Hour)
		check(c, inUse(a).ID == old.ID, "it was renewed early")
		sleepStopped(c, a, time.Hour)
		awaitDropped(c, old, a)
		awaitNameGone(c, old, a)
		wantProse(1, kept, a)
	})
}

func TestTheDictionariesOfLevel3StayUntilTheLevelIsRaisedAndThenGoAtOnce(t *testing.T) {
	t.Parallel()
	sim.Run(t, learning(sim.Config{Members: 2, Level: format.Previous}), func(c *sim.Cluster) {
		a, b := c.Members[0], c.Members[1]
		old := learnName(c, a)
		check(c, old.Record[0] == 0, "release 3.0 could not read the dictionary")
		c.Rounds(100)
		check(c, inUse(b).ID == old.ID && len(dictionaryFiles(b)) == 1, "it was renewed at level 3")
		c.Must(b.Node().Format().Raise())
		awaitDropped(c, old, a, b)
		check(c, len(inUse(a).Keys) > 0, "its successor has no keys")
		wantProse(1, kept, a, b)
	})
}

func TestAnExpiredDepotBringsTheDictionaryThatTheOthersHaveDropped(t *testing.T) {
	t.Parallel()
	for _, logged := range []bool{true, false} {
		config := learning(sim.Config{Members: 4, Retention: shortRetention, LogLimit: 64 << 10})
		sim.Run(t, config, func(c *sim.Cluster) {
			away, others := c.Members[3], c.Members[:3]
			old := learnName(c, away)
			c.Partition(away)
			written := 2 * kept
			if speak(away, 1, written); !logged {
				written = 2000
				speak(away, 1, written)
				away.ShedOwnEdits()
			}
			deleteExams(others[0])
			awaitDropped(c, old, others...)
			c.Heal()
			c.Await("its edits to arrive", 100, func() bool { return c.Level() })
			wantProse(1, written, c.Members...)
			wantSameDigests(c, c.Members...)
			awaitDropped(c, old, c.Members...)
			awaitNameGone(c, old, c.Members...)
			wantProse(1, written, c.Members...)
		})
	}
}

func TestAnOldBackupBringsTheDictionaryOfEditsThatNoOneElseHas(t *testing.T) {
	t.Parallel()
	sim.Run(t, learning(sim.Config{Members: 3}), func(c *sim.Cluster) {
		a, b, lost := abc(c)
		old := learnName(c, lost)
		c.Partition(lost)
		speak(lost, 1, 2*kept)
		backup := lost.Backup()
		lost.Wipe()
		c.Heal()
		lost.Start()
		deleteExams(a)
		awaitDropped(c, old, c.Members...)
		lost.Restore(backup)
		lost.Start()
		c.Await("its edits to arrive", 100, func() bool { return c.Level() && lost.Node().Ready() })
		wantProse(1, 2*kept, a, b, lost)
		awaitDropped(c, old, c.Members...)
		wantProse(1, 2*kept, a, b, lost)
	})
}

// retireBeforeAPass retires a dictionary while the last member is cut off, so that no member begins to recode.
func retireBeforeAPass(c *sim.Cluster) *envelope.Dictionary {
	c.T.Helper()
	last := len(c.Members) - 1
	old := learnName(c, c.Members[0])
	c.Partition(c.Members[last])
	deleteExams(c.Members[0])
	awaitRetired(c, old, c.Members[:last]...)
	c.Rounds(10)
	check(c, passes(c.Members[0]) == 0, "a pass has begun while a depot may still be using the dictionary")
	return old
}

func TestABackupAndAStateDeltaBringARetiredDictionaryThatIsStillNamed(t *testing.T) {
	t.Parallel()
	sim.Run(t, learning(sim.Config{Members: 3}), func(c *sim.Cluster) {
		a, b, _ := abc(c)
		retireBeforeAPass(c)
		backup := a.Backup()
		b.Wipe()
		b.Start()
		c.Await("it to copy its peer", sim.ConvergeRounds, func() bool { return b.Clock().CoversAll(a.Clock()) })
		check(c, fullResyncs(b) > 0, "it had no state delta")
		a.Restore(backup)
		c.Partition(a)
		override(c, b)
		override(c, a)
		wantProse(1, kept, a, b)
	})
}

func TestARetiredDictionaryOutlivesDamageToEitherOfItsFilesOrBoth(t *testing.T) {
	t.Parallel()
	for _, damaged := range [][]int{{0}, {1}, {0, 1}} {
		sim.Run(t, learning(sim.Config{Members: 3}), func(c *sim.Cluster) {
			a := c.Members[0]
			old := retireBeforeAPass(c)
			c.Must(a.Node().Replica().Store().Compact(c.T.Context()))
			c.Must(a.Stop())
			files := a.Disk.Files(old.ID.String())
			for _, i := range damaged {
				a.Disk.Flip(files[i].Path, 100)
			}
			if a.Start(); len(damaged) == 2 {
				c.Rounds(15) // to borrow it
			}
			wantProse(1, kept, a)
			c.Heal()
			awaitDropped(c, old, c.Members...)
			wantProse(1, kept, a)
		})
	}
}

// A full disk keeps one member from recoding, and it is the only one that can repair another.
func TestARepairBorrowsTheDictionaryOfAPeerThatHasNotRecoded(t *testing.T) {
	t.Parallel()
	sim.Run(t, learning(sim.Config{Members: 3}), func(c *sim.Cluster) {
		a, full, last := abc(c)
		old := retireBeforeAPass(c)
		full.Disk.SetCapacity(full.Disk.Used() + 16<<10)
		c.Heal()
		awaitDropped(c, old, a)
		check(c, passes(full) == 0, "the full member has recoded")
		wantSameDigests(c, a, full)
		c.Must(last.Stop())
		rotAt(a, 60)
		scrub(c, a)
		// The member recodes what it has repaired, and may drop the dictionary again within a round.
		for end := time.Now().Add(60 * c.Config.Round); !sound(a); c.Sleep(time.Millisecond) {
			check(c, time.Now().Before(end), "the repair has not ended in 60 rounds")
		}
		check(c, holds(a, old), "the repair needed no dictionary")
		restart(c, a)
		wantProse(1, kept, a)
	})
}

func TestASalvageReadsAFolderWhoseDictionaryTheClusterHasDropped(t *testing.T) {
	t.Parallel()
	sim.Run(t, learning(sim.Config{Members: 3}), func(c *sim.Cluster) {
		a, _, lost := abc(c)
		old := learnName(c, lost)
		c.Partition(lost)
		speak(lost, 1, 2*kept)
		folder := lost.SetAside()
		c.Heal()
		deleteExams(a)
		awaitDropped(c, old, c.Members...)
		lost.Salvage(folder)
		c.Converge()
		wantProse(1, 2*kept, c.Members...)
		check(c, !holds(a, old), "the salvage has brought the dictionary back")
	})
}

func TestADictionaryStaysWhileAStoreThatWasSetAsideMayNameIt(t *testing.T) {
	t.Parallel()
	sim.Run(t, learning(sim.Config{Members: 3}), func(c *sim.Cluster) {
		a, b, damaged := abc(c)
		old := learnName(c, a)
		c.Must(damaged.Stop())
		damageStore(c, damaged)
		damaged.Start()
		deleteExams(a)
		awaitDropped(c, old, a, b)
		c.Rounds(60)
		check(c, len(damaged.Disk.Files("damaged-store")) > 0 && holds(damaged, old), "the dictionary has gone before the store")
		check(c, !bytes.Contains(damaged.Backup(), []byte(inspector[1:10])), "a new backup has the name")
	})
}

func TestAMemberThatHoldsFilesDropsARetiredDictionary(t *testing.T) {
	t.Parallel()
	sim.Run(t, learning(sim.Config{Members: 1}), func(c *sim.Cluster) {
		a := c.Members[0]
		upload, err := a.Node().Files().Store.OpenUpload(c.T.Context(), shelf.UploadName{Name: "photo"}, true)
		c.Must(err)
		c.Must(upload.Add(0, shelf.UnknownSize, strings.NewReader("a worn axle")))
		upload.Close()
		old := learnName(c, a)
		deleteExams(a)
		awaitDropped(c, old, a)
		awaitNameGone(c, old, a)
	})
}

func TestARenewalLosesNothingInAPowerCutAtAnyStep(t *testing.T) {
	t.Parallel()
	for step, cut := 1, true; cut; step++ {
		sim.Run(t, learning(sim.Config{Members: 1}), func(c *sim.Cluster) {
			a := c.Members[0]
			old := learnName(c, a)
			deleteExams(a)
			a.Disk.CutPowerAt(sim.Nth(step, sim.On("sync", "")), 50)
			c.Await("a cut, or the end", 100, func() bool { return !a.Up() || !holds(a, old) })
			if cut = !a.Up(); !cut {
				a.PowerCut()
			}
			a.Disk.Mend()
			a.Start()
			wantProse(1, kept, a)
			awaitDropped(c, old, a)
			awaitNameGone(c, old, a)
			wantProse(1, kept, a)
		})
	}
}

// Every value is deleted a few rounds after it is written, so every dictionary soon deserves a renewal.
func TestAQueueIsCompressedAndItsRenewalsGrowRare(t *testing.T) {
	t.Parallel()
	sim.Run(t, learning(sim.Config{Members: 1}), func(c *sim.Cluster) {
		a, compressed := c.Members[0], 0
		const rounds, each = 1000, 25
		for round := range rounds {
			var ops []replica.Op
			for i := range each {
				ops = append(ops, replica.Op{Key: fmt.Sprint(round, "/", i), Value: []byte(prose(1, i))})
				if old := fmt.Sprint(round-2, "/", i); round >= 2 {
					ops = append(ops, replica.Op{Key: old, Delete: true, Context: a.Get(old).Context})
				}
			}
			if a.Write(ops...); inUse(a) != nil {
				compressed++
			}
			c.Rounds(1)
		}
		retired := len(a.Node().Replica().Dictionaries().Retired())
		check(c, 2 <= retired && retired <= 7, "%d dictionaries have been retired", retired)
		check(c, compressed > rounds*9/10, "only %d rounds had a dictionary", compressed)
	})
}

// The trainer's sample fills slowly, and the exams are deleted before it is full.
func TestADictionaryLearnsNothingFromWhatHasBeenDeletedSinceItWasSampled(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 1, SampleBytes: 32 << 10}, func(c *sim.Cluster) {
		a := c.Members[0]
		c.Rounds(3)
		for i := range 20 {
			a.Put(examKey(i), strings.Repeat(inspector+" ", 5), causal.Context{})
			a.Patch(examKey(i), fmt.Sprintf(`{"by":%q,"km":1}`, inspector), causal.Context{})
		}
		c.Rounds(2)
		for i := range 20 {
			a.Delete(examKey(i), a.Get(examKey(i)).Context)
			a.Patch(examKey(i), `{"by":null}`, a.Doc(examKey(i)).Context)
		}
		speak(a, 1, 200)
		c.Await("a dictionary", 5, func() bool { return inUse(a) != nil })
		check(c, !bytes.Contains(inUse(a).Record, []byte(inspector[1:10])), "it has the name")
	})
}
