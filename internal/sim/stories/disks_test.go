package stories

import (
	"bytes"
	"context"
	"slices"
	"strings"
	"testing"
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/datadir"
	"depotledger.example/depot/internal/node"
	"depotledger.example/depot/internal/replica"
	"depotledger.example/depot/internal/sim"
	"depotledger.example/depot/internal/storage/disk/disktest"
)

func TestANormalRestartServesAtOnceWithNoLink(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3}, func(c *sim.Cluster) {
		a := c.Members[0]
		c.Partition(a)
		a.Put(wagon, "x", causal.Context{})
		session, err := tryRead(c, a, replica.Session{})
		c.Must(err)
		a.PowerCut()
		a.Start()
		_, err = tryRead(c, a, session)
		c.Must(err)
		a.Want(wagon, "x")
	})
}

func TestAnEmptyOrOldDiskCatchesUpBeforeItAnswers(t *testing.T) {
	t.Parallel()
	for name, prepare := range map[string]func(m *sim.Member) (lose func()){
		"empty":    func(m *sim.Member) func() { return m.Wipe },
		"copied":   func(m *sim.Member) func() { old := m.Disk.Image(); return func() { m.RollBack(old.Copied()) } },
		"restored": func(m *sim.Member) func() { backup := m.Backup(); return func() { m.Restore(backup) } },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			sim.Run(t, sim.Config{Members: 3}, func(c *sim.Cluster) {
				a, b, _ := abc(c)
				a.Put("deleted", "old", causal.Context{})
				lose := prepare(a)
				a.Delete("deleted", a.Get("deleted").Context)
				first := a.Put(wagon, "first", causal.Context{})
				session, _ := tryRead(c, a, replica.Session{})
				settle(c)

				lose()
				c.Partition(a)
				for range 2 { // a restart does not make it forget
					a.PowerCut()
					a.Start()
					c.Rounds(10)
					_, err := tryRead(c, a, replica.Session{})
					wantError(c, "a read", err, node.ErrSyncing)
					_, err = tryWrite(c, a, wagon)
					wantError(c, "a write", err, node.ErrSyncing)
				}
				c.Heal()
				c.Await("it to be ready", sim.ConvergeRounds, a.Node().Ready)
				a.Want("deleted")
				_, err := tryRead(c, a, session)
				wantError(c, "a read with the old session", err, replica.ErrSessionLost)

				second := a.Put(wagon, "second", causal.Context{})
				c.Converge()
				b.Want(wagon, "first", "second")
				check(c, second.Mark.Dot.Origin != first.Mark.Dot.Origin, "it went on with its old origin")
			})
		})
	}
}

// rolledBack leaves a member running, cut off, on a block-level copy of its disk
// from before its last write. Nothing on the disk shows that.
func rolledBack(c *sim.Cluster, m *sim.Member) (lost replica.Session) {
	old := m.Disk.Image()
	m.Put(wagon, "before the rollback", causal.Context{})
	lost, _ = tryRead(c, m, replica.Session{})
	c.Converge()
	m.RollBack(old)
	c.Partition(m)
	m.Start()
	return lost
}

func TestASessionExposesARollbackThatNothingElseShows(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3}, func(c *sim.Cluster) {
		a := c.Members[0]
		session := rolledBack(c, a)
		_, err := tryRead(c, a, session)
		wantError(c, "the pinned client's read", err, node.ErrSyncing)
		_, err = tryRead(c, a, replica.Session{})
		wantError(c, "anyone's read from then on", err, node.ErrSyncing)

		c.Heal()
		c.Converge()
		_, err = tryRead(c, a, session)
		wantError(c, "the pinned client's read after catching up", err, replica.ErrSessionLost)
		a.Want(wagon, "before the rollback")
	})
}

func TestAnUnnoticedRollbackReusesNoDotAndLosesNoNewWrite(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3}, func(c *sim.Cluster) {
		a, b, _ := abc(c)
		rolledBack(c, a)
		a.Put(wagon, "after the rollback", causal.Context{})
		c.Heal()
		c.Converge()
		b.Want(wagon, "before the rollback", "after the rollback")
	})
}

func TestAnotherMembersSessionIsIgnored(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 2}, func(c *sim.Cluster) {
		session, _ := tryRead(c, c.Members[0], replica.Session{})
		_, err := tryRead(c, c.Members[1], session)
		c.Must(err)
	})
}

func TestABackupOfALiveNodeBringsBackAClusterThatLostEveryDisk(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3}, func(c *sim.Cluster) {
		a, b, third := abc(c)
		l := load{c: c}
		l.runFor(3)
		c.Converge()
		backup := a.Backup()
		a.Put(wagon, "after the backup", causal.Context{})

		for _, m := range c.Members {
			m.Wipe()
		}
		for _, cut := range []int{len(backup) / 2, len(backup) - 1600} {
			check(c, datadir.Restore(a.Disk.FS(), sim.DataDir, a.Options.Identity, bytes.NewReader(backup[:cut]), nil) != nil, "a backup cut at %d of %d bytes was restored", cut, len(backup))
		}
		a.Restore(backup)
		check(c, datadir.Restore(a.Disk.FS(), sim.DataDir, a.Options.Identity, bytes.NewReader(backup), nil) != nil, "a restore overwrote a replica")
		for _, m := range c.Members {
			m.Start()
		}
		c.Rounds(10)
		check(c, !a.Node().Ready() && !b.Node().Ready() && !third.Node().Ready(), "one stale disk vouched for another")

		c.Must(a.Stop())
		a.Options.AcceptStaleData = true
		a.Start()
		c.Converge()
		l.wantAt(b)
		b.Want(wagon)
	})
}

// largest returns the path of the largest file in one of a member's folders.
func largest(c *sim.Cluster, m *sim.Member, folder, suffix string) (path string, size int64) {
	files, dir := m.Disk.FS(), sim.DataDir+"/"+folder
	names, err := files.List(dir)
	c.Must(err)
	for _, name := range slices.DeleteFunc(names, func(name string) bool { return !strings.HasSuffix(name, suffix) }) {
		if info, err := files.Stat(dir + "/" + name); err == nil && info.Size() > size {
			path, size = dir+"/"+name, info.Size()
		}
	}
	return path, size
}

// damageStore spoils both manifests, which is the only damage that costs a whole store.
func damageStore(_ *sim.Cluster, m *sim.Member) {
	for _, f := range m.Disk.Files(replica.StoreDir + "/MANIFEST") {
		m.Disk.Flip(f.Path, f.Size/2)
	}
}

func damageLog(c *sim.Cluster, m *sim.Member) { damage(c, m, replica.LogDir+"/window", ".log") }

// startAndMeetDamage checks that a member which has lost its store does not answer.
func startAndMeetDamage(c *sim.Cluster, m *sim.Member) {
	c.T.Helper()
	m.Start()
	_, _, err := m.Node().Scan(c.T.Context(), replica.Session{}, replica.Query{Limit: 1000})
	wantError(c, "a scan over the damage", err, node.ErrSyncing)
	c.Rounds(3)
}

// damage flips the middle of the largest such file.
func damage(c *sim.Cluster, m *sim.Member, dir, suffix string) {
	path, size := largest(c, m, dir, suffix)
	disktest.Flip(c.T, m.Disk.FS(), path, int(size/2))
}

func TestADamagedStoreIsRefilledAndKeepsItsOwnEdits(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3}, func(c *sim.Cluster) {
		a, b, _ := abc(c)
		fill(b, 0, 1000)
		settle(c)
		c.Rounds(10)
		c.Partition(a)
		a.Put(wagon, "only here", causal.Context{})
		a.Delete(key(999), a.Get(key(999)).Context)
		a.PowerCut()
		damageStore(c, a)

		startAndMeetDamage(c, a)
		check(c, has(a, "stale_disk"), "it does not say so")
		check(c, has(a, "store_set_aside") && len(a.Disk.Files("/damaged-store-0000/")) > 2, "it has not kept its tables")

		c.Heal()
		c.Await("it to be ready", sim.ConvergeRounds, a.Node().Ready)
		a.Want(wagon, "only here")
		c.Converge()
		b.Want(wagon, "only here")
		b.Want(key(999))
		check(c, len(a.Items()) == 1000, "it has %d of 1,000 records", len(a.Items()))
	})
}

func fillUntilRefused(c *sim.Cluster, m *sim.Member) (err error) {
	for n := 0; err == nil; n += 10 {
		ops := make([]replica.Op, 10)
		for i := range ops {
			ops[i] = replica.Op{Key: key(n + i), Value: noise()}
		}
		ctx, cancel := context.WithTimeout(c.T.Context(), time.Minute)
		_, _, err = m.Node().Write(ctx, replica.Session{}, replica.Request{Ops: ops})
		cancel()
	}
	return err
}

func TestAFullDiskRefusesWritesServesReadsAndRecoversByItself(t *testing.T) {
	t.Parallel()
	for name, room := range map[string]int64{"filled by its own edits": 300 << 10, "filled by something else": 0} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			sim.Run(t, sim.Config{Members: 3}, func(c *sim.Cluster) {
				a, b, _ := abc(c)
				a.Put(wagon, "x", causal.Context{})
				c.Converge()
				a.Disk.SetCapacity(a.Disk.Used() + room)
				wantError(c, "the first write to fail", fillUntilRefused(c, a), replica.ErrDiskFull)
				_, err := tryWrite(c, a, "refused")
				wantError(c, "the next", err, replica.ErrDiskFull)
				check(c, has(a, "disk_full"), "it does not say so")
				a.Disk.SetCapacity(a.Disk.Used())

				b.Put("made elsewhere", "y", causal.Context{})
				c.Rounds(30)
				a.Want(wagon, "x")
				ctx, cancel := context.WithTimeout(c.T.Context(), c.Config.Round)
				defer cancel()
				_, _, err = a.Node().Scan(ctx, replica.Session{}, replica.Query{})
				wantError(c, "a scan", err, nil)

				a.Disk.Mend()
				c.Await("it to find the room", 1, func() bool { return !has(a, "disk_full") })
				a.Put("taken", "z", causal.Context{})
				c.Converge()
				a.Want("made elsewhere", "y")
				b.Want("refused")
			})
		})
	}
}

func TestATransferThatCannotFitIsRefusedBeforeItStarts(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3}, func(c *sim.Cluster) {
		a, b, small := abc(c)
		fill(a, 0, 5000)
		settle(c)
		small.Wipe()
		small.Disk.SetCapacity(500 << 10)
		small.Start()

		c.Await("it to say why it cannot catch up", 10, func() bool { return has(small, "transfer_too_large") })
		c.Rounds(20)
		check(c, recordsRead(a)+recordsRead(b) == 0 && !has(small, "disk_full"), "the transfer was started")

		small.Disk.Mend()
		c.Converge()
		check(c, !has(small, "transfer_too_large"), "the condition outlived its cause")
	})
}

// emptyWithOneSender wipes all but two members of a full cluster, and cuts off one of the two.
func emptyWithOneSender(c *sim.Cluster) (far *sim.Member, emptied []*sim.Member) {
	far, emptied = c.Members[1], c.Members[2:]
	fill(c.Members[0], 0, 2000)
	settle(c)

	c.Partition(far)
	for _, m := range emptied {
		m.Wipe()
	}
	for _, m := range emptied {
		m.Start()
	}
	return far, emptied
}

func TestAnEmptyDiskWaitsForASenderOfItsOwn(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 4, RepairRate: 16 << 10}, func(c *sim.Cluster) {
		far, emptied := emptyWithOneSender(c)
		c.Rounds(4)
		before := recordsRead(far)
		c.Heal()
		c.Await("both to be ready", 60, every(emptied, func(m *sim.Member) bool { return m.Node().Ready() }))
		check(c, recordsRead(far) > before, "they shared one sender, and left the other idle")
		for _, m := range emptied {
			// The other empty disk may be asked once, before a better peer is heard.
			check(c, m.Status().FullResyncs <= 2, "%s took %d full resyncs", m, m.Status().FullResyncs)
		}
	})
}

func TestTwoEmptyDisksAreRefilledFromOneSender(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 4, RepairRate: 32 << 10}, func(c *sim.Cluster) {
		_, emptied := emptyWithOneSender(c)
		c.Await("both to be refilled", 68, every(emptied, func(m *sim.Member) bool { return m.Clock().CoversAll(c.Members[0].Clock()) }))
		staysSilent(c, 3, emptied...) // they have yet to hear from the other (R16)
		c.Heal()
		c.Converge()
	})
}

func TestACopiedDiskBecomesReadyThoughItsOnlyPeerIsFull(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 2}, func(c *sim.Cluster) {
		moved, full := c.Members[0], c.Members[1]
		moved.Put(wagon, "x", causal.Context{})
		c.Converge()
		full.Disk.SetCapacity(full.Disk.Used())
		wantError(c, "the first write to fail", fillUntilRefused(c, full), replica.ErrDiskFull)
		c.Rounds(5)
		moved.PowerCut()
		moved.RollBack(moved.Disk.Image().Copied())
		moved.Start()
		c.Await("it to be ready", sim.ConvergeRounds, moved.Node().Ready)
		moved.Want(wagon, "x")
	})
}
