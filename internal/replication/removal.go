package replication

import (
	"context"
	"math/rand/v2"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/codec"
	"depotledger.example/depot/internal/replication/nodestate"
	"depotledger.example/depot/internal/replication/transport"
	"depotledger.example/depot/internal/replication/wire"
	"depotledger.example/depot/internal/roster"
	"depotledger.example/depot/internal/signal"
)

// owedBytesMax holds a clock of twenty origins for each member of the largest cluster.
const owedBytesMax = 256 << 10

// A removal is both ends of a call by a member that has been removed.
type removal struct{ *Gossip }

// turnAway tells a removed member so. It may be a thief, so it gets little time and no
// memory. Its request for a link is read, or the close could overtake the refusal.
func (g removal) turnAway(conn *transport.Conn) {
	ctx, cancel := context.WithTimeout(g.ctx, g.Endpoint.Timeout)
	defer cancel()
	defer conn.CloseWith(ctx)()
	if kind, _, _ := conn.Receive(addressBytesMax); kind == wire.KindGeneration { // the request follows that
		_, _, _ = conn.Receive(addressBytesMax)
	}
	g.Logger.Debug("call ended", "from", g.name(conn.Peer), "error", g.refuseRemoved(conn))
	if g.Replica.Roster().Forced(conn.Peer) {
		return
	}
	payload, err := wire.Expect(conn, wire.KindOwed, owedBytesMax)
	r := codec.NewReader(payload)
	held := causal.ReadClock(r)
	if err != nil || r.Done() != nil {
		return
	}
	owed := g.lacking(ctx, held)
	if len(owed) > 0 && signal.Sleep(ctx, min(g.Round, g.Endpoint.Timeout)/2) { // a live edit may only have reached the caller first
		owed = g.lacking(ctx, held)
	}
	if len(owed) > 0 {
		g.noteOwed(ctx, conn.Peer, owed)
	}
	if g.mayKeep() { // with no answer, the caller does not count on this member
		_ = conn.Send(wire.KindOwed, owed.Append(nil))
	}
}

// mayKeep reports whether another member's disk may be destroyed on this one's word.
// A waiting disk may have forgotten that it is leaving, and a damaged one may lack what its clock covers.
func (g removal) mayKeep() bool { return g.Ready() && !g.departing() && !g.Replica.Damage().Any() }

// lacking returns the part of a clock that is not on this disk.
func (g removal) lacking(ctx context.Context, held causal.Clock) causal.Clock {
	clock, err := g.Replica.DurableClock(ctx)
	if err != nil {
		return held
	}
	return g.Replica.Origins().With(clock).Lacking(held)
}

// noteOwed records a removed member's word that it holds more edits. Only an operator can
// tell it from a thief, so that opens nothing, and one record of one edit serves until an operator acts.
func (g removal) noteOwed(ctx context.Context, peer causal.MemberID, edits causal.Clock) {
	owed, clock := anyOf(edits), g.Replica.Origins().With(g.Replica.Clock())
	if !g.Ready() || g.removed() {
		return
	}
	members, err := g.Replica.Membership().CurrentRoster(ctx)
	if err != nil || !members.Removed(peer) || members.Owes(peer, clock) || members.Leaving(g.self) {
		return
	}
	fact := roster.Fact{Owing: peer, Attempt: members.Attempt(peer), Edits: causal.Clock{owed.Origin: owed.Counter}.Append(nil)}
	if err := g.Replica.Membership().Declare(ctx, fact); err != nil {
		g.Logger.Debug("cannot record that a removed member holds edits", "error", err) // it calls again
	}
}

// refuseRemoved also tells a member that was drained that its removal was not forced.
func (g removal) refuseRemoved(conn *transport.Conn) error {
	members := g.Replica.Roster()
	if members.Forced(conn.Peer) {
		return wire.RefusedRemoved.Send(conn)
	}
	return wire.RefusedRemoved.SendWith(conn, []byte("drained"))
}

// hearRemoved stops this member's writes for good, and finds out whether the peer lacks any edit that it holds.
func (g removal) hearRemoved(conn *transport.Conn, detail []byte) {
	forced := len(detail) == 0
	if disk := g.NodeState.Get(); !disk.Removed || forced && !disk.Forced {
		g.NodeState.Change(func(s *nodestate.State) { s.Removed, s.Forced = true, s.Forced || forced })
		g.saveNodeState()
	}
	if forced || g.Replica.StopWrites(g.ctx) != nil {
		return
	}
	held := g.holdings()
	switch lacks, err := askLacking(conn, held); {
	case err != nil:
		g.custody.doubt(conn.Peer)
	case lacks:
		g.custody.forget()
	default:
		g.custody.confirm(conn.Peer, held)
	}
}

// askLacking tells a peer that has refused this member what it holds, and reports whether the peer lacks any of that.
func askLacking(conn *transport.Conn, held causal.Clock) (lacks bool, err error) {
	if err := conn.Send(wire.KindOwed, held.Append(nil)); err != nil {
		return false, err
	}
	payload, err := wire.Expect(conn, wire.KindOwed, owedBytesMax)
	if err != nil {
		return false, err
	}
	r := codec.NewReader(payload)
	lacking := causal.ReadClock(r)
	return len(lacking) > 0, r.Done()
}

// anyOf returns one entry of a clock that has some.
func anyOf(edits causal.Clock) causal.Dot { return edits.Dots()[rand.N(len(edits))] }

// removed reports whether this member has been told that it is out of the cluster.
func (g *Gossip) removed() bool {
	return g.NodeState.Get().Removed || g.Replica.Roster().Removed(g.self)
}

// departing reports whether this member knows that it is leaving or removed.
func (g *Gossip) departing() bool { return g.removed() || g.Replica.Roster().Leaving(g.self) }

// callsIn reports whether this member dials now. Only a forced removal silences it:
// any other may be reopened, or be lost with the disk that took it. It needs mu.
func (g *Gossip) callsIn() bool {
	disk := g.NodeState.Get()
	if disk.Forced || g.roster.Forced(g.self) {
		return false
	}
	return !disk.Removed || !g.custody.holds(nil, removedCallRounds*g.Round-g.Round/2)
}

// servesWhenRemoved reports whether a removed member takes a call. An empty disk would take its copy
// for a current one, so it serves only a peer that has accepted its link, knowing what it is.
func (g *Gossip) servesWhenRemoved(peer causal.MemberID, kind byte) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	return kind != wire.KindLink && kind != wire.KindRemovedLink && g.links[peer] != nil
}
