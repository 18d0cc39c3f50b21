package causal_test

import (
	"slices"
	"testing"

	"pgregory.net/rapid"

	"depotledger.example/depot/internal/causal"
)

// Cuts reach the store blind, in any order, and it folds them in any grouping.
func TestAVersionLosesExactlyThePartsThatWereCut(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		dot, parts := someDots[0], rapid.IntRange(1, 20).Draw(t, "parts")
		changes := [][]byte{causal.Change{Adds: []causal.Version{{Dot: dot}}}.Append(nil)}
		gone := map[int]bool{}
		for range rapid.IntRange(1, 12).Draw(t, "cuts") {
			chosen := rapid.SliceOfN(rapid.IntRange(0, parts-1), 0, parts).Draw(t, "chosen")
			cut := causal.CutParts(parts, func(i int) bool { return slices.Contains(chosen, i) })
			for _, i := range chosen {
				gone[i] = true
			}
			changes = append(changes, causal.Change{Cuts: []causal.VersionCut{{Dot: dot, Cut: cut}}}.Append(nil))
		}
		for len(changes) > 1 {
			i := rapid.IntRange(0, len(changes)-2).Draw(t, "fold")
			older, _ := new(causal.Parser).Change(changes[i])
			newer, _ := new(causal.Parser).Change(changes[i+1])
			changes = slices.Replace(changes, i, i+2, older.Then(newer).Append(nil))
		}
		got, _ := new(causal.Parser).Change(changes[0])
		if got.Adds[0].Tombstone != (len(gone) == parts) {
			t.Fatalf("%d of %d parts were cut, and %v is left", len(gone), parts, got.Adds)
		}
		for _, v := range got.Record().Siblings() {
			for i := range parts {
				if v.Cut.Takes(i) != gone[i] {
					t.Fatalf("%q is wrong about part %d", v.Cut, i)
				}
			}
		}
	})
}
