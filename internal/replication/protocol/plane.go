package protocol

import (
	"slices"

	"depotledger.example/depot/internal/causal"
)

// A plane is the projective plane over the integers modulo a prime, which is its value. Two of its points are
// joined if they are orthogonal. Any two then have a neighbour in common, though each has only the prime and one
// more, which is about the least that allows two hops. See journal/two-hops.md.
type plane int

// planes are those that a cluster may use. The last has 993 points, and a cluster has at most 1,000 members.
var planes = []plane{7, 11, 13, 17, 19, 23, 29, 31}

// planeFor returns the largest plane that has a member for every point, if there is one.
func planeFor(members int) (plane, bool) {
	for _, p := range slices.Backward(planes) {
		if p.points() <= members {
			return p, true
		}
	}
	return 0, false
}

func (p plane) points() int { return int(p*p + p + 1) }

// point returns the coordinates of a seat's point. There may be more seats than points, and the first points
// then have two. Those follow parabolas, so that no point has many of them among its neighbours.
func (p plane) point(seat int) [3]int {
	prime, i := int(p), seat%p.points()
	switch x := i % prime; {
	case i < prime*prime:
		return [3]int{1, x, (x*x + i/prime) % prime}
	case i < prime*prime+prime:
		return [3]int{0, 1, x}
	}
	return [3]int{0, 0, 1}
}

// neighbours returns the members whose points are joined to self's, or none if self is no member.
func (p plane) neighbours(self causal.MemberID, members []causal.MemberID) (neighbours []causal.MemberID) {
	seats := seat(members)
	own := slices.Index(seats, self)
	if own < 0 {
		return nil
	}
	a := p.point(own)
	for i, m := range seats {
		if b := p.point(i); i != own && (a[0]*b[0]+a[1]*b[1]+a[2]*b[2])%int(p) == 0 {
			neighbours = append(neighbours, m)
		}
	}
	return neighbours
}

// seat puts the members in an order that all agree on, and in which one member more or fewer moves only a few others.
// In the order of their IDs, each takes the first free seat of a sequence of its own. That begins with
// the seat that its ID names, so founders, who are numbered from 1, never compete.
func seat(members []causal.MemberID) []causal.MemberID {
	seats := make([]causal.MemberID, len(members))
	span := uint64(max(namedMax, len(seats))) // the same for any size, so that a change of size keeps the sequences
	for _, m := range slices.Sorted(slices.Values(members)) {
		i := uint64(m) - 1
		for try := uint64(0); i >= uint64(len(seats)) || seats[i] != 0; try++ {
			i = mix(uint64(m), try) % span
		}
		seats[i] = m
	}
	return seats
}
