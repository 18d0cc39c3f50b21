package stories

import (
	"testing"
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/replica"
	"depotledger.example/depot/internal/sim"
)

// These stories are about edits that no replica can deliver, since their disk takes no writes, and that leave all the same.

func TestEveryWriteLeavesADamagedDiskThatTakesNoMore(t *testing.T) {
	t.Parallel()
	const written = 100
	lose := func(c *sim.Cluster, m *sim.Member, _ []byte) { loseTheWindow(c, m) }
	for name, fault := range map[string]func(c *sim.Cluster, m *sim.Member, lost []byte){
		"one bit":    func(c *sim.Cluster, m *sim.Member, value []byte) { flipEntryWith(c, m, value[:32]) },
		"the window": lose,
		"one bit and both manifests": func(c *sim.Cluster, m *sim.Member, lost []byte) {
			flipEntryWith(c, m, lost[:32])
			damageStore(c, m)
		},
		"a log that has been set aside already": func(c *sim.Cluster, m *sim.Member, lost []byte) {
			lose(c, m, lost)
			m.Start()
			c.Rounds(2)
			m.PowerCut()
		},
		"a log that was being set aside": func(c *sim.Cluster, m *sim.Member, lost []byte) {
			lose(c, m, lost)
			m.Disk.CutPowerAt(sim.On("rename", "salvage-"), 0)
			m.Start()
			check(c, !m.Up(), "the power was not cut")
		},
	} {
		for kind, spoil := range unwritableDisks() {
			t.Run(name+", "+kind, func(t *testing.T) {
				t.Parallel()
				sim.Run(t, sim.Config{Members: 2, Memory: unflushed}, func(c *sim.Cluster) {
					a, b := c.Members[0], c.Members[1]
					replaced, deleted := b.Put(wagon, "old", causal.Context{}), b.Put("deleted", "x", causal.Context{})
					settle(c)
					isolate(c, a)
					fill(a, 0, written/2)
					lost := noise()
					a.Write(replica.Op{Key: "lost", Value: lost})
					fill(a, written/2, written/2)
					a.Delete("deleted", deleted)
					a.Put(wagon, "new", replaced)
					a.PowerCut()
					fault(c, a, lost)
					spoil(c, a)
					whole := func(m *sim.Member) {
						m.Want(wagon, "new")
						m.Want("deleted")
						check(c, len(m.Items()) == written+2, "%s has %d records", m, len(m.Items()))
						for _, item := range m.Items() {
							check(c, len(item.Siblings) == 1, "%s has %d values of %s", m, len(item.Siblings), item.Key)
						}
					}

					a.Start()
					c.Rounds(5)
					check(c, a.Status().UnsentEdits >= written, "it counts %d unsent edits", a.Status().UnsentEdits)
					c.Heal()
					for range 2 {
						c.Await("the writes to leave", sim.ConvergeRounds, func() bool { return len(b.Items()) > written+1 && len(b.Values("deleted")) == 0 })
						c.Rounds(10)
						whole(b)
						_, err := tryRead(c, a, replica.Session{})
						if err == nil { // it has found that it has everything
							whole(a)
						}
						check(c, (err != nil || kind != readOnly) && has(a, "disk_failed") == (kind == readOnly), "a read gets %v, with the conditions %v", err, a.Status().Conditions)
						a.PowerCut()
						a.Start()
					}
					c.Rounds(10)
					mendDisk(c, a, kind)
					c.Converge()
					whole(a)
					check(c, !has(a, "log_unreadable"), "it says that a write is lost")
				})
			})
		}
	}
}

func TestWritesLeaveADiskThatHasNoRoomForItsRefill(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 2, Memory: tinyMemory}, func(c *sim.Cluster) {
		a, b := c.Members[0], c.Members[1]
		overfill(b, "record/")
		settle(c)
		isolate(c, a)
		a.Put(wagon, "x", causal.Context{})
		a.PowerCut()
		damageStore(c, a)
		leaveFree(c, a, tinyMemory)
		a.Start()
		c.Heal()
		c.Await("the write to leave", 2*sim.ConvergeRounds, func() bool { return len(b.Values(wagon)) > 0 })
		mendDisk(c, a, "short")
		c.Converge()
	})
}

func TestAMemberThatOnlyHandsOverItsEditsVouchesForNothing(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 2, Memory: unflushed}, func(c *sim.Cluster) {
		a, b := c.Members[0], c.Members[1]
		settle(c)
		isolate(c, a)
		strandTwo(c, a, loseTheWindow, func() {})
		leaveFree(c, a, 0)
		a.Start()
		c.Heal()
		c.Await("the writes to leave", sim.ConvergeRounds, func() bool { return len(b.Values("kept")) > 0 })
		c.Rounds(sim.ConvergeRounds)
		check(c, !b.Watermark().CoversAll(b.Clock()), "edits that its replica lacks have become stable")
		check(c, has(a, "stale_disk"), "its wait has ended, though its disk has caught up with nothing: %v", a.Status().Conditions)
		_, err := tryWrite(c, a, wagon)
		wantError(c, "a write", err, replica.ErrDiskFull)
		check(c, has(a, "disk_full") && !has(a, "disk_failed"), "it says %v", a.Status().Conditions)
	})
}

func TestMoreWritesLeaveAReadOnlyDiskThanItsMemberHasMemory(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 2, Memory: tinyMemory}, func(c *sim.Cluster) {
		a, b := c.Members[0], c.Members[1]
		settle(c)
		isolate(c, a)
		written := overfill(a, "record/")
		a.PowerCut()
		damageStore(c, a)
		a.Disk.SetReadOnly(true)
		a.Start()
		c.Heal()
		c.Await("the writes to leave", 3*sim.ConvergeRounds, func() bool { return len(b.Items()) == written })
		mendDisk(c, a, readOnly)
		c.Converge()
	})
}

// Its edits become stable without it, so that reports leave them out, and it cannot take up the watermark.
func TestAnExpiredMemberWhoseDiskTakesNoMoreKnowsThatItsEditsHaveLeft(t *testing.T) {
	t.Parallel()
	for name, storeLost := range map[string]bool{"from its disk": false, "without its store": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			sim.Run(t, sim.Config{Members: 3, Memory: tinyMemory, Retention: shortRetention}, func(c *sim.Cluster) {
				a, b := c.Members[0], c.Members[1]
				settle(c)
				isolate(c, a)
				written := 1
				if a.Put("unsent", "x", causal.Context{}); storeLost {
					written += overfill(a, "record/")
				}
				if a.PowerCut(); storeLost {
					damageStore(c, a)
				}
				a.Disk.SetReadOnly(true)
				missed := b.Put(wagon, "x", causal.Context{})
				c.Await("it to expire", 200, func() bool { return b.Watermark().Covers(missed.Mark.Dot) })
				c.Heal()
				for range 2 {
					a.Start()
					c.Await("the writes to leave", 3*sim.ConvergeRounds, func() bool { return len(b.Items()) == written+1 })
					c.Rounds(sim.ConvergeRounds)
					c.Await("it to know that", 3*sim.ConvergeRounds, func() bool { return a.Status().UnsentEdits == 0 && !has(a, "edits_not_leaving") })
					a.PowerCut()
				}

				a.Start()
				c.Rounds(sim.ConvergeRounds)
				for _, m := range c.Members[1:] {
					m.PowerCut()
					m.Wipe()
				}
				b.Start()
				c.Partition(a)
				c.Rounds(10)
				check(c, a.Status().UnsentEdits > 0, "it goes by the word of a disk that is gone")
			})
		})
	}
}

func TestARetryIsMadeOnceThoughAPowerCutTookWhatWasBesideTheWritesThatLeft(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 2}, func(c *sim.Cluster) {
		a, b := c.Members[0], c.Members[1]
		settle(c)
		isolate(c, a)
		a.Put(wagon, "x", causal.Context{})
		failToSync(c, a)
		_ = a.Stop()
		damageStore(c, a)
		a.Start()
		c.Heal()
		c.Await("the acknowledged write to leave", sim.ConvergeRounds, func() bool { return len(b.Values(wagon)) > 0 })
		c.Sleep(9 * time.Minute)
		b.Want("job/once")
		retryAfterAPowerCut(c, a)
	})
}

// A read-only start acts on the revocation, so that must leave. It must not take the write that was beside it.
func TestARetryIsMadeOnceThoughItsWriteWasToShareASyncWithARevocation(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 2}, func(c *sim.Cluster) {
		a := c.Members[0]
		settle(c)
		isolate(c, a)
		a.Disk.Slow(c.Config.Round)
		go func() { _, _ = tryWrite(c, a, "another") }()
		c.Sleep(sim.SyncTime)
		go func() { _, _ = keyedWrite(c, a, "once", []byte("x")) }()
		c.Sleep(sim.SyncTime)
		go func() { _ = a.Node().Revoke(c.T.Context(), "stolen") }()
		c.Sleep(c.Config.Round * 3 / 2)
		a.Disk.SetReadOnly(true)
		c.Rounds(1)
		_ = a.Stop()
		a.Start()
		c.Heal()
		c.Rounds(sim.ConvergeRounds)
		retryAfterAPowerCut(c, a)
	})
}
