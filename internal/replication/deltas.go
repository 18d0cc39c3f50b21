package replication

import (
	"context"
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/packed"
	"depotledger.example/depot/internal/replica"
	"depotledger.example/depot/internal/replication/delta"
	"depotledger.example/depot/internal/replication/nodestate"
	"depotledger.example/depot/internal/replication/protocol"
	"depotledger.example/depot/internal/replication/transport"
)

// A deltaHost is a Gossip as package delta needs it.
type deltaHost struct{ g *Gossip }

func (h deltaHost) Step(e protocol.Event) { h.g.step(e) }

func (h deltaHost) Deliver(batches []packed.Batch) (replica.Tally, error) {
	return h.g.deliver(batches)
}

func (h deltaHost) ExpectsAny(lacking causal.Clock) bool {
	h.g.mu.Lock()
	defer h.g.mu.Unlock()
	return h.g.core.ExpectsAny(lacking)
}

func (h deltaHost) Call(ctx context.Context, to causal.MemberID, kind byte, request []byte) (*transport.Conn, func(), error) {
	return h.g.call(ctx, to, kind, request)
}

func (h deltaHost) HasLinkOtherThan(id causal.MemberID) bool {
	h.g.mu.Lock()
	defer h.g.mu.Unlock()
	for p := range h.g.core.Peers {
		if p.ID != id && !p.Quiet {
			return true
		}
	}
	return false
}

func (h deltaHost) InReach(id causal.MemberID) bool {
	h.g.mu.Lock()
	defer h.g.mu.Unlock()
	return h.g.core.InReach(id)
}

func (h deltaHost) Shunned(id causal.MemberID) bool {
	h.g.mu.Lock()
	defer h.g.mu.Unlock()
	return h.g.Replica.Roster().Removed(id) || h.g.shunned(id)
}

// Installed tells the neighbours at once, since they may need the same.
func (h deltaHost) Installed(full bool) {
	g := h.g
	g.change(func() {
		g.core.Step(time.Now(), protocol.DeltaInstalled{Full: full, Wall: g.WallClock()})
		if full {
			g.NodeState.Change(func(disk *nodestate.State) {
				disk.Resynced()
				disk.Stability = g.tracker.Memory()
			})
		}
	})
	g.toTell.Send()
	g.saveNodeState()
}

// asker describes a member that holds a lease here, or wants one.
func (h deltaHost) asker(id causal.MemberID) delta.Asker {
	g := h.g
	g.mu.Lock()
	defer g.mu.Unlock()
	view, p := g.tracker.View(id), g.core.Peer(id)
	heard := p.Ahead != nil && !p.Quiet
	has := func(edits causal.Clock) bool {
		g.mu.Lock()
		defer g.mu.Unlock()
		return g.tracker.Copies().HasReported(id, edits)
	}
	return delta.Asker{
		Has: has, Expired: view.Expired, Removed: g.roster.Removed(id),
		NoIncoming: heard && p.Phase == protocol.Live && p.DeltaFrom == 0,
		Elsewhere:  heard && p.DeltaFrom != 0 && p.DeltaFrom != g.self,
	}
}

// ahead returns the peers that could send a state delta.
func (h deltaHost) ahead() (peers []causal.MemberID) {
	g := h.g
	g.mu.Lock()
	defer g.mu.Unlock()
	for p := range g.core.Peers {
		if !p.Quiet && len(p.Ahead) > 0 && !g.tracker.View(p.ID).Expired {
			peers = append(peers, p.ID)
		}
	}
	return peers
}
