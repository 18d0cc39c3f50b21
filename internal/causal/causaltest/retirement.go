package causaltest

import (
	"slices"

	"depotledger.example/depot/internal/causal"
)

// Retirement returns the first batch of an origin, which retires some others, each at its last dot.
func Retirement(by causal.Origin, last ...causal.Dot) causal.Batch {
	var ends []causal.Dropped
	for _, d := range slices.SortedFunc(slices.Values(last), causal.Dot.Compare) {
		ends = append(ends, causal.Dropped{Dot: d})
	}
	return causal.Batch{First: causal.Dot{Origin: by, Counter: 1}, Edits: []causal.Edit{causal.RetireEdit(ends, nil)}}
}
