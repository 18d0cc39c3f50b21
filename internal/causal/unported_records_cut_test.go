//go:build unported

package causal_test

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"pgregory.net/rapid"
)

// Cuts reach the store blind, in any order, and it folds them in any grouping.
func TestAVersionLosesExactlyThePartsThatWereCut(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		dot, parts := someDots[0], rapid.IntRange(1, 20).Draw(t, "parts")
		changes := [][]byte{causal.Change{Adds: []causal.Version{{Dot: dot}}}.Append(nil)}
		gone, described := map[int]bool{}, map[string]bool{}
		for range rapid.IntRange(1, 12).Draw(t, "cuts") {
			chosen := rapid.SliceOfN(rapid.IntRange(0, parts-1), 0, parts).Draw(t, "chosen")
			cut, _ := causal.CutParts(parts, func(i int) bool { return slices.Contains(chosen, i) })
			for _, i := range chosen {
				gone[i] = true
			}
			if len(chosen) == 0 {
				description := rapid.SampledFrom([]string{"", "a", "b"}).Draw(t, "description")
				cut, described[description] = causal.CutDescribed(description), true
			}
			changes = append(changes, causal.Removal{Dot: dot, Cut: cut}.Change().Append(nil))
		}
		for len(changes) > 1 {
			i := rapid.IntRange(0, len(changes)-2).Draw(t, "fold")
			older, _ := new(causal.Parser).Change(changes[i])
			newer, _ := new(causal.Parser).Change(changes[i+1])
			changes = slices.Replace(changes, i, i+2, older.Then(newer).Append(nil))
		}
		got, _ := new(causal.Parser).Change(changes[0])
		if (len(got.Adds) == 0) != (len(gone) == parts) {
			t.Fatalf("%d of %d parts were cut, and %v is left", len(gone), parts, got.Adds)
		}
		for _, v := range got.Adds {
			for i := range parts {
				if v.Cut.Numbers(i) != gone[i] {
					t.Fatalf("%q is wrong about part %d", v.Cut, i)
				}
			}
			if got, want := v.Cut.Descriptions(), slices.Sorted(maps.Keys(described)); fmt.Sprintf("%q", got) != fmt.Sprintf("%q", want) {
				t.Fatalf("the descriptions are %q, want %q", got, want)
			}
		}
	})
}
