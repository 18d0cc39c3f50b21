package salvage

import (
	"testing"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/document"
	"depotledger.example/depot/internal/storage/envelope"
)

func TestANeedlessRemakingIsDroppedWholePastAGap(t *testing.T) {
	for making, want := range map[causal.Making]int{0: 0, causal.Unmaking: 1} {
		r := &run{codec: envelope.NewCodec(nil), gaps: causal.DotSet{{Origin: 1, After: 1, Through: 2}}}
		v := causal.Version{Dot: causal.Dot{Origin: 1, Counter: 1}, Value: r.codec.Append(nil, []byte(`{"km":1}`), nil)}
		b := causal.Batch{First: causal.Dot{Origin: 1, Counter: 3}, Edits: []causal.Edit{{
			Value: r.codec.Append(nil, emptyPatch, nil), Tombstone: true, Making: making, Awaits: []causal.Awaited{{Dot: v.Dot, Effect: causal.Drops}},
		}}}
		change, err := parseLogged(encodeLogged(&b.Edits[0], b.Change(0)))
		if err != nil {
			t.Fatal(err)
		}
		log := []loggedChange{change}
		k := &record{run: r, key: document.Prefix + "card", copies: []*copyOf{{logged: log}}}
		err = k.narrowDrops(&held{Record: causal.Record{Versions: []causal.Version{v}}})
		if err != nil || len(log[0].Removes) != want {
			t.Errorf("an edit of making %d drops %v: %v", making, log[0].Removes, err)
		}
	}
}
