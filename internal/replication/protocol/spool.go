package protocol

import (
	"maps"
	"slices"

	"depotledger.example/depot/internal/causal"
)

// This file is the spool, as the protocol sees it. During a state delta the origins that have a gap go to a spool, and
// all others are delivered and relayed as ever (R8). A link cannot tell the difference: what is spooled is acknowledged
// as if it had been delivered. See journal/live-during-a-state-delta.md.

// A spool is the zero value while there is none.
type spool struct {
	// clock returns the spool's origins, each with the last edit that need not be sent again.
	clock func() causal.Clock
	full  bool
	// members are those of its origins, as of the last look. This member cannot relay their edits for now.
	members map[causal.MemberID]bool
}

func (s *spool) exists() bool { return s.clock != nil }

// has returns the spool's clock, which is nil if there is none.
func (s *spool) has() causal.Clock {
	if !s.exists() {
		return nil
	}
	return s.clock()
}

// withSpool is the replica as the links' accounts see it.
type withSpool struct {
	Replica
	spool *spool
}

// Received counts what is spooled as delivered.
func (w withSpool) Received(members []causal.MemberID) (delivered, parked causal.Clock) {
	spooled := w.spool.has() // first, since it may be delivered meanwhile
	delivered, parked = w.Replica.Received(members)
	for origin, counter := range spooled {
		if slices.Contains(members, origin.Member()) {
			delivered.Raise(causal.Dot{Origin: origin, Counter: counter})
			delete(parked, origin)
		}
	}
	return delivered, parked
}

// Parked leaves out the spool's origins, which go on arriving whatever their first edits wait for.
func (w withSpool) Parked() causal.Clock {
	parked := w.Replica.Parked()
	if spooled := w.spool.has(); len(spooled) > 0 {
		parked = parked.Clone()
		maps.DeleteFunc(parked, func(origin causal.Origin, _ uint64) bool { return spooled[origin] > 0 })
	}
	return parked
}

// stepSpool places again the cursors of the origins that a spool has skipped ahead in, or has given up.
func (c *Core) stepSpool(e Spooling) {
	c.spool.clock, c.spool.full = e.Clock, e.Full
	c.priceSpool()
	has := c.received()
	for member := range membersOf(e.Moved) {
		c.moves.end(member)
		for _, l := range c.links {
			if l.subscribed[member].edits {
				l.reconsider(member, rewind)
			}
		}
	}
	for _, l := range c.links {
		c.moves.setShort(l, l.short.Beyond(has), has)
	}
}

// priceSpool has the routes to the spool's members lead round this one.
func (c *Core) priceSpool() {
	before, now := c.spool.members, membersOf(c.spool.has())
	delete(now, c.Self)
	c.spool.members = now
	for _, set := range []map[causal.MemberID]bool{before, now} {
		for member := range set {
			if before[member] != now[member] {
				c.routeChanged(member)
			}
		}
	}
}

// distance returns what to tell a neighbour of the route to a member.
func (c *Core) distance(l *link, member causal.MemberID) int {
	hops := c.routes.Offer(l.peer, member)
	if c.spool.members[member] {
		return max(hops, min(hops+shortHops, pricedHopsMax))
	}
	return hops
}

// unspooled leaves out the waits that no hedge could end.
func (c *Core) unspooled(blocked []Blocked) []Blocked {
	return slices.DeleteFunc(blocked, func(b Blocked) bool { return c.spool.members[b.For.Origin.Member()] })
}

// ExpectsAny reports whether the links may bring any of some edits that the replica lacks. They will not bring those
// that some log has dropped, that are left to a state delta, or that are spooled.
func (c *Core) ExpectsAny(lacking causal.Clock) bool {
	if c.Phase() != Live {
		return false
	}
	clock, spooled := c.repair.clock(), c.spool.has()
	for origin := range lacking {
		dropped := slices.ContainsFunc(c.links, func(l *link) bool { return l.short[origin] > clock[origin] })
		if !dropped && c.repair.long[origin] <= clock[origin] && spooled[origin] == 0 {
			return true
		}
	}
	return false
}
