package causal_test

import (
	"errors"
	"fmt"
	"testing"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/causal/causaltest"
)

// After each number of turns, the client deletes at a depot that has each prefix of the writes.
func TestAContextOfWritesByTurnsNeverRemovesTheOthersValue(t *testing.T) {
	const turns, lagBorne = 140, 8
	york := newDepot(1)
	var batches []causal.Batch
	var seen [2]causal.Context
	for i := range 2 * turns {
		var b causal.Batch
		b, seen[i%2] = york.write(wagon, fmt.Sprint(i), seen[i%2])
		if batches = append(batches, b); i%2 == 0 {
			continue
		}
		for _, lag := range []int{0, 1, 2, lagBorne, 17, 18, 19, 20, 21, 40} {
			if lag >= len(batches) {
				break
			}
			leeds, has := newDepot(2), len(batches)-lag
			for _, b := range batches[:has] {
				leeds.Apply(b)
			}
			e, _, err := causaltest.Values{}.Draft(leeds.Depot, causaltest.Op{Key: wagon, Context: seen[1]})
			if errors.Is(err, causal.ErrLacksReplacements) && lag > lagBorne {
				continue
			} else if err != nil {
				t.Fatalf("after %d writes, a depot that lacks %d refuses: %v", i+1, lag, err)
			}
			for leeds.Make(e); ; has++ {
				if leeds.want(t, fmt.Sprint((has-1)&^1)); has == len(batches) {
					break
				}
				leeds.Apply(batches[has])
			}
		}
	}
}
