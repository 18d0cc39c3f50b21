package lsm

import (
	"bytes"
	"slices"
)

// A span is the keys from one up to but not including another. A nil to has no end.
type span struct{ from, to []byte }

// only returns the span of one key.
func only(key []byte) span { return span{key, append(slices.Clip(key), 0)} }

func isBelow(key, to []byte) bool { return to == nil || bytes.Compare(key, to) < 0 }

func (s span) holds(key []byte) bool { return bytes.Compare(key, s.from) >= 0 && isBelow(key, s.to) }

func (s span) overlaps(other span) bool {
	return isBelow(s.from, other.to) && isBelow(other.from, s.to)
}

func (s span) within(other span) span {
	if bytes.Compare(other.from, s.from) > 0 {
		s.from = other.from
	}
	if other.to != nil && isBelow(other.to, s.to) {
		s.to = other.to
	}
	return s
}

// without returns the keys of s that are in none of the others, in order. The others must each have an end.
func (s span) without(others []span) (rest []span) {
	overlapping := slices.DeleteFunc(slices.Clone(others), func(other span) bool { return !other.overlaps(s) })
	for _, other := range union(overlapping) {
		if bytes.Compare(s.from, other.from) < 0 {
			rest = append(rest, span{s.from, other.from})
		}
		if s.from = other.to; !isBelow(s.from, s.to) {
			return rest
		}
	}
	return append(rest, s)
}

// union sorts spans, which must each have an end, and returns their keys as spans that do not touch.
func union(spans []span) (joined []span) {
	slices.SortFunc(spans, func(a, b span) int { return bytes.Compare(a.from, b.from) })
	for _, s := range spans {
		if last := len(joined) - 1; last < 0 || bytes.Compare(joined[last].to, s.from) < 0 {
			joined = append(joined, s)
		} else if bytes.Compare(joined[last].to, s.to) < 0 {
			joined[last].to = s.to
		}
	}
	return joined
}

// A Range is the keys from one up to but not including another.
type Range struct{ From, To []byte }

func (r Range) span() span { return span{r.From, r.To} }

func (s span) exported() Range { return Range{s.from, s.to} }
