package replication

import (
	"context"
	"errors"
	"maps"
	"slices"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/repair"
	"depotledger.example/depot/internal/replication/ranges"
	"depotledger.example/depot/internal/replication/transport"
	"depotledger.example/depot/internal/replication/wire"
	"depotledger.example/depot/internal/storage/store"
)

// RangePeers returns the network as the repair of damaged ranges needs it.
func (g *Gossip) RangePeers() repair.Peers { return rangePeers{g} }

// A rangePeers is a Gossip as package repair needs it.
type rangePeers struct{ g *Gossip }

// Members counts as linked even callers that the roster lacks, since their admissions may be what is damaged.
// Each member has its own order, so that they do not all ask the same peer first.
func (p rangePeers) Members() (linked, strangers []causal.MemberID) {
	self := p.g.Replica.Incarnation().Member()
	p.g.mu.Lock()
	linked = slices.Collect(maps.Keys(p.g.links))
	p.g.mu.Unlock()
	for _, m := range p.g.Replica.Roster().Members() {
		if m.ID != self && !slices.Contains(linked, m.ID) {
			strangers = append(strangers, m.ID)
		}
	}
	afterSelf := func(a, b causal.MemberID) int { return int(a-self) - int(b-self) } // which wraps around
	slices.SortFunc(linked, afterSelf)
	slices.SortFunc(strangers, afterSelf)
	return linked, strangers
}

func (p rangePeers) Fetch(
	ctx context.Context, from causal.MemberID, ask repair.Ask, put func(store.Piece) error,
) (repair.Label, int64, error) {
	conn, hangUp, err := p.g.call(ctx, from, wire.KindRange, ranges.AppendAsk(nil, ask))
	if errors.Is(err, transport.ErrNoCallBack) {
		return repair.Label{}, 0, repair.ErrUncallable
	} else if err != nil {
		return repair.Label{}, 0, err
	}
	defer hangUp()
	return ranges.Receive(conn, put)
}

func (p rangePeers) serve(conn *transport.Conn, request []byte) error {
	g := p.g
	// A member that has lost its bans cannot tell whether the asker was removed, unless a link has shown that it was not.
	if linked, _ := p.Members(); !g.AcceptStale && g.Replica.Membership().BansLost() && !slices.Contains(linked, conn.Peer) {
		return wire.RefusedStale.Send(conn)
	}
	pinging, cancel := g.Replica.Volume().SyncPatience(g.ctx, g.Round)
	defer cancel()
	return ranges.Serve(g.ctx, pinging, conn, g.Replica.Damage(), g.Round, request)
}
