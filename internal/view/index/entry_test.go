package index

import (
	"math/rand/v2"
	"slices"
	"testing"
)

// Any runs of an entry's events are folded at any time, while leases begin and end.
func TestFoldingChangesNothingThatALeaseCanSee(t *testing.T) {
	for seed := range uint64(500) {
		random := rand.New(rand.NewPCG(seed, 0))
		var all []byte
		var stored [][]byte
		var leased []version
		current := version(0)
		for range 60 {
			switch roll := random.IntN(10); {
			case roll < 4:
				event := appendEvent(nil, current, [][]byte{nil, {1}, {2}}[random.IntN(3)])
				all, stored = append(all, event...), append(stored, event)
			case roll < 6:
				leased, current = append(leased, current), current+1
			case roll < 7 && len(leased) > 0:
				i := random.IntN(len(leased))
				leased = slices.Delete(leased, i, i+1)
			case len(stored) > 0:
				first := random.IntN(len(stored))
				end := first + 1 + random.IntN(len(stored)-first)
				folded, _ := foldHistories(nil, stored[first:end], first == 0, leased)
				stored = slices.Replace(stored, first, end, folded)
			}
			whole, _ := foldHistories(nil, stored, true, leased)
			for _, v := range append(slices.Clip(leased), current) {
				if got, want := stateAt(whole, v), stateAt(all, v); string(got) != string(want) {
					t.Fatalf("seed %d: at version %d of %v the state is %v, want %v", seed, v, leased, got, want)
				}
			}
		}
	}
}
