package node

import (
	"context"

	"depotledger.example/depot/internal/replica"
	"depotledger.example/depot/internal/view/index"
)

// admitIndexes is admitRead for the replica's indexes.
func (n *Node) admitIndexes(after replica.Session) (*index.Set, error) {
	current := n.incarnation.Load()
	r, err := admitRead(n, after)
	if err == nil && r != current.replica { // it has just been opened again
		err = ErrSyncing
	}
	return current.indexes, err
}

// Query finds documents by what is in them.
func (n *Node) Query(ctx context.Context, after replica.Session, q index.Query) (index.Answer, replica.Session, error) {
	indexes, err := n.admitIndexes(after)
	if err != nil {
		return index.Answer{}, replica.Session{}, err
	}
	answer, at, err := indexes.Query(ctx, q)
	return answer, at, syncingIfDamaged(err)
}

// Indexes returns those that are declared, and how far this member has built each.
func (n *Node) Indexes(ctx context.Context, after replica.Session) ([]index.Status, error) {
	indexes, err := n.admitIndexes(after)
	if err != nil {
		return nil, err
	}
	statuses, err := indexes.List(ctx)
	return statuses, syncingIfDamaged(err)
}

// DeclareIndex adds an index to the cluster, unless it has that one already.
func (n *Node) DeclareIndex(ctx context.Context, after replica.Session, d index.Declaration) error {
	return n.changeIndexes(after, func(indexes *index.Set) error { return indexes.Declare(ctx, d) })
}

// DropIndex removes an index from the cluster.
func (n *Node) DropIndex(ctx context.Context, after replica.Session, name string) error {
	return n.changeIndexes(after, func(indexes *index.Set) error { return indexes.Drop(ctx, name) })
}

func (n *Node) changeIndexes(after replica.Session, change func(*index.Set) error) error {
	if n.departing() {
		return ErrRemoved
	}
	indexes, err := n.admitIndexes(after)
	if err != nil {
		return err
	}
	return syncingIfDamaged(change(indexes))
}
