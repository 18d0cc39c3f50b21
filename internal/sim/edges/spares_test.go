package edges_test

import (
	"slices"
	"strings"
	"testing"
	"time"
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
