package protocol

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"depotledger.example/depot/internal/causal"
)

// aged returns the members of a cluster in which about a tenth of the founders have been replaced.
func aged(members causal.MemberID) []causal.MemberID {
	ids, chance := founders(members), rand.New(rand.NewPCG(uint64(members), 0))
	for range members / 10 {
		ids[chance.IntN(len(ids))] = causal.MemberID(1<<20 + chance.IntN(1<<30))
	}
	return ids
}

func TestAPlaneJoinsAnyTwoMembersWithinTwoHopsByFewMutualLinks(t *testing.T) {
	for _, members := range []causal.MemberID{57, 132, 133, 240, 552, 600, 870, 1000} {
		o, linksMax := overlayOf(aged(members), DefaultTuning(0, 0)), int(2.2*math.Sqrt(float64(members)))
		for id, neighbours := range o {
			if len(neighbours) > linksMax || slices.Contains(neighbours, id) {
				t.Fatalf("member %d of %d has neighbours %v", id, members, neighbours)
			}
			near := map[causal.MemberID]bool{}
			for _, n := range neighbours {
				if near[n] = true; !slices.Contains(o[n], id) {
					t.Fatalf("of %d members, %d has the neighbour %d, but not the reverse", members, id, n)
				}
				for _, next := range o[n] {
					near[next] = true
				}
			}
			if len(near) != len(o) {
				t.Fatalf("member %d has %d of %d within two hops", id, len(near), members)
			}
		}
	}
}

func TestOneMemberMoreOrFewerMovesFewOthers(t *testing.T) {
	const movesMax = 12
	ids := aged(600)
	all := seat(ids)
	for i := range ids {
		moved := 0
		for place, m := range seat(slices.Delete(slices.Clone(ids), i, i+1)) {
			if all[place] != m {
				moved++
			}
		}
		if moved > movesMax {
			t.Errorf("without member %d, %d others have new seats", ids[i], moved)
		}
	}
}

func TestAPlaneIsWithinThreeHopsWithAFifthOfItsMembersAway(t *testing.T) {
	o := overlayOf(founders(600), DefaultTuning(0, 0))
	for id := causal.MemberID(5); id <= 600; id += 5 {
		delete(o, id)
	}
	hops := o.hopsFrom(1)
	for id := range o {
		if h, reached := hops[id]; !reached || h > 3 {
			t.Errorf("member %d is %d hops away, or out of reach", id, h)
		}
	}
}

// settledRoutes plays the distance vectors for one member to their end, and returns each other member's upstream.
func (o overlay) settledRoutes(origin causal.MemberID, share float64) map[causal.MemberID]causal.MemberID {
	routes := map[causal.MemberID]*Routes{}
	changed := []causal.MemberID{origin}
	for id := range o {
		routes[id] = NewRoutes(id, func(causal.MemberID) { changed = append(changed, id) })
		routes[id].Narrow(origin, share)
	}
	upstreams := map[causal.MemberID]causal.MemberID{}
	for ; len(changed) > 0; changed = changed[1:] {
		id := changed[0]
		for _, n := range o[id] {
			routes[n].Hear(id, origin, routes[id].Offer(n, origin))
		}
		if route, _ := routes[id].To(origin); id != origin {
			upstreams[id] = route.Via
		}
	}
	return upstreams
}

func TestAHeavyStreamReachesAllByFewerCopiesFromEach(t *testing.T) {
	o := overlayOf(founders(600), DefaultTuning(0, 0))
	mostCopies := func(origin causal.MemberID, share float64) (most int) {
		upstreams, copies := o.settledRoutes(origin, share), map[causal.MemberID]int{}
		for _, via := range upstreams {
			copies[via]++
			most = max(most, copies[via])
		}
		if len(upstreams) != len(o)-1 || copies[0] > 0 {
			t.Fatalf("some members have no route to %d", origin)
		}
		return most
	}
	for origin := causal.MemberID(1); origin <= 600; origin += 40 {
		if light, heavy := mostCopies(origin, 1), mostCopies(origin, 8.0/28); light < 24 || heavy > 16 {
			t.Errorf("one member sends %d copies of member %d's edits, and %d if they are heavy", light, origin, heavy)
		}
	}
}
