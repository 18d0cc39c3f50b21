package causal_test

import (
	"maps"
	"testing"

	"pgregory.net/rapid"

	"depotledger.example/depot/internal/causal"
)

func TestATableHoldsWhatAMapWould(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var table causal.Table[int]
		model := map[causal.Origin]int{}
		for _, o := range rapid.SliceOfN(rapid.Uint64(), 0, 500).Draw(t, "origins") {
			origin := causal.Origin(o)
			if got := table.Get(origin); got != model[origin] {
				t.Fatalf("%s has %d, want %d", origin, got, model[origin])
			}
			*table.At(origin)++
			if model[origin]++; o%97 == 96 {
				table.Clear()
				clear(model)
			}
		}
		if got := maps.Collect(table.All); !maps.Equal(got, model) {
			t.Fatalf("it holds %v, want %v", got, model)
		}
	})
}
