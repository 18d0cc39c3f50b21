package edges_test

import (
	"crypto/rand"
	"errors"
	"fmt"
	mathrand "math/rand/v2"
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
	wantFullEdgeToShowItsWrites(t, func(yard) {})
}

// Another program takes the room that the edge has kept for those records.
func TestAnEdgeWhoseDiskHasShrunkShowsItsOwnWritesUntilItHasRoom(t *testing.T) {
	wantFullEdgeToShowItsWrites(t, func(y yard) { y.quarry.Disk.SetCapacity(y.quarry.Disk.Used() * 8 / 7) })
}

func wantFullEdgeToShowItsWrites(t *testing.T, whenFull func(yard)) {
	eachReturn(t, func(y yard, relink func()) {
		q := y.atQuarry()
		y.fillOutbox(q, 1000)
		whenFull(y)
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
	wantFullOutboxToEmpty(t, 90) // twice the reserve
}

// The photos replace and delete each other, under few keys or many. Nothing is freed for the edge.
func TestAnEdgeThatItsOwnGarbageHasFilledWritesAgain(t *testing.T) {
	for seed := range seeds(8) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			story(t, func(y yard) {
				draw, q := mathrand.New(mathrand.NewPCG(seed, 54)), y.atQuarry()
				y.quarry.Options.LogLimit, y.quarry.Options.Memory = 1<<20<<draw.IntN(7), 1<<20<<draw.IntN(9)
				y.quarry.Disk.SetCapacity(int64(8+draw.IntN(12)) << 20)
				y.quarry.Restart()
				keys := 1 + draw.IntN(4)<<(seed%2*5)
				for range 2 {
					y.quarry.Reach()
					for n, err := 0, error(nil); !errors.Is(err, client.ErrDiskFull); n++ {
						key, photo := numbered(draw.IntN(keys)), make([]byte, 1000+draw.IntN(60_000))
						rand.Read(photo)
						if seen := q.get(key); draw.IntN(5) == 0 && len(seen.Siblings) > 0 {
							_, err = q.Delete(q.ctx, key, seen.Context)
						} else {
							_, err = q.Put(q.ctx, key, photo, seen.Context)
						}
						if err != nil && !errors.Is(err, client.ErrDiskFull) {
							y.T.Fatalf("write %d: %v", n, err)
						} else if draw.IntN(100) == 0 {
							y.quarry.Restart()
						} else if draw.IntN(20) == 0 {
							y.Rounds(1)
						}
					}
					shown := q.contents(held...)
					if draw.IntN(2) == 0 {
						y.quarry.Restart()
					}
					y.quarry.Reach(y.Members[draw.IntN(2)])
					y.settle()
					if y.Rounds(5); !slices.Equal(q.contents(held...), shown) {
						y.T.Fatal("the edge shows other records than when it was full")
					}
					q.add(1)
					y.settle()
					q.wantSameAs(y.at(y.c), held...)
				}
			})
		})
	}
}

func TestAFullEdgeEmptiesItsOutboxThoughOthersHaveWrittenMuchMeanwhile(t *testing.T) {
	bugtest.ExpectFailure(t, "Edge4b", `waited in vain for quarry to settle`, func(t *testing.T) {
		story(t, func(y yard) {
			q := y.atQuarry()
			y.fillOutbox(q, 1000)
			for i := range 120 {
				y.at(y.c).putPhoto(numbered(1000 + i))
			}
			y.quarry.Reach(y.b)
			y.settle()
			q.add(1)
		})
	})
}
