package causal

import "math/bits"

// A Cut names some of a version's parts, so that an edit can remove those and leave the rest.
// A document's patch has a part for each field. A plain value is one part.
//
// A Cut is its own encoding: a bitmap of the parts that stay. The empty Cut takes nothing.
type Cut string

// CutAll takes every part, and so leaves a tombstone.
const CutAll Cut = "\x00"

// CutParts returns the cut of those of a version's parts that are chosen.
func CutParts(parts int, chosen func(part int) bool) Cut {
	stay := make([]byte, parts/8+1)
	for i := range parts {
		if !chosen(i) {
			stay[i/8] |= 1 << (i % 8)
		}
	}
	return cutOf(stay)
}

// cutOf drops a bitmap's trailing zeros, so that equal cuts have equal encodings.
func cutOf(stay []byte) Cut {
	for len(stay) > 1 && stay[len(stay)-1] == 0 {
		stay = stay[:len(stay)-1]
	}
	return Cut(stay)
}

// Takes reports whether c removes a part.
func (c Cut) Takes(part int) bool {
	return c != "" && (part/8 >= len(c) || c[part/8]&(1<<(part%8)) == 0)
}

// Leaves returns the most parts that c leaves of so many.
func (c Cut) Leaves(parts int) (left int) {
	if c == "" {
		return parts
	}
	for i := range len(c) {
		left += bits.OnesCount8(c[i])
	}
	return min(left, parts)
}

// With returns the cut of all that c and other take.
// It is commutative, associative and idempotent, so cuts may repeat or come in any order.
func (c Cut) With(other Cut) Cut {
	if c == "" || other == "" || c == other {
		return max(c, other)
	}
	stay := make([]byte, min(len(c), len(other)))
	for i := range stay {
		stay[i] = c[i] & other[i]
	}
	return cutOf(stay)
}

// A VersionCut is a cut of one version.
type VersionCut struct {
	Dot Dot
	Cut Cut
}
