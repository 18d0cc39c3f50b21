package node

import (
	"context"
	"errors"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/overdue"
	"depotledger.example/depot/internal/replica"
)

// An overdueHost is an incarnation as package overdue needs it.
type overdueHost struct{ eraseHost }

func (h overdueHost) CanConfirm() error {
	if err := h.CanRead(); err != nil {
		return err
	} else if !h.in.hasOwnEdits() {
		return ErrSyncing
	}
	return nil
}

func (h overdueHost) Awaited() []causal.MemberID {
	awaited := []causal.MemberID{h.n.Self().ID}
	for _, p := range h.in.gossip.View().Peers {
		if !p.Expired || p.Hops > 0 {
			awaited = append(awaited, p.ID)
		}
	}
	return awaited
}

func (n *Node) startExpiries(current *incarnation) *overdue.Service {
	host := overdueHost{eraseHost{archiveHost{current.gossip, n, current}}}
	return overdue.Start(host, current.replica, &n.overdueDeleted, n.opts.Logger)
}

// writeGuarded makes a request's edits, unless it patches a document that a sweep may be deleting.
// If the replica is that of an earlier incarnation it has closed, and refuses the write anyway.
func (n *Node) writeGuarded(ctx context.Context, r *replica.Replica, req replica.Request) ([]replica.Result, replica.Session, error) {
	for {
		n.incarnation.Load().expiries.Guard(ctx, &req)
		if results, session, err := r.Write(ctx, req); !errors.Is(err, overdue.ErrGuardAgain) {
			return results, session, err
		}
	}
}

// Expiries returns what deletes overdue documents, if this member may answer a client whose last answer came at some moment.
func (n *Node) Expiries(after replica.Session) (*overdue.Service, error) {
	_, err := admitRead(n, after)
	return n.incarnation.Load().expiries, err
}
