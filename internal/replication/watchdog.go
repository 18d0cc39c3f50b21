package replication

import (
	"errors"
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/replication/progress"
	"depotledger.example/depot/internal/replication/transport"
)

var errTooSlow = errors.New("its sender is hung or slow, and another may do better")

// A watchdog hangs up on the sender of a state delta when package progress says so. It lasts
// for one transfer, over all of its connections. Gossip.mu guards it.
type watchdog struct {
	*progress.Watch
	sample progress.Sample
	barked bool

	conn *transport.Conn
	// These are the connection's, as of the last look.
	waited time.Duration
	bytes  uint64
}

// follow puts a connection of the transfer under watch.
func (g *Gossip) follow(conn *transport.Conn, done uint64) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.watchdog == nil {
		g.watchdog = &watchdog{Watch: g.senders.Watch(conn.Peer, done), sample: progress.Sample{Done: done}}
	}
	g.watchdog.conn, g.watchdog.waited, g.watchdog.bytes = conn, 0, 0
}

// judgeSender is part of each round.
func (g *Gossip) judgeSender() {
	w := g.watchdog
	if w == nil || w.barked {
		return
	}
	waited, bytes := w.conn.Waited(), w.conn.Traffic().Received.Load()
	w.sample.Waited, w.sample.Bytes = w.sample.Waited+max(0, waited-w.waited), w.sample.Bytes+bytes-w.bytes
	w.waited, w.bytes = max(waited, w.waited), bytes
	if up := g.state.catchUp; up != nil && up.Kind != "replay" {
		w.sample.Done, w.sample.Total = up.Done, up.Total
	}
	var others []causal.MemberID
	for peer, l := range g.links {
		if peer != w.conn.Peer && !l.quiet && len(l.ahead) > 0 && !g.tracker.View(peer).Expired {
			others = append(others, peer)
		}
	}
	if w.barked = w.Leave(w.sample, others); w.barked {
		w.conn.Close()
	}
}

func (g *Gossip) senderLeft() bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.watchdog != nil && g.watchdog.barked
}
