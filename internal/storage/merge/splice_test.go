package merge

import (
	"bytes"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"depotledger.example/depot/internal/causal"
)

// wantSpliceToAgree fails unless a Splicer declines some changes, or gives what parsing them does.
func wantSpliceToAgree(t rapid.TB, m Operator, changes [][]byte, whole bool) (spliced bool) {
	t.Helper()
	before := slices.Concat(changes...)
	rules := causal.SpliceRules{Stable: m.Stable, GoneMax: m.GoneMax, Whole: whole, Trim: m.Flushed != nil}
	f := foldings.Get().(*folding) // which has the remains of earlier merges
	defer foldings.Put(f)
	got, spliced := f.splicer.Merge([]byte("kept"), changes, rules)
	want, err := m.foldParsed([]byte("kept"), changes, whole, f)
	if !spliced {
		want, err = []byte("kept"), nil
	}
	if err != nil || !bytes.Equal(got, want) || !bytes.Equal(before, slices.Concat(changes...)) {
		t.Fatalf("%x\nis spliced as %x,\nand folded as %x: %v", changes, got, want, err)
	}
	return spliced
}

// Few dots, paths and stamps make every kind of meeting between two changes likely.
var (
	anyDot = rapid.Custom(func(t *rapid.T) causal.Dot {
		origin := rapid.SampledFrom([]causal.Origin{1, 2, 1 << 40, 1 << 63}).Draw(t, "origin")
		return causal.Dot{Origin: origin, Counter: rapid.SampledFrom([]uint64{1, 2, 3, 4, 1 << 40}).Draw(t, "counter")}
	})
	anyDots = rapid.Map(rapid.SliceOfNDistinct(anyDot, 0, 12, rapid.ID), func(dots []causal.Dot) []causal.Dot {
		return slices.SortedFunc(slices.Values(dots), causal.Dot.Compare)
	})
	anyCut    = rapid.SampledFrom([]causal.Cut{"", causal.CutAll, "\x01", "\x06", "\x03\x01", "\x05\x02", "ab\x01"})
	anyAuthor = rapid.SampledFrom([]string{"", "ann", "just 8 b", "a name of three words"})
	anyStamp  = rapid.SampledFrom([]int64{0, 5, 1 << 40, 1<<40 + 1})
)

var anyCounts = rapid.Custom(func(t *rapid.T) (counts causal.Counts) {
	for _, d := range anyDots.Draw(t, "dots") {
		counts = counts.Join(causal.Counts{{
			Path: rapid.SampledFrom([]string{"", "/n", "/no", "/uses"}).Draw(t, "path"), Dot: d, Time: int64(d.Counter),
			Author: anyAuthor.Draw(t, "author"),
			Amount: causal.Amount{Low: rapid.Int64Range(-300, 300).Draw(t, "low"), Wraps: int64(d.Counter % 3)},
		}})
	}
	return counts
})

var anyChange = rapid.Custom(func(t *rapid.T) []byte {
	var c causal.Change
	for _, d := range anyDots.Draw(t, "adds") {
		v := causal.Version{Dot: d, Time: anyStamp.Draw(t, "time"), Author: []byte(anyAuthor.Draw(t, "author"))}
		v.Value = bytes.Repeat([]byte{byte(d.Counter)}, rapid.IntRange(0, 200).Draw(t, "length"))
		v.Apply(anyCut.Draw(t, "cut"))
		c.Adds = append(c.Adds, v)
	}
	for _, d := range anyDots.Draw(t, "cuts") {
		c.Cuts = append(c.Cuts, causal.VersionCut{Dot: d, Cut: anyCut.Draw(t, "cut")})
	}
	sameOrigin := func(a, b causal.Dot) bool { return a.Origin == b.Origin }
	c.Removes = slices.CompactFunc(anyDots.Draw(t, "gone"), sameOrigin)
	for _, d := range c.Removes {
		c.Gone = append(c.Gone, causal.Dropped{Dot: d, Stamp: anyStamp.Draw(t, "stamp")})
	}
	if c.Floor = anyStamp.Draw(t, "floor"); rapid.Bool().Draw(t, "removes others") {
		c.Removes = anyDots.Draw(t, "removes")
	}
	if rapid.Bool().Draw(t, "counts") {
		c.Sums, c.Offsets = anyCounts.Draw(t, "sums"), anyCounts.Draw(t, "offsets")
	}
	return c.Append(nil)
})

func TestSplicingGivesTheBytesThatParsingDoes(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		for range 10 {
			stableThrough := rapid.SampledFrom([]uint64{0, 3, 1 << 40}).Draw(t, "stable")
			m := Operator{
				Stable:  func(d causal.Dot) bool { return d.Counter <= stableThrough },
				GoneMax: rapid.IntRange(1, 4).Draw(t, "gone"),
				Flushed: rapid.SampledFrom([]*causal.Frontier{nil, {}}).Draw(t, "flushed"),
			}
			changes := rapid.SliceOfN(anyChange, 0, 5).Draw(t, "changes")
			if !wantSpliceToAgree(t, m, changes, rapid.Bool().Draw(t, "whole")) {
				t.Fatalf("it declines %x, which has nothing unusual", changes)
			}
		}
	})
}

func TestSplicingDeclinesWhatItCannotDoExactly(t *testing.T) {
	dot := causal.Dot{Origin: 1, Counter: 1}
	sum := func(c causal.Count) []byte {
		return causal.Change{Header: causal.Header{Sums: causal.Counts{c}}}.Append(nil)
	}
	large := causal.Change{Adds: []causal.Version{{Dot: dot, Value: make([]byte, 1<<20)}}}
	for name, changes := range map[string][][]byte{
		"a ban": {overwrite(2).Append(nil)},
		"a sum made again": {
			sum(causal.Count{Dot: dot, Author: "\x00"}), sum(causal.Count{Dot: dot, Author: "\x00", Time: 9}),
		},
		"the largest amount": {sum(causal.Count{Dot: dot, Amount: causal.Amount{Low: 1 << 62}})},
		"a nine-byte amount": {sum(causal.Count{Dot: dot, Amount: causal.Amount{Low: 1 << 56}})},
		"a large value":      {large.Append(nil)},
		"a change cut short": {sum(causal.Count{Dot: dot})[:5]},
		"no bytes":           {nil},
	} {
		if wantSpliceToAgree(t, operator, changes, true) {
			t.Errorf("it takes %s", name)
		}
	}
}

func TestSplicingAgreesOnNumbersOfEveryLength(t *testing.T) {
	for field := range 8 {
		for bits := range 64 {
			var n [8]int64
			n[field] = 1<<bits | 1<<bits>>1
			dot := causal.Dot{Origin: 2, Counter: uint64(n[0]) + 1}
			gone := causal.Dot{Origin: 1, Counter: uint64(n[1]) + 1}
			c := causal.Change{Adds: []causal.Version{{Dot: dot, Time: n[2], Value: []byte("value")}}}
			c.Gone, c.Floor = []causal.Dropped{{Dot: gone, Stamp: n[3]}}, n[4]
			if field > 4 { // so that each number is last in some change
				amount := causal.Amount{Wraps: n[6], Low: -n[7]}
				c.Offsets = causal.Counts{{Path: "/n", Dot: dot, Time: n[5], Amount: amount}}
			}
			unstable := Operator{Stable: func(causal.Dot) bool { return false }, GoneMax: 2}
			wantSpliceToAgree(t, unstable, [][]byte{c.Append(nil)}, false)
		}
	}
}

func FuzzSplicing(f *testing.F) {
	usual := func(counter uint64) []byte {
		c := overwrite(counter)
		c.Bans, c.Cuts = nil, []causal.VersionCut{{Dot: causal.Dot{Origin: 1, Counter: 2}, Cut: "\x06"}}
		return c.Append(nil)
	}
	f.Add(usual(2), usual(4), usual(5), true)
	f.Add(usual(3), usual(4), anyChange.Example(1), false)
	f.Fuzz(func(t *testing.T, first, second, third []byte, whole bool) {
		wantSpliceToAgree(t, operator, [][]byte{first}, whole)
		wantSpliceToAgree(t, operator, [][]byte{first, second}, whole)
		wantSpliceToAgree(t, operator, [][]byte{first, second, third}, whole)
	})
}
