package files_test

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
	"depotledger.example/depot/internal/datadir"
	"depotledger.example/depot/internal/files"
	"depotledger.example/depot/internal/files/fileref"
	"depotledger.example/depot/internal/files/shelf"
	"depotledger.example/depot/internal/format"
	"depotledger.example/depot/internal/replica"
	"depotledger.example/depot/internal/sim"
)

func TestAFileSavedWithNoLinkReachesItsKeepersAndWhoeverAsks(t *testing.T) {
	inYard(t, func(y yard) {
		y.Partition(y.c)
		saved := []file{y.save(y.c, "wagon/7/axle.jpg", 2*piece+5), y.save(y.c, "wagon/7/empty", 0), y.save(y.c, "wagon/7/whole", piece)}
		y.c.PowerCut()
		y.c.Start()
		y.Rounds(6 * 60)
		y.check(y.c.Status().UnsentFiles == 3 && y.c.Says("files_unsent"), "c has %d unsent files", y.c.Status().UnsentFiles)
		for _, f := range saved {
			y.read(f, y.c)
		}

		y.Heal()
		for _, f := range saved {
			y.await(f, shelf.Kept, 40, y.a, y.b)
			y.await(f, shelf.Cached, 5, y.c)
			y.is(f, shelf.Nowhere, y.d)
			y.read(f, y.Members...)
		}
		y.check(y.c.Status().UnsentFiles == 0 && !y.c.Says("files_unsent"), "c still has unsent files")
		y.check(y.c.Status().FileBytesSent == 3*piece+5, "the depot's line carried %d bytes", y.c.Status().FileBytesSent)
		y.Partition(y.d)
		y.read(saved[0], y.d) // from its cache
	})
}

func TestAFileCostsOtherMembersOneSmallEdit(t *testing.T) {
	inYard(t, func(y yard) {
		r := y.d.Node().Replica()
		events := r.SubscribeAfter(r.Applied())
		f := y.kept("wagon/817204/axle-left-2.jpg", 3_000_000)
		y.Converge()
		applied, err := events.Next()
		y.Must(err)
		var sizes []int
		for _, e := range applied {
			if bytes.Contains(e.Batch, []byte(f.Key)) {
				sizes = append(sizes, len(e.Batch))
			}
		}
		y.T.Logf("its batches have %d bytes", sizes)
		y.check(len(sizes) == 1 && sizes[0] < 200, "its batches have %d bytes", sizes)
		y.check(len(y.d.Disk.Files("/files/")) == 0, "d has %v", y.d.Disk.Files("/files/"))
	})
}

func TestAPowerCutAtAnyStepOfASaveLeavesTheWholeFileOrNoRecord(t *testing.T) {
	inYard(t, func(y yard) {
		y.Partition(y.c)
		for step, acknowledged := 1, 0; acknowledged < 3; step++ {
			key := fmt.Sprint("wagon/", step)
			y.c.Disk.CutPowerAt(sim.Nth(step/3+1, sim.On("", "")), step%3*50)
			f, err := trySave(y.T.Context(), y.c.Node(), key, piece+9, causal.Context{})
			if !y.c.Up() { // whatever it has answered since, nobody has heard
				err = errors.New("the power has failed")
			} else if err == nil {
				acknowledged++
			}
			y.c.PowerCut()
			y.c.Disk.Mend()
			y.c.Start()
			y.Await("c to serve", 10, y.c.Node().Ready)
			if shown := y.c.Get(fileref.Prefix + key).Exists(); shown {
				y.read(f, y.c)
			} else {
				y.check(err != nil, "step %d: an acknowledged file has no record", step)
			}
			y.check(len(y.c.Disk.Files("/drafts/")) == 0, "step %d: a draft has outlived its run", step)
		}
	})
}

func TestAPowerCutAtAnyStepOfATransferLosesNothing(t *testing.T) {
	for _, victim := range []string{"a", "c"} {
		t.Run(victim, func(t *testing.T) {
			inYard(t, func(y yard) {
				m := y.Member(victim)
				for step, cut := 1, true; cut; step++ {
					f := y.save(y.c, fmt.Sprint("wagon/", step), 1000)
					m.Disk.CutPowerAt(sim.Nth(step/2+1, sim.On("", f.Name().String()[:2])), step%2*50)
					y.Rounds(3)
					cut = !m.Up()
					m.PowerCut()
					m.Disk.Mend()
					m.Start()
					y.await(f, shelf.Kept, 60, y.a, y.b)
					y.Await("c to let go", 60, func() bool { return y.c.Status().UnsentFiles == 0 })
					for _, keeper := range []*sim.Member{y.a, y.b} {
						keeper.PowerCut()
						y.check(len(keeper.Disk.Files("/kept/"+f.Name().String()[:2]+"/"+f.Name().String())) == 1, "%s vouched for a copy that was not durable", keeper)
						keeper.Start()
					}
					y.Converge()
					y.read(f, y.a, y.b)
				}
			})
		})
	}
}

func TestALineThatDropsSendsAtMostAPieceAgain(t *testing.T) {
	inYard(t, func(y yard) {
		const size, drops = 12 * piece, 3
		y.Must(declare(y.a.Node(), 1, y.a))
		y.Converge()
		y.Net.Shape(y.c, y.a, 10*time.Millisecond, piece)
		before := y.Net.Sent(y.c, y.a)
		f := y.save(y.c, "wagon/7/scan.zip", size)
		for drop := range uint64(drops) {
			y.Await("some pieces", 60, func() bool { return y.a.Status().FileBytesReceived >= 2*(drop+1)*piece })
			if y.Sleep(600 * time.Millisecond); drop == 1 { // which also forgets what has been verified
				y.a.PowerCutKeeping(100)
				y.a.Start()
				y.Await("some pieces", 60, func() bool { return y.a.Status().FileBytesReceived > 0 })
				break
			}
			y.Net.Reset(y.c, y.a)
		}
		y.await(f, shelf.Kept, 60, y.a)
		y.read(f, y.a)
		sent := y.Net.Sent(y.c, y.a) - before
		y.check(sent < size*103/100+2*piece, "%d bytes were sent", sent)
	})
}

func TestAFileWhoseOnlyDiskIsLostIsShortUntilItIsSupplied(t *testing.T) {
	inYard(t, func(y yard) {
		y.c.Disk.FailReads(func(path string, offset int64) bool {
			return offset > 0 && bytes.Contains([]byte(path), []byte("/files/"))
		})
		f := y.save(y.c, "wagon/7/axle.jpg", 5000)
		y.Converge()
		y.c.Wipe()
		y.c.Disk.Mend()
		y.c.Start()
		y.Rounds(6 * 60)
		y.unavailable(f, y.d)
		short, _, err := y.a.Node().Files().Held(y.T.Context(), files.HeldQuery{On: shelf.Partial, Limit: 10})
		y.check(err == nil && len(short) == 1 && short[0].Key == f.Key && y.a.Says("files_short"), "a is short of %v: %v", short, err)

		err = y.d.Node().Files().Supply(y.T.Context(), f.Key, f.ID, bytes.NewReader(make([]byte, 5000)))
		y.check(errors.Is(err, shelf.ErrOtherBytes), "other bytes were answered with %v", err)
		y.Must(y.a.Node().Files().Supply(y.T.Context(), f.Key, f.ID, bytes.NewReader(f.data)))
		y.await(f, shelf.Kept, 40, y.a, y.b)
		y.read(f, y.d)
		y.Await("the shortage to end", 20, func() bool { return y.a.Status().FilesShort+y.b.Status().FilesShort == 0 })
	})
}

func TestAKeeperForgetsTheDamagedStubOfAFileThatHasSinceBeenDeleted(t *testing.T) {
	inYard(t, func(y yard) {
		y.c.Disk.FailReads(func(path string, _ int64) bool { return bytes.Contains([]byte(path), []byte("/files/")) })
		f := y.save(y.c, "wagon/7/axle.jpg", 5000)
		y.await(f, shelf.Partial, 20, y.a)
		y.Must(y.a.Stop())
		flip(y.a, f, 530)
		y.delete(y.b, f)
		y.a.Start()
		y.Await("the shortage to end", 60, func() bool { return y.a.Status().FilesShort == 0 })
	})
}

func TestAKeeperWithANewDiskFetchesAllItsFilesFromTheOther(t *testing.T) {
	inYard(t, func(y yard) {
		var saved []file
		for i := range 12 {
			saved = append(saved, y.kept(fmt.Sprint("wagon/", i), i*1000))
		}
		y.b.Wipe()
		y.b.Start()
		for _, f := range saved {
			y.await(f, shelf.Kept, 60, y.b)
		}
		y.Partition(y.b)
		for _, f := range saved {
			y.read(f, y.b)
		}
	})
}

func TestDamageAnywhereInACopyIsNeverServedAndIsRepaired(t *testing.T) {
	const size = 2*piece + 100
	places := map[string]int64{"label": 530, "first piece": 2048, "last piece": 2048 + size - 1, "tree": 2048 + size + 40}
	for place, offset := range places {
		for _, finder := range []string{"a scrub", "a read", "a read elsewhere"} {
			if place == "label" && finder != "a scrub" { // a read goes by the record
				continue
			}
			t.Run(place+" by "+finder, func(t *testing.T) {
				inYard(t, func(y yard) {
					f := y.kept("wagon/7/axle.jpg", size)
					flip(y.a, f, offset)
					switch finder {
					case "a scrub":
						y.scrub(y.a)
					case "a read":
						y.read(f, y.a)
					default:
						y.Partition(y.b)
						y.Rounds(10)
						y.unavailable(f, y.d)
						y.Heal()
					}
					y.check(y.a.Status().Damage.Found == 1, "a has found damage %d times", y.a.Status().Damage.Found)
					y.await(f, shelf.Kept, 60, y.a)
					y.Partition(y.a)
					y.read(f, y.a)
					y.scrub(y.a)
					y.check(y.a.Status().Damage.Found == 1, "the copy is still damaged")
				})
			})
		}
	}
}

func TestTwoCopiesThatAreDamagedInDifferentPiecesMendEachOther(t *testing.T) {
	inYard(t, func(y yard) {
		f := y.kept("wagon/7/axle.jpg", 3*piece)
		flip(y.a, f, 2048+5)
		y.b.Disk.Unreadable(y.b.Disk.Files(f.Name().String())[0].Path, 2048+2*piece+piece/2)
		y.Partition(y.a)
		y.scrub(y.a)
		y.scrub(y.b)
		y.is(f, shelf.Partial, y.a, y.b)
		y.Heal()
		y.await(f, shelf.Kept, 60, y.a, y.b)
		y.check(y.a.Status().FileBytesReceived+y.b.Status().FileBytesReceived == 8*piece, "more than the damaged pieces were fetched")
		y.read(f, y.a, y.b)
	})
}

func TestTheRoutineScrubFindsDamageThatNobodyReads(t *testing.T) {
	t.Parallel()
	runYard(t, sim.Config{Members: 4, ScrubInterval: 37 * time.Second}, func(y yard) {
		f := y.kept("wagon/7/axle.jpg", 5000)
		flip(y.a, f, 3000)
		y.Await("the scrub", 8*37, func() bool { return y.a.Status().Damage.Found == 1 })
		y.await(f, shelf.Kept, 20, y.a)
	})
}

func TestTheOnlyCopySurvivesDamageToItsHeaderAndItsTree(t *testing.T) {
	for place, offset := range map[string]int64{"note": 3, "label": 530, "tree": 2048 + 2*piece + 3} {
		t.Run(place, func(t *testing.T) {
			inYard(t, func(y yard) {
				y.Partition(y.c)
				f := y.save(y.c, "wagon/7/axle.jpg", 2*piece)
				flip(y.c, f, offset)
				y.scrub(y.c)
				y.Heal()
				y.await(f, shelf.Kept, 90, y.a, y.b)
				y.read(f, y.a)
			})
		})
	}
}

func TestAuthorsKeepTheirCopiesWhileAKeeperIsAwayOrFull(t *testing.T) {
	for trouble, begin := range map[string]func(y yard){
		"away": func(y yard) { y.Partition(y.b) },
		"full": func(y yard) { y.b.Disk.SetCapacity(y.b.Disk.Used() + 6<<20) },
	} {
		t.Run(trouble, func(t *testing.T) {
			inYard(t, func(y yard) {
				begin(y)
				f := y.save(y.c, "wagon/7/scan.zip", 5*piece)
				y.Rounds(90)
				y.is(f, shelf.Unsent, y.c)
				y.is(f, shelf.Kept, y.a)
				y.check(shelfOf(y.b, f) != shelf.Kept, "b has the file")
				y.a.Wipe() // so that what a has said no longer holds
				y.a.Start()
				y.Heal()
				y.b.Disk.SetCapacity(sim.Roomy)
				y.await(f, shelf.Cached, 90, y.c)
				y.is(f, shelf.Kept, y.a, y.b)
			})
		})
	}
}

// The keeper's refusal and its hanging up race, so the story is told for several files.
func TestAFileLeavesThoughItsKeeperGaveUpPartWay(t *testing.T) {
	inYard(t, func(y yard) {
		y.Must(declare(y.a.Node(), 1, y.a))
		y.Converge()
		y.Net.Shape(y.c, y.a, 10*time.Millisecond, piece)
		for i := range 4 {
			before := y.a.Status().FileBytesReceived
			f := y.save(y.c, fmt.Sprint("wagon/", i), 6*piece)
			y.Await("a piece", 60, func() bool { return y.a.Status().FileBytesReceived > before })
			y.a.Disk.SetCapacity(y.a.Disk.Used() + piece)
			y.Rounds(10)
			y.is(f, shelf.Unsent, y.c)
			y.a.Disk.SetCapacity(sim.Roomy)
			y.await(f, shelf.Kept, 90, y.a)
			y.await(f, shelf.Cached, 30, y.c)
		}
	})
}

func TestASiteThatIsShortOfRoomDropsItsCacheAndRefusesFilesLongBeforeEdits(t *testing.T) {
	inYard(t, func(y yard) {
		cached := y.kept("wagon/0", piece)
		y.read(cached, y.d)
		y.is(cached, shelf.Cached, y.d)
		y.Partition(y.d)
		const capacity = 32 << 20
		y.d.Disk.SetCapacity(capacity)
		var err error
		for i := 0; err == nil; i++ {
			_, err = trySave(y.T.Context(), y.d.Node(), fmt.Sprint("wagon/7/", i), piece/2, causal.Context{})
		}
		y.check(errors.Is(err, shelf.ErrNoRoom), "the last save ended with %v", err)
		y.is(cached, shelf.Nowhere, y.d)
		for i := range 100 {
			y.d.Put(fmt.Sprint("note/", i), string(cached.data[i*5000:][:5000]), causal.Context{})
		}
		y.check(y.d.Says("files_no_room") && !y.d.Says("disk_full"), "it has the wrong conditions")
		y.Heal()
		y.Await("the files to leave", 90, func() bool { return y.d.Status().UnsentFiles == 0 && !y.d.Says("files_no_room") })
		y.save(y.d, "wagon/8", piece/2)
	})
}

func TestAKeeperThatIsShortOfRoomSpendsNoneOnFilesThatItCannotTake(t *testing.T) {
	inYard(t, func(y yard) {
		y.b.Disk.SetCapacity(y.b.Disk.Used() + 6<<20)
		var saved []file
		for i := range 5 {
			saved = append(saved, y.save(y.c, fmt.Sprint("wagon/", i), 5*piece))
			y.await(saved[i], shelf.Kept, 30, y.a)
		}
		y.c.Wipe() // so that nobody offers them again
		y.Rounds(30)
		y.check(len(y.b.Disk.Files("/partial/")) == 0, "b has %v", y.b.Disk.Files("/partial/"))
		y.b.Disk.SetCapacity(sim.Roomy)
		for _, f := range saved {
			y.await(f, shelf.Kept, 120, y.b)
		}
	})
}

func TestAFileCanBeReadWhileItsNewKeeperIsAway(t *testing.T) {
	inYard(t, func(y yard) {
		f := y.kept("wagon/7/axle.jpg", 5000)
		y.Must(y.d.Stop())
		y.Must(declare(y.a.Node(), 1, y.d))
		y.Rounds(20)
		y.read(f, y.c)
	})
}

func TestNoFileIsSavedUntilEveryMemberCanReadItsRecord(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 2, Level: format.Previous}, func(c *sim.Cluster) {
		a := c.Members[0]
		_, unsaved := trySave(t.Context(), a.Node(), "wagon/7/axle.jpg", 5000, causal.Context{})
		for _, err := range []error{declare(a.Node(), 1, a), unsaved} {
			if !errors.Is(err, format.ErrUpgradeRequired) {
				t.Errorf("the answer is %v", err)
			}
		}
		if found := a.Disk.Files("/files/"); len(found) > 0 {
			t.Errorf("the disk has %v", found)
		}
	})
}

func TestKeepersThatChangeDuringACutLeaveEnoughCopies(t *testing.T) {
	inYard(t, func(y yard) {
		f := y.kept("wagon/7/axle.jpg", 5000)
		y.Partition(y.a, y.c)
		y.Must(declare(y.a.Node(), 2, y.c, y.d))
		y.Sleep(time.Millisecond)
		y.Must(declare(y.b.Node(), 2, y.d, y.a))
		y.Rounds(60)
		y.is(f, shelf.Unsent, y.a, y.b) // each of which has heard from only one keeper
		y.is(f, shelf.Kept, y.c, y.d)
		y.Heal()
		y.await(f, shelf.Cached, 90, y.b, y.c)
		y.await(f, shelf.Kept, 20, y.a, y.d)
	})
}

func TestAMemberLeavesOnlyOnceOthersKeepItsFiles(t *testing.T) {
	inYard(t, func(y yard) {
		f := y.kept("wagon/7/axle.jpg", 5000)
		removed := func() bool {
			removed, err := y.a.Node().RemoveMember(y.T.Context(), y.b.Name, false)
			y.Must(err)
			return removed
		}
		for range 60 {
			y.check(!removed(), "a keeper has left with one of the two copies")
			y.Rounds(1)
		}
		y.check(y.b.Says("files_unsent"), "it does not say what it waits for")
		y.Must(declare(y.a.Node(), 2, y.a, y.d))
		y.Await("the removal", 60, removed)
		y.is(f, shelf.Kept, y.a, y.d)
	})
}

func TestADeletedFileGoesOnlyOnceEveryMemberKnowsAndItsTimeHasRun(t *testing.T) {
	inYard(t, func(y yard) {
		f := y.kept("wagon/7/axle.jpg", 5000)
		y.read(f, y.c)
		y.Converge()
		y.Must(y.d.Stop())
		y.delete(y.c, f)
		y.await(f, shelf.Deleted, 5, y.a, y.b)
		y.a.SetWallClock(1000 * time.Hour)
		y.Rounds(3 * keepDeleted)
		y.is(f, shelf.Deleted, y.a, y.b)
		y.is(f, shelf.Nowhere, y.c)

		y.d.Start()
		y.Converge()
		y.Rounds(keepDeleted / 2)
		y.restart(y.b)
		y.Rounds(keepDeleted / 2)
		y.is(f, shelf.Deleted, y.a, y.b)
		content, err := y.a.Node().Files().ReadHeld(y.T.Context(), f.Key, f.ID)
		y.Must(err)
		got, err := io.ReadAll(content)
		content.Close()
		y.check(err == nil && bytes.Equal(got, f.data), "the deleted file cannot be read: %v", err)
		y.await(f, shelf.Nowhere, keepDeleted*2/3, y.a, y.b) // so the restart has not begun the wait again
	})
}

func TestAnExpiredMemberHoldsUpNoCollectionAndBringsNoFileBack(t *testing.T) {
	t.Parallel()
	runYard(t, sim.Config{Members: 4, Retention: 30 * time.Second}, func(y yard) {
		f := y.kept("wagon/7/axle.jpg", 5000)
		y.Converge()
		y.Partition(y.b)
		y.delete(y.c, f)
		y.await(f, shelf.Nowhere, 4*keepDeleted, y.a)
		later := y.save(y.c, "wagon/8/axle.jpg", 5000)
		y.Heal()
		y.await(later, shelf.Kept, 90, y.b)
		y.await(f, shelf.Nowhere, 4*keepDeleted, y.b)
	})
}

func TestAKeeperFindsWhatAStateDeltaHasChanged(t *testing.T) {
	t.Parallel()
	runYard(t, sim.Config{Members: 4, LogLimit: 16 << 10}, func(y yard) {
		old := y.kept("wagon/7/old.jpg", 5000)
		y.Partition(y.b)
		y.delete(y.c, old)
		fresh := y.save(y.c, "wagon/7/new.jpg", 5000)
		y.await(fresh, shelf.Kept, 30, y.a)
		y.c.Wipe()
		for i := range 100 {
			y.a.Put(fmt.Sprint("note/", i), string(fresh.data[i:]), causal.Context{})
		}
		y.Rounds(5)
		y.Heal()
		y.await(fresh, shelf.Kept, 60, y.b)
		y.await(old, shelf.Deleted, 20, y.b)
		y.check(y.b.Status().Repair.StateDeltas > 0, "b caught up from the log")
	})
}

// restoreAll does as the runbook says at every member: it sets the data folder aside, and restores a backup.
func (y yard) restoreAll(backup []byte) {
	for _, m := range y.Members {
		y.Must(m.Stop())
	}
	for _, m := range y.Members {
		disk := m.Disk.FS()
		y.Must(disk.Rename(sim.DataDir, sim.DataDir+".old"))
		y.Must(datadir.Restore(disk, sim.DataDir, m.Options.Identity, bytes.NewReader(backup), nil))
		m.Options.AcceptStaleData = m == y.a
		m.Start()
	}
	y.a.Options.AcceptStaleData = false
	y.Converge()
}

func TestARestoreOfEveryMemberFindsItsFilesWholeAndKeepsLaterOnesAsOrphans(t *testing.T) {
	inYard(t, func(y yard) {
		f := y.kept("wagon/7/before.jpg", 5000)
		y.Converge()
		backup := y.a.Backup()
		y.delete(y.c, f)
		later := y.kept("wagon/7/after.jpg", 5000)
		y.Rounds(keepDeleted * 3 / 4)
		y.restoreAll(backup)

		y.await(f, shelf.Kept, 30, y.a, y.b)
		y.Rounds(3 * keepDeleted)
		y.read(f, y.Members...)
		held, _, err := y.b.Node().Files().Held(y.T.Context(), files.HeldQuery{On: shelf.Deleted, Limit: 10})
		y.check(err == nil && len(held) == 1 && held[0].ID == later.ID && held[0].Orphan, "b lists %v: %v", held, err)

		y.check(errors.Is(y.b.Node().Files().Discard(y.T.Context(), f.Key, f.ID), files.ErrLive), "a live file was discarded")
		y.Must(y.b.Node().Files().Discard(y.T.Context(), later.Key, later.ID))
		y.is(later, shelf.Nowhere, y.b)

		y.delete(y.c, f) // whose first wait counts for nothing
		y.Rounds(keepDeleted)
		y.is(f, shelf.Deleted, y.a, y.b)
	})
}

func TestARestoreBeginsTheWaitOfADeletedFileAgain(t *testing.T) {
	inYard(t, func(y yard) {
		f := y.kept("wagon/7/axle.jpg", 5000)
		y.delete(y.c, f)
		y.Rounds(keepDeleted)
		y.restoreAll(y.a.Backup())
		y.Rounds(keepDeleted * 3 / 4)
		y.is(f, shelf.Deleted, y.a, y.b)
		y.await(f, shelf.Nowhere, 2*keepDeleted, y.a, y.b)
	})
}

func TestABackupHasTheFilesThatHaveYetToLeaveAndNoOthers(t *testing.T) {
	inYard(t, func(y yard) {
		sent := y.kept("wagon/7/sent.jpg", 5000)
		y.Partition(y.c)
		unsent := y.save(y.c, "wagon/7/unsent.jpg", piece+5000)
		backup := y.c.Backup()
		y.check(!bytes.Contains(backup, sent.data), "the backup has a file that its keepers have")
		spoiled := bytes.Clone(backup)
		spoiled[bytes.Index(backup, unsent.data)+7] ^= 1
		y.c.Wipe()
		err := datadir.Restore(y.c.Disk.FS(), sim.DataDir, y.c.Options.Identity, bytes.NewReader(spoiled), nil)
		y.check(errors.Is(err, shelf.ErrOtherBytes), "a damaged backup was answered with %v", err)
		y.c.Restore(backup)
		y.c.Start()
		y.Heal()
		y.await(unsent, shelf.Kept, 90, y.a, y.b)
		y.read(unsent, y.d)
	})
}

func TestASalvageBringsTheBytesOfItsFiles(t *testing.T) {
	inYard(t, func(y yard) {
		y.Partition(y.c)
		f := y.save(y.c, "wagon/7/axle.jpg", piece+5000)
		folder := y.c.SetAside()
		y.Heal()
		y.d.Salvage(folder)
		y.await(f, shelf.Kept, 60, y.a, y.b)
		y.Converge()
		y.read(f, y.c)
		y.delete(y.c, f) // under its new dot
		y.await(f, shelf.Nowhere, 3*keepDeleted, y.Members...)
	})
}

func TestPinnedFilesComeAheadOfNeedAndTheCacheKeepsToItsBound(t *testing.T) {
	inYard(t, func(y yard) {
		before := y.kept("wagon/12/before.jpg", 5000)
		y.d.Options.PinFiles, y.d.Options.FileCache = []string{"wagon/12/"}, piece
		y.restart(y.d)
		after := y.kept("wagon/12/after.jpg", 5000)
		y.await(before, shelf.Pinned, 30, y.d)
		y.await(after, shelf.Pinned, 30, y.d)
		var read []file
		for i := range 4 {
			read = append(read, y.kept(fmt.Sprint("wagon/7/", i), piece*3/10))
			y.read(read[i], y.d)
			y.Rounds(1)
			y.read(read[0], y.d)
		}
		large := y.kept("wagon/7/large", piece)
		y.read(large, y.d)
		y.is(large, shelf.Nowhere, y.d)
		y.is(read[1], shelf.Nowhere, y.d) // the least recently used
		y.Partition(y.d)
		for _, f := range []file{before, after, read[0], read[3]} {
			y.read(f, y.d)
		}
		y.Heal()
		y.delete(y.c, after)
		y.await(after, shelf.Nowhere, 30, y.d)
	})
}

func TestFilesPassBetweenMembersThatCannotCallEachOther(t *testing.T) {
	inYard(t, func(y yard) {
		y.Net.Cut(y.c, y.a)
		y.Net.Cut(y.c, y.b)
		y.Rounds(15)
		f := y.save(y.c, "wagon/7/axle.jpg", piece+1)
		y.await(f, shelf.Kept, 90, y.a, y.b)
	})
}

// A relayed call's round trip is longer than the direct one that was measured, and must not be taken for a queue.
func TestAFileDoesNotCrawlOnceItsCallIsRelayed(t *testing.T) {
	inYard(t, func(y yard) {
		y.Must(declare(y.a.Node(), 1, y.a))
		y.Converge()
		for _, pair := range [][2]*sim.Member{{y.c, y.a}, {y.c, y.b}, {y.c, y.d}, {y.a, y.b}, {y.a, y.d}} {
			y.Net.Shape(pair[0], pair[1], 20*time.Millisecond, piece)
		}
		y.await(y.save(y.c, "wagon/7/axle.jpg", piece), shelf.Kept, 20, y.a)
		y.Net.Cut(y.c, y.a)
		y.Rounds(15)
		y.await(y.save(y.c, "wagon/8/axle.jpg", 2*piece), shelf.Kept, 90, y.a)
	})
}

func TestCopiesCountTheDisksThatHoldTheBytes(t *testing.T) {
	inYard(t, func(y yard) {
		copies := func(m *sim.Member, wanted int) int {
			f := y.save(m, fmt.Sprint("wagon/", time.Now().UnixNano()), 5000)
			ctx, cancel := context.WithTimeout(y.T.Context(), 5*time.Second)
			defer cancel()
			got := m.Node().Files().AwaitCopies(ctx, f.Key, f.dot, wanted)
			holders := slices.DeleteFunc(y.Up(), func(m *sim.Member) bool { return !m.Node().Files().Here(f.Key, f.ID) })
			y.check(got <= len(holders), "%d copies are claimed, and %v hold one", got, holders)
			return got
		}
		y.check(copies(y.c, 2) >= 2 && copies(y.c, 4) == 3 && copies(y.a, 3) == 2, "too few copies are counted")
		y.Partition(y.b)
		y.Rounds(10)
		y.check(copies(y.c, 3) == 2 && copies(y.b, 2) == 1, "the count is wrong during a cut")
	})
}

// Its lines are queues with no loss. depot-lab files line has real packets.
func TestFilesFillALineAndAddLittleToAnEditsTime(t *testing.T) {
	for _, delay := range []time.Duration{25 * time.Millisecond, time.Millisecond} {
		t.Run(delay.String(), func(t *testing.T) {
			inYard(t, func(y yard) {
				const count, rate = 8, 2e6 / 8
				others := []*sim.Member{y.a, y.b, y.d}
				for _, m := range others {
					y.Net.Shape(y.c, m, delay, 0)
				}
				y.Net.ShareUplink(y.c, others, rate)
				edits := 0
				slowest := func(while func() bool) time.Duration {
					var took []time.Duration
					for ; len(took) < 50 || while(); y.Sleep(97 * time.Millisecond) {
						edits++
						began := time.Now()
						dot := y.c.Write(replica.Op{Key: fmt.Sprint("stop/", edits), Value: []byte("now")})[0].Dot
						for !y.a.Node().Delivered().Covers(dot) {
							y.Sleep(time.Millisecond)
						}
						took = append(took, time.Since(began))
					}
					slices.Sort(took)
					return took[len(took)*99/100]
				}
				idle := slowest(func() bool { return false })
				began := time.Now()
				for i := range count {
					y.save(y.c, fmt.Sprint("wagon/", i), piece)
				}
				busy := slowest(func() bool { return y.c.Status().FileBytesSent < uint64(count*piece) })
				share := float64(count*piece) / float64(rate) / time.Since(began).Seconds()
				y.T.Logf("p99 %v on the idle line and %v beside files, which had %.0f%% of it", idle, busy, 100*share)
				y.check(busy-idle <= 25*time.Millisecond && share > 0.85, "files cost edits too much, or are too slow")
			})
		})
	}
}
