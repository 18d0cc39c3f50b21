package protocol

import (
	"encoding/binary"
	"slices"

	"github.com/cespare/xxhash/v2"

	"depotledger.example/depot/internal/causal"
)

// Neighbours returns the members that self keeps links to, in order. In a large cluster they are
// its neighbours in a plane, and on the first ring, which keep each other's hashes.
func (t Tuning) Neighbours(self causal.MemberID, members []causal.MemberID) []causal.MemberID {
	p, ok := planeFor(len(members))
	if !ok || t.RingsOnly {
		return RingNeighbours(self, members, t.Rings)
	}
	neighbours := append(p.neighbours(self, members), RingNeighbours(self, members, 1)...)
	slices.Sort(neighbours)
	return slices.Compact(neighbours)
}

// RingNeighbours returns self's neighbours on the first so many rings, in order.
//
// Every member has a place on each of a few rings, by a hash of its ID, and its
// neighbours are those on either side of it. So all members agree without
// talking, each ring alone connects them all, and one more member or one fewer
// changes only a few links.
func RingNeighbours(self causal.MemberID, members []causal.MemberID, rings int) []causal.MemberID {
	var neighbours []causal.MemberID
	others := slices.DeleteFunc(slices.Clone(members), func(m causal.MemberID) bool { return m == self })
	if len(others) <= 2*rings {
		slices.Sort(others)
		return others
	}
	for ring := range uint64(rings) {
		here := mix(ring, uint64(self))
		clockwise := func(a, b causal.MemberID) int {
			if mix(ring, uint64(a))-here < mix(ring, uint64(b))-here {
				return -1
			}
			return 1
		}
		neighbours = append(neighbours, slices.MinFunc(others, clockwise), slices.MaxFunc(others, clockwise))
	}
	slices.Sort(neighbours)
	return slices.Compact(neighbours)
}

// mix hashes two numbers, the same way at every member and in every version.
func mix(a, b uint64) uint64 {
	var buf [16]byte
	binary.BigEndian.PutUint64(buf[:], a)
	binary.BigEndian.PutUint64(buf[8:], b)
	return xxhash.Sum64(buf[:])
}
