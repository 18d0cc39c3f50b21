package engine

import (
	"slices"
	"strings"

	"depotledger.example/depot/internal/causal"
)

const (
	// An edit that removes contendedFrom versions is of a key that many depots are editing.
	contendedFrom = 4
	// removalSlots is several times the siblings of a storm.
	removalSlots = 1021
)

// recentRemovals remembers what contended keys have lately lost. In a storm dozens
// of concurrent edits remove each version, and the store need hear only of the
// first: a dot is added once (R2). It needs the write lock.
type recentRemovals [removalSlots]struct {
	key string
	dot causal.Dot
}

// sift drops the dots that are known to have been removed from key. The caller must remove the rest.
func (r *recentRemovals) sift(key string, dots []causal.Dot) []causal.Dot {
	if len(dots) < contendedFrom {
		return dots
	}
	key = strings.Clone(key)
	return slices.DeleteFunc(dots, func(d causal.Dot) bool {
		slot := &r[(uint64(d.Origin)+d.Counter)%removalSlots]
		known := slot.dot == d && slot.key == key
		slot.key, slot.dot = key, d
		return known
	})
}
