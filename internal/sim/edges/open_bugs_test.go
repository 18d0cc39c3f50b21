package edges_test

import (
	"fmt"
	"testing"
	"time"

	"depotledger.example/depot/client"
	"depotledger.example/depot/internal/bugtest"
	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/edge"
	"depotledger.example/depot/internal/sim"
	"depotledger.example/depot/internal/sim/edges"
	"depotledger.example/depot/internal/storage/store"
)

// These stories are the cases that a fix has left open. Each is expected to fail.

func TestAnEdgeThatHasOnlyComparedReplacesWhatAMembersLostEditsHadReplaced(t *testing.T) {
	bugtest.ExpectFailure(t, "Audit1b", `wagon/7 has \["new" "old"\]`, func(t *testing.T) {
		story(t, func(y yard) {
			van := y.AddEdge("van", held, y.b)
			y.quarry.Reach()
			y.outliveLostEdits(y.crew(van.Client()), true)
		})
	})
}

func TestAnEdgeThatHasOnlyComparedReplacesWhatThreeOriginsLostEditsHadReplaced(t *testing.T) {
	bugtest.ExpectFailure(t, "Audit1b", `wagon/7 has \["new" "old"\]`, func(t *testing.T) {
		edges.Run(t, sim.Config{Members: 3, GoneMax: store.GoneStoredMax}, func(w *edges.World) {
			y := yard{World: w, a: w.Members[0], b: w.Members[1], c: w.Members[2]}
			w.Converge()
			y.quarry = w.AddEdge("quarry", held, y.a)
			y.quarry.Reach()
			y.at(y.b).put(wagon, "old", "")
			y.Converge()
			y.Partition(y.a)
			for _, value := range []string{"first", "second", "late"} {
				y.a.PowerCut()
				y.a.Start()
				y.Rounds(30)
				y.at(y.a).replace(wagon, value)
			}
			y.quarry.SetPrefixes(append([]string{"yard/"}, held...)...)
			y.quarry.Restart()
			y.relink(y.quarry)
			y.quarry.Reach()
			y.atQuarry().want(wagon, "late")
			y.atQuarry().replace(wagon, "new")
			y.loseHome()
			y.relink(y.quarry)
			y.settle()
			y.at(y.b).want(wagon, "new")
		})
	})
}

func TestAnEdgeHidesASurvivorFromTheMiddleOfALongChain(t *testing.T) {
	bugtest.ExpectFailure(t, "Lead19", `wagon/7 has \["middle" "scrapped"\]`, func(t *testing.T) {
		story(t, func(y yard) {
			van := y.AddEdge("van", held, y.a)
			y.at(y.a).put(wagon, "fit", "")
			y.settle()
			replaceInANewStart := func(value string) {
				van.Restart()
				y.crew(van.Client()).replace(wagon, value)
				van.Await("hand its write over", func(s edge.SyncStatus) bool { return s.Pending == 0 })
			}
			y.Partition(y.c)
			for _, value := range []string{"first", "second", "middle"} {
				replaceInANewStart(value)
			}
			y.Converge(y.a, y.b)
			y.Partition(y.a)
			for n := range causal.AncestorsMax + 5 {
				replaceInANewStart(fmt.Sprint(n))
			}
			y.Rounds(3)
			y.quarry.Reach()
			y.atQuarry().replace(wagon, "scrapped")
			y.loseHome()
			y.relink(y.quarry)
			y.atQuarry().want(wagon, "scrapped")
		})
	})
}

// outliveLostEdit has the quarry follow a cut-off parent that comes to hold "late" in place of "old", and replace that.
func outliveLostEdit(t *testing.T, replace func(a crew, old client.Context)) {
	story(t, func(y yard) {
		old := y.at(y.b).put(wagon, "old", "")
		y.settle()
		y.Partition(y.a)
		replace(y.at(y.a), old)
		y.Rounds(3)
		y.atQuarry().want(wagon, "late")
		y.atQuarry().replace(wagon, "new")
		y.loseHome()
		y.relink(y.quarry)
		y.settle()
		y.at(y.b).want(wagon, "new")
	})
}

func TestAnEdgesWriteReplacesWhatAMemberHadDeletedBeforeItsLostEdit(t *testing.T) {
	bugtest.ExpectFailure(t, "Oath3", `wagon/7 has \["new" "old"\]`, func(t *testing.T) {
		outliveLostEdit(t, func(a crew, old client.Context) {
			deleted, err := a.Delete(a.ctx, wagon, old)
			a.must(err)
			a.put(wagon, "late", deleted.Context)
		})
	})
}

func TestAnEdgesWriteReplacesWhatTheContextOfAMembersLostEditHadSeen(t *testing.T) {
	bugtest.ExpectFailure(t, "Halt5", `wagon/7 has \["new" "old"\]`, func(t *testing.T) {
		outliveLostEdit(t, func(a crew, old client.Context) {
			first := a.put(wagon, "first", old)
			a.put(wagon, "late", old)
			_, err := a.Delete(a.ctx, wagon, first)
			a.must(err)
		})
	})
}

func TestAnEdgeCountsNoIncrementOfABatchThatItDoesNotSendAgain(t *testing.T) {
	bugtest.ExpectFailure(t, "Shunt5", `is \{"n":15\}`, func(t *testing.T) {
		story(t, func(y yard) {
			q := y.atQuarry()
			q.add(10)
			y.settle()
			backup := y.a.Backup()
			emptyABatch(y, q)
			y.restoreAll(backup)
			y.relink(y.quarry)
			y.settle()
			y.at(y.b).wantCount(11)
		})
	})
}

func TestAnEdgeThatStartsAtAParentThatIsBehindItTakesAKeyedWriteAtOnce(t *testing.T) {
	bugtest.ExpectFailure(t, "Greeting1", `the write has waited`, func(t *testing.T) {
		story(t, func(y yard) {
			y.Partition(y.b)
			y.at(y.a).put(wagon, "fit", "")
			y.quarry.Settle()
			y.quarry.Options.Parents = y.quarry.Options.Parents[1:]
			y.quarry.Restart()
			y.Sleep(6 * time.Second) // until the parent has answered some call
			began := time.Now()
			_, err := y.quarry.Client().Put(y.T.Context(), "wagon/8", []byte("stopped"), "", client.IdempotencyKey("job 9"))
			if waited := time.Since(began); err != nil || waited > 5*time.Second {
				t.Errorf("the write has waited for %s: %v", waited, err)
			}
		})
	})
}
