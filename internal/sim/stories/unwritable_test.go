package stories

import (
	"context"
	"testing"
	"time"

	"depotledger.example/depot/internal/replica"
	"depotledger.example/depot/internal/roster"
	"depotledger.example/depot/internal/sim"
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

func TestAStartOnAFullDiskNeedsToWriteNothing(t *testing.T) {
	t.Parallel()
	for name, before := range map[string]func(*sim.Cluster, *sim.Member){
		"not even an empty file can be made": func(_ *sim.Cluster, m *sim.Member) { m.Disk.UseUpInodes() },
		"the manifests differ": func(c *sim.Cluster, m *sim.Member) {
			m.Disk.CutPowerAt(sim.On("write", "MANIFEST.copy"), 0)
			m.Node().Scrub() // which writes them
			c.Rounds(2)
		},
	} {
		t.Run(name, func(t *testing.T) {
			sim.Run(t, sim.Config{Members: 2, Memory: tinyMemory}, func(c *sim.Cluster) {
				a, b := c.Members[0], c.Members[1]
				c.Partition(a)
				a.Put(wagon, "x", nil)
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
				a.Put(key(0), "y", nil)
				a.PowerCut()
				a.Start()
				a.Want(key(0), "y")
				check(c, !has(a, "stale_disk") && !has(a, "log_damaged"), "it says %v", a.Status().Conditions)
			})
		})
	}
}

func TestReadsGoOnThoughTheDiskFillsDuringAnInstall(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3, LogLimit: tinyLog, Memory: tinyMemory}, func(c *sim.Cluster) {
		a, b, _ := abc(c)
		a.Put(wagon, "x", nil)
		settle(c)
		c.Partition(a)
		c.Rounds(5)
		fill(b, 0, 1000)
		c.Rounds(5)
		release := a.Disk.HangSyncs(replica.IncomingDir + "/retired") // which is the install's first file
		c.Heal()
		c.Await("the install to begin", sim.ConvergeRounds, func() bool { return len(a.Disk.Files(replica.IncomingDir+"/retired")) > 0 })
		a.Disk.SetCapacity(1)
		release()
		c.Rounds(5)

		ctx, cancel := context.WithTimeout(c.T.Context(), c.Config.Round)
		defer cancel()
		_, _, err := a.Node().Get(ctx, replica.Session{}, wagon)
		c.Must(err)
		a.Disk.Mend()
		c.Converge()
	})
}

func TestAReadOnlyDiskVouchesForNoEditThatItMayNotHaveSynced(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 2}, func(c *sim.Cluster) {
		a, b := c.Members[0], c.Members[1]
		settle(c)
		release := a.Disk.HangSyncs(".log")
		b.Put(wagon, "x", nil)
		c.Rounds(2)
		a.Disk.SetReadOnly(true)
		release()
		_ = a.Stop()
		a.Start()
		check(c, a.Clock().CoversAll(b.Clock()), "the edit is not in the system's memory")
		c.Rounds(10)
		check(c, b.Status().UnsentEdits == 1 && !b.Watermark().CoversAll(b.Clock()), "the edit is taken to be on two disks")
	})
}
