package node

import (
	"context"
)

// defaultRetireAfter keeps a member to a few entries in every clock, for one small edit in every few starts.
const defaultRetireAfter = 4

// retireOrigins takes this member's ended origins out of every clock, once they are stable (R17).
func (n *Node) retireOrigins(ctx context.Context, current *incarnation) {
	if n.departing() { // it has named its last edits
		return
	}
	ctx, cancel := context.WithTimeout(ctx, n.opts.GossipInterval)
	defer cancel()
	if err := current.replica.Origins().Retire(ctx, n.opts.RetireAfter); err != nil {
		n.opts.Logger.Debug("cannot retire ended origins yet", "error", err) // each round tries again
	}
}
