package edges_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"depotledger.example/depot/client"
	"depotledger.example/depot/internal/bugtest"
	"depotledger.example/depot/internal/document"
	"depotledger.example/depot/internal/edge"
	"depotledger.example/depot/internal/sim"
	"depotledger.example/depot/internal/sim/edges"
)

func (y yard) wantOrphans(want ...string) {
	y.T.Helper()
	y.Rounds(10) // for a sync
	outbox, err := edge.ReadOutbox(y.quarry.Disk.FS(), sim.DataDir)
	y.Must(err)
	defer outbox.Close()
	var got []string
	y.Must(outbox.EachOrphan(func(o edge.Orphan) error {
		got = append(got, fmt.Sprintf("%s %s", strings.TrimPrefix(o.Key, document.Prefix), o.Value))
		return nil
	}))
	if slices.Sort(got); !slices.Equal(got, want) || y.quarry.Says("orphans_kept") != (len(want) > 0) {
		y.T.Errorf("the orphans are %.80q, and should be %q, under %+v", got, want, y.quarry.Status().Conditions)
	}
}

func TestAnEdgeKeepsAWriteThatOnlyItsParentHoldsThoughTheOthersHaveExpired(t *testing.T) {
	t.Parallel()
	edges.Run(t, sim.Config{Members: 3, Retention: time.Minute}, func(w *edges.World) {
		y := yard{World: w, a: w.Members[0], b: w.Members[1], c: w.Members[2]}
		y.quarry = w.AddEdge("quarry", held, y.a)
		y.c.PowerCut()
		y.at(y.a).put("wagon/8", "unseen", "")
		y.Sleep(5 * time.Minute)
		_, err := y.a.Node().RemoveMember(y.T.Context(), y.b.Name, true)
		y.Must(err)
		y.Await("b to leave", 600, func() bool { return y.a.Node().Status().Members == 2 })
		y.Rounds(10)
		y.b.PowerCut()
		y.atQuarry().put(wagon, "hot axle box", "")
		y.Sleep(5 * time.Minute)
		if s := y.quarry.Status().Edge; s.Pending != 0 || s.Outbox != 1 {
			y.T.Fatalf("the status is %+v", s)
		}
		y.c.Start()
		y.quarry.Settle()
	})
}

func TestAnEdgeSendsItsRecentWritesAgainToAnOnlyMemberThatIsRestored(t *testing.T) {
	loneStory(t, func(y yard) {
		q := y.atQuarry()
		seen := q.put("wagon/8", "deleted later", "")
		q.add(1)
		y.settle()
		backup := y.a.Backup()
		_, err := q.Delete(q.ctx, "wagon/8", seen)
		y.Must(err)
		q.add(10)
		q.put(wagon, "pads changed", "")
		y.settle()
		y.quarry.Restart()
		y.a.PowerCut()
		y.a.Restore(backup)
		y.a.Options.AcceptStaleData = true
		y.a.Start()
		y.Rounds(60)
		for _, reader := range []crew{y.at(y.a), y.atQuarry()} {
			reader.want("wagon/8")
			reader.want(wagon, "pads changed")
			reader.wantCount(11)
		}
		y.wantOrphans()
	})
}

func TestAnEdgesSpareWritesKeepToItsLogLimit(t *testing.T) {
	loneStory(t, func(y yard) {
		for range 40 {
			y.atQuarry().putPhoto(wagon)
		}
		y.settle()
		y.Rounds(10)
		outbox, err := edge.ReadOutbox(y.quarry.Disk.FS(), sim.DataDir)
		y.Must(err)
		defer outbox.Close()
		if outbox.Spares() != 20 {
			y.T.Errorf("%d are kept", outbox.Spares())
		}
	})
}

func TestAnEdgeKeepsTheLastCopiesOfWhatItsParentLost(t *testing.T) {
	story(t, func(y yard) {
		a := y.at(y.a)
		a.put("wagon/8", "replaced", "")
		y.settle()
		y.Partition(y.a)
		a.put(wagon, "lost", "")
		a.add(4)
		y.at(y.b).replace("wagon/8", "new")
		y.Rounds(3)
		y.a.Wipe()
		y.Net.Reset(y.a, y.b) // or the edits that the cut has held up could still arrive
		y.Net.Reset(y.a, y.c)
		y.Heal()
		y.a.Start()
		y.Rounds(60)
		y.settle()
		y.atQuarry().want(wagon)
		y.wantOrphans(stock+` {"/n":4}`, wagon+" lost")
	})
}

func TestAnEdgeKeepsItsWriteWhoseKeyIsGivenUp(t *testing.T) {
	loneStory(t, func(y yard) {
		y.atQuarry().patch(stock, `{"fault":"brakes"}`, "")
		y.settle()
		y.quarry.Reach()
		for i := range 30 { // so that the log cannot repair the hole
			y.at(y.a).putPhoto(fmt.Sprint("yard/", i))
		}
		y.Rounds(10)
		y.loseReceipts(y.a)
		y.a.Salvage(y.a.GiveUp())
		y.quarry.Reach(y.a)
		y.Rounds(100)
		y.wantOrphans(stock + ` {"fault":"brakes"}`)
	})
}

func TestAnEdgesDeleteOutlivesTheRestoreOfEveryMember(t *testing.T) {
	story(t, func(y yard) {
		q := y.atQuarry()
		seen := q.put(wagon, "deleted later", "")
		y.settle()
		backup := y.a.Backup()
		_, err := q.Delete(q.ctx, wagon, seen)
		y.Must(err)
		y.settle()
		y.restoreAll(backup)
		y.relink(y.quarry)
		y.settle()
		y.atQuarry().want(wagon)
	})
}

func TestAnEdgeThatDropsAPrefixKeepsTheSparesOfTheOthers(t *testing.T) {
	story(t, func(y yard) {
		q := y.atQuarry()
		seen := q.put(wagon, "deleted later", "")
		y.settle()
		backup := y.a.Backup()
		q.add(1)
		_, err := q.Delete(q.ctx, wagon, seen)
		y.Must(err)
		q.put("stock/note", "withdrawn", "")
		q.add(1)
		seen = q.put("wagon/9", "deleted by a batch", "")
		_, err = q.Batch(q.ctx, []client.Op{{Key: "wagon/9", Delete: true, Context: seen}, {Key: "stock/9", Value: []byte("withdrawn")}})
		y.Must(err)
		q.put("wagon/8", "kept", "")
		y.settle()
		y.quarry.SetPrefixes("wagon/")
		y.Rounds(60)
		y.quarry.Restart()
		y.restoreAll(backup)
		y.relink(y.quarry)
		y.settle()
		for _, reader := range []crew{y.at(y.b), y.atQuarry()} {
			reader.want(wagon)
			reader.want("wagon/8", "kept")
			reader.want("wagon/9")
		}
		y.at(y.b).want("stock/note")
	})
}

func TestAnEdgeKeepsTheValuesOfAnEmptiedSpareAsOrphans(t *testing.T) {
	story(t, func(y yard) {
		y.settle()
		q, backup := y.atQuarry(), y.a.Backup()
		_, err := q.Batch(q.ctx, []client.Op{{Key: wagon, Value: []byte("fitted")}, {Key: "stock/9", Value: []byte("withdrawn")}})
		y.Must(err)
		q.put("wagon/8", "sent again", "")
		y.settle()
		y.quarry.SetPrefixes("wagon/")
		y.Rounds(60)
		y.restoreAll(backup)
		y.relink(y.quarry)
		y.settle()
		y.at(y.b).want("wagon/8", "sent again")
		y.wantOrphans(wagon + " fitted")
	})
}

func TestAnEdgeListsNoIncrementAsLostThatAGiveUpHasLeft(t *testing.T) {
	for _, others := range []int{0, 5} {
		t.Run(fmt.Sprint("a member adds ", others), func(t *testing.T) {
			loneStory(t, func(y yard) {
				y.atQuarry().add(4)
				y.atQuarry().add(6)
				y.atQuarry().put(wagon, "replaced", "")
				y.settle()
				y.at(y.a).replace(wagon, "kept")
				y.settle()
				y.quarry.Reach()
				if y.giveUpReceipts(); others > 0 {
					y.at(y.a).add(others)
				}
				y.quarry.Reach(y.a)
				y.Rounds(100)
				y.atQuarry().wantCount(10 + others)
				y.wantOrphans()
			})
		})
	}
}

// resendReadings has the quarry send two readings again after a restore, and not the two better ones.
func (y yard) resendReadings(beforeRestore func()) {
	y.settle()
	q, backup := y.atQuarry(), y.a.Backup()
	for _, reading := range []string{`{"km":{"$max":400}}`, `{"km":{"$max":300}}`} {
		_, err := q.Batch(q.ctx, []client.Op{{Key: wagon, Doc: true, Value: []byte(reading)}, {Key: "stock/9", Value: []byte("withdrawn")}})
		y.Must(err)
	}
	q.patch(wagon, `{"km":{"$max":200}}`, "")
	y.settle()
	y.quarry.SetPrefixes("wagon/")
	y.Rounds(60)
	y.atQuarry().patch(wagon, `{"km":{"$max":100}}`, "")
	y.settle()
	beforeRestore()
	y.restoreAll(backup)
	y.relink(y.quarry)
	y.settle()
	y.at(y.b).wantDoc(wagon, `{"km":200}`)
	y.atQuarry().wantDoc(wagon, `{"km":200}`)
}

func TestAnExtremeIsNotThinnedForBetterOnesThatAreNotSentAgain(t *testing.T) {
	story(t, func(y yard) { y.resendReadings(func() {}) })
}

func TestAnExtremeIsNotThinnedForEmptiedOnesThatAMemberHadBeaten(t *testing.T) {
	bugtest.ExpectFailure(t, "Wicket7", `is \{"km":100\}, want \{"km":200\}`, func(t *testing.T) {
		story(t, func(y yard) {
			y.resendReadings(func() {
				y.at(y.a).patch(wagon, `{"km":{"$max":700}}`, y.at(y.a).doc(wagon).Context)
				y.settle()
			})
		})
	})
}
