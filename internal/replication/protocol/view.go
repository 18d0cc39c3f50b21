package protocol

import "depotledger.example/depot/internal/causal"

// A Peer is the other end of a link, as the Core sees it.
type Peer struct {
	ID causal.MemberID
	Status
	// Ahead is its clock, where that was beyond this member's. It is nil until its first
	// summary, must not be changed, and is good until the next Step.
	Ahead causal.Clock
	// Quiet says that the link has missed its heartbeats, and Late that its messages have lately queued.
	Quiet, Late bool
}

// Peer returns the zero value if there is no link to that member.
func (c *Core) Peer(id causal.MemberID) Peer {
	if l := c.link(id); l != nil {
		return Peer{l.peer, l.status, l.ahead, l.quiet, c.now.Before(l.lateUntil)}
	}
	return Peer{}
}

// Peers yields the peers that there are links to, in order.
func (c *Core) Peers(yield func(Peer) bool) {
	for _, l := range c.links {
		if !yield(c.Peer(l.peer)) {
			return
		}
	}
}

// Members returns how many there are, with this one.
func (c *Core) Members() int { return c.members }

// Neighbours returns the members that this one keeps links to.
func (c *Core) Neighbours() []causal.MemberID { return c.dialer.neighbours }

// Outlet returns the one neighbour that edits pass by while this member's line is thin, or else zero.
func (c *Core) Outlet() causal.MemberID { return c.outlet.peer }

// Route returns the route to a member, if there is one.
func (c *Core) Route(member causal.MemberID) (Route, bool) { return c.routes.To(member) }

// Replaying returns the main source of the catch-up in progress, and its edits. The source is zero if there is none.
func (c *Core) Replaying() (source causal.MemberID, done, total uint64) {
	if r := &c.repair; !c.CatchingUp() || r.delta.running || len(r.long) > 0 {
		return 0, 0, 0
	}
	clock, shares := c.repair.clock(), map[causal.MemberID]uint64{}
	owed := c.offered(c.serves, clock)
	for _, d := range owed.Dots() {
		if via := c.source(d.Origin.Member()); c.link(via) != nil {
			if shares[via] += d.Counter - clock[d.Origin]; shares[via] > shares[source] {
				source = via
			}
		}
	}
	return source, c.moves.edits, c.moves.edits + clock.Lacks(owed)
}
