//go:build linux

package clients_test

import (
	"encoding/json"
	"flag"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"depotledger.example/depot/internal/document/documenttest"
)

var tabletHistories = flag.Uint64("tablet.histories", 4, "how many histories a member, an edge and a tablet are compared on")

// An alikeStep is a call of testdata/tablet/alike.mjs, or one op of a write.
type alikeStep struct {
	Call, Key, Text        string
	Doc, IfMatch, IfAbsent bool
	Context                int  // how many answers ago it was given; -1 for none
	Office                 bool // the call is made at Leeds, on each site's records
	Ops                    []alikeStep
}

func drawAlikeOp(draw *rand.Rand, key int) alikeStep {
	op := alikeStep{Key: fmt.Sprint("k", key), Doc: key > 0, Context: []int{-1, 0, 0, 0, 1, 3}[draw.IntN(6)]}
	condition, mark := draw.IntN(12), fmt.Sprint(draw.IntN(3))
	op.IfMatch, op.IfAbsent = condition < 2, condition == 2
	op.Text = []string{
		"", documenttest.CounterPatch(draw.IntN), documenttest.MarkerPatch(draw.IntN, mark), documenttest.ExtremePatch(draw.IntN, mark),
		documenttest.Patch(draw.IntN, mark, true), documenttest.Patch(draw.IntN, mark, true),
	}[draw.IntN(6)]
	return op
}

func drawAlikeSteps(draw *rand.Rand, count int, office bool) (steps []alikeStep) {
	for range count {
		keys := draw.Perm(3)
		step := drawAlikeOp(draw, keys[0])
		step.Call, step.Office = []string{"write", "write", "write", "write", "read", "read", "scan", "repeat"}[draw.IntN(8)], office
		for i := 0; step.Call == "write" && i <= draw.IntN(5)/4; i++ {
			step.Ops = append(step.Ops, drawAlikeOp(draw, keys[i]))
		}
		steps = append(steps, step)
	}
	return steps
}

// Each round has calls at the three sites, with the tablet online or not, and then edits of their records at another member.
func TestAMemberAnEdgeAndATabletAnswerAlike(t *testing.T) {
	t.Parallel()
	y := newYard(t, newTabletStage(t), "alike")
	quarry := y.startEdge(t, "quarry", "alike/")
	sites, err := json.Marshal([][2]string{{y.york.URL, y.Token}, {quarry.URL, quarry.Token}, {y.Members()[1].URL, y.Token}})
	must(t, err)
	y.toLeeds.setUp(false) // a move would begin new running sums
	tab, met := y.openTab(), map[string]int{}
	play := func(steps ...alikeStep) {
		text, err := json.Marshal(steps)
		must(t, err)
		var outcomes []string
		must(t, json.Unmarshal(tab.run(`return play(`+string(text)+`)`), &outcomes))
		for _, outcome := range outcomes {
			met[outcome]++
		}
	}
	level := []alikeStep{{Call: "level"}, {Call: "scan"}, {Call: "scan", Doc: true}, {Call: "scan", Office: true}, {Call: "scan", Doc: true, Office: true}}
	for history := range *tabletHistories {
		t.Log("history", history)
		draw := rand.New(rand.NewPCG(*tabletSeed, history))
		tab.run(fmt.Sprintf(`await tablet.ready(); globalThis.play = (await import("/tablet/alike.mjs")).begin(%d, %s)`, history, sites))
		for range 3 {
			y.toYork.setUp(draw.IntN(2) == 0)
			play(drawAlikeSteps(draw, 60, false)...)
			y.toYork.setUp(true)
			play(level...)
			play(drawAlikeSteps(draw, 10, true)...)
			play(level...)
		}
	}
	for outcome := range strings.FieldsSeq("write repeat context_required precondition_failed not_a_counter not_comparable") {
		if met[outcome] == 0 {
			t.Errorf("no call ended with %s: %v", outcome, met)
		}
	}
}
