package protocol

import (
	"maps"
	"slices"
	"testing"

	"depotledger.example/depot/internal/causal"
)

// A network carries the distances that changed, in waves, as links would.
type network struct {
	overlay
	routes  map[causal.MemberID]*Routes
	changed map[[2]causal.MemberID]bool // who, and to whom
}

// newNetwork has routes only to the first few members, since each is independent.
func newNetwork(members, sources causal.MemberID) *network {
	n := &network{newOverlay(members), map[causal.MemberID]*Routes{}, map[[2]causal.MemberID]bool{}}
	for id := range n.overlay {
		n.routes[id] = NewRoutes(id, func(to causal.MemberID) { n.changed[[2]causal.MemberID{id, to}] = true })
		if id <= sources {
			n.changed[[2]causal.MemberID{id, id}] = true
		}
	}
	n.settle()
	return n
}

func (n *network) settle() (waves int) {
	for ; len(n.changed) > 0; waves++ {
		type offer struct {
			from, to, member causal.MemberID
			hops             int
		}
		var offers []offer
		for change := range n.changed {
			for _, to := range n.overlay[change[0]] {
				if n.overlay[to] != nil {
					offers = append(offers, offer{change[0], to, change[1], n.routes[change[0]].Offer(to, change[1])})
				}
			}
		}
		clear(n.changed)
		for _, o := range offers {
			n.routes[o.to].Hear(o.from, o.member, o.hops)
		}
	}
	return waves
}

func (n *network) wantShortest(t *testing.T, sources causal.MemberID) {
	t.Helper()
	for source := causal.MemberID(1); source <= sources; source++ {
		hops := n.hopsFrom(source)
		for id := range n.overlay {
			route, found := n.routes[id].To(source)
			want, reachable := hops[id]
			if found != reachable || route.Hops != want || want > 0 && hops[route.Via] != want-1 {
				t.Fatalf("member %d's route to %d is %+v, want %d hops", id, source, route, want)
			}
		}
	}
}

func TestTheTreesAreShortestAndShareTheSendingEvenly(t *testing.T) {
	const members, sources = 1000, 100
	n := newNetwork(members, sources)
	n.wantShortest(t, sources)

	sends := map[causal.MemberID]int{}
	for id, routes := range n.routes {
		for source := range routes.Reachable {
			if route, _ := routes.To(source); source != id {
				sends[route.Via]++
			}
		}
	}
	busiest := slices.Max(slices.Collect(maps.Values(sends)))
	if t.Logf("the busiest member sends each edit %.2f times", float64(busiest)/sources); busiest > 2*sources {
		t.Fail()
	}
}

func TestRoutesMendWhenMembersDieAndForgetTheDead(t *testing.T) {
	const members, sources = 200, 20
	n := newNetwork(members, sources)
	for dead := causal.MemberID(10); dead <= members; dead += 10 {
		for _, neighbour := range n.overlay[dead] {
			n.routes[neighbour].Drop(dead)
		}
		delete(n.overlay, dead)
	}
	if waves := n.settle(); waves > Unreachable+1 {
		t.Errorf("rumours of the dead lasted %d waves", waves)
	}
	n.wantShortest(t, sources)
}

func TestAShunnedLinkIsAvoidedAndStillBeatsNone(t *testing.T) {
	const detour = 3
	r := NewRoutes(1, func(causal.MemberID) {})
	want := func(via causal.MemberID) {
		t.Helper()
		if route, _ := r.To(9); route.Via != via || r.Offer(via, 9) != Unreachable {
			t.Errorf("the route is %+v, want one by %d that is never offered back", route, via)
		}
	}
	r.Hear(2, 9, 1)
	r.Hear(3, 9, detour)
	r.Price(2, Cost{Link: detour})
	want(3)
	r.Price(2, Cost{})
	want(2)
	r.Price(2, Cost{Link: detour})
	r.Drop(3)
	want(2)
}
