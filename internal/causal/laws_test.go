package causal_test

import (
	"bytes"
	"maps"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/causal/causaltest"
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

// The store folds any run of a record's changes, at any time, in any grouping.
func TestChangesFoldTheSameInAnyGrouping(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var added []causal.Dot
		var changes [][]byte
		held := map[causal.Dot]bool{}
		for _, n := range rapid.SliceOfNDistinct(rapid.Uint64Range(1, 40), 1, 20, rapid.ID).Draw(t, "dots") {
			dot := causal.Dot{Origin: causal.Origin(n % 3), Counter: n}
			c := causal.Change{Adds: []causal.Version{{Dot: dot}}}
			for _, old := range added { // concurrent edits may remove the same dot
				if rapid.IntRange(0, 3).Draw(t, "removes") == 3 {
					c.Removes = append(c.Removes, old)
					delete(held, old)
				}
			}
			slices.SortFunc(c.Removes, causal.Dot.Compare)
			added, changes, held[dot] = append(added, dot), append(changes, c.Append(nil)), true
		}
		for len(changes) > 1 {
			i := rapid.IntRange(0, len(changes)-2).Draw(t, "fold")
			older, _ := new(causal.Parser).Change(changes[i])
			newer, _ := new(causal.Parser).Change(changes[i+1])
			changes = slices.Replace(changes, i, i+2, older.Then(newer).Append(nil))
		}
		var want []causal.Version
		for _, d := range slices.SortedFunc(maps.Keys(held), causal.Dot.Compare) {
			want = append(want, causal.Version{Dot: d})
		}
		if got, _ := new(causal.Parser).Change(changes[0]); !slices.Equal(causaltest.Describe(got.Adds), causaltest.Describe(want)) {
			t.Fatalf("folded to %v, want %v", got.Adds, want)
		}
	})
}

func TestAContextFitsInAHeaderHoweverLongItsHistory(t *testing.T) {
	var record causal.Record
	stable := causal.Clock{}
	for i := range uint64(1024) {
		dot := causal.Dot{Origin: causal.NewOrigin(causal.MaxMemberID, i), Counter: 1 << 30}
		record.Versions, record.Gone = append(record.Versions, causal.Version{Dot: dot}), append(record.Gone, causal.Dropped{Dot: dot})
		stable.Raise(dot)
	}
	encoded := contextOf(record, &causal.Frontier{Watermark: stable}).Append(nil)
	if len(encoded) > 22<<10 {
		t.Errorf("the context of 1,024 siblings takes %d bytes", len(encoded))
	}
	if ctx, err := causal.ParseContext(encoded); err != nil || len(ctx.Seen) != 1024 || !bytes.Equal(ctx.Append(nil), encoded) {
		t.Errorf("it reads back as %d ranges, %v", len(ctx.Seen), err)
	}
}

var dotSets = rapid.Map(rapid.SliceOfN(rapid.Custom(func(t *rapid.T) causal.Range {
	after := rapid.Uint64Max(11).Draw(t, "after")
	return causal.Range{Origin: causal.Origin(rapid.IntRange(1, 2).Draw(t, "origin")), After: after, Through: after + rapid.Uint64Max(4).Draw(t, "dots")}
}), 0, 6), func(ranges []causal.Range) causal.DotSet { return causal.NewDotSet(ranges...) })

func TestDotSetsAreSets(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		a, b := dotSets.Draw(t, "a"), dotSets.Draw(t, "b")
		var either, left []causal.Range
		for i := range uint64(32) {
			d := causal.Dot{Origin: causal.Origin(1 + i/16), Counter: 1 + i%16}
			holds := func(r causal.Range) bool {
				return r.Origin == d.Origin && r.After < d.Counter && d.Counter <= r.Through
			}
			if a.Has(d) != slices.ContainsFunc(a, holds) {
				t.Fatalf("%v is wrong about %s", a, d)
			}
			if a.Has(d) || b.Has(d) {
				either = append(either, causal.Only(d))
			}
			if a.Has(d) && !b.Has(d) {
				left = append(left, causal.Only(d))
			}
		}
		if !slices.Equal(a.Union(b), causal.NewDotSet(either...)) || !slices.Equal(a.Without(b), causal.NewDotSet(left...)) {
			t.Fatalf("the union is %v, and the difference %v", a.Union(b), a.Without(b))
		}
	})
}

// contextOf returns what a reader of all of r has seen, apart from counters.
func contextOf(r causal.Record, f *causal.Frontier) causal.Context {
	var reading causal.Reading
	for i := range r.Versions {
		reading.Show(&r.Versions[i])
	}
	return reading.Context(&r.Header, f)
}
