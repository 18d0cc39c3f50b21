// Package keyset describes sets of keys by their prefixes. It does no I/O.
package keyset

import (
	"slices"
	"strings"
)

// A Set is the keys that start with any of some prefixes. Those are in order, and none starts with another.
type Set []string

// Of returns the set of the keys that start with any of the prefixes.
func Of(prefixes ...string) (s Set) {
	for _, prefix := range slices.Sorted(slices.Values(prefixes)) {
		if len(s) == 0 || !strings.HasPrefix(prefix, s[len(s)-1]) {
			s = append(s, prefix)
		}
	}
	return s
}

// Has reports whether a key is in the set. For a prefix, that is whether all its keys are.
func (s Set) Has(key string) bool {
	i, found := slices.BinarySearch(s, key)
	return found || i > 0 && strings.HasPrefix(key, s[i-1])
}

// Under returns the part of the set that has a prefix. It may share the set's memory.
func (s Set) Under(prefix string) Set {
	if s.Has(prefix) {
		return Set{prefix}
	}
	from, _ := slices.BinarySearch(s, prefix)
	to := from
	for to < len(s) && strings.HasPrefix(s[to], prefix) {
		to++
	}
	return s[from:to:to]
}

// Meet returns the keys that are in both sets.
func (s Set) Meet(other Set) (both Set) {
	for _, prefix := range s {
		both = append(both, other.Under(prefix)...)
	}
	return both
}

// Prepend returns the set with some text before every key. Nil stays nil.
func (s Set) Prepend(text string) Set {
	longer := slices.Clone(s)
	for i := range longer {
		longer[i] = text + longer[i]
	}
	return longer
}

// Stem returns the longest prefix of whole characters that every key has. The set must not be empty.
func (s Set) Stem() string {
	first, last := s[0], s[len(s)-1]
	for i, r := range first {
		if len(s) > 1 && !strings.HasPrefix(last[i:], string(r)) {
			return first[:i]
		}
	}
	return first
}

// InOrder returns the prefixes in the order in which a scan meets them. A nil set stands for the one prefix given.
func (s Set) InOrder(whole string, reverse bool) []string {
	if s == nil {
		return []string{whole}
	} else if reverse {
		s = slices.Clone(s)
		slices.Reverse(s)
	}
	return s
}
