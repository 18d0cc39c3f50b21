package edges_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"depotledger.example/depot/internal/auth/token"
	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/document"
	"depotledger.example/depot/internal/edge"
	"depotledger.example/depot/internal/edge/parent"
	"depotledger.example/depot/internal/edge/wire"
	"depotledger.example/depot/internal/sim"
)

// pushAsVan gives a member a push with the token of an edge that has the quarry's prefixes.
func (y yard) pushAsVan(m *sim.Member, push wire.Push) (wire.Pushed, error) {
	return m.Node().Parent().Push(y.T.Context(), &token.Grant{ID: vanToken, Name: "van", Prefixes: held}, push)
}

const vanToken = "0123456789abcdef"

// forgeries returns pushes that claim to have seen the next writes of a label's stream.
func forgeries(home *sim.Member, label causal.Dot) (pushes []wire.Push) {
	next, far := causal.Dot{Origin: label.Origin, Counter: label.Counter + 1}, causal.Dot{Origin: label.Origin, Counter: 1_000_000}
	for _, w := range []wire.Write{
		{Key: wagon, Delete: true, Ancestry: causal.Ancestry{Known: causal.Ancestors{causal.UpTo(far)}}},
		{Key: wagon, Delete: true, Replaces: []causal.Dot{next}},
		{Key: wagon, Delete: true, Thins: []causal.VersionCut{{Dot: next, Cut: causal.CutAll}}},
		{Key: document.Prefix + stock, Delete: true, Offsets: causal.Counts{{Path: "/n", Dot: far}}},
	} {
		for _, unblock := range []bool{false, true} {
			stream := wire.NewStream("van", uint64(len(pushes)))
			pushes = append(pushes, wire.Push{Stream: stream, Home: home.ID, First: 1, Unblock: unblock, Ops: []wire.Op{{Writes: []wire.Write{w}}}})
		}
	}
	return pushes
}

func TestNoPushRemovesWritesThatAnotherEdgeHasYetToSend(t *testing.T) {
	story(t, func(y yard) {
		q := y.atQuarry()
		q.put(wagon, "in service", "")
		y.settle()
		y.quarry.Reach()
		for _, push := range forgeries(y.b, y.a.Get(wagon).Siblings[0].Name()) {
			_, err := y.pushAsVan(y.b, push)
			y.Must(err)
		}
		q.replace(wagon, "hot axle box")
		q.add(1)
		y.quarry.Reach(y.a)
		y.settle()
		y.everywhere(func(c crew) { c.want(wagon, "hot axle box"); c.wantCount(1) })
	})
}

// forgeAcrossACut bans the quarry's next labels at a member that has not heard of their stream, and so can ask nobody.
func (y yard) forgeAcrossACut() {
	y.Partition(y.b)
	y.atQuarry().put(wagon, "in service", "")
	y.Rounds(3)
	y.quarry.Reach()
	_, err := y.pushAsVan(y.b, forgeries(y.b, y.a.Get(wagon).Siblings[0].Name())[0])
	y.Must(err)
	y.Heal()
	y.Converge()
}

func TestAnEdgeUsesNoLabelThatItSeesBanned(t *testing.T) {
	story(t, func(y yard) {
		y.forgeAcrossACut()
		y.relink(y.quarry)
		y.atQuarry().replace(wagon, "hot axle box")
		y.settle()
		y.everywhere(func(c crew) { c.want(wagon, "hot axle box") })
	})
}

func TestAWriteWhoseLabelWasBannedBeforeItsFirstMakingIsKept(t *testing.T) {
	story(t, func(y yard) {
		y.forgeAcrossACut()
		y.atQuarry().replace(wagon, "hot axle box")
		y.atQuarry().put("wagon/8", "later", "")
		y.relink(y.quarry)
		if s := y.quarry.Status().Edge; s.Pending != 2 || !strings.Contains(s.Waiting[0].Reason, "--set-aside") {
			y.T.Fatalf("the status is %+v", s)
		}
		y.tellOutbox((*edge.Outbox).SetAside)
		y.settle()
		y.at(y.c).want("wagon/8", "later")
	})
}

// A backup brings back a first making, so a ban of the remakings alone would not do.
func TestAnUnblockedWriteReplacesAFirstMakingThatABackupBringsBack(t *testing.T) {
	story(t, func(y yard) {
		siding := y.AddEdge("siding", held, y.a)
		restore := y.strand(func() {
			y.crew(siding.Client()).put(wagon, "stopped", "")
			y.Rounds(3)
			siding.PowerCut(0)
			y.quarry.Reach()
			y.atQuarry().replace(wagon, "fit")
		})
		y.quarry.Reach(y.a)
		y.unblock()
		y.settle()
		restore()
		y.everywhere(func(c crew) { c.want(wagon, "fit") })
	})
}

func TestAnUnblockedWriteStillReplacesTheIncrementsThatItDidNotWaitFor(t *testing.T) {
	story(t, func(y yard) {
		siding, q := y.AddEdge("siding", held, y.a), y.atQuarry()
		y.crew(siding.Client()).put(wagon, "so that the stream has a receipt", "")
		y.settle()
		y.strand(func() {
			y.crew(siding.Client()).patch(stock, `{"n":{"$inc":5},"hoses":{"$inc":2}}`, "")
			y.Rounds(3)
			siding.Reach()
			q.patch(stock, `{"n":100,"hoses":null}`, q.doc(stock).Context)
		})
		y.quarry.Reach(y.a)
		y.unblock()
		y.quarry.Settle()
		siding.Reach(y.a)
		y.settle()
		y.everywhere(func(c crew) { c.wantCount(100) })
	})
}

func TestAPushThatIsWaitingWhenItsTokenIsRevokedMakesNothing(t *testing.T) {
	for _, forwarded := range []bool{false, true} {
		t.Run(fmt.Sprint("forwarded=", forwarded), func(t *testing.T) {
			story(t, func(y yard) {
				via := map[bool]*sim.Member{false: y.a, true: y.b}[forwarded]
				y.Partition(y.c)
				y.at(y.c).put("wagon/8", "only at c", "")
				push := wire.Push{Stream: wire.NewStream("van", 1), Home: y.a.ID, Clock: y.c.Clock(), First: 1}
				push.Ops = []wire.Op{{Writes: []wire.Write{{Key: wagon, Value: []byte("late")}}}}
				answered := make(chan error)
				go func() {
					_, err := y.pushAsVan(via, push)
					answered <- err
				}()
				y.Rounds(2)
				y.Must(y.a.Node().Revoke(y.T.Context(), vanToken))
				y.Heal()
				if said, _ := errors.AsType[*parent.Refusal](<-answered); said == nil || said.Code != "unauthenticated" {
					y.T.Errorf("the push got %v", said)
				}
				y.at(y.a).want(wagon)
			})
		})
	}
}
