package view

import (
	"testing"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/edge/wire"
)

// A size that outlived a removal would keep a record that has become small from being folded.
func TestARecordIsKnownToBeLargeOnlyWhileItGrows(t *testing.T) {
	const bytes = 1 << 20
	for name, c := range map[string]struct {
		change wire.Change
		want   int
	}{
		"an addition": {wire.Change{Change: causal.Change{Adds: make([]causal.Version, 1)}}, bytes},
		"a removal":   {wire.Change{Change: causal.Change{Removes: make([]causal.Dot, 1)}}, 0},
		"a cut":       {wire.Change{Change: causal.Change{Cuts: make([]causal.VersionCut, 1)}}, 0},
		"a whole one": {wire.Change{Whole: true}, 0},
	} {
		var large largeRecords
		large.note("set", bytes)
		if got, later := large.atLeast("set", wire.Changes{c.change}), large.atLeast("set", nil); got != c.want || later != c.want {
			t.Errorf("after %s it is known to have %d bytes, and later %d", name, got, later)
		}
	}
}
