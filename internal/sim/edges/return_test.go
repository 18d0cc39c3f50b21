package edges_test

import (
	"fmt"
	"testing"

	"depotledger.example/depot/client"
	"depotledger.example/depot/internal/edge/wire"
	"depotledger.example/depot/internal/sim"
	"depotledger.example/depot/internal/sim/edges"
)

const (
	returnRecords = 20_000
	// anyReturn is what even one with no change may cost, in records. It is 2 kB: a refusal, a hello, a commit, reports and the least sketch.
	anyReturn = 30
)

// costOfReturn fills the edge, and lets things happen while it is away, until their tombstones have been trimmed.
// It then moves the edge to a parent that cannot resume, and returns the bytes both ways over those of a record in the fill.
func (y yard) costOfReturn(before, away func(c crew)) (records float64) {
	line := func() float64 { return float64(y.quarry.Line.Sent.Load() + y.quarry.Line.Received.Load()) }
	move := func(do func()) float64 {
		began := line()
		do()
		return line() - began
	}
	y.quarry.Reach()
	y.at(y.c).fill(0, returnRecords)
	before(y.at(y.c))
	y.Converge()
	filled := move(func() { y.quarry.MoveTo(y.b) })
	y.quarry.Reach()
	away(y.at(y.c))
	y.Converge()
	if y.Rounds(60); y.a.Status().Tombstones > 0 {
		y.T.Fatal("the tombstones are still there")
	}
	returned := move(func() { y.quarry.MoveTo(y.a) })
	y.atQuarry().wantSameAs(y.at(y.c), held...)
	y.T.Logf("the fill took %.0f bytes, and the return %.0f", filled, returned)
	return returned / filled * returnRecords
}

func (c crew) remove(key string) {
	c.t.Helper()
	_, err := c.Delete(c.ctx, key, c.get(key).Context)
	c.must(err)
}

func TestAReturnCostsLittleMoreThanTheRecordsThatChanged(t *testing.T) {
	for _, changed := range []int{returnRecords / 100, returnRecords / 10, returnRecords * 9 / 10} {
		t.Run(fmt.Sprint(changed), func(t *testing.T) {
			story(t, func(y yard) {
				cost := y.costOfReturn(func(crew) {}, func(c crew) {
					c.fill(0, changed*8/10)
					c.fill(returnRecords, changed/10)
					for i := range changed / 10 {
						c.remove(numbered(returnRecords - 1 - i))
					}
				})
				if live := changed * 9 / 10; cost > 1.3*float64(live)+anyReturn {
					y.T.Errorf("%d new versions and %d deletions cost as much as %.0f records", live, changed-live, cost)
				}
			})
		})
	}
}

func TestAReturnFetchesNoRecordAgainBecauseItsOriginHasBeenRetired(t *testing.T) {
	t.Parallel()
	edges.Run(t, sim.Config{Members: 3, RetireAfter: 1}, func(w *edges.World) {
		y := yard{World: w, a: w.Members[0], b: w.Members[1], c: w.Members[2]}
		w.Converge()
		y.quarry = w.AddEdge("quarry", held, y.a, y.b)
		cost := y.costOfReturn(func(crew) {
			origin := y.c.Get(numbered(0)).Siblings[0].Dot.Origin
			for starts := 0; y.b.Node().Replica().Clock()[origin] != 0 || starts == 0; starts++ {
				if starts == 20 {
					y.T.Fatal("the origin is never retired")
				}
				for _, m := range w.Members { // a start also drops the log, which keeps an origin in the clock
					w.Must(m.Stop())
					m.Start()
				}
				y.Converge()
				y.at(y.c).replace(numbered(0), "again")
				y.Rounds(120)
			}
		}, func(crew) {})
		if cost > anyReturn {
			y.T.Errorf("no change cost as much as %.0f records", cost)
		}
	})
}

// Deleting one of two siblings leaves no dot once its tombstone has gone. A second guess fetches a few such records, and many need every hash.
func TestAReturnFindsChangesThatHaveLeftNoDot(t *testing.T) {
	for changed, costMax := range map[int]float64{10: 60, 600: returnRecords / 5} {
		t.Run(fmt.Sprint(changed), func(t *testing.T) {
			story(t, func(y yard) {
				seen := make([]client.Context, changed)
				cost := y.costOfReturn(func(c crew) {
					for i := range seen {
						seen[i] = c.get(numbered(i)).Context
						c.put(numbered(i), "stays", "")
					}
				}, func(c crew) {
					for i := range seen {
						_, err := c.Delete(c.ctx, numbered(i), seen[i])
						c.must(err)
					}
					c.remove(numbered(changed))
				})
				if y.atQuarry().want(numbered(0), "stays"); cost > costMax {
					y.T.Errorf("%d changes cost as much as %.0f records", changed, cost)
				}
			})
		})
	}
}

func TestAReturnEndsThoughEveryAnswerIsCutShort(t *testing.T) {
	story(t, func(y yard) {
		const records = 6000
		c := y.at(y.c)
		c.fill(0, records)
		y.settle()
		y.quarry.Reach()
		c.fill(0, records)
		c.remove(numbered(1))
		y.Converge()
		y.quarry.Line.BreakNext(wire.PullPath, records*valueBytes/8)
		y.quarry.Reach(y.b)
		for waited := 0; len(y.atQuarry().get(numbered(1)).Siblings) > 0; waited++ { // each read takes some milliseconds
			if y.quarry.Line.BreakNext(wire.PullPath, records*valueBytes/8); waited == 30_000 {
				y.T.Fatal("the edge gets no further")
			}
		}
		y.atQuarry().wantSameAs(c, held...)
	})
}
