package replication

import (
	"context"
	"math/rand/v2"
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/codec"
	"depotledger.example/depot/internal/replication/nodestate"
	"depotledger.example/depot/internal/replication/transport"
	"depotledger.example/depot/internal/replication/wire"
	"depotledger.example/depot/internal/roster"
)

const (
	// removedCallRounds is how often a drained member that owes nothing asks whether it is still removed.
	removedCallRounds = 8
	// dotBytesMax is above the size of any dot.
	dotBytesMax = 32
)

// turnAway tells a removed member so. It may be a thief, so it gets little time and no
// memory. Its request for a link is read, or the close could overtake the refusal.
func (g *Gossip) turnAway(conn *transport.Conn) {
	ctx, cancel := context.WithTimeout(g.ctx, g.Endpoint.Timeout)
	defer cancel()
	defer conn.CloseWith(ctx)()
	_, _, _ = conn.Receive(addressBytesMax)
	g.Logger.Debug("call ended", "from", g.name(conn.Peer), "error", g.refuseRemoved(conn))
	if g.Replica.Roster().Forced(conn.Peer) {
		return
	}
	if payload, err := wire.Expect(conn, wire.KindOwed, dotBytesMax); err == nil {
		g.noteOwed(ctx, conn.Peer, payload)
	}
}

// noteOwed records a removed member's word that it holds more edits. Only an operator can
// tell it from a thief, so that opens nothing, and one record serves until an operator acts.
func (g *Gossip) noteOwed(ctx context.Context, peer causal.MemberID, payload []byte) {
	r := codec.NewReader(payload)
	owed, clock := causal.ReadDot(r), g.Replica.Origins().With(g.Replica.Clock())
	if r.Done() != nil || clock.Delivered(owed) || !g.Ready() || g.removed() {
		return
	}
	members, err := g.Replica.Membership().CurrentRoster(ctx)
	if err != nil || !members.Removed(peer) || !members.Removed(owed.Origin.Member()) || members.Owes(peer, clock) || members.Leaving(g.self) {
		return
	}
	fact := roster.Fact{Owing: peer, Attempt: members.Attempt(peer), Edits: causal.Clock{owed.Origin: owed.Counter}.Append(nil)}
	if err := g.Replica.Membership().Declare(ctx, fact); err != nil {
		g.Logger.Debug("cannot record that a removed member holds edits", "error", err) // it calls again
	}
}

// refuseRemoved also tells a member that was drained which edits of removed members are here.
func (g *Gossip) refuseRemoved(conn *transport.Conn) error {
	members := g.Replica.Roster()
	if members.Forced(conn.Peer) {
		return wire.RefusedRemoved.Send(conn)
	}
	return wire.RefusedRemoved.SendWith(conn, g.Replica.ClockOf(members.Removed).Append(nil))
}

// hearRemoved stops this member's writes for good, and tells the peer if it lacks some of
// them, or some that an earlier leaver may have handed to this member alone.
func (g *Gossip) hearRemoved(conn *transport.Conn, detail []byte) {
	forced := len(detail) == 0
	var owed []causal.Dot
	if !forced {
		recoveringEdits, members := g.RecoveringEdits(), g.Replica.Roster()
		held := g.Replica.ClockOf(func(m causal.MemberID) bool { return m == g.self || members.Removed(m) })
		if recoveringEdits { // the clock does not show those, so it names its next edit, which no peer has
			held[g.Replica.Origin()]++
		}
		owed = g.Replica.Origins().With(causal.ReadClock(codec.NewReader(detail))).Lacking(held).Dots()
	}
	disk := g.NodeState.Get()
	owes := len(owed) > 0
	if !disk.Removed || disk.Owes != owes || forced && !disk.Forced {
		g.NodeState.Change(func(s *nodestate.State) {
			s.Removed, s.Forced = true, s.Forced || forced
			s.Owes = owes && !s.Forced
		})
		g.saveNodeState()
	}
	if len(owed) > 0 {
		// The peer ignores an edit of a member that it does not know to be removed, so each call picks afresh.
		_ = conn.Send(wire.KindOwed, owed[rand.N(len(owed))].Append(nil))
	}
}

// removed reports whether this member has been told that it is out of the cluster.
func (g *Gossip) removed() bool {
	return g.NodeState.Get().Removed || g.Replica.Roster().Removed(g.self)
}

// callsIn reports whether this member dials now. Only a forced removal silences it:
// any other may be reopened, or be lost with the disk that took it. It needs mu.
func (g *Gossip) callsIn() bool {
	disk := g.NodeState.Get()
	if disk.Forced || g.roster.Forced(g.self) {
		return false
	}
	return !disk.Removed || disk.Owes || len(g.links) > 0 || time.Since(g.dialer.calledAt) >= removedCallRounds*g.Round-g.Round/2
}

// servesWhenRemoved reports whether a removed member takes a call. An empty disk would take its copy
// for a current one, so it serves only a peer that has accepted its link, knowing what it is.
func (g *Gossip) servesWhenRemoved(peer causal.MemberID, kind byte) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	return kind != wire.KindLink && kind != wire.KindRemovedLink && g.links[peer] != nil
}
