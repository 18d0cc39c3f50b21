package edges_test

import (
	"crypto/rand"
	"slices"
	"testing"
	"time"

	"depotledger.example/depot/client"
	"depotledger.example/depot/internal/bugtest"
)

func (c crew) putPhoto(key string) {
	c.t.Helper()
	photo := make([]byte, 50_000)
	rand.Read(photo)
	c.replace(key, string(photo))
}

// fillOutbox has the quarry take photos under some keys, offline, until its disk stays full.
func (y yard) fillOutbox(q crew, keys int) {
	y.quarry.Reach()
	y.quarry.Disk.SetCapacity(16 << 20)
	for i := 0; !y.quarry.Says("disk_full"); y.Rounds(3) {
		for ; !y.quarry.Says("disk_full"); i++ {
			q.putPhoto(numbered(i % keys))
		}
	}
	y.quarry.Restart()
}

// eachReturn tells a story twice: relink brings back the old parent, or one that needs a comparison.
func eachReturn(t *testing.T, tell func(y yard, relink func())) {
	t.Run("resumes", func(t *testing.T) { story(t, func(y yard) { tell(y, func() { y.quarry.Reach(y.a) }) }) })
	t.Run("compares", func(t *testing.T) { story(t, func(y yard) { tell(y, func() { y.quarry.Reach(y.b) }) }) })
}

func wantFullOutboxToEmpty(t *testing.T, keys int) {
	eachReturn(t, func(y yard, relink func()) {
		q := y.atQuarry()
		y.fillOutbox(q, keys)
		relink()
		y.settle()
		q.add(1)
		y.settle()
		q.wantSameAs(y.at(y.c), held...)
	})
}

func TestAnEdgeThatItsOutboxHasFilledEmptiesItAndTakesWritesAgain(t *testing.T) {
	wantFullOutboxToEmpty(t, 1)
}

func TestAFullEdgeShowsItsOwnWritesUntilItHasRoomForTheirRecords(t *testing.T) {
	eachReturn(t, func(y yard, relink func()) {
		q := y.atQuarry()
		y.fillOutbox(q, 1000)
		shown := q.contents(held...)
		for step, next := range []func(){relink, func() { y.quarry.Reach() }, func() { y.quarry.Restart() }, relink} {
			next()
			if y.Rounds(20); !slices.Equal(q.contents(held...), shown) {
				y.T.Fatalf("after step %d the edge shows other records", step)
			}
		}
		q.wantSameAs(y.at(y.c), held...)
		y.quarry.Disk.SetCapacity(64 << 20)
		y.settle()
		q.add(1)
	})
}

func TestAWriteThatWaitsKeepsNoSentOneOnTheDisk(t *testing.T) {
	story(t, func(y yard) {
		q, a := y.atQuarry(), y.at(y.a)
		y.quarry.Reach()
		q.add(1)
		a.must(a.RevokeToken(a.ctx, y.quarry.TokenID))
		y.quarry.SetPrefixes("wagon/")
		y.Rounds(3)
		y.quarry.MoveTo(y.a)
		for range 120 {
			q.putPhoto(wagon)
			y.Rounds(1)
		}
		y.Rounds(20)
		if used := y.quarry.Disk.Used(); used > 2<<20+2*y.quarry.Options.LogLimit {
			y.T.Errorf("the edge takes %d bytes with its spares", used)
		}
		y.quarry.Suspend(7 * 24 * time.Hour) // after which it keeps no spares
		y.Rounds(20)
		if used, outbox := y.quarry.Disk.Used(), y.quarry.Status().Edge.Outbox; used > 2<<20 || outbox != 1 {
			y.T.Errorf("the edge takes %d bytes, with %d writes in its outbox", used, outbox)
		}
	})
}

func TestAnEdgeStartsOnAFullDiskAndSendsItsWrites(t *testing.T) {
	story(t, func(y yard) {
		q := y.atQuarry()
		y.quarry.Reach()
		q.add(1)
		y.quarry.Disk.SetCapacity(1)
		y.quarry.Restart()
		q.wantCount(1)
		q.refused(client.ErrDiskFull)(q.Put(q.ctx, wagon, nil, ""))
		y.quarry.Reach(y.a)
		y.Rounds(60)
		y.at(y.b).wantCount(1)
		y.quarry.Disk.Mend()
		q.add(1)
		y.settle()
		y.at(y.b).wantCount(2)
	})
}

func TestACatchUpLeavesAnEdgeTheRoomToDropItsLog(t *testing.T) {
	story(t, func(y yard) {
		q, a := y.atQuarry(), y.at(y.a)
		y.quarry.Reach()
		y.quarry.Options.LogLimit = 64 << 20
		y.quarry.Disk.SetCapacity(16 << 20)
		y.quarry.Restart()
		for i := range 250 {
			a.putPhoto(numbered(i % 5))
		}
		y.quarry.Reach(y.a)
		y.settle()
		q.add(1)
		y.settle()
		q.wantSameAs(a, held...)
	})
}

func TestAnEdgeGivesBackTheRoomOfRecordsThatOthersHaveDeleted(t *testing.T) {
	story(t, func(y yard) {
		q, a := y.atQuarry(), y.at(y.a)
		y.quarry.Options.Memory = 256 << 20
		y.quarry.Disk.SetCapacity(8 << 20)
		y.quarry.Restart()
		const live = 24
		for i := range 300 {
			if a.putPhoto(numbered(i)); i >= live {
				a.remove(numbered(i - live))
			}
		}
		y.settle()
		q.add(1)
		y.settle()
		q.wantSameAs(a, held...)
	})
}

func TestAFullEdgeEmptiesItsOutboxThoughItsRecordsExceedTheReserve(t *testing.T) {
	bugtest.ExpectFailure(t, "Edge4b", `disk_full|no room|disk is full`, func(t *testing.T) {
		wantFullOutboxToEmpty(t, 90) // twice the reserve
	})
}
