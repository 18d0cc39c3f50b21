//go:build unported

package stories

import (
	"context"
	"fmt"
	"testing"

	"depotledger.example/depot/internal/replica"
	"depotledger.example/depot/internal/sim"
	"depotledger.example/depot/internal/storage/disk"
)

func TestWritesLeaveADiskThatHasNoRoomForItsRefill(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 2, Memory: tinyMemory}, func(c *sim.Cluster) {
		a, b := c.Members[0], c.Members[1]
		overfill(b, "record/")
		settle(c)
		isolate(c, a)
		a.Put(wagon, "x", nil)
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

func TestAMemberInAShadowVouchesForNothing(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 2, Memory: unflushed}, func(c *sim.Cluster) {
		a, b := c.Members[0], c.Members[1]
		settle(c)
		isolate(c, a)
		strandTwo(c, a, func() {})
		leaveFree(c, a, 0)
		a.Start()
		c.Heal()
		c.Await("the writes to leave", sim.ConvergeRounds, func() bool { return len(b.Values("kept")) > 0 })
		c.Rounds(sim.ConvergeRounds)
		check(c, a.Clock().CoversAll(b.Clock()), "it is not level")
		check(c, !b.Watermark().CoversAll(b.Clock()), "copies that are only in its memory have become stable")
		check(c, has(a, "stale_disk"), "its wait has ended, though its disk has caught up with nothing: %v", a.Status().Conditions)
		_, err := tryWrite(c, a, wagon)
		wantError(c, "a write", err, replica.ErrDiskFull)
		c.Must(a.Node().Replica().Failure())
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

func TestAShadowKeepsToItsMembersMemory(t *testing.T) {
	t.Parallel()
	const large = 1 << 30
	sim.Run(t, sim.Config{Members: 2, Memory: large}, func(c *sim.Cluster) {
		a := c.Members[0]
		settle(c)
		isolate(c, a)
		strandTwo(c, a, func() {})
		a.Disk.SetReadOnly(true)
		a.Start()
		room := a.Node().Replica().Volume().Room()
		check(c, room <= large/2, "its files may take %d bytes, beside its replica's caches", room)
	})
	sim.Run(t, sim.Config{Members: 2, Memory: tinyMemory}, func(c *sim.Cluster) {
		a, b := c.Members[0], c.Members[1]
		settle(c)
		isolate(c, a)
		written := overfill(a, "record/")
		a.PowerCut()
		damageStore(c, a)
		a.Disk.SetReadOnly(true)
		a.Start()
		first := a.Node().Replica().Volume()
		c.Heal()
		c.Await("the writes to leave", 3*sim.ConvergeRounds, func() bool { return len(b.Items()) == written })
		check(c, !disk.Exists(first, sim.DataDir), "one part's files are kept while the next is made")
	})
}

func TestWritesLeaveAShadowThoughItsLogCannotShowWhichLifeItIsOf(t *testing.T) {
	t.Parallel()
	for _, scene := range []resumedScene{{allLost: true}, {allLost: true, storeLost: true}, {allLost: true, shorter: 4}, {endsLost: true}} {
		scene.spread = true
		t.Run(fmt.Sprintf("%+v", scene), func(t *testing.T) { sendFromAResumedMachine(t, scene) })
	}
}

// The shadow knows its branch by the first batch that the log has kept, which no peer has. The mended disk must come to the same name.
func TestAMendedDiskRecognisesTheCopiesThatItsShadowMadeUnderANewName(t *testing.T) {
	t.Parallel()
	sendFromAResumedMachine(t, resumedScene{spread: true, allLost: true, nextKept: true})
}

func TestIncrementsOfBothLivesCountThoughTheLogHasLostAllThatOverlaps(t *testing.T) {
	for name, scene := range map[string]resumedScene{"on the disk": {writable: true}, "in a shadow": {spread: true}} {
		scene.allLost, scene.shorter = true, 5
		t.Run(name, func(t *testing.T) { sendFromAResumedMachine(t, scene) })
	}
}

func TestEveryReadableWriteLeavesADamagedDiskThatTakesNoMore(t *testing.T) {
	t.Parallel()
	const written = 100
	lose := func(c *sim.Cluster, m *sim.Member, value []byte) { flipEntryWith(c, m, value[:32]) }
	for name, fault := range map[string]func(c *sim.Cluster, m *sim.Member, lost []byte){
		"the log": lose,
		"the log and both manifests": func(c *sim.Cluster, m *sim.Member, lost []byte) {
			lose(c, m, lost)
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
					replaced, deleted := b.Put(wagon, "old", nil), b.Put("deleted", "x", nil)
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
						check(c, len(m.Items()) == written+1, "%s has %d records", m, len(m.Items()))
						for _, item := range m.Items() {
							check(c, len(item.Siblings) == 1, "%s has %d values of %s", m, len(item.Siblings), item.Key)
						}
					}

					a.Start()
					c.Rounds(5)
					check(c, a.Status().UnsentEdits >= written, "it counts %d unsent edits", a.Status().UnsentEdits)
					c.Heal()
					for range 2 {
						c.Await("the writes to leave", sim.ConvergeRounds, func() bool { return len(b.Items()) > written && len(b.Values("deleted")) == 0 })
						c.Rounds(10)
						whole(b)
						_, err := tryRead(c, a, replica.Session{})
						check(c, err != nil && has(a, "disk_failed") == (kind == readOnly), "a read gets %v, with the conditions %v", err, a.Status().Conditions)
						a.PowerCut()
						a.Start()
					}
					c.Rounds(10)
					mendDisk(c, a, kind)
					c.Converge()
					whole(a)
					check(c, has(a, "log_unreadable"), "the lost write is not named")
				})
			})
		}
	}
}

// Its edits become stable without it, so that reports leave them out, and it cannot take up the watermark.
func TestAnExpiredMemberWhoseDiskTakesNoMoreKnowsThatItsEditsHaveLeft(t *testing.T) {
	t.Parallel()
	for name, inParts := range map[string]bool{"from its disk": false, "from a shadow, in parts": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			sim.Run(t, sim.Config{Members: 3, Memory: tinyMemory, Retention: shortRetention}, func(c *sim.Cluster) {
				a, b := c.Members[0], c.Members[1]
				settle(c)
				isolate(c, a)
				written := 1
				if a.Put("unsent", "x", nil); inParts {
					written += overfill(a, "record/")
				}
				if a.PowerCut(); inParts {
					damageStore(c, a)
				}
				a.Disk.SetReadOnly(true)
				missed := b.Put(wagon, "x", nil)
				c.Await("it to expire", 200, func() bool { return b.Watermark().Covers(missed[0].Dot) })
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
				check(c, inParts || a.Status().UnsentEdits > 0, "it goes by the word of a disk that is gone")
			})
		})
	}
}

// The log stays for the sake of its unreadable edits, so each start goes through it again. Its next batch has the dot after the first life's last.
func TestASecondLifeIsNotRecoveredAgainOnceTheFirstHasBeenRetired(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 2, Memory: unflushed, RetireAfter: 1}, func(c *sim.Cluster) {
		a, b, lost, lostToo := c.Members[0], c.Members[1], noise(), noise()
		a.Put("common", "x", nil)
		settle(c)
		snapshot := a.Snapshot()
		origin := a.Put("first life", "x", nil)[0].Dot.Origin
		c.Converge()
		isolate(c, a)
		a.Revert(snapshot)
		a.Write(replica.Op{Key: "lost", Value: lost})
		a.Put("second life", "x", nil)
		a.Write(replica.Op{Key: "lost too", Value: lostToo})
		a.Put(wagon, "x", nil)
		a.PowerCut()
		flipEntryWith(c, a, lost[:32])
		flipEntryWith(c, a, lostToo[:32])
		c.Heal()
		a.Start()
		c.Await("the write to leave", 3*sim.ConvergeRounds, func() bool { return len(b.Values(wagon)) > 0 })
		c.Converge()
		a.PowerCut()
		a.Start()
		c.Await("the first life to be retired", 10*sim.ConvergeRounds, func() bool { return a.Node().Replica().Clock()[origin] == 0 })
		c.Converge()
		c.Must(a.Node().Replica().Damage().Save(context.Background())) // or the log would bring the origin back for a round
		a.PowerCut()
		a.Start()
		c.Rounds(2 * sim.ConvergeRounds)
		c.Converge()
		for _, key := range []string{"first life", "second life", wagon} {
			b.Want(key, "x")
		}
	})
}
