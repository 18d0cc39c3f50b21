package node

import (
	"context"
	"errors"
	"time"

	"depotledger.example/depot/internal/replica"
	"depotledger.example/depot/internal/system/declared"
)

// ErrPolicyBehind refuses a token that needs the declarations, at a member that knows its own to be old.
var ErrPolicyBehind = errors.New("this member's link has yet to bring a change of the roles, issuers or blocks; try again, or ask another member")

// Declared returns the roles, issuers and schemas, unless the disk may be an old one. With an error it returns LastDeclared.
func (n *Node) Declared(ctx context.Context) (*declared.Snapshot, error) {
	r, err := n.admit(replica.Session{})
	if err != nil {
		return n.LastDeclared(), err
	}
	snapshot, err := r.Declarations().Current(ctx)
	if err == nil && (n.incarnation.Load().gossip.PolicyBehind() || r.Declarations().HasForgotten()) {
		err = ErrPolicyBehind
	}
	return snapshot, syncingIfDamaged(err)
}

// Now returns the time by which tokens expire.
func (n *Node) Now() time.Time {
	now, _ := n.incarnation.Load().gossip.Now()
	return now
}

// LastDeclared returns the declarations as they were last read, without waiting.
func (n *Node) LastDeclared() *declared.Snapshot { return n.Replica().Declarations().Last() }

// Declare changes a role, an issuer or a schema for the whole cluster.
func (n *Node) Declare(ctx context.Context, after replica.Session, change declared.Change) (replica.Session, error) {
	if n.departing() {
		return replica.Session{}, ErrRemoved
	}
	r, err := admitRead(n, after)
	if err == nil && change.Kind == declared.Keepers {
		err = r.Format().Require("declaring keepers")
	} else if err == nil && change.Kind == declared.Expiries {
		err = r.Format().Require("an expiry")
	}
	if err != nil {
		return replica.Session{}, err
	}
	at, err := r.Declarations().Change(ctx, change)
	return at, syncingIfDamaged(err)
}
