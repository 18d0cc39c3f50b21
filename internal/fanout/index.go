package fanout

import (
	"maps"
	"slices"
)

// An index finds the followers that want a key, with one look-up for each length of prefix.
type index[F comparable] struct {
	byPrefix map[string][]F
	lengths  []int
	shared   string // begins every prefix
}

// rescanMax is the most prefixes that are compared again when one has left. More seldom share much.
const rescanMax = 16

// sharedStart returns the longest text that begins both.
func sharedStart(a, b string) string {
	n := 0
	for n < min(len(a), len(b)) && a[n] == b[n] {
		n++
	}
	return a[:n]
}

func (x *index[F]) add(f F, prefixes []string) {
	if x.byPrefix == nil {
		x.byPrefix = map[string][]F{}
	}
	for _, prefix := range prefixes {
		if len(x.byPrefix) == 0 {
			x.shared = prefix
		}
		x.shared, x.byPrefix[prefix] = sharedStart(x.shared, prefix), append(x.byPrefix[prefix], f)
		if i, found := slices.BinarySearch(x.lengths, len(prefix)); !found {
			x.lengths = slices.Insert(x.lengths, i, len(prefix))
		}
	}
}

func (x *index[F]) remove(f F, prefixes []string) {
	for _, prefix := range prefixes {
		if x.byPrefix[prefix] = slices.DeleteFunc(x.byPrefix[prefix], func(other F) bool { return other == f }); len(x.byPrefix[prefix]) == 0 {
			delete(x.byPrefix, prefix)
		}
	}
	if len(x.byPrefix) > 0 && len(x.byPrefix) <= rescanMax {
		left := slices.Sorted(maps.Keys(x.byPrefix))
		x.shared = sharedStart(left[0], left[len(left)-1])
	}
}

// find appends them to found, each once, since no follower has one prefix within another.
func (x *index[F]) find(found []F, key string) []F {
	for _, n := range x.lengths {
		if n > len(key) {
			break
		}
		found = append(found, x.byPrefix[key[:n]]...)
	}
	return found
}
