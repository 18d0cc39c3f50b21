package stories

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/datadir"
	"depotledger.example/depot/internal/replica"
	"depotledger.example/depot/internal/sim"
	"depotledger.example/depot/internal/storage/disk"
	"depotledger.example/depot/internal/storage/sstable"
	"depotledger.example/depot/internal/storage/wal"
)

// These stories are about damage to both copies of some retirements.

// manyRuns retire more origins than the manifest keeps, and enough to fill blocks of their own.
const manyRuns = 800

func firstOfRun(i int) string { return fmt.Sprint("first/", i) }

func lastOfRun(i int) string { return fmt.Sprint("last/", i) }

// endedRun returns all that some earlier run of a member wrote, without the values.
func endedRun(m *sim.Member, keys ...string) causal.Batch {
	b := causal.Batch{First: causal.Dot{Origin: replica.DrawOrigin(m.ID), Counter: 1}}
	for _, key := range keys {
		b.Edits = append(b.Edits, causal.Edit{Key: key})
	}
	return b
}

// deliverRuns writes "x" under a key, and then durably delivers some batches with that value, as it is encoded.
func deliverRuns(c *sim.Cluster, m *sim.Member, key string, batches []causal.Batch) {
	r := m.Node().Replica()
	before := r.Log().Head()
	written := m.Put(key, "x", causal.Context{})
	entries, err := r.Log().From(before + 1).Next()
	c.Must(err)
	model, err := causal.ParseBatch(entries[slices.IndexFunc(entries, func(e wal.Entry) bool { return e.First == written.Mark.Dot })].Batch)
	c.Must(err)
	var encoded [][]byte
	for _, b := range batches {
		for i := range b.Edits {
			b.Edits[i].Value = model.Edits[0].Value
		}
		b.Time = model.Time
		encoded = append(encoded, b.Append(nil))
	}
	_, err = r.Deliver(c.T.Context(), encoded)
	c.Must(err)
	_, err = r.DurableClock(c.T.Context())
	c.Must(err)
}

// someRuns are fewer.
const someRuns = 60

// writeInSomeRuns writes that many keys, each under an origin of its own.
func writeInSomeRuns(c *sim.Cluster, m *sim.Member) {
	var batches []causal.Batch
	for i := range someRuns {
		batches = append(batches, endedRun(m, key(i)))
	}
	deliverRuns(c, m, "model", batches)
}

// deliverManyRuns gives a member many ended origins, each of which has written two keys.
func deliverManyRuns(c *sim.Cluster, m *sim.Member) {
	var batches []causal.Batch
	for i := range manyRuns {
		batches = append(batches, endedRun(m, firstOfRun(i), lastOfRun(i)))
	}
	deliverRuns(c, m, wagon, batches)
}

// awaitShortClocks waits until some members have swept those, but for one whose log keeps them for an hour.
func awaitShortClocks(c *sim.Cluster, members ...*sim.Member) {
	c.Await("the origins to leave the clocks", 100, every(members, func(m *sim.Member) bool {
		return len(m.Node().Replica().Clock()) < 10 || m.Options.KeepChanges == time.Hour
	}))
	c.Rounds(2)
}

func retireMany(c *sim.Cluster, m *sim.Member) {
	deliverManyRuns(c, m)
	c.Converge()
	awaitShortClocks(c, c.Members...)
}

// deleteAll deletes one key of each of those runs.
func deleteAll(m *sim.Member, key func(int) string) {
	var ops []replica.Op
	for i := range manyRuns {
		ops = append(ops, replica.Op{Key: key(i), Delete: true, Context: m.Get(key(i)).Context})
	}
	m.Write(ops...)
}

// rotRetirements damages each block that has one, on both sides of the store.
func rotRetirements(c *sim.Cluster, m *sim.Member) {
	rotBlocks(c, m, func(from, to []byte) bool {
		return from[0] != 'r' && string(from) < string(from[:1])+"r" && string(to) > string(from[:1])+"q\x00"
	})
}

// rotRecord damages the blocks that may have a key's record.
func rotRecord(c *sim.Cluster, m *sim.Member, key string) {
	rotBlocks(c, m, func(from, to []byte) bool {
		return "r" <= string(from) && string(from) <= "r"+key && "r"+key < string(to) && string(to) < "s"
	})
}

func rotBlocks(c *sim.Cluster, m *sim.Member, chosen func(from, to []byte) bool) {
	for _, f := range storeFiles(m) {
		if !strings.HasSuffix(f.Path, disk.TableSuffix) {
			continue
		}
		table, err := sstable.Open(m.Disk.FS(), f.Path)
		c.Must(err)
		for b := range table.Blocks(0) {
			if chosen(b.From, b.To) {
				m.Disk.Flip(f.Path, b.Offset+3)
			}
		}
		c.Must(table.Close())
	}
}

func hasLostRetirements(m *sim.Member) bool { return m.Node().Replica().Origins().Lost() }

// startWithoutRetirements damages a member's retirements, and starts it.
func startWithoutRetirements(c *sim.Cluster, m *sim.Member) {
	c.T.Helper()
	rotRetirements(c, m)
	m.Start()
	check(c, hasLostRetirements(m), "the story needs retirements that are lost")
	c.Rounds(5)
	check(c, !has(m, "store_set_aside") && m.Node().Replica().Failure() == nil, "it has given up its store: %v", m.Node().Replica().Failure())
}

func awaitRetirements(c *sim.Cluster, m *sim.Member) {
	c.T.Helper()
	c.Await("the retirements to be fetched", sim.ConvergeRounds, func() bool { return !hasLostRetirements(m) })
	c.Await("it to be sound", 3*sim.ConvergeRounds, func() bool { return sound(m) && m.Node().Ready() })
}

func wantOnly(c *sim.Cluster, m *sim.Member, key func(int) string, others int) {
	c.T.Helper()
	for i := range manyRuns {
		m.Want(key(i), "x")
	}
	check(c, len(m.Items()) == manyRuns+others, "%s has %d records", m, len(m.Items()))
}

func TestLosingBothCopiesOfSomeRetirementsCostsNoRecord(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 2}, func(c *sim.Cluster) {
		a, b := c.Members[0], c.Members[1]
		retireMany(c, a)
		c.Partition(a)
		a.Backup() // which flushes
		had, seen := a.Clock(), a.Get(lastOfRun(0)).Context
		a.Put("in the log", "x", causal.Context{})
		a.PowerCut()
		for range 2 {
			startWithoutRetirements(c, a)
			check(c, len(a.Items()) == 2*manyRuns+2 && has(a, "retirements_lost"), "it has %d records", len(a.Items()))
			c.Must(a.Stop())
		}
		a.Start()
		deleteAll(a, lastOfRun)
		c.Heal()
		awaitRetirements(c, a)
		a.Delete(lastOfRun(0), seen)
		c.Converge()
		check(c, a.Clock().CoversAll(had) && !has(a, "retirements_lost"), "it has forgotten %v", had.Beyond(a.Clock()))
		check(c, a.Status().ClockDigest == b.Status().ClockDigest, "their digests differ")
		check(c, a.Status().Repair.StateDeltas == 0, "it took a state delta")
		wantOnly(c, b, firstOfRun, 2)

		a.Backup() // which flushes
		c.Partition(a)
		restart(c, a)
		check(c, !hasLostRetirements(a), "it has not kept what it fetched")
		c.Heal()
		later := c.Join(a)
		c.Converge()
		wantOnly(c, later, firstOfRun, 2)
	})
}

func TestRetirementsThatAreDamagedWhileAMemberRunsAreMendedFromMemory(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 1}, func(c *sim.Cluster) {
		a := c.Members[0]
		retireMany(c, a)
		a.Backup() // which flushes
		had := a.Clock()
		rotRetirements(c, a)
		scrub(c, a)
		c.Rounds(3)
		check(c, a.Node().Replica().Damage().Found() >= 2, "the story needs damage to both copies")
		restart(c, a)
		check(c, !hasLostRetirements(a) && a.Clock().CoversAll(had), "it has forgotten %v", had.Beyond(a.Clock()))
	})
}

// forgetDeletedVersions has a member lose the only sign that it has had some versions which have been deleted.
// Their author is away, and the peer in reach still holds them.
func forgetDeletedVersions(c *sim.Cluster, logged, recordsToo bool) {
	a, b, author := abc(c)
	retireMany(c, b)
	if c.Partition(b); !logged {
		a.Backup() // which flushes the sweep
		c.Must(a.Stop())
	}
	if deleteAll(author, lastOfRun); !logged {
		fill(author, 0, stocked) // so that only a state delta can bring them
		c.Rounds(3)
		a.Start()
	}
	c.Converge(a, author)
	c.Must(author.Stop())
	a.Put("only here", "x", causal.Context{})
	a.Backup() // which flushes
	c.Must(a.Stop())
	if recordsToo {
		rotRecord(c, a, lastOfRun(200))
	}
	startWithoutRetirements(c, a)
	if !recordsToo {
		a.Want(firstOfRun(0), "x")
		a.Want("only here", "x")
	}
	c.Heal()
}

// wantOnlyTheFirstOfEachRun checks that no deleted value has come back, and that no other has gone.
func wantOnlyTheFirstOfEachRun(c *sim.Cluster, members ...*sim.Member) {
	c.T.Helper()
	for _, m := range members {
		for i := range manyRuns {
			m.Want(firstOfRun(i), "x")
			m.Want(lastOfRun(i))
		}
	}
}

// The peer lacks the deletes, and needs neither them nor the operator to supply the retirements.
func TestAMemberThatHasLostItsRetirementsTakesNoDeletedVersionAgain(t *testing.T) {
	t.Parallel()
	for name, story := range map[string]struct{ logged, damaged, unswept, overridden bool }{
		"with sound records":                            {logged: true},
		"with damaged records":                          {logged: true, damaged: true},
		"beside a peer whose log still has the origins": {logged: true, unswept: true},
		"though its log lacks the deletes":              {},
		"though it is told to accept stale data":        {overridden: true},
		"both, beside a peer that has not swept them":   {overridden: true, unswept: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			config := sim.Config{Members: 3}
			if !story.logged {
				config.LogLimit = tinyLog
			}
			sim.Run(t, config, func(c *sim.Cluster) {
				a, b, author := abc(c)
				if story.unswept {
					b.Options.KeepChanges, b.Options.LogLimit = time.Hour, 64<<20
					restart(c, b)
				}
				forgetDeletedVersions(c, story.logged, story.damaged)
				var runs []causal.Batch
				for i := range someRuns {
					runs = append(runs, endedRun(b, fmt.Sprint("the peer's/", i)))
				}
				if deliverRuns(c, b, "model", runs); story.overridden {
					override(c, a)
				}
				awaitRetirements(c, a)
				c.Converge(a, b)
				wantOnlyTheFirstOfEachRun(c, a, b)
				author.Start()
				c.Converge()
				wantOnlyTheFirstOfEachRun(c, c.Members...)
				for _, run := range runs {
					a.Want(run.Edits[0].Key, "x")
				}
			})
		})
	}
}

// Its log has edits that waited for versions which have gone from the records.
func TestALogIsReplayedThoughTheRetirementsThatItNeedsAreLost(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 2}, func(c *sim.Cluster) {
		a, b := c.Members[0], c.Members[1]
		retireMany(c, b)
		c.Partition(a)
		deleteAll(a, lastOfRun)
		deleteAll(b, lastOfRun)
		a.Backup() // which flushes
		c.Heal()
		c.Await("the second deletes", sim.ConvergeRounds, func() bool { return c.Level() })
		_, err := a.Node().Replica().DurableClock(c.T.Context())
		c.Must(errors.Join(err, b.Stop()))
		a.PowerCut()
		startWithoutRetirements(c, a)
		check(c, len(a.Disk.Files("/salvage-")) == 0, "its log has been set aside")
		wantOnly(c, a, firstOfRun, 1)
	})
}

func TestMembersThatHaveLostTheSameRetirementsAnswerAndSaySoUntilAThirdComes(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3}, func(c *sim.Cluster) {
		a, b, third := abc(c)
		retireMany(c, a)
		deleteAll(a, lastOfRun)
		c.Converge()
		c.Must(third.Stop())
		c.Partition(a)
		for _, m := range []*sim.Member{a, b} {
			m.Backup() // which flushes
			c.Must(m.Stop())
			startWithoutRetirements(c, m)
		}
		c.Heal()
		c.Rounds(sim.ConvergeRounds)
		for _, m := range []*sim.Member{a, b} {
			m.Put(m.Name, "x", causal.Context{})
			wantOnly(c, m, firstOfRun, 2)
			check(c, has(m, "retirements_lost") && m.Status().Neighbours == 0, "%s has a link, or does not say why not", m)
		}
		third.Start()
		c.Converge()
		for _, m := range c.Members {
			wantOnly(c, m, firstOfRun, 3)
		}
	})
}

// The member was left behind, so its peer has retirements that it never had. To keep those would be to claim their edits.
func TestAMemberThatFetchesItsRetirementsTakesNoneThatItNeverHad(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3, Retention: shortRetention}, func(c *sim.Cluster) {
		a, b, other := abc(c)
		retireMany(c, a)
		a.Backup() // which flushes
		had := a.Clock()
		c.Must(a.Stop())
		writeInSomeRuns(c, b)
		expire(c, a, b, other)
		awaitShortClocks(c, b, other)
		c.Partition(a)
		startWithoutRetirements(c, a)
		c.Must(a.Node().Replica().Origins().Supply(c.T.Context(), b.Node().Replica().Origins().All()))
		check(c, a.Clock().Digest() == had.Digest(), "it claims %v", a.Clock().Beyond(had))
		c.Heal()
		awaitRetirements(c, a)
		c.Converge()
		for i := range someRuns {
			a.Want(key(i), "x")
			b.Want(key(i), "x")
		}
	})
}

// The peer was cut off before the versions were stable, and has expired. It holds them, and has no retirement of their origins.
func TestAnExpiredPeerBringsNothingBackToAMemberThatHasLostItsRetirements(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3, Retention: shortRetention}, func(c *sim.Cluster) {
		a, b, author := abc(c)
		settle(c)
		c.Must(a.Stop())
		deliverManyRuns(c, author)
		c.Converge(b, author)
		c.Partition(b)
		a.Start()
		c.Converge(a, author)
		deleteAll(author, lastOfRun)
		expire(c, b, a, author)
		awaitShortClocks(c, a)
		c.Must(author.Stop())
		a.Backup() // which flushes
		c.Must(a.Stop())
		startWithoutRetirements(c, a)
		c.Heal()
		c.Rounds(15)
		override(c, a)
		c.Rounds(3 * sim.ConvergeRounds)
		wantOnlyTheFirstOfEachRun(c, a)
		check(c, has(a, "retirements_lost"), "it does not say what it waits for")
		author.Start()
		awaitRetirements(c, a)
		c.Await("the expiry to be lifted", 3*sim.ConvergeRounds, nobodyIsExpired(c))
		c.Converge()
		wantOnlyTheFirstOfEachRun(c, c.Members...)
	})
}

// The author's image offers its own edits as unsent, and has no retirement of their origins.
func TestAMemberThatHasLostItsRetirementsTakesNoEditAgainFromAnOldDisk(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3}, func(c *sim.Cluster) {
		a, b, author := abc(c)
		settle(c)
		c.Partition(author)
		deliverManyRuns(c, author)
		old := author.Disk.Image()
		c.Heal()
		c.Converge()
		deleteAll(a, firstOfRun) // or a batch would be known by its first edit
		deleteAll(a, lastOfRun)
		awaitShortClocks(c, c.Members...)
		settle(c)
		c.Await("the log to drop the deletes", 100, func() bool { return len(a.Node().Replica().Log().Clock().OfMember(a.ID)) == 0 })
		a.Backup() // which flushes
		c.Must(errors.Join(a.Stop(), b.Stop()))
		author.RollBack(old)
		startWithoutRetirements(c, a)
		author.Start()
		c.Rounds(sim.ConvergeRounds)
		for i := range manyRuns {
			check(c, len(a.Values(lastOfRun(i))) == 0, "a deleted value has come back")
		}
		b.Start()
		awaitRetirements(c, a)
		c.Converge()
		for _, m := range c.Members {
			check(c, len(m.Items()) == 1, "%s has %d records", m, len(m.Items()))
		}
	})
}

// The peer has been restored, and is not known to be up to date, but it has every retirement that the member had.
func TestAHoleIsRepairedOnceTheRetirementsHaveBeenFetched(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3}, func(c *sim.Cluster) {
		a, b, away := abc(c)
		retireMany(c, b)
		a.Backup() // which flushes
		c.Partition(a)
		c.Must(errors.Join(a.Stop(), away.Stop()))
		b.Restore(b.Backup())
		b.Start()
		rotRecord(c, a, lastOfRun(400))
		startWithoutRetirements(c, a)
		scrub(c, a)
		check(c, !sound(a), "the story needs a hole")
		c.Heal()
		c.Rounds(10)
		away.Start()
		awaitRetirements(c, a)
		c.Converge()
		wantOnly(c, a, lastOfRun, manyRuns+1)
	})
}

func TestASectorThatRecoversEndsItsHoleOnceTheRetirementsHaveBeenFetched(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 2}, func(c *sim.Cluster) {
		a, b := c.Members[0], c.Members[1]
		retireMany(c, a)
		c.Partition(a)
		a.Put(firstOfRun(0), "only here", a.Get(firstOfRun(0)).Context)
		a.Backup() // which flushes
		c.Must(a.Stop())
		table := tableWith(c, a, []byte("first/"))
		end := a.Disk.FailReads(func(path string, at int64) bool { return path == table.Path && at == 0 })
		startWithoutRetirements(c, a)
		scrub(c, a)
		check(c, !sound(a), "no key is refused")
		end()
		c.Heal()
		awaitRetirements(c, a)
		c.Converge()
		b.Want(firstOfRun(0), "only here")
		wantOnly(c, a, lastOfRun, manyRuns+1)
	})
}

func TestWritesLeaveADiskThatTakesNoMoreThoughItsRetirementsAreLost(t *testing.T) {
	t.Parallel()
	const whileRunning = "read-only while it runs"
	disks := unwritableDisks()
	disks[whileRunning] = func(c *sim.Cluster, m *sim.Member) {
		m.Start()
		turnReadOnly(c, m)
	}
	for name, spoil := range disks {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			sim.Run(t, sim.Config{Members: 2}, func(c *sim.Cluster) {
				a, b := c.Members[0], c.Members[1]
				retireMany(c, a)
				c.Partition(a)
				a.Backup() // which flushes
				a.Put("only here", "x", causal.Context{})
				writeInSomeRuns(c, b) // whose origins a link must look up
				a.PowerCut()
				spoil(c, a)
				failed := uint64(1) // the write that found the disk read-only
				if rotRetirements(c, a); name != whileRunning {
					a.Start()
					failed = 0
				}
				c.Heal()
				c.Await("it to hear that its write has left", 3*sim.ConvergeRounds, func() bool {
					return a.Status().UnsentEdits == failed && len(b.Values("only here")) > 0
				})
				for range 10 {
					c.Rounds(1)
					check(c, a.Status().Neighbours == 1, "it has lost its link")
				}
				a.Disk.Mend()
				a.PowerCut()
				a.Start()
				awaitRetirements(c, a)
				c.Converge()
			})
		})
	}
}

// loseAWriteAfterSomeRuns stops a member whose log has lost a write, and has edits on both sides of that which its store lacks.
func loseAWriteAfterSomeRuns(c *sim.Cluster, m *sim.Member) {
	writeInSomeRuns(c, m)
	lost := randomValue(64)
	m.Put("lost", lost, causal.Context{})
	m.Put("after", "x", causal.Context{})
	m.PowerCut()
	loseEntryWith(c, m, []byte(lost)[:32])
}

func TestEditsComeBackFromLogsThatWereSetAsideThoughTheRetirementsAreLost(t *testing.T) {
	t.Parallel()
	for name, twice := range map[string]bool{"one log": false, "two logs": true} {
		t.Run(name, func(t *testing.T) {
			sim.Run(t, sim.Config{Members: 2, Memory: unflushed}, func(c *sim.Cluster) {
				a := c.Members[0]
				retireMany(c, a)
				c.Partition(a)
				a.Backup() // which flushes
				if loseAWriteAfterSomeRuns(c, a); twice {
					a.Start()
					c.Rounds(3)
					a.PowerCut()
					loseTheWindow(c, a)
				}
				startWithoutRetirements(c, a)
				c.Heal()
				awaitRetirements(c, a)
				c.Converge()
				for _, m := range c.Members {
					m.Want("after") // it follows the lost write
					for i := range someRuns {
						m.Want(key(i), "x")
					}
				}
			})
		})
	}
}

// The log stays for the sake of the write after the lost one. Its other edits have been put back, deleted and retired.
func TestEditsThatWerePutBackLongAgoStayDeletedThoughTheRetirementsAreLost(t *testing.T) {
	t.Parallel()
	for name, restored := range map[string]bool{"in place": false, "after a restore, which leaves the log": true} {
		t.Run(name, func(t *testing.T) {
			sim.Run(t, sim.Config{Members: 1, Retention: shortRetention, Memory: unflushed}, func(c *sim.Cluster) {
				a := c.Members[0]
				loseAWriteAfterSomeRuns(c, a)
				a.Start()
				override(c, a)
				c.Await("it to answer", sim.ConvergeRounds, a.Node().Ready)
				erase(a, 0, someRuns)
				restart(c, a)
				c.Await("it to answer again", sim.ConvergeRounds, a.Node().Ready)
				retireMany(c, a)
				backup := a.Backup() // which flushes
				check(c, has(a, "log_unreadable"), "the story needs a log that is still there")
				if c.Must(a.Stop()); restored {
					files := a.Disk.FS()
					c.Must(errors.Join(disk.RemoveAll(files, sim.DataDir+"/store"), disk.RemoveAll(files, sim.DataDir+"/log")))
					c.Must(datadir.Restore(files, sim.DataDir, a.Options.Identity, bytes.NewReader(backup), nil))
				}
				a.Options.AcceptStaleData = true
				startWithoutRetirements(c, a)
				a.Want("after") // it follows the lost write
				for i := range someRuns {
					a.Want(key(i))
				}
			})
		})
	}
}
