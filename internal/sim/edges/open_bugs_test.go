package edges_test

import (
	"fmt"
	"testing"

	"depotledger.example/depot/internal/bugtest"
	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/edge"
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
