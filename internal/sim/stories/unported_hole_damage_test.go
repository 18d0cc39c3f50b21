//go:build unported

package stories

import (
	"fmt"
	"io"
	"slices"
	"testing"
	"time"

	"depotledger.example/depot/internal/replica"
	"depotledger.example/depot/internal/sim"
	"depotledger.example/depot/internal/storage/disk"
	"depotledger.example/depot/internal/storage/wal"
)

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

func TestAHoleFromASenderIsFetchedElsewhere(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3}, func(c *sim.Cluster) {
		sender, good, asker := abc(c)
		stock(c)
		c.Partition(good)
		rotAt(sender, 30)
		asker.Wipe()
		asker.Start()
		rounds := c.Await("the resync", sim.ConvergeRounds, func() bool { return asker.Status().FullResyncs == 1 })
		check(c, rounds > 5, "the sender named its hole after %.1f rounds, before it had tried to repair it", rounds)
		check(c, !sound(asker), "the asker takes the hole for no records")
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

// Its edits can leave only by a state delta, and it needs one itself. No member has both those and the damaged block.
func TestOldDamageAtADepotWhoseEditsHaveLeftItsLogIsRepairedByItself(t *testing.T) {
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

// It must install a long state delta first, beside which its few unsent edits seem hardly newer than the damaged table.
func TestARepairIsBackdatedPastALongStateDelta(t *testing.T) {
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

func TestARepairIsBackdatedPastMoreFlushesThanAStoreKeepsApart(t *testing.T) {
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
		rotAt(a, 0)
		scrub(c, a)
		check(c, !sound(a) && a.Node().Damaged()[0].From < key(0), "the damage is at %q", a.Node().Damaged())
		joiner.Start()
		c.Await("it to answer", sim.ConvergeRounds, joiner.Node().Ready)
		check(c, !sound(joiner) && joiner.Node().Replica().Roster().Removed(removed.ID), "it has no hole, or would let the removed member in")
	})
}
