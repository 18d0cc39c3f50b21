package stories

import (
	"context"
	"crypto/rand"
	"errors"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"depotledger.example/depot/internal/bugtest"
	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/replica"
	"depotledger.example/depot/internal/roster"
	"depotledger.example/depot/internal/sim"
	"depotledger.example/depot/internal/storage/disk"
)

// These stories are about disks that take no more writes, and can still be read.

func turnReadOnly(c *sim.Cluster, m *sim.Member) {
	c.Rounds(2) // so that the write is the first thing to fail
	m.Disk.SetReadOnly(true)
	_, err := tryWrite(c, m, wagon)
	wantError(c, "a write", err, replica.ErrOutcomeUnknown)
}

func TestAcknowledgedWritesLeaveADiskThatTakesNoMore(t *testing.T) {
	t.Parallel()
	const written = 1000
	for name, fault := range map[string]func(*sim.Cluster, *sim.Member){
		"a write fails":       turnReadOnly,
		"nobody writes again": func(_ *sim.Cluster, m *sim.Member) { m.Disk.SetReadOnly(true) },
		"a change to the roster fails": func(c *sim.Cluster, m *sim.Member) {
			c.Rounds(2)
			m.Disk.SetReadOnly(true)
			wantError(c, "a revocation", m.Node().Replica().Membership().Declare(c.T.Context(), roster.Fact{Revoked: "stolen"}), replica.ErrOutcomeUnknown)
		},
		"a write waits for room": func(c *sim.Cluster, m *sim.Member) {
			write := func() { _, _ = tryWrite(c, m, "another") }
			go write()
			time.Sleep(sim.SyncTime / 2)
			m.Disk.SetCapacity(m.Disk.Used())
			go func() { _, _ = tryWrite(c, m, wagon) }() // it shares a sync, so nobody asks whether the disk is full
		},
		"a restart": func(c *sim.Cluster, m *sim.Member) {
			turnReadOnly(c, m)
			_ = m.Stop()
			m.Start()
			_, err := tryRead(c, m, replica.Session{})
			wantError(c, "a read", err, replica.ErrDiskFailed)
		},
		"writes get I/O errors, and nobody writes again": func(_ *sim.Cluster, m *sim.Member) { m.Disk.FailWrites() },
		"writes get I/O errors, and a restart": func(c *sim.Cluster, m *sim.Member) {
			m.Disk.FailWrites()
			m.PowerCut()
			m.Start()
			_, err := tryRead(c, m, replica.Session{})
			wantError(c, "a read", err, replica.ErrDiskFailed)
		},
		"a power cut": func(c *sim.Cluster, m *sim.Member) {
			turnReadOnly(c, m)
			m.PowerCut()
			m.Start()
		},
	} {
		for way, logLimit := range map[string]int64{"by replay": 0, "by state delta": tinyLog} {
			t.Run(name+", "+way, func(t *testing.T) {
				t.Parallel()
				sim.Run(t, sim.Config{Members: 3, LogLimit: logLimit}, func(c *sim.Cluster) {
					a, b, other := abc(c)
					settle(c)
					c.Partition(a)
					fill(a, 0, written)
					a.ShedOwnEdits()
					fault(c, a)
					c.Rounds(10)
					check(c, a.Status().UnsentEdits >= written, "it counts %d unsent edits", a.Status().UnsentEdits)
					c.Heal()
					c.Await("the writes to leave", sim.ConvergeRounds, every(c.Members[1:], func(m *sim.Member) bool { return len(m.Values(key(written-1))) > 0 }))
					c.Converge(b, other)
					for i := range written {
						check(c, len(b.Values(key(i))) == 1, "%s has not come", key(i))
					}
					check(c, (logLimit > 0) == (b.Status().Repair.StateDeltas+other.Status().Repair.StateDeltas > 0), "they did not come %s", way)

					c.Partition(a)
					a.PowerCut()
					a.Disk.Mend()
					a.Start()
					check(c, a.Clock().CoversAll(b.Clock()), "an edit has left that was not on the disk (R5)")
				})
			})
		}
	}
}

// Its edits become stable, and the reports on a new link then leave them out.
func TestAFailedDiskKnowsThatItsEditsHaveLeft(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 2}, func(c *sim.Cluster) {
		a, b := c.Members[0], c.Members[1]
		settle(c)
		isolate(c, a)
		fill(a, 1, 10)
		written := a.Put(key(0), "x", causal.Context{})
		turnReadOnly(c, a)
		c.Heal()
		c.Await("the write to be stable", sim.ConvergeRounds, func() bool { return b.Watermark().Covers(written.Mark.Dot) })
		b.Put(key(0), "y", causal.Context{}) // so that it has a new report to make
		c.Rounds(5)
		a.PowerCut()
		a.Start()
		c.Rounds(10)
		check(c, a.Status().UnsentEdits <= 1, "it counts %d unsent edits, and only its last write has failed", a.Status().UnsentEdits)
	})
}

func TestAStartOnAFullDiskNeedsToWriteNothing(t *testing.T) {
	t.Parallel()
	for name, before := range map[string]func(*sim.Cluster, *sim.Member){
		"not even an empty file can be made": func(_ *sim.Cluster, m *sim.Member) { m.Disk.UseUpInodes() },
		"the manifests differ": func(c *sim.Cluster, m *sim.Member) {
			m.Disk.CutPowerAt(sim.On("rename", "MANIFEST.copy"), 100)
			m.Node().Scrub() // which writes them
			c.Rounds(2)
		},
	} {
		t.Run(name, func(t *testing.T) {
			sim.Run(t, sim.Config{Members: 2, Memory: tinyMemory}, func(c *sim.Cluster) {
				a, b := c.Members[0], c.Members[1]
				c.Partition(a)
				a.Put(wagon, "x", causal.Context{})
				before(c, a)
				a.Disk.SetCapacity(1)
				room := time.AfterFunc(time.Hour, a.Disk.Mend)
				for range 2 {
					a.PowerCut()
					a.Start()
					a.Want(wagon, "x")
				}
				c.Heal()
				c.Converge()
				c.Rounds(10) // in which the write becomes stable, and the log is trimmed
				a.PowerCut()
				a.Start()
				check(c, room.Stop(), "a start has waited for room")
				b.Want(wagon, "x")

				a.Disk.Mend()
				c.Rounds(2)
				a.Put(key(0), "y", causal.Context{})
				a.PowerCut()
				a.Start()
				a.Want(key(0), "y")
				check(c, !has(a, "stale_disk") && !has(a, "log_damaged"), "it says %v", a.Status().Conditions)
			})
		})
	}
}

// An installScene says when the disk fills: at the install's first file, or else at its last. The power may be cut before the read, or after it.
type installScene struct{ atItsEnd, cutBefore, cutAfter bool }

func readDuringAnInstall(t *testing.T, scene installScene) {
	sim.Run(t, sim.Config{Members: 3, LogLimit: tinyLog, Memory: tinyMemory}, func(c *sim.Cluster) {
		a, b, _ := abc(c)
		a.Put(wagon, "x", causal.Context{})
		settle(c)
		c.Partition(a)
		c.Rounds(5)
		fill(b, 0, 1000)
		c.Rounds(5)
		release := a.Disk.HangSyncs(replica.IncomingDir + "/retired") // which is the install's first file
		c.Heal()
		c.Await("the install to begin", sim.ConvergeRounds, func() bool { return len(a.Disk.Files(replica.IncomingDir+"/retired")) > 0 })
		if scene.atItsEnd {
			a.Disk.CopyOnWrite() // so that the install's entry in the log waits
			a.Disk.SlowSyncs("MANIFEST.copy", time.Millisecond)
			linked := false
			a.Disk.FailAt(func(op sim.Op) bool { // which only watches
				if linked = linked || sim.On("link", "")(op); linked && sim.On("write", "MANIFEST.copy")(op) {
					go a.Disk.SetCapacity(1) // before its sync ends
				}
				return false
			})
		} else {
			a.Disk.SetCapacity(1)
		}
		release()
		if c.Rounds(5); scene.cutBefore {
			a.PowerCut()
			a.Start()
			c.Rounds(5)
		}

		ctx, cancel := context.WithTimeout(c.T.Context(), c.Config.Round)
		defer cancel()
		item, session, err := a.Node().Get(ctx, replica.Session{}, wagon)
		if scene.cutAfter {
			a.PowerCut()
		}
		a.Disk.Mend()
		c.Must(err)
		if item.Close(); scene.cutAfter {
			c.Partition(a)
			a.Start()
			check(c, a.Clock().CoversAll(b.Clock()), "the install was not durable")
		}
		_, err = tryRead(c, a, session)
		c.Must(err)
		c.Heal()
		c.Converge()
		c.Await("what was staged to go", 5, func() bool { return len(a.Disk.Files("/"+replica.IncomingDir+"/")) == 0 })
		a.Put(key(0), "y", causal.Context{})
	})
}

func TestReadsGoOnThoughTheDiskFillsDuringAnInstall(t *testing.T) {
	t.Parallel()
	readDuringAnInstall(t, installScene{})
}

func TestReadsGoOnThoughTheDiskFillsAsAnInstallEnds(t *testing.T) {
	t.Parallel()
	readDuringAnInstall(t, installScene{atItsEnd: true})
	readDuringAnInstall(t, installScene{atItsEnd: true, cutAfter: true})
}

func TestReadsGoOnAfterARestartThoughTheDiskFilledAsAnInstallEnded(t *testing.T) {
	t.Parallel()
	readDuringAnInstall(t, installScene{atItsEnd: true, cutBefore: true})
	readDuringAnInstall(t, installScene{atItsEnd: true, cutBefore: true, cutAfter: true})
}

func TestAReadOnlyDiskVouchesForNoEditThatItMayNotHaveSynced(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 2}, func(c *sim.Cluster) {
		a, b := c.Members[0], c.Members[1]
		settle(c)
		release := a.Disk.HangSyncs(".log")
		written := b.Put(wagon, "x", causal.Context{})
		c.Rounds(2)
		a.Disk.SetReadOnly(true)
		release()
		_ = a.Stop()
		a.Start()
		check(c, a.Clock().CoversAll(b.Clock()), "the edit is not in the system's memory")
		c.Rounds(10)
		check(c, b.Status().UnsentEdits == 1 && !b.Watermark().CoversAll(b.Clock()), "the edit is taken to be on two disks")
		check(c, awaitCopies(b, written, 2, 3*c.Config.Round) == 1, "a writer is told of a second copy")
		durable, err := a.Node().Replica().DurableClock(c.T.Context())
		check(c, err == nil && !durable.Covers(written.Mark.Dot), "a leaver would be told that its disk may go (%v)", err)
	})
}

// It has shown that edit to no client. But nothing tells its disk from that of the next story but one, which has.
func TestADiskThatLosesOnlyAnUnprovenEditIsNotTakenForAnOldOne(t *testing.T) {
	t.Parallel()
	bugtest.ExpectFailure(t, "Disks51", `whether it waits: true`, func(t *testing.T) { loseAnUnprovenEdit(t, false) })
}

func TestADiskThatLosesASyncedEditBesideAnUnprovenOneIsTakenForAnOldOne(t *testing.T) {
	t.Parallel()
	loseAnUnprovenEdit(t, true)
}

// A power cut takes the note that an edit was synced, so the only report to count it calls it unproven. But a client has seen it.
func TestADiskThatLosesAnUnprovenEditWhichItHasShownIsTakenForAnOldOne(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 2}, func(c *sim.Cluster) {
		a, b := c.Members[0], c.Members[1]
		old := b.Put(wagon, "old", causal.Context{})
		settle(c)
		c.Sleep(10*c.Config.Round + c.Config.Round/3)
		image := a.Disk.Image()
		shown := b.Put(wagon, "new", old)
		for !a.Clock().Covers(shown.Seen[0].Last()) {
			c.Sleep(sim.Delay)
		}
		c.Partition(a)
		a.Want(wagon, "new")
		a.PowerCut()
		a.Disk.SetReadOnly(true)
		a.Start()
		c.Heal()
		c.Rounds(sim.ConvergeRounds)
		proven, err := a.Node().Replica().DurableClock(c.T.Context())
		check(c, err == nil && !proven.Covers(shown.Seen[0].Last()), "the edit is proven (%v)", err)

		a.PowerCut()
		a.Disk.Mend()
		a.RollBack(image)
		a.Start()
		stale := false
		for range 100 {
			c.Sleep(sim.Delay)
			stale = stale || has(a, "stale_disk")
		}
		check(c, stale, "the old disk is trusted")
		c.Converge()
	})
}

func loseAnUnprovenEdit(t *testing.T, rolledBack bool) {
	sim.Run(t, sim.Config{Members: 2}, func(c *sim.Cluster) {
		a, b := c.Members[0], c.Members[1]
		settle(c)
		image := a.Disk.Image()
		b.Put(key(0), "synced", causal.Context{})
		c.Converge()
		c.Rounds(3)
		release := a.Disk.HangSyncs(".log")
		b.Put(wagon, "x", causal.Context{})
		c.Rounds(2)
		a.Disk.SetReadOnly(true)
		release()
		_ = a.Stop()
		a.Start()
		c.Rounds(10)
		check(c, a.Clock().CoversAll(b.Clock()), "the edit is not in the system's memory")
		_, err := tryRead(c, a, replica.Session{})
		check(c, err != nil, "a client was shown the edit")
		a.PowerCutKeeping(0)
		if a.Disk.SetReadOnly(false); rolledBack {
			a.RollBack(image)
		}
		a.Start()
		check(c, !a.Clock().CoversAll(b.Clock()), "the edit has outlived the power cut")
		stale := false
		for range 100 {
			c.Sleep(sim.Delay)
			stale = stale || has(a, "stale_disk")
		}
		c.Converge()
		check(c, stale == rolledBack, "whether it waits: %t", stale)
	})
}

func TestAcknowledgedWritesLeaveAFailedDiskWhileItsOriginsAreBeingRetired(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 2}, func(c *sim.Cluster) {
		a, b := c.Members[0], c.Members[1]
		origin := a.Node().Replica().Origin()
		age(c, a, 4)
		c.Await("the retirement", sim.ConvergeRounds, func() bool { return b.Node().Replica().Origins().Last(origin) > 0 })
		c.Partition(a)
		a.Put(key(0), "x", causal.Context{})
		turnReadOnly(c, a)
		c.Rounds(10)
		check(c, a.Node().Replica().Clock()[origin] > 0, "the origin has left the clock")
		c.Heal()
		c.Await("the write to leave", sim.ConvergeRounds, func() bool { return len(b.Values(key(0))) > 0 })
	})
}

// A file system often turns read-only because its disk has failed for a moment.
func TestAcknowledgedWritesLeaveADiskThatFailsItsReadsAndThenTurnsReadOnly(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 2}, func(c *sim.Cluster) {
		a, b := c.Members[0], c.Members[1]
		retire(c, a)
		c.Partition(a)
		a.Backup() // which flushes
		restart(c, a)
		a.Put(wagon, "x", causal.Context{})
		end := a.Disk.FailReads(sim.EveryRead)
		_, _, err := a.Node().Get(c.T.Context(), replica.Session{}, "a/run/0")
		wantError(c, "a read", err, disk.ErrReadsFail)
		a.Disk.SetReadOnly(true)
		c.Rounds(3)
		end()
		c.Heal()
		c.Await("the write to leave", sim.ConvergeRounds, func() bool { return len(b.Values(wagon)) > 0 })
	})
}

func TestAcknowledgedWritesLeaveADiskThatTurnsReadOnlyDuringAStart(t *testing.T) {
	t.Parallel()
	refuseWritesDuringAStart(t, syscall.EROFS)
}

func TestAcknowledgedWritesLeaveADiskThatBeginsToFailItsWritesDuringAStart(t *testing.T) {
	t.Parallel()
	refuseWritesDuringAStart(t, syscall.EIO)
}

func refuseWritesDuringAStart(t *testing.T, refusal error) {
	for n, overtaken := 1, true; overtaken && !t.Failed(); n++ {
		sim.Run(t, sim.Config{Members: 2}, func(c *sim.Cluster) {
			a, b := c.Members[0], c.Members[1]
			settle(c)
			c.Partition(a)
			a.Put(wagon, "x", causal.Context{})
			a.PowerCut()
			var ops atomic.Int64
			a.Disk.RefuseFrom(func(sim.Op) bool { return ops.Add(1) == int64(n) }, refusal)
			a.Start()
			overtaken = ops.Load() >= int64(n)
			check(c, !c.Said("mends its data in memory"), "a sound folder is taken for one that needs a shadow")
			c.Heal()
			c.Await("the write to leave", sim.ConvergeRounds, func() bool { return len(b.Values(wagon)) > 0 })
		})
	}
}

// A gap of more edits than there are records is usually closed by a state delta, but this one's would bring none of them.
func TestTheLogOfAHaltedMemberIsTriedBeforeItsStateDelta(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 2}, func(c *sim.Cluster) {
		a, b := c.Members[0], c.Members[1]
		settle(c)
		c.Partition(a)
		for first := 0; first <= 100_000; first += 1000 {
			ops := make([]replica.Op, 1000)
			for i := range ops {
				ops[i].Key = key(first + i)
			}
			a.Write(ops...)
		}
		turnReadOnly(c, a)
		c.Rounds(10)
		c.Heal()
		c.Await("the writes to leave", sim.ConvergeRounds, func() bool { return len(b.Values(key(100_999))) > 0 })
		check(c, b.Status().Repair.StateDeltas == 0, "it took a state delta first")
	})
}

// The disk fills while one write is being synced, and another comes to share the next sync.
func TestAKeyCanBeReadThoughTheDiskFillsAsItIsWritten(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 1}, func(c *sim.Cluster) {
		a := c.Members[0]
		a.Put(wagon, "old", causal.Context{})
		fillAmidWrites(c, a)
		ctx, cancel := context.WithTimeout(c.T.Context(), c.Config.Round)
		defer cancel()
		_, _, err := a.Node().Get(ctx, replica.Session{}, wagon)
		a.Disk.Mend()
		c.Must(err)
	})
}

// waitForRoom leaves a write to the log waiting, on a disk that has not a byte to spare and sets none aside.
func waitForRoom(c *sim.Cluster, m *sim.Member) {
	m.Disk.CopyOnWrite()
	fillAmidWrites(c, m)
}

func fillAmidWrites(c *sim.Cluster, m *sim.Member) {
	go func() { _, _ = tryWrite(c, m, "another") }()
	time.Sleep(sim.SyncTime / 2)
	m.Disk.SetCapacity(1)
	go func() { _, _ = tryWrite(c, m, wagon) }() // it shares a sync, so nobody asks whether the disk is full
	c.Rounds(2)
}

func TestAScanGoesOnThoughAWriteToAnotherKeyWaitsForRoom(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 1}, func(c *sim.Cluster) {
		a := c.Members[0]
		fill(a, 0, 10)
		waitForRoom(c, a)
		ctx, cancel := context.WithTimeout(c.T.Context(), c.Config.Round)
		defer cancel()
		_, _, err := a.Node().Scan(ctx, replica.Session{}, replica.Query{Prefix: "record/", Limit: 10})
		a.Disk.Mend()
		c.Must(err)
	})
}

func TestAKeyCanBeReadThoughTheDiskFillsDuringAWriteToIt(t *testing.T) {
	t.Parallel()
	for name, size := range map[string]int{"it has its room": 1, "it needs more": 1 << 20} {
		t.Run(name, func(t *testing.T) {
			sim.Run(t, sim.Config{Members: 1, Memory: unflushed}, func(c *sim.Cluster) {
				a := c.Members[0]
				seen, value, written := a.Put(wagon, "old", causal.Context{}), incompressible(size), make(chan error, 1)
				go func() { _, _ = tryWrite(c, a, "another") }()
				time.Sleep(sim.SyncTime / 2)
				a.Disk.SetCapacity(1)
				go func() { // it shares a sync, so nobody asks whether the disk is full
					_, _, err := a.Node().Write(c.T.Context(), replica.Session{}, replica.Request{Ops: []replica.Op{{Key: wagon, Value: []byte(value), Context: seen}}})
					written <- err
				}()
				c.Rounds(2)
				defer a.Disk.Mend()
				if err := <-written; size == 1 {
					c.Must(err)
					a.Want(wagon, value)
				} else {
					wantError(c, "the write", err, replica.ErrDiskFull)
					a.Want(wagon, "old")
				}
			})
		})
	}
}

func TestNothingIsShownOfAWriteThatWaitsForRoom(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 1, KeepChanges: time.Hour}, func(c *sim.Cluster) {
		a := c.Members[0]
		fill(a, 0, 10)
		waitForRoom(c, a)
		defer a.Disk.Mend()
		soon := func() context.Context {
			ctx, cancel := context.WithTimeout(c.T.Context(), c.Config.Round)
			c.T.Cleanup(cancel)
			return ctx
		}
		page, _, err := a.Node().Scan(soon(), replica.Session{}, replica.Query{Prefix: wagon, Limit: 10})
		check(c, len(page.Items) == 0, "a scan shows it (%v)", err)
		page, _, err = a.Node().Scan(soon(), replica.Session{}, replica.Query{After: "b", Limit: 5})
		check(c, err == nil && len(page.Items) == 5, "a page that ends before its key has %d keys (%v)", len(page.Items), err)
		feed, _, err := a.Node().Changes(soon(), replica.Session{}, replica.FeedQuery{Limit: 100})
		check(c, err == nil && len(feed.Edits) == 11 && !feed.More, "the feed has %d edits, and 11 are on the disk (%v)", len(feed.Edits), err)
		watch, _, err := a.Node().Watch(soon(), replica.Session{}, wagon, replica.Session{})
		c.Must(err)
		changes, _ := watch.Next(soon())
		check(c, len(changes) == 0, "a watch shows it")
		a.Disk.Mend()
		changes, err = watch.Next(soon())
		check(c, len(changes) == 1, "the watch has missed it (%v)", err)
	})
}

// A user's quota does not show in the free space, so the first sign of it is a write that waits for room.
func TestAMemberAtItsQuotaAnswersSendsAndHearsRevocations(t *testing.T) {
	t.Parallel()
	for name, restarts := range map[string]bool{"running": false, "restarted": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			sim.Run(t, sim.Config{Members: 3}, func(c *sim.Cluster) {
				const written = 100
				a, b, _ := abc(c)
				settle(c)
				c.Partition(a)
				fill(a, 0, written)
				a.Disk.SetQuota(a.Disk.Used())
				c.Await("a write to be refused", sim.ConvergeRounds, func() bool {
					ctx, cancel := context.WithTimeout(c.T.Context(), c.Config.Round)
					defer cancel()
					photo := make([]byte, 1<<20)
					rand.Read(photo)
					_, _, err := a.Node().Write(ctx, replica.Session{}, replica.Request{Ops: []replica.Op{{Key: "~photo/" + rand.Text(), Value: photo}}})
					return errors.Is(err, replica.ErrDiskFull)
				})
				if restarts {
					a.PowerCut()
					a.Start()
				}
				c.Rounds(2)
				page, _, err := a.Node().Scan(c.T.Context(), replica.Session{}, replica.Query{Limit: written / 2})
				check(c, err == nil && len(page.Items) == written/2, "a scan of other keys has %d, and %v", len(page.Items), err)
				check(c, a.Status().UnsentEdits >= written, "it counts %d unsent edits", a.Status().UnsentEdits)

				c.Must(b.Node().Revoke(c.T.Context(), "stolen"))
				c.Heal()
				c.Await("the writes to leave", sim.ConvergeRounds, func() bool { return len(b.Values(key(written-1))) > 0 })
				c.Await("the revocation to come", sim.ConvergeRounds, func() bool { return a.Node().Revoked("stolen") })
				a.Disk.Mend()
				c.Await("the condition to end", sim.ConvergeRounds, func() bool { return !has(a, "disk_full") })
				a.Put("another", "after", causal.Context{})
				c.Converge()
			})
		})
	}
}

func TestAcknowledgedWritesLeaveADiskThatFailsItsWritesWhoseLogIsDamagedElsewhere(t *testing.T) {
	t.Parallel()
	underEachLogFault(t, sim.Config{Members: 2}, func(c *sim.Cluster, damage logFault) {
		a, b := c.Members[0], c.Members[1]
		settle(c)
		c.Partition(a)
		strandTwo(c, a, damage, func() {})
		a.Disk.FailWrites()
		a.Start()
		c.Heal()
		c.Await("the write to leave", sim.ConvergeRounds, func() bool { return len(b.Values("kept")) > 0 })
		mendDisk(c, a, readOnly)
		c.Converge()
		a.Want("kept", "x")
	})
}

func TestAcknowledgedWritesLeaveAReadOnlyDiskWhoseLogIsDamagedElsewhere(t *testing.T) {
	t.Parallel()
	underEachLogFault(t, sim.Config{Members: 2}, func(c *sim.Cluster, damage logFault) {
		a, b := c.Members[0], c.Members[1]
		settle(c)
		c.Partition(a)
		a.Put(key(0), "x", causal.Context{})
		fill(a, 1, 100)
		a.PowerCut()
		damage(c, a)
		a.Disk.SetReadOnly(true)
		a.Start()
		c.Heal()
		c.Await("the write to leave", sim.ConvergeRounds, func() bool { return len(b.Values(key(0))) > 0 })
	})
}

func TestAcknowledgedWritesLeaveADiskWhoseLogIsDamagedAndThatHasNoRoomAtAll(t *testing.T) {
	t.Parallel()
	underEachLogFault(t, sim.Config{Members: 2}, func(c *sim.Cluster, damage logFault) {
		a, b := c.Members[0], c.Members[1]
		settle(c)
		c.Partition(a)
		a.Put(key(0), "x", causal.Context{})
		fill(a, 1, 100)
		a.PowerCut()
		damage(c, a)
		for _, f := range a.Disk.Files("ballast") {
			c.Must(a.Disk.FS().Remove(f.Path))
		}
		a.Disk.SetCapacity(a.Disk.Used())
		a.Start()
		c.Heal()
		c.Await("the write to leave", sim.ConvergeRounds, func() bool { return len(b.Values(key(0))) > 0 })
	})
}
