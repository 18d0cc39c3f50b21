package replication

import (
	"encoding/binary"
	"slices"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/codec"
	"depotledger.example/depot/internal/replication/nodestate"
	"depotledger.example/depot/internal/replication/transport"
	"depotledger.example/depot/internal/replication/wire"
	"depotledger.example/depot/internal/roster"
)

// Members of two generations may have different records under equal clocks, so no call passes between them.
// A caller names its generation before its request, unless that is zero. A member that has no records yet takes up
// the latest that it hears of. Any other that hears of a later one stops answering, until its folder has been set aside.

// generation returns this member's.
func (g *Gossip) generation() uint64 {
	unsettled := g.holdsNothing() || g.Replica.Membership().RosterChanged() // first, since the roster may be about to change
	own := g.Replica.Roster().Epoch().Generation
	if unsettled {
		return max(own, g.adopted.Load())
	}
	g.adopted.Store(0) // it may have been filled by a member of an earlier one all the same
	return own
}

// holdsNothing reports whether this member has no records. Two that are being refilled may fill each other with none.
func (g *Gossip) holdsNothing() (blank bool) {
	g.Replica.Inspect(func(clock causal.Clock) { blank = len(clock) == 0 })
	return blank || g.NodeState.Get().Refill
}

// sendGeneration begins a call.
func (g *Gossip) sendGeneration(conn *transport.Conn) error {
	if own := g.generation(); own != 0 {
		return conn.Send(wire.KindGeneration, binary.BigEndian.AppendUint64(nil, own))
	}
	return nil
}

// receiveRequest returns a call's request, and the generation of its caller.
func receiveRequest(conn *transport.Conn) (kind byte, request []byte, generation uint64, err error) {
	if kind, request, err = wire.Receive(conn, wire.FrameBytesMax); err != nil || kind != wire.KindGeneration {
		return kind, request, 0, err
	} else if len(request) != 8 {
		return 0, nil, 0, codec.ErrMalformed
	}
	generation = binary.BigEndian.Uint64(request)
	kind, request, err = wire.Receive(conn, wire.FrameBytesMax)
	return kind, request, generation, err
}

// refuseGeneration tells a caller of another generation this member's.
func (g *Gossip) refuseGeneration(conn *transport.Conn, theirs uint64) error {
	own := g.generation()
	detail := binary.BigEndian.AppendUint64(nil, own)
	if credit := g.credit(); tied(own, theirs) && credit == waiting {
		detail = nil
	} else if tied(own, theirs) && credit == unconfirmed {
		detail = append(detail, 0) // which release 2.0 then ignores
	}
	err := wire.RefusedGeneration.SendWith(conn, detail)
	g.hearGeneration(conn.Peer, theirs, waiting) // a caller does not say
	return err
}

// hearRefusedGeneration takes in the detail of such a refusal.
func (g *Gossip) hearRefusedGeneration(peer causal.MemberID, detail []byte) {
	switch len(detail) {
	case 8:
		g.hearGeneration(peer, binary.BigEndian.Uint64(detail), current)
	case 9:
		g.hearGeneration(peer, binary.BigEndian.Uint64(detail), unconfirmed)
	}
}

// A credit is how far a disk can be believed to hold its cluster's generation.
type credit int

const (
	waiting     credit = iota
	unconfirmed        // it answers, though it may be old and some member has yet to be heard
	current
)

func (g *Gossip) credit() credit {
	switch disk := g.NodeState.Get(); {
	case !disk.Whole():
		return waiting
	case disk.Unconfirmed:
		return unconfirmed
	}
	return current
}

// heardAll reports whether every other member's report has come since this one started. None passes between generations. It needs mu.
func (g *Gossip) heardAll() bool {
	return !slices.ContainsFunc(g.roster.Members(), func(m roster.Member) bool { return m.ID != g.self && g.tracker.Stamp(m.ID).Beat == 0 })
}

// tied reports whether two generations differ only in the digest that a migration gives them, which does not say which is later.
func tied(own, theirs uint64) bool {
	const digestBits = 16
	return own != theirs && own>>digestBits == theirs>>digestBits
}

// givesWay reports whether a peer's generation prevails. In a tie a waiting disk always gives way,
// and any other to a disk with more credit. The digest decides only between equals.
func givesWay(own, theirs uint64, ownCredit, theirCredit credit) bool {
	if tied(own, theirs) && (ownCredit == waiting || ownCredit != theirCredit) {
		return ownCredit <= theirCredit
	}
	return theirs > own
}

func (g *Gossip) hearGeneration(peer causal.MemberID, theirs uint64, theirCredit credit) {
	if !givesWay(g.generation(), theirs, g.credit(), theirCredit) {
		return
	}
	unattached := !g.holdsNothing() && g.Replica.Unattached(g.NodeState.Get().Inherited())
	g.change(func() {
		if unattached { // it will soon have other edits, and must go on adopting until it is filled
			g.NodeState.Change(func(s *nodestate.State) { s.Refill = true })
			g.toTell.Send()
		}
		if g.holdsNothing() {
			g.adopted.Store(theirs)
			g.reviewGeneration()
		} else if g.NodeState.Get().Stale != nodestate.Superseded {
			g.NodeState.Change(func(s *nodestate.State) { s.Stale, s.LogHeld = nodestate.Superseded, nil })
			g.toTell.Send() // the round saves it
			g.Logger.Error("the cluster has begun a new generation, so this data folder must be salvaged",
				"witness", g.roster.Name(peer))
		}
	})
}

// reviewGeneration ends every call once this member's generation has changed. It needs mu.
func (g *Gossip) reviewGeneration() {
	if own := g.generation(); own != g.rounds.generation {
		g.rounds.generation = own
		for conn := range g.conns {
			conn.Close()
		}
	}
}
