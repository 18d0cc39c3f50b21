package edges_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"depotledger.example/depot/client"
)

func TestOrphansTakeNoRoomFromAnEdgesSpares(t *testing.T) {
	story(t, func(y yard) {
		backup := y.a.Backup()
		for i := range 30 { // more than the edge's log limit
			y.at(y.a).putPhoto(numbered(i))
		}
		y.settle()
		y.restoreAll(backup)
		y.relink(y.quarry)
		y.atQuarry().put(wagon, "later", "")
		y.settle()
		y.restoreAll(backup)
		y.relink(y.quarry)
		y.settle()
		y.at(y.b).want(wagon, "later")
	})
}

func TestASpareThatFallsDueDuringAnInstallIsSentAgainOrKept(t *testing.T) {
	story(t, func(y yard) {
		backup := y.a.Backup()
		y.atQuarry().put(wagon, "a spare", "")
		y.at(y.a).fill(0, 20_000) // their orphans take many batches
		y.settle()
		y.quarry.Reach()
		y.restoreAll(backup)
		y.quarry.Reach(y.a)
		for !y.quarry.Says("orphans_kept") {
			y.Sleep(time.Millisecond)
		}
		release := y.quarry.Disk.HangSyncs("/")
		y.quarry.Suspend(7 * 24 * time.Hour)
		y.Rounds(3)
		release()
		y.relink(y.quarry)
		y.settle()
		kept, err := y.export()
		if y.Must(err); !slices.ContainsFunc(kept, func(line string) bool { return strings.Contains(line, "a spare") }) {
			y.at(y.b).want(wagon, "a spare")
		}
	})
}

func TestABacklogThatWaitedAWeekIsStillKeptAsSpares(t *testing.T) {
	story(t, func(y yard) {
		y.at(y.a).put(wagon, "deleted", "")
		y.settle()
		backup := y.a.Backup()
		y.quarry.Reach()
		y.atQuarry().remove(wagon)
		y.quarry.Suspend(8 * 24 * time.Hour)
		y.quarry.Reach(y.a)
		y.settle()
		y.quarry.Restart()
		y.settle()
		y.restoreAll(backup)
		y.relink(y.quarry)
		y.settle()
		y.at(y.b).want(wagon)
	})
}

func TestAnEdgeThatIsAwayForAWeekAfterARestoreStillSendsItsSpares(t *testing.T) {
	story(t, func(y yard) {
		y.at(y.a).put(wagon, "deleted", "")
		y.settle()
		backup := y.a.Backup()
		y.atQuarry().remove(wagon)
		y.settle()
		y.quarry.Reach()
		y.restoreAll(backup)
		y.quarry.Restart()
		y.quarry.Suspend(8 * 24 * time.Hour)
		y.Rounds(5)
		y.relink(y.quarry)
		y.settle()
		y.at(y.b).want(wagon)
	})
}

func TestAnUnsentBacklogTakesNoRoomFromAnEdgesSpares(t *testing.T) {
	outliveRestore(t, func(y yard) {
		y.atQuarry().remove(wagon)
		y.settle()
		y.quarry.Reach()
		for i := range 30 { // more than the edge's log limit
			y.atQuarry().putPhoto(numbered(i))
		}
		y.Rounds(3)
	})
}

func TestAnEdgeWhoseSlowClockIsPutRightKeepsItsSpares(t *testing.T) {
	outliveRestore(t, func(y yard) {
		const year = 365 * 24 * time.Hour
		y.quarry.Line.SetDate(time.Now().Add(30 * year)) // since a simulation begins in 2000, which no edge believes
		y.quarry.Suspend(29 * year)
		y.atQuarry().remove(wagon)
		y.settle()
		y.quarry.Suspend(year)
		y.Rounds(20)
	})
}

// outliveRestore has the quarry delete the wagon after a backup, and checks that a restore does not undo that.
func outliveRestore(t *testing.T, remove func(yard)) {
	story(t, func(y yard) {
		y.at(y.a).put(wagon, "deleted", "")
		y.settle()
		backup := y.a.Backup()
		remove(y)
		y.restoreAll(backup)
		y.relink(y.quarry)
		y.settle()
		y.at(y.b).want(wagon)
	})
}

func TestAnIncrementThatAnEdgeDoesNotSendAgainIsExportedAndNotCounted(t *testing.T) {
	for name, c := range map[string]struct {
		counted  int
		lose     func(yard, crew)
		exported int
	}{
		"its batch is emptied": {1, emptyABatch, 4},
		"its spare is over the limit": {1, func(y yard, q crew) {
			q.add(4)
			for range 30 {
				q.putPhoto(wagon)
			}
			q.remove(wagon)
			q.add(1)
		}, 4},
	} {
		t.Run(name, func(t *testing.T) {
			story(t, func(y yard) {
				q := y.atQuarry()
				y.at(y.a).add(100)
				y.settle()
				backup := y.a.Backup()
				c.lose(y, q)
				y.settle()
				y.Rounds(3)
				y.restoreAll(backup)
				y.relink(y.quarry)
				y.settle()
				y.at(y.b).wantCount(100 + c.counted)
				y.wantOrphans(fmt.Sprintf(`%s {"/n":%d}`, stock, c.exported))
			})
		})
	}
}

// emptyABatch has the quarry add 4 in a batch, add 1, and lose the prefix of the batch's other write.
func emptyABatch(y yard, q crew) {
	_, err := q.Batch(q.ctx, []client.Op{{Key: stock, Doc: true, Value: []byte(`{"n":{"$inc":4}}`)}, {Key: wagon, Value: []byte("withdrawn")}})
	y.Must(err)
	q.add(1)
	y.settle()
	y.quarry.SetPrefixes("stock/")
	y.Rounds(60)
}

func TestARestartWithAPendingWriteKeepsAnEdgesSpares(t *testing.T) {
	outliveRestore(t, func(y yard) {
		y.atQuarry().remove(wagon)
		for range 15 {
			y.atQuarry().putPhoto(numbered(0))
		}
		y.settle()
		y.quarry.Reach()
		y.atQuarry().add(1)
		y.quarry.Restart()
		y.quarry.Disk.SetCapacity((y.quarry.Disk.Used() + 2<<20) * 8 / 7)
		y.Rounds(5)
		y.quarry.Disk.Mend()
	})
}

func TestAnEdgeSendsAgainWhatFollowsAnEmptiedBatchThatTheBackupHas(t *testing.T) {
	story(t, func(y yard) {
		q := y.atQuarry()
		_, err := q.Batch(q.ctx, []client.Op{{Key: stock, Doc: true, Value: []byte(`{"n":{"$inc":4}}`)}, {Key: wagon, Value: []byte("withdrawn")}})
		y.Must(err)
		y.settle()
		backup := y.a.Backup()
		q.add(1)
		y.settle()
		y.quarry.SetPrefixes("stock/")
		y.Rounds(60)
		y.restoreAll(backup)
		y.relink(y.quarry)
		y.settle()
		y.at(y.b).wantCount(5)
	})
}
