package stories

import (
	"archive/tar"
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/node"
	"depotledger.example/depot/internal/replica"
	"depotledger.example/depot/internal/sim"
	"depotledger.example/depot/internal/storage/disk"
	"depotledger.example/depot/internal/storage/sstable"
	"depotledger.example/depot/internal/storage/wal"
)

// These stories are about damage to every copy of some retired origins.

// manyRuns retire enough origins to fill several blocks of their own.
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

// someRuns are enough that one of their origins is in a lost page.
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

// rotRetiredOrigins damages their file, and each block that has nothing else, on both sides of the store.
func rotRetiredOrigins(c *sim.Cluster, m *sim.Member) {
	retired := func(key []byte) bool { return len(key) > 1 && key[0] != 'r' && key[1] == 'q' }
	rotBlocks(c, m, func(from, to []byte) bool { return retired(from) && retired(to) })
	m.Disk.Flip(m.Disk.Files("retired.json")[0].Path, 40)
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

// startWithoutOrigins returns once the member has come to that damage, and has opened its replica again.
func startWithoutOrigins(c *sim.Cluster, m *sim.Member) {
	m.Start()
	_, _ = m.Node().Replica().Origins().Whole(nil)
	c.Rounds(5)
	check(c, !has(m, "store_set_aside") && m.Node().Replica().Failure() == nil, "it has given up its store: %v", m.Node().Replica().Failure())
}

func wantOnly(c *sim.Cluster, m *sim.Member, key func(int) string, others int) {
	c.T.Helper()
	for i := range manyRuns {
		m.Want(key(i), "x")
	}
	check(c, len(m.Items()) == manyRuns+others, "%s has %d records", m, len(m.Items()))
}

func TestLosingEveryCopyOfTheRetiredOriginsCostsNoRecord(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 1}, func(c *sim.Cluster) {
		a := c.Members[0]
		retireMany(c, a)
		a.Backup() // which flushes
		had := a.Clock()
		a.Put("in the log", "x", causal.Context{})
		a.PowerCut()
		rotRetiredOrigins(c, a)
		for range 2 {
			startWithoutOrigins(c, a)
			check(c, a.Clock().CoversAll(had), "it has forgotten %v", had.Beyond(a.Clock()))
			check(c, len(a.Items()) == 2*manyRuns+2, "it has %d records", len(a.Items()))
			c.Must(a.Stop())
		}
		a.Start()
		deleteAll(a, lastOfRun)
		later := c.Join(a)
		c.Converge()
		wantOnly(c, later, firstOfRun, 2)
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
	if rotRetiredOrigins(c, a); recordsToo {
		rotRecord(c, a, lastOfRun(200))
	}
	startWithoutOrigins(c, a)
	check(c, a.Node().Replica().Origins().Rebuilt(), "the story needs a table that has been rebuilt")
	check(c, sound(a) != recordsToo, "its damaged ranges are %v", a.Node().Damaged())
	if !recordsToo {
		a.Want(firstOfRun(0), "x")
		a.Want("only here", "x")
	}
	c.Heal()
}

func awaitWholeTable(c *sim.Cluster, m *sim.Member) {
	c.T.Helper()
	c.Await("the table to be whole", 3*sim.ConvergeRounds, func() bool { return !m.Node().Replica().Origins().Rebuilt() && sound(m) })
}

func TestAMemberThatHasLostItsRetiredOriginsWaitsForAPeerWithTheDeletesThatItsLogLacks(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3, LogLimit: tinyLog}, func(c *sim.Cluster) {
		a, _, author := abc(c)
		forgetDeletedVersions(c, false, false)
		c.Rounds(15)
		check(c, a.Node().Replica().Origins().Rebuilt(), "it has resynced from a peer that lacks the deletes")
		author.Start()
		awaitWholeTable(c, a)
		c.Converge()
		for _, m := range c.Members {
			for i := range manyRuns {
				m.Want(firstOfRun(i), "x")
				m.Want(lastOfRun(i))
			}
		}
	})
}

// Its log has edits that waited for versions which have gone from the records.
func TestALogIsReplayedThoughTheRetiredOriginsThatItNeedsAreLost(t *testing.T) {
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
		rotRetiredOrigins(c, a)
		startWithoutOrigins(c, a)
		check(c, len(a.Disk.Files("/salvage-")) == 0, "its log has been set aside")
		wantOnly(c, a, firstOfRun, 1)
	})
}

func TestMembersThatHaveAllLostTheirRetiredOriginsGoOnOnceOneIsToldTo(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 2}, func(c *sim.Cluster) {
		a := c.Members[0]
		retireMany(c, a)
		deleteAll(a, lastOfRun)
		c.Converge()
		c.Partition(a)
		for _, m := range c.Members {
			m.Backup() // which flushes
			c.Must(m.Stop())
			rotRetiredOrigins(c, m)
			startWithoutOrigins(c, m)
		}
		c.Heal()
		c.Rounds(10)
		a.Options.AcceptStaleData = true
		restart(c, a)
		c.Await("both to answer", 3*sim.ConvergeRounds, every(c.Members, func(m *sim.Member) bool {
			return m.Node().Ready() && !m.Node().Replica().Origins().Rebuilt()
		}))
		c.Converge()
		for _, m := range c.Members {
			wantOnly(c, m, firstOfRun, 1)
		}
	})
}

// loseAWriteAfterSomeRuns stops a member whose log is damaged, and has edits on both sides of that which its store lacks.
func loseAWriteAfterSomeRuns(c *sim.Cluster, m *sim.Member) {
	writeInSomeRuns(c, m)
	lost := randomValue(64)
	m.Put("lost", lost, causal.Context{})
	m.Put("after", "x", causal.Context{})
	m.PowerCut()
	loseEntryWith(c, m, []byte(lost)[:32])
}

// putBackAndDelete leaves a member that is alone with a log that was set aside, whose edits have been put back, deleted and retired.
func putBackAndDelete(c *sim.Cluster, a *sim.Member) {
	loseAWriteAfterSomeRuns(c, a)
	a.Start()
	override(c, a)
	c.Await("it to answer", sim.ConvergeRounds, a.Node().Ready)
	erase(a, 0, someRuns)
	restart(c, a)
	c.Await("it to answer again", sim.ConvergeRounds, a.Node().Ready)
	retireMany(c, a)
	a.Backup() // which flushes
	check(c, has(a, "log_unreadable"), "the story needs a log that is still there")
}

func wantStillDeleted(c *sim.Cluster, a *sim.Member) {
	rotRetiredOrigins(c, a)
	startWithoutOrigins(c, a)
	a.Want("after") // it follows the lost write
	for i := range someRuns {
		a.Want(key(i))
	}
}

// backupFormat returns the format that release 1.0 finds in a backup.
func backupFormat(c *sim.Cluster, backup []byte) int {
	archive := tar.NewReader(bytes.NewReader(backup))
	_, err := archive.Next()
	c.Must(err)
	header, err := archive.Next()
	c.Must(err)
	n, err := strconv.Atoi(strings.TrimPrefix(header.Name, "format/"))
	c.Must(err)
	return n
}

// acceptARebuiltTable overrides a member's wait for a peer that has its deletes.
func acceptARebuiltTable(c *sim.Cluster) {
	a, b, _ := abc(c)
	c.Rounds(15)
	override(c, a)
	awaitWholeTable(c, a)
	c.Converge(a, b)
	for i := range manyRuns {
		check(c, len(a.Values(lastOfRun(i))) == 0, "a deleted value has come back")
		b.Want(firstOfRun(i), "x")
	}
}

func TestAcceptingARebuiltTableBringsNoDeletedVersionBack(t *testing.T) {
	t.Parallel()
	for name, keeps := range map[string]time.Duration{"the peer has swept the origins": 0, "the peer's log still has them": time.Hour} {
		t.Run(name, func(t *testing.T) {
			sim.Run(t, sim.Config{Members: 3, LogLimit: tinyLog}, func(c *sim.Cluster) {
				b := c.Members[1]
				if keeps > 0 {
					b.Options.KeepChanges, b.Options.LogLimit = keeps, 1<<20
					restart(c, b)
				}
				forgetDeletedVersions(c, false, false)
				writeInSomeRuns(c, b) // whose origins are in the lost pages too
				acceptARebuiltTable(c)
				for i := range someRuns {
					check(c, slices.Contains(c.Members[0].Values(key(i)), "x"), "a write of the peer's is lost")
				}
			})
		})
	}
}

// The member was left behind, so its peer has retired origins that it never had.
func TestAcceptingARebuiltTableLosesNothingThatItsMemberNeverHad(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3, Retention: shortRetention}, func(c *sim.Cluster) {
		a, b, other := abc(c)
		retireMany(c, a)
		a.Backup() // which flushes
		c.Must(a.Stop())
		writeInSomeRuns(c, b)
		expire(c, a, b, other)
		awaitShortClocks(c, b, other)
		rotRetiredOrigins(c, a)
		c.Partition(a)
		startWithoutOrigins(c, a)
		transfer(c, b, a)
		for i := range someRuns {
			b.Want(key(i), "x")
		}
	})
}

// transfer takes a full resync by hand.
func transfer(c *sim.Cluster, asker, sender *sim.Member) {
	ctx, from := c.T.Context(), sender.Node().Replica().Transfers()
	incoming, err := asker.Node().Replica().Transfers().BeginIncoming(ctx, sender.ID, true)
	c.Must(errors.Join(err, from.TakeSnapshot(ctx, "by-hand")))
	snapshot, err := from.OpenSnapshot("by-hand")
	c.Must(err)
	defer snapshot.Close()
	c.Must(incoming.Accept(ctx, snapshot.Offer(incoming.Ask)))
	c.Must(errors.Join(snapshot.Send(incoming.Ask, true, "", incoming.Add), incoming.Install(ctx)))
}

// forgetWhatAnExpiredPeerHolds is forgetDeletedVersions for a peer that was cut off before the versions were stable, and has expired.
func forgetWhatAnExpiredPeerHolds(c *sim.Cluster) {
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
	rotRetiredOrigins(c, a)
	startWithoutOrigins(c, a)
	c.Heal()
}

// The author's image offers its own edits as unsent. It is not whole, so no resync is asked of it.
func TestAMemberThatHasLostItsRetiredOriginsTakesNoEditAgainFromAnOldDisk(t *testing.T) {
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
		rotRetiredOrigins(c, a)
		startWithoutOrigins(c, a)
		author.Start()
		c.Rounds(sim.ConvergeRounds)
		for i := range manyRuns {
			check(c, len(a.Values(lastOfRun(i))) == 0, "a deleted value has come back")
		}
		b.Start()
		awaitWholeTable(c, a)
		c.Converge()
		for _, m := range c.Members {
			check(c, len(m.Items()) == 1, "%s has %d records", m, len(m.Items()))
		}
	})
}

// Whether the start or the recovery comes to a lost page first is up to the origin that is drawn.
func TestEditsComeBackFromLogsThatWereSetAsideThoughTheRetiredOriginsAreLost(t *testing.T) {
	t.Parallel()
	for name, twice := range map[string]bool{"one log": false, "two logs": true} {
		t.Run(name, func(t *testing.T) {
			for range 4 {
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
					rotRetiredOrigins(c, a)
					startWithoutOrigins(c, a)
					c.Heal()
					awaitWholeTable(c, a)
					c.Await("it to answer", 3*sim.ConvergeRounds, a.Node().Ready)
					c.Converge()
					for _, m := range c.Members {
						m.Want("after") // it follows the lost write
						for i := range someRuns {
							m.Want(key(i), "x")
						}
					}
				})
			}
		})
	}
}

func TestEditsThatWerePutBackLongAgoStayDeletedThoughTheRetiredOriginsAreLost(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 1, Retention: shortRetention, Memory: unflushed}, func(c *sim.Cluster) {
		a := c.Members[0]
		putBackAndDelete(c, a)
		c.Must(a.Stop())
		wantStillDeleted(c, a)
	})
}

// A restore begins the node state afresh, and leaves the logs that were set aside.
func TestEditsThatABackupHadStayDeletedThoughTheRetiredOriginsAreLost(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 1, Retention: shortRetention, Memory: unflushed}, func(c *sim.Cluster) {
		a := c.Members[0]
		putBackAndDelete(c, a)
		backup := a.Backup()
		c.Must(errors.Join(a.Stop(), disk.RemoveAll(a.Disk.FS(), sim.DataDir+"/store"), disk.RemoveAll(a.Disk.FS(), sim.DataDir+"/log")))
		c.Must(node.RestoreOn(a.Disk.FS(), sim.DataDir, a.Options.Identity, bytes.NewReader(backup)))
		a.Options.AcceptStaleData = true
		wantStillDeleted(c, a)
	})
}
