package protocol

import (
	"iter"
	"slices"

	"depotledger.example/depot/internal/causal"
)

// Unreachable is the distance of a member that there is no way to. Rumours of a
// dead member grow longer as they circle, and stop here.
const Unreachable = 32

// A link that a narrow route shuns counts narrowHops more, which is the depth of a narrow tree.
// Neither that nor a relay's trouble takes a route beyond pricedHopsMax, so that they put no member out of reach.
const narrowHops, pricedHopsMax = 5, Unreachable / 2

// shortHops is added by a neighbour whose log lacks a member's next edits. The member's own log keeps them longest, so
// the routes then lead back to it through members that lack them too, and that log them afresh.
const shortHops = 8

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
	// carried counts the best routes by each neighbour.
	carried map[causal.MemberID]int
	// changed is told of each member whose route changes.
	changed func(causal.MemberID)
	// shunned is the share of the links that the route to a member avoids, if it is narrow.
	shunned map[causal.MemberID]float64
}

// An upstream is a neighbour that offers routes.
type upstream struct {
	id      causal.MemberID
	offered int
	short   map[causal.MemberID]bool // those whose next edits its log lacks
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
		best: map[causal.MemberID]Route{self: {Via: self}}, shunned: map[causal.MemberID]float64{},
		carried: map[causal.MemberID]int{},
	}
}

// To returns the route to a member, if there is one.
func (r *Routes) To(member causal.MemberID) (Route, bool) {
	route, ok := r.best[member]
	return route, ok
}

// By counts the members whose routes go by a neighbour: itself, and those beyond it.
func (r *Routes) By(neighbour causal.MemberID) (direct, beyond int) {
	if r.best[neighbour].Via == neighbour {
		direct = 1
	}
	return direct, r.carried[neighbour] - direct
}

// Reachable yields every member that there is a route to, this one included.
func (r *Routes) Reachable(yield func(causal.MemberID) bool) {
	for member := range r.best {
		if !yield(member) {
			return
		}
	}
}

// Around yields each member that comes by a neighbour, with the next best neighbour for it, apart from some.
func (r *Routes) Around(neighbour causal.MemberID, except ...causal.MemberID) iter.Seq2[causal.MemberID, causal.MemberID] {
	except = append(slices.Clip(except), neighbour)
	return func(yield func(member, via causal.MemberID) bool) {
		for member, route := range r.best {
			if route.Via != neighbour {
				continue
			}
			if next := r.nearest(member, r.offers[member], except...); next.Hops < Unreachable && !yield(member, next.Via) {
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
		r.links[neighbour] = &upstream{id: neighbour, short: map[causal.MemberID]bool{}}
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

// Narrow has the route to a member keep to a share of the links, which a hash chooses, unless that is much longer.
func (r *Routes) Narrow(member causal.MemberID, share float64) {
	if r.shunned[member] = 1 - share; share >= 1 {
		delete(r.shunned, member)
	}
	r.choose(member, r.offers[member])
}

// SetShort says which members' next edits a neighbour's log lacks. Routes keeps the set.
func (r *Routes) SetShort(neighbour causal.MemberID, short map[causal.MemberID]bool) {
	u := r.upstream(neighbour)
	before := u.short
	u.short = short
	for _, set := range []map[causal.MemberID]bool{before, short} {
		for member := range set {
			if before[member] != short[member] {
				r.choose(member, r.offers[member])
			}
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
	best := r.nearest(member, offers)
	old, had := r.best[member]
	switch reachable := best.Hops < Unreachable; {
	case reachable && best != old:
		r.best[member] = best
		r.carried[best.Via]++
	case !reachable && had:
		delete(r.best, member)
	default:
		return
	}
	if had {
		r.carried[old.Via]--
	}
	r.changed(member)
}

// nearest returns the best route to a member, apart from some neighbours'.
func (r *Routes) nearest(member causal.MemberID, offers []offer, except ...causal.MemberID) Route {
	best, bestRank, shunned := Route{Hops: Unreachable}, uint64(0), r.shunned[member]
	for _, o := range offers {
		neighbour, hops := o.from.id, max(o.hops+1, o.from.Least)+o.from.Link
		if relay := o.from.Relay; member != neighbour && relay >= Unreachable {
			continue
		} else if member != neighbour {
			hops = max(hops, min(hops+relay, pricedHopsMax))
		}
		if o.from.short[member] {
			hops = max(hops, min(hops+shortHops, pricedHopsMax))
		}
		if hops > best.Hops || slices.Contains(except, neighbour) {
			continue
		}
		// A hash breaks ties, so that the trees share the links evenly.
		rank := mix(uint64(member), uint64(r.self)<<32|uint64(neighbour))
		if float64(uint32(rank)) < shunned*(1<<32) {
			hops = max(hops, min(hops+narrowHops, pricedHopsMax))
		}
		if hops < best.Hops || hops == best.Hops && rank > bestRank {
			best, bestRank = Route{Via: neighbour, Hops: hops}, rank
		}
	}
	return best
}
