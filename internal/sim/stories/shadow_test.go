package stories

import (
	"context"
	"fmt"
	"testing"

	"depotledger.example/depot/internal/replica"
	"depotledger.example/depot/internal/sim"
	"depotledger.example/depot/internal/storage/disk"
)

// These stories are about edits that can leave only after a write which their disk will not take.

// leaveFree fills a disk, and takes its ballast's room too.
func leaveFree(c *sim.Cluster, m *sim.Member, bytes int64) {
	for _, f := range m.Disk.Files("ballast") {
		c.Must(m.Disk.FS().Remove(f.Path))
	}
	m.Disk.SetCapacity(m.Disk.Used() + bytes)
}

const readOnly = "read-only"

func unwritableDisks() map[string]func(*sim.Cluster, *sim.Member) {
	disks := map[string]func(*sim.Cluster, *sim.Member){
		readOnly:        func(_ *sim.Cluster, m *sim.Member) { m.Disk.SetReadOnly(true) },
		"out of inodes": func(_ *sim.Cluster, m *sim.Member) { m.Disk.UseUpInodes() },
	}
	for _, free := range []int64{0, 500, 1000, 2000} {
		disks[fmt.Sprint(free, " bytes free")] = func(c *sim.Cluster, m *sim.Member) { leaveFree(c, m, free) }
	}
	return disks
}

// mendDisk gives a member its disk back. Only room is noticed without a restart.
func mendDisk(c *sim.Cluster, m *sim.Member, was string) {
	if m.Disk.Mend(); was == readOnly {
		m.PowerCut()
		m.Start()
	}
	c.Await("it to answer", 2*sim.ConvergeRounds, m.Node().Ready)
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

// overfill writes twice as much as tinyMemory, and returns the number of records.
func overfill(m *sim.Member, prefix string) (written int) {
	for bytes := 0; bytes < 2*tinyMemory; {
		ops := make([]replica.Op, 16)
		for i := range ops {
			ops[i] = replica.Op{Key: fmt.Sprint(prefix, written), Value: noise()}
			written, bytes = written+1, bytes+len(ops[i].Value)
		}
		m.Write(ops...)
	}
	return written
}

func TestWritesLeaveADiskThatTakesNoRename(t *testing.T) {
	t.Parallel()
	disks := unwritableDisks()
	disks["filling"] = func(c *sim.Cluster, m *sim.Member) {
		release := m.Disk.HangSyncs("renamed")
		c.Net.Mend(c.Members[1], m)
		c.Await("the rename to begin", 4*sim.ConvergeRounds, func() bool { return len(m.Disk.Files("renamed")) > 0 })
		m.Disk.SetCapacity(1)
		release()
	}
	disks["short"] = func(c *sim.Cluster, m *sim.Member) { leaveFree(c, m, 3*tinyMemory/2) }
	for name, scene := range map[string]struct {
		disk                  string
		own, restarts, tooBig bool
	}{
		"it turns read-only":                          {disk: readOnly},
		"it is full":                                  {disk: "0 bytes free"},
		"it fills during the rename":                  {disk: "filling"},
		"it has room, but not for the rename":         {disk: "short", tooBig: true},
		"it is full, and restarts":                    {disk: "0 bytes free", restarts: true},
		"the resumed machine's own is read-only":      {disk: readOnly, own: true, restarts: true},
		"the resumed machine's own is full":           {disk: "0 bytes free", own: true},
		"the branch is larger than the memory":        {disk: readOnly, tooBig: true, restarts: true},
		"its own branch is larger than its memory is": {disk: readOnly, own: true, tooBig: true, restarts: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			sim.Run(t, sim.Config{Members: 4, Memory: tinyMemory}, func(c *sim.Cluster) {
				a, b, holder := abc(c)
				const stock, increment = "stock", `{"wheels":{"$inc":1}}`
				other := c.Members[3]
				a.Put("common", "x", nil)
				a.Patch(stock, increment, nil)
				settle(c)
				snapshot := a.Snapshot()
				isolate(c, holder)
				a.Put("first life", "x", nil)
				a.Patch(stock, increment, nil)
				c.Converge(a, b, other)
				isolate(c, b, other) // which keep a link, so that they do not give way
				a.Revert(snapshot)
				a.Put("second life", "x", nil)
				a.Patch(stock, increment, nil)
				records := 4
				if scene.tooBig {
					records += overfill(a, "second life/")
				}
				stranded := a
				if !scene.own {
					stranded = holder
					c.Net.Mend(a, holder)
					c.Converge(a, holder)
					isolate(c, holder)
					a.PowerCut()
				}
				stranded.Put(wagon, "x", nil)
				c.Rounds(2)
				if disks[scene.disk](c, stranded); scene.restarts {
					stranded.PowerCut()
					stranded.Start()
				}
				c.Net.Mend(b, stranded)
				c.Await("the write to leave", 4*sim.ConvergeRounds, func() bool { return len(b.Values(wagon)) > 0 })
				if scene.disk != readOnly && !scene.own { // a resumed machine must catch up first
					c.Rounds(sim.ConvergeRounds)
					for range 2 * sim.ConvergeRounds { // it is back on its disk, and stays there
						c.Rounds(1)
						stranded.Want(wagon, "x")
					}
				}

				if c.Heal(); !a.Up() {
					a.Start()
				}
				mendDisk(c, stranded, scene.disk)
				c.Rounds(sim.ConvergeRounds)
				c.Converge()
				b.WantDoc(stock, `{"wheels":3}`)
				check(c, len(b.Items()) == records, "there are %d records of %d", len(b.Items()), records)
				for _, item := range b.Items() {
					check(c, len(item.Siblings) == 1, "%s has %d values", item.Key, len(item.Siblings))
				}
			})
		})
	}
}

// A resumedScene is a resumed machine whose disk is then damaged, and read-only.
type resumedScene struct {
	spread, storeLost bool // its second life reaches a member, which renames that; both manifests are damaged
	// allLost says that the log loses all of that life that has spread, and the next write. endsLost says that it keeps only the middle of what has spread.
	allLost, endsLost bool
	nextKept          bool // after all, so it follows on from what has spread
	writable          bool // so that there is no shadow
	shorter           int  // so many of the first life's five last writes are left out
}

func sendFromAResumedMachine(t *testing.T, scene resumedScene) {
	const stock, increment = "stock", `{"wheels":{"$inc":1}}`
	sim.Run(t, sim.Config{Members: 4, Memory: unflushed}, func(c *sim.Cluster) {
		a, b, holder := abc(c)
		other := c.Members[3]
		a.Patch(stock, increment, nil)
		settle(c)
		snapshot := a.Snapshot()
		isolate(c, holder)
		a.Patch(stock, increment, nil)
		fill(a, scene.shorter, 5-scene.shorter)
		c.Converge(a, b, other)
		isolate(c, b, other) // which keep a link, so that they do not give way
		a.Revert(snapshot)

		var lost [][]byte
		writeLost := func() {
			lost = append(lost, noise())
			a.Write(replica.Op{Key: fmt.Sprint("lost ", len(lost)), Value: lost[len(lost)-1]})
		}
		writeKept := func() {
			a.Patch(stock, increment, nil)
			a.Put("second life", "x", nil)
		}
		if writeLost(); scene.endsLost {
			writeLost()
		}
		if !scene.allLost {
			writeKept()
		}
		if scene.endsLost {
			writeLost()
		}
		if scene.spread {
			c.Net.Mend(a, holder)
			c.Converge(a, holder)
		}
		if isolate(c, a); scene.allLost {
			if !scene.nextKept {
				writeLost()
			}
			writeKept()
		} else if scene.endsLost {
			writeLost()
		}
		a.Put(wagon, "x", nil)
		a.PowerCut()
		c.Net.Mend(holder, b)
		c.Rounds(sim.ConvergeRounds)
		c.Heal()
		c.Converge(b, holder, other)

		for _, value := range lost {
			flipEntryWith(c, a, value[:32])
		}
		if scene.storeLost {
			damageStore(c, a)
		}
		a.Disk.SetReadOnly(!scene.writable)
		a.Start()
		c.Await("the write to leave", 3*sim.ConvergeRounds, func() bool { return len(b.Values(wagon)) > 0 })
		c.Rounds(sim.ConvergeRounds)
		mendDisk(c, a, readOnly)
		c.Rounds(sim.ConvergeRounds)
		c.Converge()
		b.Want("second life", "x")
		b.Want(wagon, "x")
		b.WantDoc(stock, `{"wheels":3}`)
		check(c, len(b.Values(key(4))) == min(1, 5-scene.shorter), "the first life's write has %d values", len(b.Values(key(4))))
	})
}

func TestAResumedMachinesWritesCountOnceThoughTheyLeaveFromAShadow(t *testing.T) {
	t.Parallel()
	for _, scene := range []resumedScene{{}, {spread: true}, {storeLost: true}, {spread: true, storeLost: true}} {
		t.Run(fmt.Sprintf("%+v", scene), func(t *testing.T) { sendFromAResumedMachine(t, scene) })
	}
}

// With no shadow: the member is told to answer, and so makes its copies while it is cut off.
func TestAForkIsFoundThoughItsCopiesEndInsideABatchOfTheOtherLife(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 2, Memory: unflushed}, func(c *sim.Cluster) {
		a, b, lost := c.Members[0], c.Members[1], noise()
		a.Put("common", "x", nil)
		settle(c)
		snapshot := a.Snapshot()
		fill(a, 0, 5)
		c.Converge()
		isolate(c, a)
		a.Revert(snapshot)
		a.Write(replica.Op{Key: "lost", Value: lost})
		a.Put(wagon, "x", nil)
		a.PowerCut()
		flipEntryWith(c, a, lost[:32])
		a.Options.AcceptStaleData = true
		a.Start()
		c.Await("it to answer with no link", 3, a.Node().Ready)
		c.Heal()
		c.Await("the write to leave", 2*sim.ConvergeRounds, func() bool { return len(b.Values(wagon)) > 0 })
		c.Converge()
		check(c, len(a.Items()) == 7, "there are %d records of 7", len(a.Items()))
	})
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

// recoverBesideOneMember loses a second life's first write from the log of a resumed machine. It recovers the rest while the only
// member in reach has the first life or neither, and knows nothing of the rename that others have made.
func recoverBesideOneMember(t *testing.T, hasTheFirstLife bool) {
	sim.Run(t, sim.Config{Members: 5, Memory: unflushed}, func(c *sim.Cluster) {
		a, first, second := abc(c)
		near, other, lost := c.Members[3], c.Members[4], noise()
		a.Put("common", "x", nil)
		settle(c)
		snapshot := a.Snapshot()
		if isolate(c, second); !hasTheFirstLife {
			isolate(c, near)
		}
		fill(a, 0, 5)
		if c.Converge(a, first, other); hasTheFirstLife {
			c.Converge(a, near)
		}
		c.Partition(near)
		isolate(c, first, other) // which keep a link, so that they do not give way
		a.Revert(snapshot)
		a.Write(replica.Op{Key: "lost", Value: lost})
		a.Put("second life", "x", nil)
		c.Net.Mend(a, second)
		c.Converge(a, second)
		isolate(c, a)
		a.Put(wagon, "x", nil)
		a.PowerCut()
		c.Net.Mend(first, second)
		c.Rounds(sim.ConvergeRounds)
		c.Converge(first, second, other)

		flipEntryWith(c, a, lost[:32])
		a.Start()
		c.Net.Mend(a, near)
		c.Await("the write to leave", 3*sim.ConvergeRounds, func() bool { return len(near.Values(wagon)) > 0 })
		c.Heal()
		c.Rounds(3 * sim.ConvergeRounds)
		c.Converge()
		first.Want("second life", "x")
	})
}

func TestCopiesShowOnceThoughNobodyInReachKnewOfTheRename(t *testing.T) {
	for _, hasTheFirstLife := range []bool{false, true} {
		t.Run(fmt.Sprint("the first life is in reach: ", hasTheFirstLife), func(t *testing.T) {
			recoverBesideOneMember(t, hasTheFirstLife)
		})
	}
}

// One holder of the second life takes a shadow's copies before it renames that branch, and they change nothing there.
// The other takes them after its rename, and so for new writes.
func TestReplicasAgreeThoughAShadowsCopiesCameToOneHolderOfABranchBeforeItsRename(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 5, Memory: unflushed}, func(c *sim.Cluster) {
		a, first, copied := abc(c)
		renamer, other, lost := c.Members[3], c.Members[4], noise()
		a.Put("common", "x", nil)
		settle(c)
		snapshot := a.Snapshot()
		isolate(c, copied, renamer)
		fill(a, 0, 5)
		c.Converge(a, first, other)
		isolate(c, first, other) // which keep a link, so that they do not give way
		a.Revert(snapshot)
		a.Write(replica.Op{Key: "lost", Value: lost})
		a.Put("second life", "x", nil)
		c.Net.Mend(a, copied)
		c.Converge(a, copied, renamer)
		isolate(c, a)
		isolate(c, renamer)
		a.Put(wagon, "x", nil)
		a.PowerCut()

		flipEntryWith(c, a, lost[:32])
		a.Disk.SetReadOnly(true)
		a.Start()
		hasTheWrite := func(m *sim.Member) func() bool { return func() bool { return len(m.Values(wagon)) > 0 } }
		c.Net.Mend(a, copied)
		c.Await("the write to leave", 3*sim.ConvergeRounds, hasTheWrite(copied))
		isolate(c, a)
		c.Net.Mend(first, renamer)
		c.Await("the renamed branch to spread", 3*sim.ConvergeRounds, func() bool { return len(first.Values("second life")) > 0 })
		c.Converge(first, renamer)
		isolate(c, renamer)
		c.Net.Mend(first, copied)
		c.Await("the other holder's rename to spread", 3*sim.ConvergeRounds, hasTheWrite(first))
		c.Net.Mend(a, renamer)
		c.Await("the copies to come after the rename", 3*sim.ConvergeRounds, hasTheWrite(renamer))
		a.PowerCut()
		c.Heal()
		c.Rounds(sim.ConvergeRounds)
		c.Converge()
	})
}
