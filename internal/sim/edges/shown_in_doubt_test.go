package edges_test

import (
	"crypto/rand"
	"fmt"
	"strings"
	"testing"

	"depotledger.example/depot/internal/bugtest"
	"depotledger.example/depot/internal/edge/wire"
)

func TestAnEdgeHidesAReplacedWriteWhoseReceiptWasGivenUp(t *testing.T) {
	bugtest.ExpectFailure(t, "Tally1", `wagon/7 has \["first" "second"\]`, func(t *testing.T) {
		loneStory(t, func(y yard) {
			y.unheard(func(c crew) { c.put(wagon, "first", "") })
			y.at(y.a).replace(wagon, "second")
			y.giveUpReceipts()
			y.quarry.Reach(y.a)
			y.Rounds(300)
			y.at(y.a).want(wagon, "second")
			y.atQuarry().want(wagon, "second")
		})
	})
}

// unheardBacklog has the quarry write some notes, which a makes without the quarry's hearing so.
func (y yard) unheardBacklog(count int) (keys []string) {
	y.quarry.Line.Refuse(wire.PullPath)
	y.quarry.Restart()
	for i := range count {
		keys = append(keys, fmt.Sprint("wagon/note/", i))
		y.atQuarry().put(keys[i], strings.Repeat("x", 200), "")
	}
	y.Rounds(30)
	y.quarry.Reach()
	y.quarry.Line.Refuse("")
	return keys
}

func TestAWriteInDoubtIsProvedByALaterOneBeyondItsFirstPush(t *testing.T) {
	loneStory(t, func(y yard) {
		keys := y.unheardBacklog(200)
		for _, key := range keys[:len(keys)-1] {
			y.at(y.a).replace(key, "second")
		}
		y.giveUpReceipts()
		y.quarry.Restart() // so that its first push is small
		y.quarry.Reach(y.a)
		y.settle()
		y.atQuarry().want(keys[0], "second")
	})
}

func TestAnEdgesRemakeMakesEveryWriteInDoubt(t *testing.T) {
	loneStory(t, func(y yard) {
		keys := y.unheardBacklog(50)
		for _, key := range keys {
			y.a.Delete(key, y.a.Get(key).Context)
		}
		y.giveUpReceipts()
		y.quarry.Reach(y.a)
		y.Await("the edge to say why it waits", 200, y.inDoubt)
		y.remake()
		y.Await("the remakings", 15, func() bool { return y.quarry.Status().Edge.Pending == 0 })
		for _, key := range keys {
			y.at(y.a).want(key, strings.Repeat("x", 200))
		}
	})
}

func TestAnEdgesRemakeSendsItsBacklogOnlyAFewTimes(t *testing.T) {
	loneStory(t, func(y yard) {
		const photos, photoBytes = 60, 2000
		q := y.atQuarry()
		q.put(wagon, "so that there is a receipt", "")
		y.settle()
		y.quarry.Reach()
		for i := range photos {
			var photo string
			for len(photo) < photoBytes {
				photo += rand.Text()
			}
			q.put(fmt.Sprint("wagon/photo/", i), photo, "")
			q.put(fmt.Sprint("wagon/draft/", i), "x", "")
			q.remove(fmt.Sprint("wagon/draft/", i))
		}
		y.giveUpReceipts()
		y.quarry.Reach(y.a)
		y.Await("the edge to say why it waits", 200, y.inDoubt)
		y.Rounds(30)
		before := y.quarry.Line.Sent.Load()
		y.remake()
		y.settle()
		if sent := y.quarry.Line.Sent.Load() - before; sent > 3*photos*photoBytes {
			y.T.Errorf("it sent %d bytes", sent)
		}
	})
}
