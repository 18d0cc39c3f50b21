package edges_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"strings"
	"testing"
	"time"

	"depotledger.example/depot/client"
	"depotledger.example/depot/internal/edge"
	"depotledger.example/depot/internal/edge/wire"
	"depotledger.example/depot/internal/sim"
	"depotledger.example/depot/internal/storage/disk"
)

func TestAnOfflineChainSurvivesPowerCutsAndLostAnswers(t *testing.T) {
	story(t, func(y yard) {
		q := y.atQuarry()
		y.quarry.Reach()
		var seen client.Context
		for i := range 12 {
			seen = q.put(wagon, fmt.Sprint(i), seen)
			q.add(1)
			y.quarry.Restart()
		}
		y.quarry.Line.BreakNext(wire.PushPath, 0)
		y.quarry.Reach(y.b) // which forwards to their home
		y.settle()
		y.at(y.c).want(wagon, "11")
		y.at(y.c).wantCount(12)
		q.wantSameAs(y.at(y.c), held...)
	})
}

func TestAWriteToABusyKeyCostsNoMoreAsTheOutboxGrows(t *testing.T) {
	story(t, func(y yard) {
		y.quarry.Options.LogLimit = 64 << 20
		y.quarry.Reach()
		y.quarry.Restart()
		q := y.atQuarry()
		var seen client.Context
		logged := func(writes int) int64 {
			before := y.quarry.Status().LogBytes
			for i := range writes {
				seen = q.patch(wagon, fmt.Sprintf(`{"n":{"$inc":1},"at":"%04d"}`, i), seen)
				q.add(1)
			}
			return (y.quarry.Status().LogBytes - before) / int64(writes)
		}
		if early, _, late := logged(200), logged(1000), logged(200); late > early*5/4 || len(seen) > 200 {
			y.T.Errorf("a write logged %d bytes, and later %d, with a context of %d", early, late, len(seen))
		}
		y.quarry.Reach(y.a)
		y.settle()
		y.at(y.b).wantDoc(wagon, `{"at":"0199","n":1400}`)
	})
}

func TestACutOffHomeDelaysOnlyTheKeysThatArePendingThere(t *testing.T) {
	story(t, func(y yard) {
		q, c := y.atQuarry(), y.at(y.c)
		y.a.PowerCut()
		q.put(wagon, "first", "")
		y.quarry.MoveTo(y.b)
		q.replace(wagon, "second")
		q.put("wagon/8", "free", "")
		y.Rounds(50)
		c.want("wagon/8", "free")
		c.want(wagon)
		if s := y.quarry.Status().Edge; s.Pending != 2 || !y.quarry.Says("writes_waiting") || s.Waiting[0].Home != "a" {
			y.T.Fatalf("the status is %+v", s)
		}
		y.a.Start()
		y.settle()
		c.want(wagon, "second")
	})
}

func TestAVisitToACutOffMemberDoesNotHoldUpEarlierWrites(t *testing.T) {
	story(t, func(y yard) {
		y.quarry.Reach()
		y.atQuarry().put(wagon, "early", "")
		y.Partition(y.b)
		y.at(y.b).put("wagon/8", "only at b", "")
		y.quarry.MoveTo(y.b)
		y.quarry.Reach(y.a, y.b)
		y.Await("the write to reach its home", 100, func() bool { return len(y.c.Values(wagon)) == 1 })
	})
}

func TestAnEdgeDoesNotMoveToAMemberThatIsBehindIt(t *testing.T) {
	story(t, func(y yard) {
		q := y.atQuarry()
		y.Partition(y.a)
		y.at(y.a).put(wagon, "seen", "")
		y.Rounds(3)
		y.quarry.Reach(y.b)
		for range 12 {
			y.Rounds(10)
			q.want(wagon, "seen")
		}
		y.Heal()
		y.quarry.MoveTo(y.b)
		q.want(wagon, "seen")
	})
}

func TestAWriteThatItsHomeLosesIsMadeAgainOnce(t *testing.T) {
	story(t, func(y yard) {
		q := y.atQuarry()
		q.put(wagon, "old", "")
		y.settle()
		y.Partition(y.a)
		y.at(y.a).put("wagon/8", "dies with the disk", "")
		q.add(5)
		q.replace(wagon, "new")
		y.Rounds(10)
		q.want("wagon/8", "dies with the disk")
		if s := y.quarry.Status().Edge; s.Pending != 0 || s.Outbox != 2 {
			y.T.Fatalf("the status is %+v", s)
		}
		y.a.Wipe()
		y.Heal()
		y.a.Start()
		y.settle()
		y.at(y.c).wantCount(5)
		y.at(y.c).want(wagon, "new")
		q.refused(client.ErrSessionLost)(q.Get(q.ctx, "wagon/8"))
		y.atQuarry().wantSameAs(y.at(y.c), held...)
	})
}

func TestARestoredEdgeRefusesItsOtherLifeAndRepeatsNothing(t *testing.T) {
	story(t, func(y yard) {
		q := y.atQuarry()
		y.quarry.Reach()
		q.add(1)
		early, image := q.put(wagon, "early", ""), y.quarry.Disk.Image()
		late := q.put("wagon/8", "late", "")
		retry := func(c crew) (client.Result, error) {
			return c.Patch(c.ctx, stock, json.RawMessage(`{"n":{"$inc":10}}`), "", client.IdempotencyKey("job-1"))
		}
		_, err := retry(q)
		q.must(err)
		y.quarry.Reach(y.a)
		y.settle()

		y.quarry.Restore(image)
		fresh := y.atQuarry()
		q.refused(client.ErrOutcomeUnknown)(retry(fresh))
		for range 20 { // past the positions of the other life
			fresh.add(100)
		}
		y.settle()
		q.refused(client.ErrSessionLost)(q.Get(q.ctx, wagon))
		q.refused(client.ErrContextRequired)(fresh.Put(q.ctx, "wagon/8", nil, late))
		fresh.put(wagon, "replaced", early)
		y.settle()
		y.at(y.b).wantCount(2011)
		y.at(y.b).want(wagon, "replaced")
	})
}

func TestTwoCopiesOfOneDiskMakeItsWritesOnce(t *testing.T) {
	story(t, func(y yard) {
		y.quarry.Reach()
		y.atQuarry().add(1)
		clone := y.quarry.Clone(y.b)
		clone.Start()
		y.crew(clone.Client()).add(10)
		y.atQuarry().add(100)
		y.quarry.Reach(y.a)
		y.settle()
		for _, reader := range []crew{y.at(y.c), y.atQuarry(), y.crew(clone.Client())} {
			reader.wantCount(111)
		}
	})
}

func TestAGapInTimeEndsTheStreamAndKeepsTheSession(t *testing.T) {
	story(t, func(y yard) {
		q := y.atQuarry()
		stream := func() string {
			result, err := q.Put(q.ctx, wagon, nil, q.get(wagon).Context)
			q.must(err)
			return strings.Split(result.Dot, "-")[0]
		}
		first, second := stream(), stream()
		y.quarry.Suspend(time.Hour)
		if third := stream(); first != second || second == third {
			y.T.Errorf("the streams are %s, %s and, after the gap, %s", first, second, third)
		}
	})
}

func TestAComparisonShowsNothingUntilItEndsAndResumesAfterACut(t *testing.T) {
	story(t, func(y yard) {
		const records = 6000
		q, c := y.atQuarry(), y.at(y.c)
		c.put(numbered(0), "old", "")
		y.settle()
		y.quarry.Reach()
		c.fill(0, records)
		y.Converge()
		before, whole := y.quarry.Line.Received.Load(), int64(records*(valueBytes/2+20))
		y.quarry.Options.Parents = []string{"http://b"}
		y.quarry.SetPrefixes("stock/", "wagon/", "yard/")
		y.quarry.Restart()
		y.quarry.Line.BreakNext(wire.PullPath, int(whole*2/3))
		y.quarry.Reach(y.b)
		for y.quarry.Line.Received.Load()-before < whole*2/3 {
			y.Sleep(time.Millisecond)
		}
		y.quarry.Reach()
		y.Rounds(1)
		y.quarry.Restart()
		if shown := q.contents("wagon/"); len(shown) != 1 {
			y.T.Fatalf("half a comparison shows %d records", len(shown))
		}
		q.want(numbered(0), "old")
		y.quarry.MoveTo(y.b)
		q.wantSameAs(c, held...)
		if received := y.quarry.Line.Received.Load() - before; received > whole*5/4 {
			y.T.Errorf("records of about %d bytes took %d", whole, received)
		}
	})
}

func TestAPowerCutAtAnyStepOfAnInstallLeavesTheOldViewOrTheNew(t *testing.T) {
	story(t, func(y yard) {
		q, c := y.atQuarry(), y.at(y.c)
		c.fill(0, 600)
		y.settle()
		y.quarry.Reach()
		y.a.PowerCut() // so that the write stays pending
		q.add(7)
		old, image := strings.Join(q.contents("wagon/"), "\n"), y.quarry.Disk.Image()
		c.fill(300, 600)
		y.Converge()
		fresh := strings.Join(c.contents("wagon/"), "\n")
		y.quarry.Options.Parents = []string{"http://b"}
		for step, ended := 1, false; !ended; step++ {
			y.quarry.Reach()
			y.quarry.Restore(image)
			y.quarry.Disk.CutPowerAt(sim.Nth(step, sim.On("", "")), step%3*50)
			y.quarry.Reach(y.b)
			y.Sleep(900 * time.Millisecond)
			ended = y.quarry.Up()
			y.quarry.Reach()
			y.quarry.Disk.Mend()
			y.quarry.Restart()
			q = y.atQuarry()
			if shown := strings.Join(q.contents("wagon/"), "\n"); shown != fresh && (shown != old || ended) {
				y.T.Fatalf("after a cut at step %d the edge shows neither view", step)
			}
			q.wantCount(7)
		}
	})
}

// onDisk reports whether any of the edge's files has some text.
func (y yard) onDisk(text string) bool {
	for _, file := range y.quarry.Disk.Files("") {
		if data, _ := disk.ReadFile(y.quarry.Disk.FS(), file.Path); bytes.Contains(data, []byte(text)) {
			return true
		}
	}
	return false
}

func TestChangedPrefixesLoseNoWriteAndLeaveNoOtherRecordOnTheDisk(t *testing.T) {
	story(t, func(y yard) {
		q, c := y.atQuarry(), y.at(y.c)
		c.put("payroll/1", "never granted", "")
		c.put("stock/1", "once granted", "")
		c.put("yard/1", "granted later", "")
		y.settle()
		q.want("stock/1", "once granted")
		y.quarry.Reach()
		q.add(3)
		y.quarry.SetPrefixes("wagon/", "yard/")
		y.Rounds(2)
		q.refused(client.ErrNotHeld)(q.GetDoc(q.ctx, stock))
		q.refused(client.ErrSyncing)(q.Get(q.ctx, "yard/1"))
		q.put(wagon, "still held", "")
		if !y.onDisk("once granted") {
			y.T.Fatal("the search finds no record at all")
		}
		y.quarry.Restart()
		y.quarry.Reach(y.a)
		y.settle()
		c.wantCount(3)
		q.want("yard/1", "granted later")
		if y.onDisk("never granted") || y.onDisk("once granted") {
			y.T.Error("the disk has a record from outside the prefixes")
		}
		y.quarry.SetPrefixes(held...)
		y.settle()
		q.wantSameAs(c, held...)
	})
}

func TestARevokedEdgeKeepsItsWritesUntilItHasANewToken(t *testing.T) {
	story(t, func(y yard) {
		q, a := y.atQuarry(), y.at(y.a)
		a.must(a.RevokeToken(a.ctx, y.quarry.TokenID))
		y.Rounds(10)
		a.put("wagon/8", "after the revocation", "")
		q.add(2)
		y.Rounds(20)
		q.want("wagon/8")
		if s := y.quarry.Status().Edge; s.Linked || len(s.Waiting) != 1 || !strings.Contains(s.Waiting[0].Reason, "revoked") {
			y.T.Fatalf("the status is %+v", s)
		}
		y.quarry.SetPrefixes(held...)
		y.settle()
		a.wantCount(2)
	})
}

func TestAWriteThatReplacesALostOneWaitsUntilItIsUnblocked(t *testing.T) {
	story(t, func(y yard) {
		siding, q := y.AddEdge("siding", held, y.a), y.atQuarry()
		y.Partition(y.a)
		y.crew(siding.Client()).put(wagon, "lost with both disks", "")
		y.Rounds(3)
		y.quarry.Reach()
		q.replace(wagon, "its successor")
		siding.PowerCut(0)
		y.a.Wipe()
		y.Net.Reset(y.a, y.b) // or the edit that the cut has held up could still arrive
		y.Net.Reset(y.a, y.c)
		y.Heal()
		y.a.Start()
		y.quarry.Reach(y.a)
		y.Rounds(200)
		y.at(y.c).want(wagon)
		outbox, err := edge.ReadOutbox(y.quarry.Disk.FS(), sim.DataDir)
		y.Must(err)
		defer outbox.Close()
		var listed []string
		for entry, err := range outbox.Entries() {
			y.Must(err)
			listed = append(listed, fmt.Sprintf("%s %t %s", entry.Home, entry.Pending, entry.Writes[0].Value))
		}
		if fmt.Sprint(listed) != "[a true its successor]" {
			y.T.Errorf("the outbox lists %q", listed)
		}
		y.Must(outbox.Unblock())
		y.settle()
		y.at(y.c).want(wagon, "its successor")
	})
}

func TestDamagedRecordsAreFetchedAgainAndNoOthers(t *testing.T) {
	story(t, func(y yard) {
		const records = 3000
		y.at(y.a).fill(0, records)
		y.settle()
		y.quarry.PowerCut(100)
		table := y.quarry.Disk.Files(disk.TableSuffix)[0]
		y.quarry.Disk.Flip(table.Path, table.Size/2)
		before := y.quarry.Line.Received.Load()
		y.quarry.Start()
		y.atQuarry().wantSameAs(y.at(y.a), held...)
		y.settle()
		s, received := y.quarry.Status(), y.quarry.Line.Received.Load()-before
		if s.Damage.Found == 0 || s.Damage.Ranges != 0 || received > records*valueBytes/20 {
			y.T.Errorf("the damage is %+v, after %d bytes", s.Damage, received)
		}
		y.quarry.Restart()
		y.atQuarry().wantSameAs(y.at(y.a), held...)
	})
}

func TestADamagedLogLosesNoWrite(t *testing.T) {
	story(t, func(y yard) {
		y.quarry.Options.Memory = 16 << 20 // so that nothing is flushed
		y.quarry.Restart()
		q := y.atQuarry()
		y.at(y.a).fill(0, 100)
		y.settle()
		y.quarry.Reach()
		q.add(4)
		y.quarry.PowerCut(0)
		y.quarry.Disk.Flip(y.quarry.Disk.Files("log/window")[0].Path, 8000)
		y.quarry.Start()
		q.wantSameAs(y.at(y.b), "wagon/")
		q.wantCount(4)
		y.quarry.Restart()
		y.quarry.Reach(y.a)
		y.settle()
		y.at(y.b).wantCount(4)
		y.atQuarry().wantSameAs(y.at(y.b), held...)
	})
}

func TestAFullDiskRefusesWritesAndRecovers(t *testing.T) {
	story(t, func(y yard) {
		q := y.atQuarry()
		q.add(1)
		y.settle()
		y.quarry.Disk.SetCapacity(y.quarry.Disk.Used())
		q.refused(client.ErrDiskFull)(q.Put(q.ctx, wagon, nil, ""))
		q.wantCount(1)
		y.quarry.Disk.Mend()
		q.add(1)
		y.settle()
		y.at(y.b).wantCount(2)
		y.at(y.b).want(wagon)
	})
}

func TestAnEdgeWhoseDiskHasFailedStillSendsItsWrites(t *testing.T) {
	story(t, func(y yard) {
		q := y.atQuarry()
		y.quarry.Reach()
		q.add(1)
		y.quarry.Disk.FailWrites()
		q.refused(client.ErrOutcomeUnknown)(q.Put(q.ctx, wagon, nil, ""))
		q.wantCount(1)
		y.quarry.Reach(y.a)
		y.Rounds(60)
		y.at(y.b).wantCount(1)
		if !y.quarry.Says("disk_failed") {
			y.T.Errorf("the status says %+v", y.quarry.Status().Conditions)
		}
	})
}

func TestAPowerCutTakesBackNothingThatAnEdgeHasShown(t *testing.T) {
	story(t, func(y yard) {
		q := y.atQuarry()
		for _, value := range []string{"1", "2", "3"} {
			y.quarry.MoveTo(y.a)
			y.at(y.a).replace(wagon, value)
			y.Sleep(300 * time.Millisecond)
			q.want(wagon, value)
			y.quarry.Reach()
			y.quarry.Restart()
			q.want(wagon, value)
		}
	})
}

func TestAnEdgePushesNoWriteThatAPowerCutCouldForget(t *testing.T) {
	story(t, func(y yard) {
		q, answered := y.atQuarry(), make(chan error)
		y.quarry.Disk.HangSyncs("log")
		go func() {
			_, err := q.Patch(q.ctx, stock, json.RawMessage(`{"n":{"$inc":1}}`), "")
			answered <- err
		}()
		y.Rounds(5)
		y.quarry.Reach()
		y.quarry.PowerCut(0)
		y.quarry.Disk.Mend()
		y.quarry.Start()
		y.Must(<-answered) // by a retry
		y.quarry.Reach(y.a)
		y.settle()
		y.at(y.b).wantCount(1)
	})
}

func TestAWriteThatNoTokenAllowsHoldsUpOnlyItsOwnKeys(t *testing.T) {
	story(t, func(y yard) {
		q, a := y.atQuarry(), y.at(y.a)
		y.quarry.Reach()
		_, err := q.Batch(q.ctx, []client.Op{{Key: wagon, Value: []byte("first")}, {Key: "stock/1", Value: []byte("first")}})
		q.must(err)
		a.must(a.RevokeToken(a.ctx, y.quarry.TokenID))
		y.quarry.SetPrefixes("wagon/")
		y.quarry.Await("take up its new token", func(s edge.SyncStatus) bool { return len(s.Prefixes) == 1 })
		y.quarry.MoveTo(y.a)
		q.replace(wagon, "second")
		q.put("wagon/8", "free", "")
		y.Rounds(20)
		a.want("wagon/8", "free")
		a.want(wagon)
		y.quarry.SetPrefixes(held...)
		y.settle()
		a.want(wagon, "second")
		a.want("stock/1", "first")
	})
}

func TestAComparisonThatWouldNotFitLeavesRoomForWrites(t *testing.T) {
	story(t, func(y yard) {
		y.quarry.Reach()
		y.at(y.b).fill(0, 20_000)
		y.quarry.Disk.SetCapacity(y.quarry.Disk.Used() + 3<<20)
		y.quarry.Reach(y.b)
		y.quarry.Await("find no room", func(s edge.SyncStatus) bool { return strings.Contains(s.Failure, "no room") })
		y.Rounds(30)
		y.atQuarry().add(1)
		y.quarry.Disk.Mend()
		y.settle()
		y.atQuarry().wantSameAs(y.at(y.b), held...)
	})
}

func TestWritesThatArePendingAgainShowAsTheyDid(t *testing.T) {
	story(t, func(y yard) {
		q := y.atQuarry()
		q.patch(wagon, `{"pads":"worn"}`, "")
		y.settle()
		y.Partition(y.a)
		for _, patch := range []string{`{"pads":"new","n":{"$inc":1}}`, `{"load":"coal"}`} {
			q.patch(wagon, patch, q.doc(wagon).Context)
			y.Rounds(3) // so that each is in the view before the next
		}
		y.quarry.Line.Refuse(wire.PushPath)
		y.a.Wipe()
		y.Heal()
		y.a.Start()
		y.quarry.Await("learn of the loss", func(s edge.SyncStatus) bool { return s.Pending == 2 })
		y.atQuarry().wantDoc(wagon, `{"load":"coal","n":1,"pads":"new"}`)
	})
}
