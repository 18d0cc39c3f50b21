package fanout

import "slices"

// An index finds the followers that want a key, with one look-up for each length of prefix.
type index[F comparable] struct {
	byPrefix map[string][]F
	lengths  []int
}

func (x *index[F]) add(f F, prefixes []string) {
	if x.byPrefix == nil {
		x.byPrefix = map[string][]F{}
	}
	for _, prefix := range prefixes {
		x.byPrefix[prefix] = append(x.byPrefix[prefix], f)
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
