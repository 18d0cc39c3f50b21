package protocol

import (
	"encoding/binary"
	"slices"

	"github.com/cespare/xxhash/v2"

	"depotledger.example/depot/internal/causal"
)

// Neighbours returns the members that self keeps links to, in order.
//
// Every member has a place on each of a few rings, by a hash of its ID, and its
// neighbours are those on either side of it. So all members agree without
// talking, each ring alone connects them all, and one more member or one fewer
// changes only a few links.
func Neighbours(self causal.MemberID, members []causal.MemberID, rings int) []causal.MemberID {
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

// gridNeighbours returns the members in self's row and column, in order. Any two members
// are then joined by two routes of two hops that share no relay.
func gridNeighbours(self causal.MemberID, members []causal.MemberID, side int) []causal.MemberID {
	return joinedTo(self, members, len(members)/side*side, func(a, b int) bool { return a/side == b/side || a%side == b%side })
}

// planeNeighbours returns the members on the polar line of self's point, in order.
func planeNeighbours(self causal.MemberID, members []causal.MemberID) []causal.MemberID {
	q := 2
	for _, n := range []int{3, 5, 7, 11, 13, 17, 19, 23, 29, 31} {
		if n*n+n+1 <= len(members) {
			q = n
		}
	}
	point := func(i int) [3]int {
		switch {
		case i < q*q:
			return [3]int{1, i / q, i % q}
		case i < q*q+q:
			return [3]int{0, 1, i % q}
		}
		return [3]int{0, 0, 1}
	}
	return joinedTo(self, members, q*q+q+1, func(i, j int) bool {
		a, b := point(i), point(j)
		return (a[0]*b[0]+a[1]*b[1]+a[2]*b[2])%q == 0
	})
}

// joinedTo deals the members evenly among some places, and returns those whose places are joined to self's.
func joinedTo(self causal.MemberID, members []causal.MemberID, places int, joined func(a, b int) bool) []causal.MemberID {
	members = slices.Sorted(slices.Values(members))
	placeOf, taken := map[causal.MemberID]int{}, make([]int, places)
	for rank, m := range members {
		for try := uint64(0); ; try++ {
			if place := int(mix(try, uint64(m)) % uint64(places)); taken[place] == rank/places {
				placeOf[m] = place
				taken[place]++
				break
			}
		}
	}
	return slices.DeleteFunc(members, func(m causal.MemberID) bool { return m == self || !joined(placeOf[self], placeOf[m]) })
}

// mix hashes two numbers, the same way at every member and in every version.
func mix(a, b uint64) uint64 {
	var buf [16]byte
	binary.BigEndian.PutUint64(buf[:], a)
	binary.BigEndian.PutUint64(buf[8:], b)
	return xxhash.Sum64(buf[:])
}
