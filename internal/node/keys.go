package node

import (
	"context"
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/replica"
)

// admit returns the replica, if it may answer a client whose last answer came
// at the moment after.
func (n *Node) admit(after replica.Session) (*replica.Replica, error) {
	current := n.incarnation.Load()
	if current.gossip.Greeting.Wait(); !current.ready() {
		return nil, ErrSyncing
	}
	if after == (replica.Session{}) || after.Origin.Member() != n.Self().ID {
		return current.replica, nil
	}
	if held, err := current.replica.Holds(after); held || err != nil {
		return current.replica, syncingIfDamaged(err)
	}
	// The client has seen more here than this disk holds, so the disk is old.
	if current.gossip.Distrust(after); !current.ready() {
		return nil, ErrSyncing
	}
	return nil, replica.ErrSessionLost
}

func syncingIfDamaged(err error) error {
	if reopens(err) {
		return ErrSyncing
	}
	return err
}

// Get returns every value of key that has not been overwritten.
func (n *Node) Get(ctx context.Context, after replica.Session, key string) (replica.Item, replica.Session, error) {
	r, err := n.admit(after)
	if err != nil {
		return replica.Item{}, replica.Session{}, err
	}
	item, session, err := r.Get(ctx, key)
	return item, session, syncingIfDamaged(err)
}

// Scan returns a page of keys.
func (n *Node) Scan(ctx context.Context, after replica.Session, q replica.Query) (replica.Page, replica.Session, error) {
	r, err := n.admit(after)
	if err != nil {
		return replica.Page{}, replica.Session{}, err
	}
	page, session, err := r.Scan(ctx, q)
	return page, session, syncingIfDamaged(err)
}

// Watch follows the keys with a prefix, from the moment from or else from now.
func (n *Node) Watch(ctx context.Context, after replica.Session, prefix string, from replica.Session) (*replica.Watcher, replica.Session, error) {
	r, err := n.admit(after)
	if err != nil {
		return nil, replica.Session{}, err
	}
	watcher, session, err := r.Watch(ctx, prefix, from)
	return watcher, session, syncingIfDamaged(err)
}

// Changes returns a page of the feed of edits.
func (n *Node) Changes(ctx context.Context, after replica.Session, q replica.FeedQuery) (replica.FeedPage, replica.Session, error) {
	r, err := n.admit(after)
	if err != nil {
		return replica.FeedPage{}, replica.Session{}, err
	}
	page, session, err := r.Feed().Read(ctx, q)
	return page, session, syncingIfDamaged(err)
}

// Write makes a request's edits, whose keys and sizes the caller has checked.
func (n *Node) Write(ctx context.Context, after replica.Session, req replica.Request) ([]replica.Result, replica.Session, error) {
	departing := n.departing()
	if departing && (req.IdempotencyKey == "" || !n.incarnation.Load().hasOwnEdits()) {
		return nil, replica.Session{}, ErrRemoved
	}
	r, err := n.admit(after)
	if err == nil && departing {
		// It may be a retry of a write that was made. A replica that has stopped writes answers
		// those, and refuses the rest.
		err = r.StopWrites(ctx)
	}
	if err != nil {
		return nil, replica.Session{}, err
	}
	results, session, err := r.Write(ctx, req)
	return results, session, syncingIfDamaged(err)
}

// AwaitCopies returns how many disks are known to hold an edit that was made here,
// as soon as that is wanted, or when ctx ends.
func (n *Node) AwaitCopies(ctx context.Context, edit causal.Dot, wanted int) int {
	return n.incarnation.Load().gossip.AwaitCopies(ctx, edit, wanted)
}

// Behind reports whether this member is cut off or catching up, and for how long it has been.
func (n *Node) Behind() (time.Duration, bool) { return n.incarnation.Load().gossip.Behind() }
