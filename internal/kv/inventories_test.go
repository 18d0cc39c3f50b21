package kv_test

import (
	"fmt"
	"strings"
	"testing"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/document"
	"depotledger.example/depot/internal/kv"
	. "depotledger.example/depot/internal/replica/replicatest"
)

// addition is a patch with no context that adds some numbered elements to a set.
func addition(t TestingT, from, to int) kv.Op {
	var elements []string
	for i := from; i < to; i++ {
		elements = append(elements, fmt.Sprintf(`"e%d":true`, i))
	}
	op := kv.Op{Key: WorldDocument, Blind: true}
	Must(t, op.SetPatch([]byte(`{"s":{`+strings.Join(elements, ",")+`}}`)))
	return op
}

func fillSet(d *Depot, elements int) {
	for from := 0; from < elements; from += 4000 {
		d.MustWrite(addition(d.T, from, min(from+4000, elements)))
	}
}

func tryAdding(d *Depot, element int) error {
	_, _, err := d.Write(d.Context(), kv.Request{Ops: []kv.Op{addition(d.T, element, element+1)}})
	return err
}

func TestASetGrowsToItsLimitAndAnAdditionCostsTheSameAllTheWay(t *testing.T) {
	d, peer := NewDepot(t, 1, Roomy, Restful), NewDepot(t, 2, Roomy, Restful)
	const most, singly = document.DocumentFieldsMax - 1, 100
	fillSet(d, most-2*singly)
	next := most - 2*singly
	allocations := testing.AllocsPerRun(singly-1, func() {
		peer.MustWrite(addition(t, next, next+1))
		d.MustDeliver(peer.LastBatch())
		Must(t, tryAdding(d, next+1))
		next += 2
	})
	if allocations > 1000 { // one merge of it makes tens of thousands, and the collector may make one meanwhile
		t.Errorf("two additions made %v allocations", allocations)
	}
	WantError(t, "one too many", tryAdding(d, most), document.ErrTooLarge)
	if got := strings.Count(string(d.Crash().MustGet(WorldDocument).Document.JSON), "true"); got != most {
		t.Errorf("the set has %d elements, want %d", got, most)
	}
}

func TestAnAdditionKnowsOfEveryWayInWhichItsSetHasChanged(t *testing.T) {
	const element = 9000
	for name, change := range map[string]func(d, peer *Depot){
		"here": func(d, _ *Depot) { Must(t, tryAdding(d, element)) },
		"by a link": func(d, peer *Depot) {
			Must(t, tryAdding(peer, element))
			d.MustDeliver(peer.LastBatch())
		},
		"by a state delta": func(d, peer *Depot) {
			Must(t, tryAdding(peer, element))
			d.Transfer(peer)
		},
		"by more edits than a tap holds": func(d, peer *Depot) {
			for i := range 40 {
				peer.MustWrite(addition(t, element+i*400, element+(i+1)*400))
			}
			d.Replay(peer)
		},
		"by becoming a value": func(d, _ *Depot) { d.Patch(`{"s":1}`, d.MustGet(WorldDocument).Context) },
	} {
		t.Run(name, func(t *testing.T) {
			d, peer := NewDepot(t, 1, Roomy), NewDepot(t, 2, Roomy)
			fillSet(d, 4000)
			Must(t, tryAdding(d, 4000))
			change(d, peer)
			WantError(t, "adding what is there", tryAdding(d, element), document.ErrContextRequired)
		})
	}
}

func TestAnElementCanBeAddedAgainAndRemovedByItsOwnContext(t *testing.T) {
	d := NewDepot(t, 1, Roomy)
	fillSet(d, 4000)
	var added causal.Context
	for _, element := range []int{4000, 4001, 4002} {
		added = d.MustWrite(addition(t, element, element+1))[0].Context
	}
	d.Patch(`{"s":{"e4001":null,"e4002":null}}`, added) // which has seen only the second
	WantError(t, "adding what is there", tryAdding(d, 4001), document.ErrContextRequired)
	Must(t, tryAdding(d, 4002))
}
