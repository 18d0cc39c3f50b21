package replication

import (
	"slices"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/roster"
)

// locate finds a member in the roster, or else by its link. An empty disk knows
// only the members that it was issued with, and those may all have left.
func (g *Gossip) locate(id causal.MemberID) (roster.Member, bool) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.dialer.issued[id] && g.NodeState.Get().Stale != "" {
		return g.issued(id)
	}
	if member, known := g.Replica.Roster().Member(id); known {
		return member, true
	}
	if l := g.links[id]; l != nil && l.address != "" {
		return roster.Member{ID: id, Address: l.address}, true
	}
	return roster.Member{}, false
}

// issued finds a member in this one's identity.
func (g *Gossip) issued(id causal.MemberID) (roster.Member, bool) {
	listed := g.Endpoint.Identity.Founders()
	if i := slices.IndexFunc(listed, func(m roster.Member) bool { return m.ID == id }); i >= 0 {
		return listed[i], true
	}
	return roster.Member{}, false
}

// hasOtherAddress reports whether a stale disk with no link has two addresses for a member. Its records may be
// older than its identity or newer, and only a link can tell it which. It needs mu.
func (g *Gossip) hasOtherAddress(id causal.MemberID) bool {
	if g.NodeState.Get().Stale == "" || len(g.links) > 0 {
		return false
	}
	issued, listed := g.issued(id)
	recorded, _ := g.roster.Member(id)
	return listed && issued.Address != recorded.Address
}

// tryOtherAddress follows a call that has failed. It needs mu.
func (g *Gossip) tryOtherAddress(id causal.MemberID) {
	g.dialer.issued[id] = !g.dialer.issued[id] && g.hasOtherAddress(id)
}
