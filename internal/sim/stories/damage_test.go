package stories

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"testing"
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/replica"
	"depotledger.example/depot/internal/roster"
	"depotledger.example/depot/internal/sim"
	"depotledger.example/depot/internal/storage/disk"
	"depotledger.example/depot/internal/storage/wal"
)

const stocked = 3000

// stock gives every member the same records, compacted into one table and gone from the logs.
func stock(c *sim.Cluster) {
	fill(c.Members[0], 0, stocked)
	settle(c)
	c.Rounds(10)
}

func storeFiles(m *sim.Member) []sim.File {
	return m.Disk.Files(sim.DataDir + "/" + replica.StoreDir + "/")
}

// rotAt flips a bit of the largest table, some percent of the way through.
func rotAt(m *sim.Member, percents ...int64) {
	for _, percent := range percents {
		table := storeFiles(m)[0]
		m.Disk.Flip(table.Path, table.Size*percent/100)
	}
}

func scrub(c *sim.Cluster, members ...*sim.Member) {
	c.T.Helper()
	for _, m := range members {
		m.Node().Scrub()
	}
	c.Await("the scrub to end", 5, every(members, func(m *sim.Member) bool { return !m.Status().Scrub.Running }))
}

func sound(m *sim.Member) bool { return len(m.Node().Damaged()) == 0 }

// refusedKeys reads the stocked keys, each of which must have one value or be refused as damaged.
func refusedKeys(c *sim.Cluster, m *sim.Member) (refused []string) {
	c.T.Helper()
	for i := range stocked {
		item, _, err := m.Node().Get(c.T.Context(), replica.Session{}, key(i))
		if errors.Is(err, replica.ErrDamaged) {
			refused = append(refused, key(i))
		} else if err != nil || len(item.Siblings) != 1 {
			check(c, false, "%s at %s has %d values: %v", key(i), m, len(item.Siblings), err)
		}
	}
	return refused
}

func wantRepaired(c *sim.Cluster, records int) {
	c.T.Helper()
	c.Await("the damage to be repaired", 8, every(c.Up(), sound))
	c.Converge()
	check(c, len(c.Members[0].Items()) == records, "%d of %d records are left", len(c.Members[0].Items()), records)
}

func TestATableThatIsSpoiltOnItsWayToTheDiskStopsNothing(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 2, Memory: tinyMemory, LogLimit: wal.LimitMin * 64}, func(c *sim.Cluster) {
		a := c.Members[0]
		a.Disk.LoseWriteAt(sim.On("write", disk.TableSuffix))
		a.Disk.LoseWriteAt(sim.On("write", "MANIFEST"))
		stock(c)
		check(c, len(refusedKeys(c, a)) == 0 && len(a.Status().Conditions) == 0, "it has not gone on")
	})
}

func TestAMemberThatHasLostBothCopiesOfItsRunsGoesOnAnswering(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 2}, func(c *sim.Cluster) {
		a := c.Members[0]
		a.Put("first", "x", causal.Context{})
		session, err := tryRead(c, a, replica.Session{})
		c.Must(errors.Join(err, a.Stop()))
		for _, f := range a.Disk.Files(disk.TableSuffix) { // as yet it has no records there
			a.Disk.Flip(f.Path, 0)
		}
		a.Start()
		c.Await("the damage to be repaired", sim.ConvergeRounds, func() bool { return sound(a) })
		c.Partition(a)
		_, err = tryRead(c, a, session)
		wantError(c, "a session of the forgotten run", err, replica.ErrSessionLost)
		a.Put(wagon, "still taken", causal.Context{})
	})
}

// The disk fills in the middle of a flush that the log is waiting for.
func TestALogThatIsWaitingForRoomStillGivesUpItsOwn(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 2, LogLimit: tinyLog}, func(c *sim.Cluster) {
		a := c.Members[0]
		settle(c)
		c.Partition(a)
		fill(a, 0, stocked)
		c.Rounds(1)
		release := a.Disk.HangSyncs(".sst")
		for i, err := stocked, error(nil); err == nil; i++ { // until the log can take no more
			ctx, cancel := context.WithTimeout(c.T.Context(), c.Config.Round)
			_, _, err = a.Node().Replica().Write(ctx, replica.Request{Ops: []replica.Op{{Key: key(i), Value: noise()}}})
			cancel()
		}
		a.Disk.SetCapacity(a.Disk.Used())
		release()
		c.Heal()
		c.Await("the log to keep to its limit, once its edits have left", sim.ConvergeRounds, func() bool { return a.Status().LogBytes <= tinyLog })
	})
}

func TestAFlippedBitOnEveryDiskCostsABlockEachAndNoResync(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3}, func(c *sim.Cluster) {
		stock(c)
		for i, m := range c.Members {
			rotAt(m, 20*int64(i+1))
		}
		clock := c.Members[0].Clock()
		for _, m := range c.Members {
			check(c, len(refusedKeys(c, m)) > 0, "%s did not notice", m)
		}
		c.Await("the damage to be repaired", 1, every(c.Members, sound))
		wantRepaired(c, stocked)
		for _, m := range c.Members {
			s := m.Status()
			check(c, s.Repair.StateDeltas == 0 && s.Damage.RepairBytes < stocked*valueBytes/20, "%s took %d bytes and %d state deltas", m, s.Damage.RepairBytes, s.Repair.StateDeltas)
			check(c, m.Clock().Digest() == clock.Digest() && len(s.Conditions) == 0, "%s has not gone on as before", m)
		}
	})
}

func TestACutOffDepotServesAllButTheDamagedRange(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3, Memory: tinyMemory}, func(c *sim.Cluster) {
		a, b, _ := abc(c)
		stock(c)
		c.Partition(a)
		rotAt(a, 50)
		refused := refusedKeys(c, a)
		check(c, len(refused) > 0 && len(refused) < 100 && has(a, "records_damaged"), "%d keys are refused", len(refused))
		_, err := tryWrite(c, a, refused[0])
		wantError(c, "a write", err, replica.ErrDamaged)
		_, _, err = a.Node().Watch(c.T.Context(), replica.Session{}, "record/", replica.Session{})
		wantError(c, "a watch", err, replica.ErrDamaged)
		page, _, err := a.Node().Scan(c.T.Context(), replica.Session{}, replica.Query{Limit: stocked})
		check(c, err == nil && page.Next == key(len(page.Items)-1) && key(len(page.Items)) == refused[0], "a scan ended at %q: %v", page.Next, err)
		_, _, err = a.Node().Scan(c.T.Context(), replica.Session{}, replica.Query{After: page.Next})
		wantError(c, "its next page", err, replica.ErrDamaged)
		page, _, err = a.Node().Scan(c.T.Context(), replica.Session{}, replica.Query{Prefix: page.Next})
		check(c, err == nil && page.Next == "", "a scan of a prefix that ends before it: %v", err)
		page, _, err = a.Node().Scan(c.T.Context(), replica.Session{}, replica.Query{Prefix: "record/", Limit: stocked, Reverse: true})
		check(c, err == nil && key(stocked-len(page.Items)-1) == refused[len(refused)-1], "a scan backwards ended at %q: %v", page.Next, err)
		_, _, err = a.Node().Scan(c.T.Context(), replica.Session{}, replica.Query{After: page.Next, Reverse: true})
		wantError(c, "its next page", err, replica.ErrDamaged)

		fill(a, stocked, stocked) // flushes and compactions
		a.PowerCut()
		a.Start()
		check(c, slices.Equal(refusedKeys(c, a), refused), "it has forgotten the damage")
		b.Delete(refused[0], b.Get(refused[0]).Context)
		c.Heal()
		c.Await("the damage to be repaired", sim.ConvergeRounds, func() bool { return sound(a) })
		wantRepaired(c, 2*stocked-1)
		check(c, a.Status().FullResyncs == 0, "it took a full resync")
	})
}

func TestOverlappingDamageOnEveryDiskIsRepairedPieceByPiece(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3}, func(c *sim.Cluster) {
		stock(c)
		for i, m := range c.Members {
			c.Partition(m)
			table := storeFiles(m)[0]
			for at := int64(0); at < table.Size*9/10; at += sim.SectorBytes {
				if at*10/table.Size%3 != int64(i) && at*1000/table.Size%100/20 == 2 || at*10/table.Size%3 == int64(i+1)%3 {
					m.Disk.Unreadable(table.Path, at)
				}
			}
		}
		scrub(c, c.Members...)
		check(c, len(refusedKeys(c, c.Members[0])) > stocked/4, "there is too little damage")
		c.Heal()
		c.Await("the damage to be repaired", sim.ConvergeRounds, every(c.Members, sound))
		wantRepaired(c, stocked)
	})
}

// The peer's copy is already out of date when it comes, and this member is behind it too.
func TestARepairLosesNoEditThatIsMadeMeanwhile(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3}, func(c *sim.Cluster) {
		a, b, far := abc(c)
		stock(c)
		c.Net.Shape(a, far, 300*time.Millisecond, 0)
		c.Net.Shape(b, far, 300*time.Millisecond, 0)
		for turn := range int64(6) {
			rotAt(a, 10+10*turn)
			refused := refusedKeys(c, a)
			for i := 0; !sound(a); i++ {
				check(c, i < 1000, "it is not repaired")
				m, k := []*sim.Member{b, far}[i%2], refused[i%len(refused)]
				m.Put(k, "meanwhile", m.Get(k).Context)
				c.Sleep(10 * time.Millisecond)
			}
			for _, k := range refused {
				for _, v := range a.Get(k).Siblings {
					check(c, a.Clock().Covers(v.Dot), "it shows %s, which its clock does not cover", v.Dot)
				}
			}
			c.Converge()
			for _, k := range refused {
				b.Put(k, "resolved", b.Get(k).Context)
			}
			c.Converge()
		}
	})
}

func TestAMemberWithAHoleSendsNoStateDeltaUntilItIsRepaired(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3}, func(c *sim.Cluster) {
		sender, good, asker := abc(c)
		stock(c)
		c.Partition(good)
		rotAt(sender, 30)
		asker.Wipe()
		asker.Start()
		c.Await("the sender to say that it has no good copy", 30, func() bool { return has(sender, "no_good_copy") })
		check(c, sound(asker) && !asker.Node().Ready() && asker.Status().FullResyncs == 0, "the asker has taken the records without those in the hole")
		c.Heal()
		c.Await("the damage to be repaired", sim.ConvergeRounds, every(c.Members, sound))
		wantRepaired(c, stocked)
	})
}

// Whichever file it is, the member keeps its pending removals, idempotency records, sessions, roster and queue of tombstones.
func TestNoOneFileOfTheStoreIsNeeded(t *testing.T) {
	t.Parallel()
	for name, spoil := range map[string]func(*sim.Disk, sim.File){
		"missing":    func(d *sim.Disk, f sim.File) { _ = disk.RemoveAll(d.FS(), f.Path) },
		"cut short":  func(d *sim.Disk, f sim.File) { _ = disk.WriteFile(d.FS(), f.Path, make([]byte, f.Size/2)) },
		"footer":     func(d *sim.Disk, f sim.File) { d.Flip(f.Path, f.Size-2) },
		"unreadable": func(d *sim.Disk, f sim.File) { d.Unreadable(f.Path, 0) },
		"first":      func(d *sim.Disk, f sim.File) { d.Flip(f.Path, 3) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for nth, more := 0, true; more; nth++ {
				sim.Run(t, sim.Config{Members: 3}, func(c *sim.Cluster) {
					loseAFile(c, func(files []sim.File) { more = nth+1 < len(files); spoil(c.Members[0].Disk, files[nth]) })
				})
			}
		})
	}
}

func TestTheScrubberFindsDamageBeforeAReadAndGoesOnAfterARestart(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 2, Round: 10 * time.Second}, func(c *sim.Cluster) {
		a := c.Members[0]
		fill(a, 0, 4*stocked)
		settle(c)
		c.Rounds(20)
		c.Must(a.Stop())
		a.Options.ScrubInterval = time.Hour
		a.Start()
		rotAt(a, 90)
		c.Sleep(50 * time.Minute)
		for waited := time.Duration(0); a.Status().Scrub.BytesRead < 1<<20; waited += 250 * time.Millisecond {
			check(c, waited < 15*time.Minute, "no scrub has begun")
			c.Sleep(250 * time.Millisecond)
		}
		c.Must(a.Stop())
		a.Start()
		c.Await("the damage to be found and repaired", 10, func() bool { s := a.Status(); return s.Damage.RepairedParts > 0 && s.Scrub.Passes == 1 })
		s := a.Status()
		check(c, int64(s.Scrub.BytesRead) < s.StoreBytes-512<<10, "it read %d of %d bytes again", s.Scrub.BytesRead, s.StoreBytes)
		wantRepaired(c, 4*stocked)
	})
}

func TestABackupThatSucceedsCanBeRestored(t *testing.T) {
	t.Parallel()
	for _, percent := range []int64{50, 100} { // a block, and the footer
		t.Run(fmt.Sprint(percent), func(t *testing.T) {
			sim.Run(t, sim.Config{Members: 2}, func(c *sim.Cluster) {
				a, b := c.Members[0], c.Members[1]
				stock(c)
				table := storeFiles(a)[0]
				a.Disk.Flip(table.Path, (table.Size-1)*percent/100)
				wantError(c, "a backup of a damaged store", a.Node().Backup(c.T.Context(), io.Discard), replica.ErrDamaged)
				c.Rounds(3)
				b.Restore(a.Backup())
				b.Start()
				wantRepaired(c, stocked)
			})
		})
	}
}

// It needs a state delta. No member has both its edits and the damaged block.
func TestOldDamageAtADepotWithUnsentEditsIsRepairedByItself(t *testing.T) {
	t.Parallel()
	for _, found := range []bool{true, false} {
		t.Run(fmt.Sprint("found while it is cut off: ", found), func(t *testing.T) {
			sim.Run(t, sim.Config{Members: 3, LogLimit: tinyLog}, func(c *sim.Cluster) {
				a, b, _ := abc(c)
				stock(c)
				c.Partition(a)
				for i := 0; i < stocked; i += 20 {
					fill(a, i, 1)
					fill(a, i, 1)
					erase(a, i+1, 1)
					fill(b, i+2, 1)
					erase(b, i+3, 1)
				}
				if rotAt(a, 50); found {
					scrub(c, a)
					check(c, !sound(a), "it did not notice")
				}
				c.Heal()
				c.Await("the members to be level", sim.ConvergeRounds, func() bool { return c.Level() })
				scrub(c, a)
				wantRepaired(c, stocked*9/10)
				check(c, a.Status().Damage.RepairedParts > 0 && len(b.Values(key(stocked/2))) == 1, "the block was not met, or a replaced value is back")
			})
		})
	}
}

// It must install a long state delta first.
func TestARepairEndsAfterALongStateDelta(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3, LogLimit: tinyLog}, func(c *sim.Cluster) {
		a, b, away := abc(c)
		settle(c)
		c.Partition(away) // so that the watermark is of no help
		fill(a, 0, stocked)
		c.Converge(a, b)
		c.Rounds(10)
		c.Partition(a)
		rotAt(a, 50)
		scrub(c, a)
		for i := range stocked / 3 {
			fill(a, stocked+i, 1)
		}
		fill(b, 2*stocked, 2*stocked)
		c.Net.Mend(a, b)
		c.Await("the damage to be repaired", sim.ConvergeRounds, func() bool { return sound(a) })
		c.Heal()
		wantRepaired(c, 3*stocked+stocked/3)
	})
}

func TestARepairEndsHoweverManyFlushesHaveComeSinceTheDamage(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 2, LogLimit: wal.LimitMin}, func(c *sim.Cluster) {
		a, b := c.Members[0], c.Members[1]
		const records = 1000
		fill(a, 0, records)
		settle(c)
		c.Rounds(10)
		c.Partition(a)
		rotAt(a, 50)
		scrub(c, a)
		check(c, !sound(a), "it did not notice")
		for range 150 {
			fill(a, 0, 100)
			c.Sleep(10 * time.Millisecond)
		}
		erase(b, 100, records/2)
		c.Heal()
		c.Await("the damage to be repaired", sim.ConvergeRounds, func() bool { return sound(a) })
		wantRepaired(c, records/2)
	})
}

// They are many times its log's limit, and a restart forgets which of them have left.
func TestADamagedBlockNeitherLosesNorStrandsTheEditsThatReachedNobody(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3, LogLimit: tinyLog, Memory: tinyMemory, Retention: shortRetention}, func(c *sim.Cluster) {
		a, b, _ := abc(c)
		settle(c)
		c.Partition(a)
		fill(a, 0, stocked/2)
		a.PowerCut()
		a.Start()
		fill(a, stocked/2, stocked/2)
		fill(b, stocked, 1000)
		c.Rounds(90) // so that it needs a full resync too
		rotAt(a, 50)
		check(c, len(refusedKeys(c, a)) > 0, "it did not notice")
		c.Heal()
		c.Await("the damage to be repaired", sim.ConvergeRounds, func() bool {
			check(c, sound(b), "a member that was sound has taken the hole")
			return sound(a)
		})
		wantRepaired(c, stocked+1000)
		c.Await("the log to keep to its limit", 3, func() bool { return a.Status().LogBytes <= tinyLog })
	})
}

func TestUnsentEditsStayInTheLogThoughTheDiskFills(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 2, LogLimit: tinyLog, Memory: tinyMemory}, func(c *sim.Cluster) {
		a, b := c.Members[0], c.Members[1]
		settle(c)
		c.Partition(a)
		fill(a, 0, stocked)
		c.Rounds(5)
		a.Disk.SetCapacity(a.Disk.Used())
		c.Rounds(5)
		check(c, a.Status().LogBytes > 4*tinyLog, "the log has only %d bytes", a.Status().LogBytes)
		_, err := tryWrite(c, a, wagon)
		wantError(c, "a write", err, replica.ErrDiskFull)

		rotAt(a, 50)
		check(c, len(refusedKeys(c, a)) > 0, "it did not notice")
		c.Heal()
		staySound(c, c.Members[1:], "its edits to leave", func() bool { return b.Clock().CoversAll(a.Clock()) })
		c.Await("the log to keep to its limit", sim.ConvergeRounds, func() bool { return a.Status().LogBytes <= tinyLog })
		wantRepaired(c, stocked)
	})
}

// The log gives back less than a second copy of the store would take, so no compaction of its one large partition can end.
// Members' IDs shift their compactions, and with them the tables that the damage finds.
func TestAMemberRepairsAndTakesWritesThoughItsDiskHasNoRoomForACompaction(t *testing.T) {
	t.Parallel()
	for after := range causal.MemberID(5) {
		sim.Run(t, sim.Config{Members: 2, IDsAfter: after, LogLimit: tinyLog, Memory: tinyMemory}, func(c *sim.Cluster) {
			a := c.Members[0]
			settle(c)
			c.Partition(a)
			fill(a, 0, stocked)
			c.Rounds(5)
			a.Disk.SetCapacity(a.Disk.Used())
			c.Rounds(5)
			rotAt(a, 50)
			check(c, len(refusedKeys(c, a)) > 0, "it did not notice")
			c.Heal()
			c.Await("the log to keep to its limit", sim.ConvergeRounds, func() bool { return a.Status().LogBytes <= tinyLog })
			wantRepaired(c, stocked)
			c.Rounds(10) // at rest
			_, err := tryWrite(c, a, wagon)
			c.Must(err)
		})
	}
}

func TestANewMemberKnowsOfARemovalWhoseRecordIsInItsSendersHole(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 2}, func(c *sim.Cluster) {
		a, removed := c.Members[0], c.Members[1]
		removed.Wipe()
		_, err := a.Node().RemoveMember(c.T.Context(), removed.Name, true)
		c.Must(err)
		fill(a, 0, stocked)
		c.Rounds(20)
		joiner := c.Recruit()
		c.Must(a.Node().AddMember(c.T.Context(), joiner.Member))
		table := storeFiles(a)[0]
		end := a.Disk.FailReads(func(path string, at int64) bool { return path == table.Path && at == 0 })
		scrub(c, a)
		check(c, !sound(a) && a.Node().Damaged()[0].From < key(0), "the damage is at %q", a.Node().Damaged())
		joiner.Start()
		for began := time.Now(); !joiner.Node().Ready(); c.Sleep(time.Millisecond) {
			check(c, time.Since(began) < 2*sim.ConvergeRounds*c.Config.Round, "it never answers")
		}
		check(c, joiner.Node().Replica().Roster().Removed(removed.ID), "it answers without the removal")
		check(c, has(a, "no_good_copy") && len(joiner.Values(key(stocked-1))) == 1, "its sender names no damage, or it lacks a sound record")
		joiner.PowerCut()
		joiner.Start()
		check(c, joiner.Node().Replica().Roster().Removed(removed.ID), "a power cut has taken the removal")
		end()
		c.Await("the repair", sim.ConvergeRounds, func() bool { return sound(joiner) })
		check(c, sound(joiner) && joiner.Node().Replica().Roster().Removed(removed.ID), "it has a hole, or would let the removed member in")
	})
}

func loseAFile(c *sim.Cluster, spoil func([]sim.File)) {
	a, b, away := abc(c)
	ctx := c.T.Context()
	fill(a, 0, 50)
	c.Must(a.Node().Replica().Membership().Declare(ctx, roster.Fact{Revoked: "stolen"}))
	c.Converge()
	c.Partition(away)
	erase(a, 0, 5)
	request := replica.Request{IdempotencyKey: "once", Ops: []replica.Op{{Key: wagon, Value: []byte("new"), Context: away.Put(wagon, "replaced", causal.Context{})}}}
	first, session, err := a.Node().Write(ctx, replica.Session{}, request)
	c.Must(err)
	c.Converge(a, b)
	c.Must(a.Stop())
	a.Start() // which flushes
	c.Must(a.Stop())
	files := storeFiles(a)
	slices.SortFunc(files, func(f, g sim.File) int { return bytes.Compare([]byte(f.Path), []byte(g.Path)) })
	spoil(files)

	c.Partition(a)
	a.Start()
	check(c, a.Node().Revoked("stolen"), "it has forgotten something")
	c.Net.Mend(a, b)
	scrub(c, a)
	c.Await("the damage to be repaired", sim.ConvergeRounds, func() bool { return sound(a) && a.Node().Ready() })
	again, _, err := a.Node().Write(ctx, session, request)
	check(c, err == nil && again[0].Dot == first[0].Dot, "a retry gave %v: %v", again, err)
	c.Heal()
	settle(c)
	a.Want(wagon, "new")
	check(c, a.Get(key(0)).Context.Empty() && a.Status().Tombstones == 0, "a tombstone is left")
	check(c, a.Status().FullResyncs == 0, "it took a full resync")
}
