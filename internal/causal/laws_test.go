package causal_test

import (
	"maps"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"depotledger.example/depot/internal/causal"
)

var clocks = rapid.Map(
	rapid.MapOf(rapid.Map(rapid.Uint64Range(1, 5), func(n uint64) causal.Origin { return causal.Origin(n) }), rapid.Uint64Range(1, 4)),
	func(m map[causal.Origin]uint64) causal.Clock { return m })

func TestClocksFormALattice(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		a, b := clocks.Draw(t, "a"), clocks.Draw(t, "b")
		join, meet := a.Clone(), a.Clone()
		join.Join(b)
		meet.Meet(b)
		var lacked uint64
		for i := range uint64(25) {
			d := causal.Dot{Origin: causal.Origin(1 + i/5), Counter: 1 + i%5}
			if join.Covers(d) != (a.Covers(d) || b.Covers(d)) || meet.Covers(d) != (a.Covers(d) && b.Covers(d)) {
				t.Fatalf("join %v or meet %v is wrong about %s", join, meet, d)
			}
			if b.Covers(d) && !a.Covers(d) {
				lacked++
			}
		}
		if a.Lacks(b) != lacked || a.CoversAll(b) != (lacked == 0) || a.Lacks(b.Beyond(a)) != lacked {
			t.Fatalf("a lacks %d of b's edits, but Lacks says %d", lacked, a.Lacks(b))
		}
		if (a.Digest() == meet.Digest()) != maps.Equal(a, meet) || slices.Contains(slices.Collect(maps.Values(meet)), 0) {
			t.Fatalf("digests of %v and %v", a, meet)
		}
	})
}
