package protocol

import (
	"iter"
	"slices"

	"depotledger.example/depot/internal/causal"
)

// Unreachable is the distance of a member that there is no way to. Rumours of a
// dead member grow longer as they circle, and stop here.
const Unreachable = 32

// A Cost makes the routes by a link look longer than they are offered.
type Cost struct {
	Link  int // hops added to all
	Relay int // and to those for other members than the neighbour
	Least int // that any counts, before those
}

// A Route is how one member's edits get here.
type Route struct {
	Via  causal.MemberID // the upstream neighbour
	Hops int
	// Second is the next best neighbour, while edits are taken twice.
	Second causal.MemberID
}

// Routes picks an upstream for each member, by distance vectors: every
// neighbour says how far it is from each member, and the nearest wins. Each
// member's edits thus spread along a shortest-path tree, which mends within a
// few round trips of losing a link. Routes is not safe for concurrent use.
type Routes struct {
	self   causal.MemberID
	links  map[causal.MemberID]*upstream
	offers map[causal.MemberID][]offer // by the member that they lead to
	best   map[causal.MemberID]Route
	// changed is told of each member whose route changes.
	changed func(causal.MemberID)
	twice   bool
}

// An upstream is a neighbour that offers routes.
type upstream struct {
	id      causal.MemberID
	offered int
	Cost
}

// An offer is one neighbour's distance from a member.
type offer struct {
	from *upstream
	hops int
}

// NewRoutes returns the routes of a member with no links.
func NewRoutes(self causal.MemberID, changed func(causal.MemberID)) *Routes {
	return &Routes{
		self: self, changed: changed, links: map[causal.MemberID]*upstream{}, offers: map[causal.MemberID][]offer{},
		best: map[causal.MemberID]Route{self: {Via: self}},
	}
}

// To returns the route to a member, if there is one.
func (r *Routes) To(member causal.MemberID) (Route, bool) {
	route, ok := r.best[member]
	return route, ok
}

// Reachable yields every member that there is a route to, this one included.
func (r *Routes) Reachable(yield func(causal.MemberID) bool) {
	for member := range r.best {
		if !yield(member) {
			return
		}
	}
}

// Around yields each member that comes by a neighbour, with the next best neighbour for it.
func (r *Routes) Around(neighbour causal.MemberID) iter.Seq2[causal.MemberID, causal.MemberID] {
	return func(yield func(member, via causal.MemberID) bool) {
		for member, route := range r.best {
			if route.Via != neighbour {
				continue
			}
			if next := r.nearest(member, r.offers[member], r.links[neighbour]); next.Hops < Unreachable && !yield(member, next.Via) {
				return
			}
		}
	}
}

// Offer returns the distance to tell a neighbour. It is never offered its own
// route back.
func (r *Routes) Offer(neighbour, member causal.MemberID) int {
	if route, ok := r.best[member]; ok && route.Via != neighbour {
		return route.Hops
	}
	return Unreachable
}

// Hear notes a neighbour's distance from a member, and returns how many members
// that neighbour now offers.
func (r *Routes) Hear(neighbour, member causal.MemberID, hops int) (offered int) {
	u := r.upstream(neighbour)
	offers := u.withdraw(r.offers[member])
	if hops+1 < Unreachable {
		offers = append(offers, offer{u, hops})
		u.offered++
	}
	r.choose(member, offers)
	return u.offered
}

func (r *Routes) upstream(neighbour causal.MemberID) *upstream {
	if r.links[neighbour] == nil {
		r.links[neighbour] = &upstream{id: neighbour}
	}
	return r.links[neighbour]
}

// withdraw removes u's offer, if it has made one.
func (u *upstream) withdraw(offers []offer) []offer {
	rest := slices.DeleteFunc(offers, func(o offer) bool { return o.from == u })
	u.offered -= len(offers) - len(rest)
	return rest
}

// Price sets the cost of a link.
func (r *Routes) Price(neighbour causal.MemberID, cost Cost) {
	if u := r.upstream(neighbour); u.Cost != cost {
		u.Cost = cost
		for member, offers := range r.offers {
			r.choose(member, offers)
		}
	}
}

// SetTwice says whether each route is to have a Second.
func (r *Routes) SetTwice(twice bool) {
	if r.twice != twice {
		r.twice = twice
		for member, offers := range r.offers {
			r.choose(member, offers)
		}
	}
}

// Drop forgets a link.
func (r *Routes) Drop(neighbour causal.MemberID) {
	if u := r.links[neighbour]; u != nil {
		delete(r.links, neighbour)
		for member, offers := range r.offers {
			r.choose(member, u.withdraw(offers))
		}
	}
}

// choose keeps a member's offers, and takes the best of them.
func (r *Routes) choose(member causal.MemberID, offers []offer) {
	if r.offers[member] = offers; len(offers) == 0 {
		delete(r.offers, member)
	}
	if member == r.self {
		return
	}
	best := r.nearest(member, offers, nil)
	if r.twice && best.Hops < Unreachable {
		if next := r.nearest(member, offers, r.links[best.Via]); next.Hops <= best.Hops+1 {
			best.Second = next.Via
		}
	}
	old, had := r.best[member]
	switch reachable := best.Hops < Unreachable; {
	case reachable && best != old:
		r.best[member] = best
	case !reachable && had:
		delete(r.best, member)
	default:
		return
	}
	r.changed(member)
}

// nearest returns the best route to a member, apart from one link's.
func (r *Routes) nearest(member causal.MemberID, offers []offer, except *upstream) Route {
	best, bestRank := Route{Hops: Unreachable}, uint64(0)
	for _, o := range offers {
		neighbour, hops := o.from.id, max(o.hops+1, o.from.Least)+o.from.Link
		if member != neighbour {
			hops += o.from.Relay
		}
		if hops > best.Hops || o.from == except {
			continue
		}
		// A hash breaks ties, so that the trees share the links evenly.
		rank := mix(uint64(member), uint64(r.self)<<32|uint64(neighbour))
		if hops < best.Hops || rank > bestRank {
			best, bestRank = Route{Via: neighbour, Hops: hops}, rank
		}
	}
	return best
}
