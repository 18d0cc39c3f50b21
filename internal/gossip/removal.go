package gossip

import (
	"context"
	"slices"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/codec"
	"depotledger.example/depot/internal/mesh"
	"depotledger.example/depot/internal/replica"
	"depotledger.example/depot/internal/roster"
	"depotledger.example/depot/internal/standing"
)

// An announcement tells the roster that this member has caught up from an old or empty
// disk. Such a disk may have forgotten a drain, so the member takes no write until a
// peer holds the record, which voids that drain. One serves for the whole run, which forgets
// no later drain; twins would otherwise answer each other's announcements for ever.
type announcement struct {
	origin causal.Origin // zero until it is begun
	held   bool
}

// announced makes the announcement if need be, and reports whether a peer holds it. It needs mu.
func (g *Gossip) announced() bool {
	if g.Standing.Get().Removed || g.removed() { // it takes no writes, so its removal must stand
		return true
	}
	a := &g.state.announcement
	if a.origin == 0 {
		origin := replica.DrawOrigin(g.self)
		a.origin = origin
		g.workers.Go(func() {
			if g.Replica.DeclareAs(g.ctx, origin, roster.Fact{Returned: origin}) != nil {
				g.change(func(s *state) { s.announcement = announcement{} }) // the next round tries again
			}
		})
	}
	return a.held
}

// hearAnnounced looks for the announcement in a peer's clock. It needs mu.
func (g *Gossip) hearAnnounced(clock []causal.Dot) {
	if a := &g.state.announcement; a.origin != 0 && !a.held && slices.Contains(clock, causal.Dot{Origin: a.origin, Counter: 1}) {
		a.held = true
		g.toTell.Send()
	}
}

// turnAway tells a removed member so. It may be a thief, so it gets little time and no
// memory. Its request for a link is read, or the close could overtake the refusal.
func (g *Gossip) turnAway(conn *mesh.Conn) {
	ctx, cancel := context.WithTimeout(g.ctx, g.Endpoint.Timeout)
	defer cancel()
	defer closeWith(ctx, conn)()
	_, _, _ = conn.Receive(addressBytesMax)
	g.Logger.Debug("call ended", "from", g.name(conn.Peer), "error", g.refuseRemoved(ctx, conn))
}

// refuseRemoved also tells a member that was drained which of its edits are here.
func (g *Gossip) refuseRemoved(ctx context.Context, conn *mesh.Conn) error {
	if g.Replica.Roster().Forced(conn.Peer) {
		return refusedRemoved.send(conn)
	}
	held := g.Replica.ClockOf(func(m causal.MemberID) bool { return m == conn.Peer })
	// One of those edits may just have reopened the removal.
	if members, err := g.Replica.CurrentRoster(ctx); err != nil || !members.Removed(conn.Peer) {
		return refusedBusy.send(conn)
	}
	return refusedRemoved.sendWith(conn, held.Append(nil))
}

// hearRemoved stops this member's writes for good. It goes on calling while the peer may
// lack some of its edits, since an announcement that has yet to spread may reopen the removal.
func (g *Gossip) hearRemoved(detail []byte) {
	own := g.Replica.ClockOf(func(m causal.MemberID) bool { return m == g.self })
	disk := g.Standing.Get()
	owes := len(detail) > 0 && (disk.Stale != "" || !causal.ReadClock(codec.NewReader(detail)).CoversAll(own))
	if !disk.Removed || disk.Owes && !owes {
		g.Standing.Change(func(s *standing.Standing) { s.Removed, s.Owes = true, owes })
		g.saveStanding()
	}
}

// removed reports whether this member knows that it is out of the cluster, with nothing left to hand over.
func (g *Gossip) removed() bool {
	disk := g.Standing.Get()
	return disk.Removed && !disk.Owes || g.Replica.Roster().Removed(g.self)
}
