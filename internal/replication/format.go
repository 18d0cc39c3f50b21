package replication

import (
	"errors"

	"depotledger.example/depot/internal/replication/stability"
	"depotledger.example/depot/internal/replication/transport"
)

// software is what this member reports of its program and its folder.
func (g *Gossip) software() stability.Software {
	return stability.Software{Release: g.Release, Reads: g.Endpoint.Format.Reads.Newest, Pinned: g.Endpoint.Format.Pinned()}
}

// followFormats takes the step in an upgrade that the members' reports call for, if there is one (R25).
func (g *Gossip) followFormats() {
	g.mu.Lock()
	pin, use := g.tracker.Formats()
	g.mu.Unlock()
	if err := errors.Join(g.Endpoint.Format.Pin(pin), g.UseFormat(use)); err != nil {
		g.Logger.Debug("cannot raise the format yet", "error", err) // each round tries again
	}
}

// followPeer learns from a new connection that a later format is in use, and closes it if that
// cannot be recorded. So a folder is marked with a format before it takes in anything of that format.
func (g *Gossip) followPeer(conn *transport.Conn) {
	if g.Replica.Roster().Removed(conn.Peer) {
		return
	}
	if err := g.UseFormat(conn.Format); err != nil {
		g.Logger.Debug("cannot follow a peer's format", "peer", g.name(conn.Peer), "error", err)
		conn.Close()
	}
}

// UseFormat ends the connections of earlier formats before anything of the new one is made or
// taken in. Their peers call again, and learn of it, or are refused if they cannot read it.
func (g *Gossip) UseFormat(format int) error {
	return g.Endpoint.Format.Use(format, func() {
		g.Logger.Info("the cluster has moved to a new format", "format", format)
		g.mu.Lock()
		defer g.mu.Unlock()
		g.formatMin = format
		for conn := range g.conns {
			if conn.Format < format {
				conn.Close()
			}
		}
	})
}
