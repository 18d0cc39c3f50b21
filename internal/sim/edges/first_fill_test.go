package edges_test

import (
	"testing"

	"depotledger.example/depot/client"
	"depotledger.example/depot/internal/edge"
	"depotledger.example/depot/internal/sim/edges"
)

// beginFill returns a new edge that has begun to fill from its first parent, and cannot reach its second.
func (y yard) beginFill() *edges.Edge {
	y.at(y.a).put(wagon, "fit", "")
	for i := range 300 {
		y.at(y.a).put(numbered(i), "fit", "")
	}
	y.settle()
	e := y.NewEdge("siding", held, y.a, y.b)
	e.Reach(y.a)
	e.Line.SetRate(100)
	e.Start()
	e.Await("begin to fill", func(s edge.SyncStatus) bool { return s.Comparing })
	if !e.Says("filling") {
		y.T.Fatal("the edge has filled too soon")
	}
	e.PowerCut(0)
	e.Line.SetRate(0)
	return e
}

func TestAnEdgeThatRestartsInItsFirstFillWaitsForNoOtherParent(t *testing.T) {
	story(t, func(y yard) {
		e := y.beginFill()
		y.b.PowerCut()
		e.Start()
		e.Settle()
		y.crew(e.Client()).want(wagon, "fit")
	})
}

func TestACopyFromAnEdgesFirstFillWaitsForASilentParent(t *testing.T) {
	story(t, func(y yard) {
		e := y.beginFill()
		image := e.Disk.Image().Copied()
		y.Partition(y.a)
		y.at(y.b).remove(wagon)
		e.Start()
		e.Settle()
		e.MoveTo(y.b)
		y.crew(e.Client()).want(wagon)
		e.Reach(y.a)
		e.Restore(image)
		y.Rounds(60)
		c := y.crew(e.Client())
		c.refused(client.ErrSyncing)(c.Get(c.ctx, wagon))
	})
}

func TestAnEdgeThatLosesAnEmptyViewWaitsForNoOtherParent(t *testing.T) {
	story(t, func(y yard) {
		y.quarry.Reach()
		y.atQuarry().put(wagon, "hot axle box", "")
		y.quarry.PowerCut(100)
		y.remove("store")
		y.quarry.Reach(y.a)
		y.b.PowerCut()
		y.quarry.Start()
		y.Rounds(30)
		y.at(y.a).want(wagon, "hot axle box")
	})
}
