package edges_test

import (
	"crypto/rand"
	"fmt"
	"testing"

	"depotledger.example/depot/client"
)

func (c crew) putPhoto(key string) {
	c.t.Helper()
	photo := make([]byte, 50_000)
	rand.Read(photo)
	c.replace(key, string(photo))
}

func TestAnEdgeThatItsOutboxHasFilledEmptiesItAndTakesWritesAgain(t *testing.T) {
	for _, keys := range []int{1, 90} { // twice the reserve; more would not fit, since a simulated disk counts each link to a file
		for _, how := range []string{"resumes", "compares"} {
			t.Run(fmt.Sprint(keys, " keys/", how), func(t *testing.T) {
				story(t, func(y yard) {
					q := y.atQuarry()
					y.quarry.Reach()
					y.quarry.Disk.SetCapacity(16 << 20)
					for i := 0; !y.quarry.Says("disk_full"); y.Rounds(3) {
						for ; !y.quarry.Says("disk_full"); i++ {
							q.putPhoto(numbered(i % keys))
						}
					}
					if y.quarry.Restart(); how == "resumes" {
						y.quarry.Reach(y.a)
					} else {
						y.quarry.Reach(y.b)
					}
					y.settle()
					q.add(1)
					y.settle()
					q.wantSameAs(y.at(y.c), held...)
				})
			})
		}
	}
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
