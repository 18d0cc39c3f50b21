package replication

import (
	"maps"
	"slices"
	"time"

	"depotledger.example/depot/internal/codec"
	"depotledger.example/depot/internal/replication/nodestate"
	"depotledger.example/depot/internal/replication/protocol"
	"depotledger.example/depot/internal/replication/wire"
)

// A revocation is a record, which does not reach a member that is taking no edits, nor pass through it. Whoever has stolen
// a token can bring that about, by filling the disks. So on such links the IDs also go by themselves, and are kept in the node state.
// A new one goes so on every link, since its record may be behind a long backlog.

// revokedPerFrame keeps a long list from holding up a link.
const revokedPerFrame = 1024

// queueRevoked tells the peer of revocations that its records may lack, at most once in a round. It needs the writer's turn.
func (w *writer) queueRevoked(now time.Time) {
	if now.Sub(w.revokedAt) < w.g.Round {
		return
	}
	w.revokedAt = now
	g, members, untold := w.g, w.g.Replica.Roster(), w.untoldRevoked
	g.mu.Lock()
	peer := g.core.Peer(w.conn.Peer)
	paused := !g.core.Delivers() || g.core.CatchingUp() || peer.Phase != protocol.Live || peer.DeltaFrom != 0
	g.mu.Unlock()
	if behind := paused || w.toldOwes; behind || members != w.reviewed {
		for _, id := range members.Revocations() {
			if behind || !w.reviewed.Revoked(id) {
				untold[id] = true
			}
		}
	}
	w.reviewed = members
	for _, id := range g.NodeState.Get().Revoked {
		untold[id] = true
	}
	maps.DeleteFunc(untold, func(id string, _ bool) bool { return w.toldRevoked[id] })
	var payload []byte
	for _, id := range slices.Collect(maps.Keys(untold))[:min(len(untold), revokedPerFrame)] {
		payload, w.toldRevoked[id] = codec.AppendBytes(payload, id), true
	}
	if payload != nil {
		w.conn.Queue(wire.KindRevoked, payload)
	}
}

func (l *link) hearRevoked(payload []byte) error {
	var heard []string
	r := codec.NewReader(payload)
	for r.More() {
		if id := string(r.Bytes()); !r.Failed() {
			heard = append(heard, id)
		}
	}
	noteRevoked(l.g, heard)
	return r.Done()
}

// noteRevoked adds to the node state's revocations, and drops those that the roster has. The round saves them.
func noteRevoked(g *Gossip, heard []string) {
	members := g.Replica.Roster()
	unrecorded := func(known []string) []string {
		return slices.DeleteFunc(slices.Compact(slices.Sorted(slices.Values(slices.Concat(known, heard)))), members.Revoked)
	}
	if known := g.NodeState.Get().Revoked; !slices.Equal(known, unrecorded(known)) {
		g.NodeState.Change(func(s *nodestate.State) { s.Revoked = unrecorded(s.Revoked) })
		g.toTell.Send()
	}
}
