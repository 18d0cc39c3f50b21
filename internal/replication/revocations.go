package replication

import (
	"maps"
	"slices"
	"sync"
	"time"

	"depotledger.example/depot/internal/codec"
	"depotledger.example/depot/internal/format"
	"depotledger.example/depot/internal/replication/wire"
)

// A revocation is a record, which does not reach a member that is taking no edits, nor pass through it. Whoever has stolen
// a token can bring that about, by filling the disks. So on such links the IDs also go by themselves, and are kept in memory.

// revokedPerFrame keeps a long list from holding up a link.
const revokedPerFrame = 1024

// Revocations are those that peers have told of, and that the roster did not have then.
type Revocations struct{ ids sync.Map }

// Has reports whether a peer has said that a token is revoked.
func (r *Revocations) Has(tokenID string) bool {
	_, heard := r.ids.Load(tokenID)
	return heard
}

// queueRevoked tells the peer of revocations that its records may lack, at most once in a round. It needs the writer's turn.
func (w *writer) queueRevoked(now time.Time) {
	if w.conn.Format < format.Second || now.Sub(w.revokedAt) < w.g.Round {
		return
	}
	w.revokedAt = now
	g, members, untold := w.g, w.g.Replica.Roster(), map[string]bool{}
	g.mu.Lock()
	paused := g.core.Phase().Paused() || g.core.Peer(w.conn.Peer).Phase.Paused()
	if g.mu.Unlock(); paused {
		for _, id := range members.Revocations() {
			untold[id] = true
		}
	}
	for id := range g.Revoked.ids.Range {
		if !members.Revoked(id.(string)) {
			untold[id.(string)] = true
		}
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
	r, members := codec.NewReader(payload), l.g.Replica.Roster()
	for r.More() {
		if id := string(r.Bytes()); !r.Failed() && !members.Revoked(id) {
			l.g.Revoked.ids.Store(id, true)
		}
	}
	return r.Done()
}
