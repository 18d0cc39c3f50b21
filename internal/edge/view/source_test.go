package view

import (
	"cmp"
	"slices"
	"testing"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/edge/local"
	"depotledger.example/depot/internal/edge/wire"
)

func TestWhichParentsAnEmptyEdgeMayFillFrom(t *testing.T) {
	here := &wire.Policy{Last: wire.LastHere, AwayMS: &[2]int64{9000, 9000}, Receipts: causal.Clock{1: 5}}
	former := &wire.Policy{Last: wire.LastElsewhere, AwayMS: &[2]int64{0, 60_000}, Receipts: causal.Clock{1: 5}}
	level := &wire.Policy{Last: wire.LastElsewhere, Level: true}
	ahead := &wire.Policy{Last: wire.LastElsewhere, Receipts: causal.Clock{1: 6}}
	filling := &wire.Policy{Last: wire.LastHere}
	for name, c := range map[string]struct {
		poll
		want []bool
	}{
		"it is new, and one is silent":       {poll{answers: []*wire.Policy{{}, nil}}, []bool{true, false}},
		"its last parent is second":          {poll{answers: []*wire.Policy{former, here}}, []bool{false, true}},
		"it returns, and one is silent":      {poll{answers: []*wire.Policy{here, nil}}, []bool{false, false}},
		"the other has caught up with all":   {poll{answers: []*wire.Policy{level, nil}}, []bool{true, false}},
		"an operator accepts the risk":       {poll{answers: []*wire.Policy{former, nil}, acceptStale: true}, []bool{true, false}},
		"its clock says what it has shown":   {poll{answers: []*wire.Policy{former, nil}, hasClock: true}, []bool{true, false}},
		"it has begun to fill there":         {poll{answers: []*wire.Policy{here, nil}, passed: "york"}, []bool{true, false}},
		"its first fill was cut short":       {poll{answers: []*wire.Policy{filling, nil}, meta: &local.Meta{FirstSource: "york"}}, []bool{true, false}},
		"its last lacks some of its writes":  {poll{answers: []*wire.Policy{here, ahead}}, []bool{false, false}},
		"its disk is old, and one is silent": {poll{answers: []*wire.Policy{{}, nil}, meta: &local.Meta{Stale: true}}, []bool{false, false}},
	} {
		c.parents, c.meta = []string{"york", "leeds"}, cmp.Or(c.meta, &local.Meta{})
		if v := c.judge(); !slices.Equal(v.fit, c.want) {
			t.Errorf("%s: the verdict is %+v", name, v)
		}
	}
}
