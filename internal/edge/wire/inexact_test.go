package wire_test

import (
	"testing"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/edge/wire"
)

func TestAMembersVersionInheritsNoLabelThatAWriteMayNotName(t *testing.T) {
	for _, counter := range []uint64{wire.CounterMax, wire.CounterMax + 1} {
		label := causal.Dot{Origin: wire.NewStream("faulty", 1), Counter: counter}
		old := causal.Version{Dot: causal.Dot{Origin: 1, Counter: 1}, Author: causal.Byline{Edge: "faulty", Label: label}.Encode()}
		var change wire.Change
		change.Removes, change.Adds = []causal.Dot{old.Dot}, []causal.Version{{Dot: causal.Dot{Origin: 1, Counter: 2}}}
		heir := change.Inheriting(causal.Record{Versions: []causal.Version{old}}).Adds[0]
		if got := heir.Ancestry().Known.Has(label); got != (counter == wire.CounterMax) {
			t.Errorf("%s is inherited: %t", label, got)
		}
	}
}
