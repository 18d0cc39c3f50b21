package edges_test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"depotledger.example/depot/internal/signal"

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

// The workers of the random faults judge every read, while a thief claims the next labels of each stream that a feed shows.
func TestForgedPushesAndNeedlessUnblocksLoseNothingAndNoFeedListsAWriteTwice(t *testing.T) {
	for seed := range seeds(3) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			story(t, func(y yard) {
				stop, end := context.WithCancel(y.T.Context())
				var meddling sync.WaitGroup
				defer meddling.Wait()
				defer end()
				meddling.Go(func() { y.meddle(stop, rand.New(rand.NewPCG(seed, 98))) })
				playRandomly(y, 2*seed) // in which no member loses its disk
				for _, m := range y.Members {
					if listed := y.feed(m); len(slices.Compact(slices.Clone(listed))) < len(listed) {
						y.T.Errorf("%s's feed lists a write twice", m)
					}
				}
			})
		})
	}
}

func (y yard) meddle(stop context.Context, dice *rand.Rand) {
	for signal.Sleep(stop, 5*time.Second) {
		if outbox, err := edge.ReadOutbox(y.quarry.Disk.FS(), sim.DataDir); err == nil {
			_ = outbox.Unblock() // the disk may be failing
			outbox.Close()
		}
		m := y.Members[dice.IntN(len(y.Members))]
		page, _ := y.Client(m).Changes(stop, "", "", 1000) // the member may be down
		n, up := m.Running()
		if !up || len(page.Edits) == 0 {
			continue
		}
		edit := page.Edits[len(page.Edits)-1-dice.IntN(min(len(page.Edits), 8))]
		label, _ := causal.ParseDot(edit.Batch)
		pushes := forgeries(m, label)
		push := pushes[dice.IntN(len(pushes))]
		w := &push.Ops[0].Writes[0]
		if w.Key = edit.Key; edit.Op == "patch" {
			w.Key = document.Prefix + edit.Key
		}
		w.Ancestry.Known = causal.Ancestors{causal.UpTo(causal.Dot{Origin: label.Origin, Counter: 1_000_000})} // so that it never comes true
		push.Stream = wire.NewStream("van", dice.Uint64())
		if pushed, _ := n.Parent().Push(stop, &token.Grant{Name: "van", Prefixes: held}, push); pushed.Made > 0 {
			y.T.Errorf("%s has made %+v", m, push)
		}
	}
}
