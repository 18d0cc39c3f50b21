package keyset

import (
	"slices"
	"strings"
	"testing"
	"unicode/utf8"

	"pgregory.net/rapid"
)

func TestASetAgreesWithItsListOfPrefixes(t *testing.T) {
	text := rapid.StringOfN(rapid.RuneFrom([]rune("a/éè")), 0, 3, -1)
	rapid.Check(t, func(t *rapid.T) {
		listA, listB := rapid.SliceOfN(text, 1, 5).Draw(t, "a"), rapid.SliceOfN(text, 0, 5).Draw(t, "b")
		a, b, prefix := Of(listA...), Of(listB...), text.Draw(t, "prefix")
		for _, key := range rapid.SliceOfN(text, 30, 30).Draw(t, "keys") {
			starts := func(prefix string) bool { return strings.HasPrefix(key, prefix) }
			inA, inB := slices.ContainsFunc(listA, starts), slices.ContainsFunc(listB, starts)
			if a.Has(key) != inA || a.Meet(b).Has(key) != (inA && inB) || a.Under(prefix).Has(key) != (inA && starts(prefix)) {
				t.Fatalf("%q is misjudged", key)
			} else if inA && !starts(a.Stem()) || !utf8.ValidString(a.Stem()) {
				t.Fatalf("%q has the stem %q", a, a.Stem())
			}
		}
	})
}
