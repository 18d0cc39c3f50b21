package edges_test

import (
	"fmt"
	"testing"

	"depotledger.example/depot/client"
	"depotledger.example/depot/internal/format"
	"depotledger.example/depot/internal/sim"
	"depotledger.example/depot/internal/sim/edges"
)

// identities spells the dots and ETags that a member gives for the wagon and the stock.
func (y yard) identities(m *sim.Member) string {
	c := y.at(m)
	item, err := c.Get(c.ctx, wagon)
	c.must(err)
	doc, err := c.GetDoc(c.ctx, stock)
	c.must(err)
	return fmt.Sprint(item.Siblings[0].Dot, item.ETag, doc.ETag)
}

func putBoth(q crew) {
	_, err := q.Batch(q.ctx, []client.Op{{Key: wagon, Value: []byte("stopped")}, {Doc: true, Key: stock, Value: []byte(`{"bay":2}`)}})
	q.must(err)
}

func TestAWriteThatIsMadeTwiceAtLevel4HasOneDotAndOneETag(t *testing.T) {
	story(t, func(y yard) {
		y.Partition(y.a)
		y.unheard(putBoth)
		y.quarry.MoveTo(y.b)
		y.awaitValue(y.c, wagon, "stopped")
		atHome, atStandIn := y.identities(y.a), y.identities(y.c)
		y.Heal()
		y.settle()
		if healed := y.identities(y.c); atHome != atStandIn || healed != atHome {
			y.T.Errorf("the home gave %s, and the stand-in %s and then %s", atHome, atStandIn, healed)
		}
	})
}

func TestARaiseChangesNoDotOrETagOfAnEdgesWrite(t *testing.T) {
	t.Parallel()
	edges.Run(t, sim.Config{Members: 1, Level: format.Previous}, func(w *edges.World) {
		y := yard{World: w, a: w.Members[0]}
		y.quarry = w.AddEdge("quarry", held, y.a)
		putBoth(y.atQuarry())
		y.settle()
		before := y.identities(y.a)
		if v := y.a.Get(wagon).Siblings[0]; v.ShownDot() != v.Dot {
			y.T.Error("a write of level 3 has a flag that release 3.0 cannot read")
		}
		y.Must(y.a.Node().Upgrade(nil))
		if after := y.identities(y.a); after != before {
			y.T.Errorf("the raise has changed %s to %s", before, after)
		}
	})
}
