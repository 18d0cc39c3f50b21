package edges_test

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"depotledger.example/depot/client"
	"depotledger.example/depot/internal/auth/token"
	"depotledger.example/depot/internal/edge/parent"
	"depotledger.example/depot/internal/edge/wire"
	"depotledger.example/depot/internal/node"
	"depotledger.example/depot/internal/replica"
	"depotledger.example/depot/internal/sim"
	"depotledger.example/depot/internal/sim/edges"
)

// madeUnheard has quarry's home make an increment, of which quarry hears nothing.
func (y yard) madeUnheard(n int) {
	y.Sleep(100 * time.Millisecond) // to between two of its parent's commits
	before := y.a.Status().EditsWritten
	y.quarry.Line.BreakNext(wire.PushPath, 0)
	for y.atQuarry().add(n); y.a.Status().EditsWritten == before; {
		y.Sleep(time.Microsecond * 100)
	}
	y.quarry.Reach()
	if y.Rounds(3); y.quarry.Status().Edge.Pending != 1 {
		y.T.Fatal("the edge has heard of its receipt")
	}
}

func TestARemovedHomesWriteCountsOnceThoughTheOnlyReceiptIsOutOfReach(t *testing.T) {
	story(t, func(y yard) {
		y.Partition(y.b)
		y.madeUnheard(1)
		y.atQuarry().add(10)
		y.a.PowerCut()
		y.Net.Reset(y.a, y.b)
		_, err := y.b.Node().RemoveMember(y.T.Context(), "a", true)
		y.Must(err)
		y.quarry.MoveTo(y.b)
		y.Rounds(60)
		y.at(y.b).wantCount(11)
		y.Heal()
		y.settle()
		for _, m := range []*sim.Member{y.b, y.c} {
			if y.at(m).wantCount(11); len(y.feed(m)) != 2 {
				t.Errorf("%s lists %q, want each increment once", m, y.feed(m))
			}
		}
	})
}

func TestAPushIsRelayedToAHomeThatCanOnlyCallOut(t *testing.T) {
	story(t, func(y yard) {
		y.quarry.Reach()
		y.atQuarry().add(1)
		y.Net.SetUncallable(y.a, true)
		y.Net.Cut(y.a, y.b)
		y.quarry.MoveTo(y.b)
		y.settle()
		y.at(y.c).wantCount(1)
	})
}

func TestASalvageListsAnEdgesWritesAndTheEdgeMakesThemAgain(t *testing.T) {
	story(t, func(y yard) {
		y.Partition(y.a)
		y.atQuarry().put(wagon, "pad replaced", "")
		y.atQuarry().add(1)
		y.Rounds(3)
		y.quarry.Reach()
		folder := y.a.SetAside()
		y.Net.Reset(y.a, y.b)
		y.Net.Reset(y.a, y.c)
		y.Heal()
		y.Converge()
		if listed := y.b.Salvage(folder); !listed.Lists(wagon) || !listed.Lists(stock) {
			t.Errorf("the salvage lists %+v", listed)
		}
		y.at(y.b).want(wagon)
		y.quarry.Reach(y.a)
		y.settle()
		y.at(y.c).want(wagon, "pad replaced")
		y.at(y.c).wantCount(1)
	})
}

func TestABusyStreamsOutboxShrinksThoughItsLatestReceiptIsNeverStable(t *testing.T) {
	story(t, func(y yard) {
		q := y.atQuarry()
		for range 600 {
			q.add(1)
			y.Sleep(100 * time.Millisecond)
		}
		if kept := y.quarry.Status().Edge.Outbox; kept > 100 {
			t.Errorf("after a minute of ten writes a second, the outbox has %d", kept)
		}
	})
}

func TestAStateDeltaBringsAnEdgesIncrementsAndHasTheOtherEdgeCompare(t *testing.T) {
	t.Parallel()
	edges.Run(t, sim.Config{Members: 3, LogLimit: 1 << 20}, func(w *edges.World) {
		y := yard{World: w, a: w.Members[0], b: w.Members[1]}
		y.quarry = w.AddEdge("quarry", []string{"stock/"}, y.a)
		siding := w.AddEdge("siding", []string{"stock/"}, y.b)
		y.atQuarry().add(1)
		y.settle()
		y.Partition(y.b)
		y.atQuarry().add(10)
		y.Rounds(30)
		y.at(y.a).fill(0, 20_000)
		y.Rounds(30)
		y.Heal()
		y.settle()
		y.crew(siding.Client()).wantCount(11)
		if y.b.Status().EditsDelivered > 1000 {
			t.Error("the member caught up from a log")
		}
	})
}

func TestAParentKeepsItsLogForAnEdgeThatIsBrieflyAway(t *testing.T) {
	t.Parallel()
	edges.Run(t, sim.Config{Members: 2}, func(w *edges.World) {
		y := yard{World: w, a: w.Members[0]}
		y.at(y.a).fill(0, 2000)
		y.quarry = w.AddEdge("quarry", held, y.a)
		y.Rounds(10)
		y.quarry.Reach()
		y.at(y.a).fill(0, 100)
		y.Sleep(8 * time.Minute)
		before := y.quarry.Line.Sent.Load()
		y.quarry.Reach(y.a)
		y.settle()
		y.atQuarry().wantSameAs(y.at(y.a), held...)
		if sent := y.quarry.Line.Sent.Load() - before; sent > 2000 {
			t.Errorf("the edge sent %d bytes, so it has compared", sent)
		}
	})
}

func TestEveryMemberListsEveryEdgeAndOneThatIsWellCostsNoEdits(t *testing.T) {
	story(t, func(y yard) {
		listed := func(rounds int) client.Edge {
			y.Rounds(rounds)
			list, err := y.Client(y.c).Edges(y.T.Context())
			if y.Must(err); len(list) != 1 {
				y.T.Fatalf("the list is %+v", list)
			}
			return list[0]
		}
		if e, edits := listed(10), y.c.Clock().Total(); e.Parent != "a" || !listed(900).Connected || y.c.Clock().Total() != edits {
			t.Errorf("the list has %+v, and %d edits became %d", e, edits, y.c.Clock().Total())
		}
		y.a.PowerCut()
		y.quarry.Line.Refuse(wire.PushPath)
		y.atQuarry().add(1)
		if e := listed(120); e.Parent != "b" || e.UnsentWrites != 1 || e.OldestUnsentSeconds < 119 || e.Waiting == "" {
			t.Errorf("with its home down, the list has %+v", e)
		}
		y.a.Start()
		y.quarry.Line.Refuse("")
		if e := listed(90); e.Parent != "b" || e.UnsentWrites != 0 || len(y.a.Node().Parent().OwnEdges()) > 0 {
			t.Errorf("with its home back, the list has %+v", e)
		}
		y.quarry.Reach()
		if e := listed(300); e.Connected || e.LagSeconds < 250 {
			t.Errorf("with no link, the list has %+v", e)
		}
	})
}

// Each edge fills, writes, and is never heard of again, which would hold a watermark back for good if edges were in it.
func TestThousandsOfEdgesLeaveClocksContextsAndTrimmingAsWithNone(t *testing.T) {
	t.Parallel()
	count, wave := 5000, 100
	if testing.Short() {
		count = wave
	}
	var found [2]string
	for i, withEdges := range []bool{false, true} {
		edges.Run(t, sim.Config{Members: 3}, func(w *edges.World) {
			y := yard{World: w}
			w.Converge()
			for first := 0; first < count; first += wave {
				var crews []crew
				for n := first; n < first+wave; n++ {
					c := y.at(w.Members[n%3])
					if withEdges {
						e := w.NewEdge(fmt.Sprint("e", n), []string{numbered(n % wave)}, w.Members[n%3])
						e.Start()
						c = y.crew(e.Client())
					}
					crews = append(crews, c)
				}
				w.Rounds(1)
				for n, c := range crews {
					c.replace(numbered(n), fmt.Sprint(first))
					_, err := c.Delete(c.ctx, numbered(n)+"/job", c.put(numbered(n)+"/job", "x", ""))
					c.must(err)
					c.patch(numbered(n), fmt.Sprintf(`{"by":%d}`, first), c.doc(numbered(n)).Context)
				}
				w.Rounds(2)
				for _, e := range w.Edges {
					e.PowerCut(0)
				}
				w.Edges = nil
			}
			w.Rounds(60)
			for _, m := range w.Members {
				c, contexts := y.at(m), 0
				for n := range wave {
					c.want(numbered(n), fmt.Sprint(count-wave))
					contexts += m.Get(numbered(n)).Context.Memory() + m.Doc(numbered(n)).Context.Memory()
				}
				found[i] += fmt.Sprintf("%s: %d origins, %d members, %d unstable edits, %d tombstones, %d bytes of contexts\n",
					m, len(m.Clock()), m.Status().Members, m.Watermark().Lacks(m.Clock()), m.Status().Tombstones, contexts)
			}
		})
	}
	if t.Log(found[1]); found[0] != found[1] {
		t.Errorf("with no edges:\n%s", found[0])
	}
}

// A member can become unready between an edge's pull and its push, as when it is told that it has expired.
func TestAHomeThatIsCatchingUpRefusesAPushAsItDoesAPull(t *testing.T) {
	story(t, func(y yard) {
		y.Partition(y.a)
		y.a.Wipe()
		y.a.Start()
		y.Rounds(5)
		push := wire.Push{Stream: wire.NewStream("quarry", 1), Home: y.a.ID, First: 1, Oldest: true}
		push.Ops = []wire.Op{{Writes: []wire.Write{{Key: wagon, Value: []byte("early")}}}}
		_, err := y.a.Node().Parent().Push(y.T.Context(), &token.Grant{Name: "quarry", Prefixes: held}, push)
		if !errors.Is(err, node.ErrSyncing) {
			t.Errorf("the push got %v, want %v", err, node.ErrSyncing)
		}
		y.Heal()
		y.settle()
		y.at(y.a).want(wagon)
	})
}

func TestAPushThatEndsAfterItWasMadeIsNotSaidToBeRefused(t *testing.T) {
	story(t, func(y yard) {
		push := wire.Push{Stream: wire.NewStream("siding", 1), Home: y.a.ID, First: 1, Oldest: true}
		push.Ops = []wire.Op{{Writes: []wire.Write{{Key: wagon, Value: []byte("made")}}}}
		ctx, cancel := context.WithTimeout(y.T.Context(), 100*time.Millisecond)
		defer cancel()
		release := y.a.Disk.HangSyncs("")
		_, err := y.a.Node().Parent().Push(ctx, &token.Grant{Name: "siding", Prefixes: held}, push)
		if release(); !errors.Is(err, replica.ErrOutcomeUnknown) {
			t.Errorf("the push got %v, want %v", err, replica.ErrOutcomeUnknown)
		}
		y.settle()
		y.at(y.b).want(wagon, "made")
	})
}

func TestAPushThatStopsMidwaySaysHowFarItCame(t *testing.T) {
	loneStory(t, func(y yard) {
		y.at(y.a).put("damaged/1", "old", "")
		y.damage("damaged/")
		y.a.Start()
		push := wire.Push{Stream: wire.NewStream("siding", 1), Home: y.a.ID, First: 1, Oldest: true}
		for _, key := range []string{"wagon/z", "damaged/1"} {
			push.Ops = append(push.Ops, wire.Op{Writes: []wire.Write{{Key: key, Value: []byte("made")}}})
		}
		grant := &token.Grant{Name: "siding", Prefixes: []string{"wagon/", "damaged/"}}
		if pushed, err := y.a.Node().Parent().Push(y.T.Context(), grant, push); err != nil || pushed.Made != 1 || pushed.Waiting == "" {
			t.Errorf("the push got %+v and %v, want one operation made", pushed, err)
		}
		y.at(y.a).want("wagon/z", "made")
		if _, err := y.a.Node().Parent().Push(y.T.Context(), grant, push); !errors.Is(err, replica.ErrDamaged) {
			t.Errorf("a push that made nothing got %v, want %v", err, replica.ErrDamaged)
		}
	})
}

func TestAForwardedPushWhoseAnswerIsLostIsNotSaidToBeRefused(t *testing.T) {
	story(t, func(y yard) {
		y.Converge()
		push := wire.Push{Stream: wire.NewStream("siding", 1), Home: y.a.ID, First: 1, Oldest: true}
		push.Ops = []wire.Op{{Writes: []wire.Write{{Key: wagon, Value: []byte("made")}}}}
		ctx, cancel := context.WithTimeout(y.T.Context(), time.Second)
		defer cancel()
		release := y.a.Disk.HangSyncs("")
		_, err := y.b.Node().Parent().Push(ctx, &token.Grant{Name: "siding", Prefixes: held}, push)
		release()
		if said, _ := errors.AsType[*parent.Refusal](err); said == nil || said.Code != "outcome_unknown" {
			t.Errorf("the push got %#v, want outcome_unknown", err)
		}
		y.settle()
		y.at(y.b).want(wagon, "made")
	})
}

func TestAPushThatADiskStopsMidwayIsNotToldTheDisksOwnError(t *testing.T) {
	loneStory(t, func(y yard) {
		y.at(y.a).put("cold/1", "old", "")
		y.pad()
		y.Must(y.a.Stop())
		y.a.Start()
		push := wire.Push{Stream: wire.NewStream("siding", 1), Home: y.a.ID, First: 1, Oldest: true}
		for _, key := range []string{"wagon/z", "cold/1"} {
			push.Ops = append(push.Ops, wire.Op{Writes: []wire.Write{{Key: key, Value: []byte("made")}}})
		}
		log := y.a.Node().Replica().Log()
		before := log.Head()
		defer y.a.Disk.FailReads(func(string, int64) bool { return log.Head() > before })()
		grant := &token.Grant{Name: "siding", Prefixes: []string{"wagon/", "cold/"}}
		pushed, err := y.a.Node().Parent().Push(y.T.Context(), grant, push)
		if err != nil || pushed.Made != 1 || pushed.Waiting == "" || strings.Contains(pushed.Waiting, sim.DataDir) {
			t.Errorf("the push got %+v and %v, want one operation made, and no file named", pushed, err)
		}
	})
}
