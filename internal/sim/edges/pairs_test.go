package edges_test

import (
	"bytes"
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"depotledger.example/depot/client"
	"depotledger.example/depot/internal/auth/token"
	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/edge"
	"depotledger.example/depot/internal/edge/wire"
	"depotledger.example/depot/internal/sim"
	"depotledger.example/depot/internal/sim/edges"
)

// These stories pair edges with the members' other features and faults.

func TestAnOfflineResetLeavesAMaxThatTheEdgeNeverSaw(t *testing.T) {
	story(t, func(y yard) {
		q, b := y.atQuarry(), y.at(y.b)
		b.patch(wagon, `{"km":{"$max":900}}`, "")
		y.settle()
		y.quarry.Reach()
		q.patch(wagon, `{"km":{"$max":1000}}`, "")
		q.patch(wagon, `{"km":0}`, q.doc(wagon).Context) // a new odometer
		b.patch(wagon, `{"km":{"$max":50}}`, "")
		y.Converge()
		y.quarry.Reach(y.a)
		y.settle()
		b.wantDoc(wagon, `{"km":50}`)
		q.wantDoc(wagon, `{"km":50}`)
	})
}

func TestAnExpiredMemberGetsAnIncrementWhoseTombstoneHasBeenTrimmed(t *testing.T) {
	t.Parallel()
	edges.Run(t, sim.Config{Members: 3, Retention: 2 * time.Minute}, func(w *edges.World) {
		y := yard{World: w, a: w.Members[0], b: w.Members[1], c: w.Members[2]}
		y.quarry = w.AddEdge("quarry", held, y.a)
		q, s := y.atQuarry(), y.crew(w.AddEdge("siding", held, y.c).Client())
		q.add(1)
		q.put(wagon, "scrapped", "")
		y.settle()
		y.Rounds(30)
		y.Partition(y.c)
		q.add(10)
		_, err := q.Delete(q.ctx, wagon, q.get(wagon).Context)
		q.must(err)
		s.add(100)
		y.Sleep(20 * time.Minute)
		s.add(1000)
		y.Heal()
		y.Rounds(60)
		y.settle()
		if !y.c.EverExpired() {
			y.T.Error("no member has expired")
		}
		for _, reader := range []crew{q, s, y.at(y.a), y.at(y.c)} {
			reader.wantCount(1111)
			reader.want(wagon)
		}
	})
}

func TestAChainThroughManyRestartsIsSentInRoundsAndBytesThatFollowItsLength(t *testing.T) {
	story(t, func(y yard) {
		const restarts = 200
		q := y.atQuarry()
		y.quarry.Reach()
		for range restarts {
			q.add(1)
			y.quarry.Restart()
		}
		began, before := time.Now(), y.quarry.Line.Sent.Load()
		y.quarry.Reach(y.a)
		y.Await("the outbox to be sent", 100*restarts, func() bool { return y.quarry.Status().Edge.Pending == 0 })
		if rounds, sent := time.Since(began)/y.Config.Round, y.quarry.Line.Sent.Load()-before; rounds > restarts/4 || sent > 300*restarts {
			y.T.Errorf("%d writes took %d rounds and %d bytes", restarts, rounds, sent)
		}
		y.at(y.a).wantCount(restarts)
	})
}

func TestBlindPatchesFromAnEdgeDoNotPileUp(t *testing.T) {
	story(t, func(y yard) {
		q := y.atQuarry()
		y.quarry.Reach()
		for i := range 100 {
			q.patch(wagon, fmt.Sprintf(`{"notes":{},"first":{"$min":%d},"last":{"$max":%d}}`, i, i), "")
		}
		y.quarry.Reach(y.a)
		y.settle()
		y.at(y.b).wantDoc(wagon, `{"first":0,"last":99,"notes":{}}`)
		if patches := len(y.b.Doc(wagon).Document.Patches); patches > 17 {
			y.T.Errorf("the document is kept as %d patches", patches)
		}
	})
}

func TestAPendingDeleteStillHidesAWriteThatIsMadeAgain(t *testing.T) {
	story(t, func(y yard) {
		siding, q := y.AddEdge("siding", held, y.a), y.atQuarry()
		y.Partition(y.a)
		y.crew(siding.Client()).put(wagon, "deleted", "")
		y.Rounds(3)
		y.quarry.Line.Refuse(wire.PushPath)
		siding.Reach()
		_, err := q.Delete(q.ctx, wagon, q.get(wagon).Context)
		q.must(err)
		y.a.Wipe()
		y.Heal()
		y.a.Start()
		y.Rounds(60)
		siding.Reach(y.a)
		siding.Settle()
		y.quarry.Await("follow", func(s edge.SyncStatus) bool { return s.Linked && s.Pending == 1 })
		y.atQuarry().want(wagon)
	})
}

// Among 5,000 edges, two probably share a tag.
func TestAnEdgeHearsNothingOfAnotherWhoseStreamsHaveTheSameTag(t *testing.T) {
	story(t, func(y yard) {
		names := map[uint32]string{}
		var first, second string
		for i := 0; first == ""; i++ {
			second = fmt.Sprint("van-", i)
			first, names[wire.StreamTag(second)] = names[wire.StreamTag(second)], second
		}
		writer, other := y.AddEdge(first, held, y.a), y.AddEdge(second, []string{"yard/"}, y.a, y.b)
		y.crew(writer.Client()).add(1)
		y.settle()
		other.MoveTo(y.b)
		c := y.crew(other.Client())
		_, err := c.Put(c.ctx, "yard/1", nil, "", client.IdempotencyKey("job-1"))
		c.must(err)
	})
}

func TestAnEdgeGoesOnAfterTheWholeClusterIsRestored(t *testing.T) {
	story(t, func(y yard) {
		q, idle := y.atQuarry(), y.AddEdge("siding", held, y.a)
		q.add(1)
		y.settle()
		backup := y.a.Backup()
		q.add(10)
		y.crew(idle.Client()).put(wagon, "after the backup", "")
		y.settle()
		y.quarry.Reach()
		q.patch(stock, `{"n":500}`, q.doc(stock).Context)
		q.add(100)

		for _, m := range y.Members {
			m.PowerCut()
		}
		for _, m := range y.Members {
			m.Restore(backup)
			m.Options.AcceptStaleData = true
			m.Start()
		}
		y.quarry.Reach(y.a)
		y.Rounds(60)
		y.atQuarry().put("wagon/8", "free", "")
		y.crew(idle.Client()).put(wagon, "free", "")
		y.Rounds(5)
		y.at(y.b).want("wagon/8", "free")
		y.at(y.b).want(wagon, "after the backup", "free")
		y.quarry.Await("send its writes", func(s edge.SyncStatus) bool { return s.Pending == 0 })
		y.atQuarry().wantCount(600)
		y.settle()
		y.at(y.b).wantCount(600)
	})
}

func TestAnOfflineSetReplacesALostIncrementThatIsSalvagedLater(t *testing.T) {
	story(t, func(y yard) {
		q := y.atQuarry()
		y.Partition(y.a)
		y.at(y.a).add(7)
		y.Rounds(3)
		y.quarry.Reach()
		q.patch(stock, `{"n":100}`, q.doc(stock).Context)
		y.at(y.a).add(1)
		folder := y.a.SetAside()
		y.Net.Reset(y.a, y.b)
		y.Net.Reset(y.a, y.c)
		y.Heal()
		y.quarry.Reach(y.a)
		y.settle()
		y.b.Salvage(folder)
		y.settle()
		y.at(y.c).wantCount(101)
		y.atQuarry().wantCount(101)
	})
}

func TestAResumeTellsNothingOfAnotherEdgesStreams(t *testing.T) {
	story(t, func(y yard) {
		q := y.atQuarry()
		written, err := q.Put(q.ctx, wagon, nil, "")
		q.must(err)
		label, err := causal.ParseDot(written.Dot)
		q.must(err)
		y.settle()
		request := wire.Pull{Prefixes: wire.Prefixes{"yard/"}, Streams: []causal.Origin{label.Origin}}
		for range 2 { // a comparison, and then a resume
			var answer bytes.Buffer
			ctx, cancel := context.WithTimeout(q.ctx, time.Second)
			_ = y.a.Node().Parent().Pull(ctx, &token.Grant{Name: "siding", Prefixes: request.Prefixes}, &request, busyLine{&answer, func() {}})
			cancel()
			frames, err := wire.NewReader(&answer)
			for q.must(err); err == nil; {
				var frame wire.Frame
				switch frame, err = frames.Next(); frame := frame.(type) {
				case wire.Commit:
					request.Position = frame.Position
				case wire.Stable:
					y.T.Errorf("the siding is told of %v", frame)
				}
			}
		}
	})
}

// The members can neither cache nor rewrite the value's record. If one kept trying to, simulated time would stand still.
func TestAnEdgeReadsAndReplacesWideRecords(t *testing.T) {
	if testing.Short() {
		t.Skip("it folds a long chain thousands of times")
	}
	story(t, func(y yard) {
		q, b := y.atQuarry(), y.at(y.b)
		y.quarry.Reach()
		for i := range 900 {
			q.put(wagon, fmt.Sprint("q", i), "")
			b.put(wagon, fmt.Sprint("b", i), "")
		}
		for i := range 8 {
			q.patch(wagon, fmt.Sprintf(`{"q%d":%q}`, i, strings.Repeat("x", 100_000)), "")
			b.patch(wagon, fmt.Sprintf(`{"b%d":%q}`, i, strings.Repeat("x", 100_000)), "")
		}
		y.quarry.Reach(y.b)
		y.settle()
		q.wantSameAs(b, held...)
		y.quarry.MoveTo(y.a)
		q.replace(wagon, "one")
		_, err := q.DeleteDoc(q.ctx, wagon, q.doc(wagon).Context)
		q.must(err)
		y.settle()
		b.want(wagon, "one")
		b.wantDoc(wagon, "null")
	})
}

func TestAHomeOnAnOldDiskSkipsNoOperationThatAnotherMemberHas(t *testing.T) {
	story(t, func(y yard) {
		y.atQuarry().add(1)
		y.settle()
		backup := y.a.Backup()
		y.atQuarry().add(10)
		y.settle()
		y.quarry.Reach()
		y.atQuarry().add(100)
		y.a.PowerCut()
		y.Partition(y.a)
		y.a.Restore(backup)
		y.a.Options.AcceptStaleData = true
		y.a.Start()
		y.quarry.Reach(y.a)
		y.Rounds(100)
		y.Heal()
		y.settle()
		y.at(y.b).wantCount(111)
	})
}

func TestLostEditsThatAnEdgeHasReplacedStayGoneWhenTheyTurnUp(t *testing.T) {
	for _, by := range []string{"salvage", "backup"} {
		t.Run(by, func(t *testing.T) {
			story(t, func(y yard) {
				q := y.atQuarry()
				y.Partition(y.a)
				y.at(y.a).put(wagon, "stopped", "")
				y.at(y.a).patch(wagon, `{"fault":"brakes","load":"coal"}`, "")
				y.Rounds(3)
				y.quarry.Reach()
				q.replace(wagon, "fit")
				q.patch(wagon, `{"fault":null}`, q.doc(wagon).Context)
				backup, folder := y.a.Backup(), y.a.SetAside()
				y.Net.Reset(y.a, y.b)
				y.Net.Reset(y.a, y.c)
				y.Heal()
				y.quarry.Reach(y.a)
				if y.settle(); by == "salvage" {
					y.b.Salvage(folder)
				} else {
					y.a.Restore(backup)
					y.a.Start()
					y.Converge()
				}
				y.settle()
				for _, reader := range []crew{y.at(y.c), y.atQuarry()} {
					reader.want(wagon, "fit")
					reader.wantDoc(wagon, `{"load":"coal"}`)
				}
			})
		})
	}
}
