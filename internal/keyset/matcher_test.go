package keyset

import (
	"testing"

	"pgregory.net/rapid"
)

func TestAMatcherHasTheKeysOfItsSet(t *testing.T) {
	text := func(most int) *rapid.Generator[string] {
		return rapid.StringOfN(rapid.SampledFrom([]rune("abéè")), 0, most, -1)
	}
	rapid.Check(t, func(t *rapid.T) {
		s := Of(rapid.SliceOfN(text(4), 0, 8).Draw(t, "prefixes")...)
		m := s.Matcher()
		for _, key := range append(rapid.SliceOfN(text(5), 50, 50).Draw(t, "keys"), s...) {
			if m.Has([]byte(key)) != s.Has(key) {
				t.Fatalf("the matcher of %q is wrong about %q", s, key)
			}
		}
	})
}
