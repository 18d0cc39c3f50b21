package node

import (
	"context"

	"depotledger.example/depot/internal/erase"
	"depotledger.example/depot/internal/replica"
)

// An eraseHost is an incarnation as package erase needs it.
type eraseHost struct{ archiveHost }

func (h eraseHost) Write(ctx context.Context, req replica.Request) error {
	if err := h.CanRead(); err != nil {
		return err
	}
	_, _, err := h.n.Write(ctx, replica.Session{}, req)
	return err
}

func (n *Node) startErasures(current *incarnation) *erase.Service {
	return erase.Start(erase.Options{
		Host: eraseHost{archiveHost{current.gossip, n, current}}, Replica: current.replica, Logger: n.opts.Logger,
		Indexes: current.indexes, Archives: current.archives, Files: current.files, Parent: current.parent,
	})
}

// Erasures returns what erases keys, if this member may answer a client whose last answer came at some moment.
func (n *Node) Erasures(after replica.Session) (*erase.Service, error) {
	if _, err := admitRead(n, after); err != nil {
		return nil, err
	}
	return n.incarnation.Load().erasures, n.Format().Require("an erasure")
}
