package causal

import (
	"cmp"
	"slices"
	"sort"

	"depotledger.example/depot/internal/codec"
)

// A Range is the dots of one origin whose counters are above After, and no higher than Through.
type Range struct {
	Origin         Origin
	After, Through uint64
}

// Only returns the range that holds d alone.
func Only(d Dot) Range { return Range{d.Origin, d.Counter - 1, d.Counter} }

// UpTo returns the range that holds d and all of its origin's earlier dots.
func UpTo(d Dot) Range { return Range{d.Origin, 0, d.Counter} }

// Last returns the range's highest dot.
func (r Range) Last() Dot { return Dot{r.Origin, r.Through} }

// A DotSet is ranges in dot order, none of which is empty or touches another. So equal sets have equal ranges.
// A set is never changed in place, and may be shared.
type DotSet []Range

// NewDotSet returns the set of ranges that may overlap, and be in any order. It reuses their memory.
func NewDotSet(ranges ...Range) DotSet {
	slices.SortFunc(ranges, byStart)
	set := DotSet(ranges[:0])
	for _, r := range ranges {
		set = set.extend(r)
	}
	return slices.Clip(set)
}

func byStart(a, b Range) int {
	if a.Origin != b.Origin {
		return cmp.Compare(a.Origin, b.Origin)
	}
	return cmp.Compare(a.After, b.After)
}

// interleave returns a copy of two lists of ranges. It is in order if they are, and NewDotSet then has nothing to move.
func interleave(a, b []Range) []Range {
	both := make([]Range, 0, len(a)+len(b))
	for len(a) > 0 && len(b) > 0 {
		if byStart(a[0], b[0]) > 0 {
			a, b = b, a
		}
		both, a = append(both, a[0]), a[1:]
	}
	return append(append(both, a...), b...)
}

// extend adds a range that begins no earlier than the last. It is for a set that is still being built.
func (s DotSet) extend(r Range) DotSet {
	if r.After >= r.Through {
		return s
	}
	if last := len(s) - 1; last >= 0 && s[last].Origin == r.Origin && r.After <= s[last].Through {
		s[last].Through = max(s[last].Through, r.Through)
		return s
	}
	return append(s, r)
}

// Has reports whether s holds d.
func (s DotSet) Has(d Dot) bool {
	i := sort.Search(len(s), func(i int) bool { return !s[i].Last().before(d) })
	return i < len(s) && s[i].Origin == d.Origin && s[i].After < d.Counter
}

// Last returns the highest counter that s holds of an origin, or zero.
func (s DotSet) Last(o Origin) uint64 {
	if i := s.lastRange(o); i >= 0 {
		return s[i].Through
	}
	return 0
}

// lastRange returns the index of an origin's last range, or -1.
func (s DotSet) lastRange(o Origin) int {
	i := sort.Search(len(s), func(i int) bool { return s[i].Origin > o }) - 1
	if i < 0 || s[i].Origin != o {
		return -1
	}
	return i
}

// Union returns the dots that are in either set.
func (s DotSet) Union(other DotSet) DotSet {
	if len(s) == 0 {
		return other
	} else if len(other) == 0 || slices.Equal(s, other) {
		return s
	}
	return NewDotSet(interleave(s, other)...)
}

// Without returns the dots of s that are not in other.
func (s DotSet) Without(other DotSet) DotSet {
	if len(other) == 0 {
		return s
	}
	var left DotSet
	for _, r := range s {
		for len(other) > 0 && !(Dot{r.Origin, r.After}).before(other[0].Last()) {
			other = other[1:]
		}
		for _, gap := range other {
			if gap.Origin != r.Origin || gap.After >= r.Through {
				break
			}
			left = left.extend(Range{r.Origin, r.After, gap.After})
			r.After = gap.Through
		}
		left = left.extend(r)
	}
	return left
}

// Of returns the ranges of the chosen origins. chosen is given each origin's highest dot.
func (s DotSet) Of(chosen func(last Dot) bool) DotSet {
	return filter(s, func(r Range) bool { return chosen(Dot{r.Origin, s.Last(r.Origin)}) })
}

// Append appends s's encoding to b. A range that follows another of its origin takes a few bytes.
func (s DotSet) Append(b []byte) []byte {
	b = codec.AppendUint(b, len(s))
	for i, r := range s {
		if i > 0 && s[i-1].Origin == r.Origin {
			b = codec.AppendUint(b, (r.After-s[i-1].Through)<<1|1)
		} else {
			b = codec.AppendFixed(codec.AppendUint(b, r.After<<1), uint64(r.Origin))
		}
		b = codec.AppendUint(b, r.Through-r.After)
	}
	return b
}

func readDotSet(r *codec.Reader) DotSet {
	var last Range
	return codec.ReadList(r, 2, func(r *codec.Reader) Range {
		start := r.Uint()
		next := Range{Origin: last.Origin, After: last.Through + start>>1}
		inOrder := last.Through > 0 && next.After > last.Through
		if start&1 == 0 {
			next = Range{Origin: Origin(r.Fixed()), After: start >> 1}
			inOrder = last.Through == 0 || next.Origin > last.Origin
		}
		next.Through = next.After + r.Uint()
		if !inOrder || next.Through <= next.After || !next.Last().Valid() {
			r.Fail()
		}
		last = next
		return next
	})
}

// Extend raises c over those of some dots that follow it with no gap.
func (c Clock) Extend(dots DotSet) {
	for _, r := range dots {
		if c[r.Origin] >= r.After {
			c.Raise(r.Last())
		}
	}
}
