package node

import (
	"context"
	"errors"
	"time"
)

// defaultRetireAfter keeps a member to a few entries in every clock, for one small edit in every few starts.
const defaultRetireAfter = 4

// tendOrigins makes the edits that keep clocks and contexts short: retirements, ticks, baselines and ends.
func (n *Node) tendOrigins(ctx context.Context, current *incarnation) {
	if n.departing() { // it has named its last edits
		return
	}
	ctx, cancel := context.WithTimeout(ctx, n.opts.GossipInterval)
	defer cancel()
	r, leads := current.replica, func() bool { return n.trains(current) }
	if err := errors.Join(r.Retirer().Retire(ctx, n.opts.RetireAfter), r.Baselines().Tend(ctx, leads), r.Rotator().Tend(ctx)); err != nil {
		n.opts.Logger.Debug("cannot make an edit about origins yet", "error", err) // a later round tries again
	}
}

// endOrigin is part of a clean stop. It only saves bytes, in contexts and in counters, so it waits little for the disk.
func (n *Node) endOrigin(current *incarnation) {
	const patience = time.Second
	if !current.ready() || n.departing() {
		return
	}
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	if err := current.replica.Baselines().End(ctx, current.replica.Rotator().HasSums()); err != nil {
		n.opts.Logger.Debug("cannot end the origin", "error", err)
	}
}
