package replication

import (
	"context"
	"errors"
	"maps"
	"slices"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/format"
	"depotledger.example/depot/internal/replication/ranges"
	"depotledger.example/depot/internal/replication/transport"
	"depotledger.example/depot/internal/replication/wire"
)

// RangePeers returns the network as the repair of damaged ranges needs it.
func (g *Gossip) RangePeers() ranges.Peers { return rangePeers{g} }

// A rangePeers is a Gossip as package ranges needs it.
type rangePeers struct{ g *Gossip }

// Linked has callers that the roster lacks too, since their admissions may be what is damaged.
func (p rangePeers) Linked() []causal.MemberID {
	p.g.mu.Lock()
	defer p.g.mu.Unlock()
	return slices.Sorted(maps.Keys(p.g.links))
}

func (p rangePeers) ServingTrails() []causal.MemberID {
	p.g.mu.Lock()
	defer p.g.mu.Unlock()
	return slices.DeleteFunc(slices.Sorted(maps.Keys(p.g.links)), func(id causal.MemberID) bool {
		return max(p.g.links[id].conn.Format, p.g.tracker.View(id).Software.Reads) < format.Second
	})
}

func (p rangePeers) RosterUnknown() bool { return p.g.RosterUnknown() }

func (p rangePeers) AskRange(ctx context.Context, peer causal.MemberID, request []byte) ([]byte, error) {
	conn, hangUp, err := p.g.call(ctx, peer, wire.KindRange, request)
	if errors.Is(err, transport.ErrNoCallBack) {
		return nil, ranges.ErrUncallable
	} else if err != nil {
		return nil, err
	}
	defer hangUp()
	reply, err := wire.Expect(conn, wire.KindRange, wire.FrameBytesMax)
	if errors.Is(err, wire.RefusedSelfRemoved) {
		err = ranges.ErrRemoved
	}
	return reply, err
}

func (p rangePeers) serve(conn *transport.Conn, request []byte) error {
	// The asker hears pings while the disk is slow and not hung, or while a member that is relayed to is answering.
	pinging, cancel := p.g.Replica.Volume().SyncPatience(p.g.ctx, p.g.Round)
	defer cancel()
	if ranges.IsRelay(request) {
		pinging = p.g.ctx
	}
	stopPings := wire.KeepOpen(pinging, conn, p.g.Round)
	reply, err := ranges.Serve(p.g.ctx, p.g.Replica, p, p.g.Round, conn.Peer, request)
	if stopPings(); err != nil {
		return err
	}
	return conn.Send(wire.KindRange, reply)
}
