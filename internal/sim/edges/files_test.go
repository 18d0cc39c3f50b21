package edges_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"depotledger.example/depot/client"
	"depotledger.example/depot/internal/edge/wire"
	"depotledger.example/depot/internal/files/shelf"
	"depotledger.example/depot/internal/format"
	"depotledger.example/depot/internal/sim"
	"depotledger.example/depot/internal/sim/edges"
)

func TestAFileSavedAtAnEdgeWithNoLinkReachesItsKeepersOnce(t *testing.T) {
	fileStory(t, func(y yard) {
		q := y.atQuarry()
		events := q.watch("")
		y.quarry.Reach()
		y.quarry.Restart()
		saved := []photo{q.save("wagon/7/axle.jpg", piece+5), q.save("wagon/7/empty", 0), q.save("wagon/7/note", 900)}
		y.quarry.Restart()
		y.Rounds(6 * 60)
		y.check(y.quarry.Says("files_unsent") && y.quarry.Status().Files.Unsent.Count == 3, "it says %+v", y.quarry.Status().Files)
		q.read(saved...)

		y.quarry.Reach(y.a)
		y.awaitSent(30, saved...)
		y.check(y.quarry.Status().Files.Sent == piece+905, "its line carried %d bytes of files", y.quarry.Status().Files.Sent)
		y.check(len(y.a.Disk.Files("/files/")) == 0, "the parent has stored %v", y.a.Disk.Files("/files/"))
		y.settle()
		y.at(y.a).read(saved...)
		f := y.at(y.a).stat(saved[0].key).Siblings[0]
		y.check(f.Member == "quarry" && f.Author == "crew" && f.ID == q.stat(saved[0].key).Siblings[0].ID, "a member lists %+v", f)
		y.check(!slices.ContainsFunc(events(), func(e string) bool { return strings.Contains(e, "wagon/7/") }), "a watch of values saw files")
		y.check(len(q.contents("")) == 0, "a scan of values or documents has %q", q.contents(""))
	})
}

func TestAnEdgeFetchesFilesAndRangesOnDemandAndPinnedOnesAhead(t *testing.T) {
	fileStory(t, func(y yard) {
		q, before := y.atQuarry(), y.savedAtAMember("wagon/12/before.jpg", 5000)
		scan, unread := y.savedAtAMember("wagon/7/scan.zip", 2*piece+700), y.savedAtAMember("wagon/8/unread", 5000)
		y.check(len(y.quarry.Disk.Files("/files/")) == 0 && !q.stat(scan.key).Siblings[0].Here, "bytes have come unasked")
		y.Must(scan.tryRead(q.ctx, q.Client, 2*piece+100))
		y.check(y.quarry.Status().Files.Received == 700, "a range took %d bytes", y.quarry.Status().Files.Received)
		y.b.PowerCut()
		q.read(scan)

		y.quarry.Options.PinFiles = []string{"wagon/12/", "yard/"}
		y.b.Start()
		y.quarry.Restart()
		y.awaitShelf(before, 20, shelf.Pinned)
		after := y.savedAtAMember("wagon/12/after.jpg", 5000)
		y.awaitShelf(after, 20, shelf.Pinned)
		y.quarry.Reach()
		y.Rounds(20)
		q.read(before, after, scan)
		err := unread.tryRead(q.ctx, q.Client, 0)
		y.check(errors.Is(err, client.ErrFileUnavailable), "with no link, a read ended with %v", err)

		y.quarry.Reach(y.a)
		y.at(y.c).deleteFile(after.key)
		y.at(y.c).deleteFile(scan.key)
		y.awaitShelf(after, 30)
		y.awaitShelf(scan, 30)
	})
}

func TestAnEdgeRefusesFilesThatItCouldNotSend(t *testing.T) {
	fileStory(t, func(y yard) {
		q := y.atQuarry()
		for key, want := range map[string]error{"yard/plan": client.ErrNotHeld, "stock/bin": client.ErrNoKeepers} {
			for _, size := range []int{10, piece + 10} {
				err := photo{key, size}.trySave(q.ctx, q.Client)
				y.check(errors.Is(err, want), "a save of %s ended with %v", key, err)
			}
		}
		y.check(len(y.quarry.Disk.Files("/files/")) == 0, "it has kept %v", y.quarry.Disk.Files("/files/"))
	})
}

func TestAnEdgeSavesFilesOnlyOnceItsClusterHasBeenUpgraded(t *testing.T) {
	t.Parallel()
	edges.Run(t, sim.Config{Members: 3, Level: format.Previous}, func(w *edges.World) {
		y := yard{World: w, a: w.Members[0], b: w.Members[1], c: w.Members[2]}
		w.Converge()
		y.quarry = w.AddEdge("quarry", held, y.a)
		q, p := y.atQuarry(), photo{"wagon/7/axle.jpg", 5000}
		err := p.trySave(q.ctx, q.Client)
		y.check(errors.Is(err, client.ErrUpgradeRequired), "a save ended with %v", err)
		y.Must(y.a.Node().Upgrade([]string{"b", "c"})) // which report no release in a simulation
		y.Rounds(10)
		y.declareKeepers(y.b, y.c)
		y.awaitSent(20, q.save(p.key, p.size))
	})
}

func TestAPowerCutAtAnyStepOfAnEdgesSaveLeavesTheWholeFileOrNoRecord(t *testing.T) {
	fileStory(t, func(y yard) {
		y.quarry.Reach()
		var shown []photo
		for step, acknowledged := 0, 0; acknowledged < 3; step++ {
			p := photo{fmt.Sprint("wagon/", step), 900}
			y.quarry.Disk.CutPowerAt(sim.Nth(step/2+1, sim.On("", "")), step%2*100)
			ctx, cancel := context.WithTimeout(y.T.Context(), 2*time.Second)
			err := p.trySave(ctx, y.quarry.Client())
			cancel()
			y.quarry.Disk.Mend()
			y.quarry.Restart()
			if q := y.atQuarry(); len(q.stat(p.key).Siblings) > 0 {
				q.read(p)
				shown = append(shown, p)
			} else {
				y.check(err != nil, "step %d: an acknowledged file has no record", step)
			}
			if err == nil {
				acknowledged++
			}
		}
		y.quarry.Reach(y.a)
		y.awaitSent(60, shown...)
		y.Await("the bytes with no record to go", 3*keepDeleted, func() bool { return len(y.quarry.Disk.Files("/deleted/")) == 0 })
	})
}

func TestARepeatedSaveAtAnEdgeKeepsOneCopy(t *testing.T) {
	fileStory(t, func(y yard) {
		q, p := y.atQuarry(), photo{"wagon/7/axle.jpg", 5000}
		y.quarry.Reach()
		for range 2 {
			y.Must(p.trySave(q.ctx, q.Client, client.IdempotencyKey("once")))
		}
		y.quarryHas(p, shelf.Unsent)
		y.quarry.Reach(y.a)
		y.awaitSent(30, p)
		y.settle()
		y.Must(p.trySave(q.ctx, q.Client, client.IdempotencyKey("once")))
		y.quarryHas(p, shelf.Cached)
	})
}

func TestAnEdgesTransferGoesOnAfterACutAKillAndAChangeOfParent(t *testing.T) {
	fileStory(t, func(y yard) {
		const size = 7 * piece
		y.declareKeepers(y.c)
		y.quarry.Line.SetUplink(piece)
		p := y.atQuarry().save("wagon/7/scan.zip", size)
		for i, strike := range []func(){
			func() { y.quarry.Reach(); y.Rounds(30); y.quarry.Reach(y.a) },
			func() { y.quarry.PowerCut(100); y.quarry.Start() },
			func() { y.a.PowerCut(); y.quarry.MoveTo(y.b) },
		} {
			y.Await("another piece", 90, func() bool { return y.c.Status().FileBytesReceived > uint64(i*piece) })
			y.Sleep(300 * time.Millisecond)
			y.quarryHas(p, shelf.Unsent)
			strike()
		}
		y.awaitSent(90)
		y.at(y.c).read(p)
		sent := y.quarry.Line.Sent.Load()
		y.check(y.c.Status().FileBytesReceived == size && sent < size+3*piece, "%d bytes were sent", sent)
	})
}

func TestAnEdgeKeepsItsCopyUntilEveryKeeperHasOne(t *testing.T) {
	fileStory(t, func(y yard) {
		y.quarry.Options.FileCache = 0
		y.quarry.Restart()
		y.c.PowerCut()
		p := y.atQuarry().save("wagon/7/axle.jpg", 5000)
		y.Rounds(3 * keepDeleted)
		y.quarryHas(p, shelf.Unsent)
		y.check(slices.Equal(shelvesOf(y.b.Disk, p.key), []shelf.Shelf{shelf.Kept}), "b does not keep it")
		y.b.Wipe() // so that what it has said no longer holds
		y.b.Start()
		y.c.Start()
		y.awaitSent(90, p)
		y.quarryHas(p)

		y.declareKeepers(y.a) // which the edge must hear of
		next := y.atQuarry().save("wagon/8/axle.jpg", 5000)
		y.awaitSent(20)
		y.check(slices.Equal(shelvesOf(y.a.Disk, next.key), []shelf.Shelf{shelf.Kept}), "the new keeper lacks the file")
		y.atQuarry().read(p, next)
	})
}

func TestAnEdgesFileOutlastsTheLossOfTheHomeThatMadeItsRecord(t *testing.T) {
	fileStory(t, func(y yard) {
		y.quarry.Reach(y.a)
		y.Partition(y.a)
		p := y.atQuarry().save("wagon/7/axle.jpg", 5000)
		y.Rounds(3 * keepDeleted)
		y.check(len(y.at(y.a).stat(p.key).Siblings) == 1, "the home has not made the record")
		y.a.Wipe()
		y.a.Start()
		y.Heal()
		y.awaitSent(150, p)
		y.settle()
		y.at(y.a).read(p)
	})
}

func TestAnEdgeCollectsAnUnsentFileOnlyOnceEveryMemberKnowsOfItsDelete(t *testing.T) {
	fileStory(t, func(y yard) {
		q := y.atQuarry()
		y.quarry.Line.Refuse(wire.FilesPath)
		own, other := q.save("wagon/7/own.jpg", 5000), q.save("wagon/7/other.jpg", 5000)
		y.settle()
		y.c.PowerCut()
		y.at(y.a).deleteFile(other.key)
		y.Rounds(3 * keepDeleted)
		y.quarryHas(other, shelf.Deleted)
		y.c.Start()
		y.awaitShelf(other, 3*keepDeleted)

		y.quarry.Line.Refuse(wire.PushPath)
		y.quarry.Line.SetMissing("a", wire.FilesPath)
		q.deleteFile(own.key)
		y.Rounds(3 * keepDeleted)
		y.quarryHas(own, shelf.Deleted)
		y.quarry.Line.Refuse("")
		y.Rounds(keepDeleted)
		y.quarryHas(own, shelf.Deleted)
		y.awaitShelf(own, 2*keepDeleted)
	})
}

func TestAnEdgeThatIsShortOfRoomRefusesFilesLongBeforeEdits(t *testing.T) {
	fileStory(t, func(y yard) {
		q := y.atQuarry()
		y.quarry.Reach()
		y.quarry.Disk.SetCapacity(y.quarry.Disk.Used() + 12<<20)
		var saved []photo
		var err error
		for err == nil {
			p := photo{fmt.Sprint("wagon/", len(saved)), piece / 2}
			if err = p.trySave(q.ctx, q.Client); err == nil {
				saved = append(saved, p)
			}
		}
		y.check(errors.Is(err, client.ErrDiskFull) && len(saved) > 2, "save %d ended with %v", len(saved), err)
		for i := range 30 {
			q.put(numbered(i), strings.Repeat("x", 2000), "")
		}
		y.check(!y.quarry.Says("disk_full"), "files have left no room for edits")
		y.quarry.Disk.SetCapacity(y.quarry.Disk.Used())
		y.Rounds(5)
		q.read(saved[0])
		y.quarry.Disk.SetCapacity(y.quarry.Disk.Used() + 2<<20)
		y.quarry.Reach(y.a)
		y.awaitSent(120, saved...)
		q.save("wagon/more", piece/2)
	})
}

func TestAnEdgeThatLosesAPrefixDropsItsFilesButNoLastCopy(t *testing.T) {
	fileStory(t, func(y yard) {
		q, cached := y.atQuarry(), y.savedAtAMember("wagon/8/read.jpg", 5000)
		q.read(cached)
		y.awaitShelf(cached, 2, shelf.Cached)
		y.quarry.Line.Refuse(wire.FilesPath)
		unsent := q.save("wagon/7/axle.jpg", 5000)
		y.quarry.SetPrefixes("stock/")
		y.settle()
		y.quarry.Line.Refuse("")
		y.awaitShelf(cached, 10)
		y.Rounds(6 * 60)
		y.quarryHas(unsent, shelf.Unsent)
		y.check(strings.Contains(y.quarry.Status().Files.Unsent.Why, "prefix"), "it says %+v", y.quarry.Status().Files)
		y.check(!y.onDisk(cached.key), "the record of a file is still on its disk")
		y.quarry.SetPrefixes(held...)
		y.awaitSent(60, unsent)
	})
}

func TestAnEdgeSaysThatAProxyKeepsItsFilesBack(t *testing.T) {
	fileStory(t, func(y yard) {
		y.quarry.Line.SetMissing("a", wire.FilesPath)
		y.atQuarry().save("wagon/7/axle.jpg", 5000)
		y.Rounds(30)
		y.check(strings.Contains(y.quarry.Status().Files.Unsent.Why, "proxy"), "it says %+v", y.quarry.Status().Files)
	})
}

func TestConcurrentSavesAtAnEdgeAndAMemberAreSiblingsAtBoth(t *testing.T) {
	fileStory(t, func(y yard) {
		const key = "wagon/7/axle.jpg"
		y.quarry.Reach()
		q, sizes := y.atQuarry(), map[string]int{"quarry": 700, "c": 900}
		q.save(key, sizes["quarry"])
		y.at(y.c).save(key, sizes["c"])
		y.quarry.Reach(y.a)
		y.awaitSent(60)
		y.settle()
		for _, site := range []crew{q, y.at(y.a)} {
			siblings := site.stat(key).Siblings
			y.check(len(siblings) == 2, "it has %+v", siblings)
			for _, f := range siblings {
				r, err := site.OpenFile(site.ctx, key, client.FilePart{ID: f.ID})
				y.Must(err)
				var got bytes.Buffer
				_, err = got.ReadFrom(r)
				r.Close()
				y.check(err == nil && bytes.Equal(got.Bytes(), photo{key, sizes[f.Member]}.bytes()), "the file of %s: %v", f.Member, err)
			}
		}
		siblings := q.stat(key).Siblings
		_, err := q.DeleteFile(q.ctx, key, siblings[0].Context)
		y.Must(err)
		y.settle()
		left := y.at(y.b).stat(key).Siblings
		y.check(len(left) == 1 && left[0].ID == siblings[1].ID, "the delete of one sibling has left %+v", left)
	})
}

func TestAnEdgesFilesFillItsLineAndAddLittleToAnEditsTime(t *testing.T) {
	fileStory(t, func(y yard) {
		const count, rate = 4, 2e6 / 8
		q, edits := y.atQuarry(), 0
		y.quarry.Line.SetUplink(rate)
		slowest := func(while func() bool) time.Duration {
			var took []time.Duration
			for ; len(took) < 20 || while(); y.Sleep(97 * time.Millisecond) {
				edits++
				q.put(numbered(edits), "stop", "")
				began := time.Now()
				for !y.a.Get(numbered(edits)).Exists() {
					y.Sleep(2 * time.Millisecond)
				}
				took = append(took, time.Since(began))
			}
			slices.Sort(took)
			return took[len(took)*99/100]
		}
		idle, began := slowest(func() bool { return false }), time.Now()
		for i := range count {
			q.save(fmt.Sprint("wagon/photo", i), piece)
		}
		busy := slowest(func() bool { return y.quarry.Status().Files.Sent < count*piece })
		share := count * piece / rate / time.Since(began).Seconds()
		y.T.Logf("p99 %v on the idle line and %v beside files, which had %.0f%% of it", idle, busy, 100*share)
		y.check(busy-idle <= 25*time.Millisecond && share > 0.85, "files cost edits too much, or are too slow")
	})
}
