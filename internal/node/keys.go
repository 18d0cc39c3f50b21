package node

import (
	"context"
	"io"
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/lifecycle"
	"depotledger.example/depot/internal/replica"
)

// admit returns the replica, if it may answer a client whose last answer came
// at the moment after.
func (n *Node) admit(after replica.Session) (*replica.Replica, error) {
	current := n.incarnation.Load()
	if current.gossip.Greeting.Wait(); !current.ready() {
		return nil, current.whyUnready()
	}
	if after == (replica.Session{}) || after.Origin.Member() != n.Self().ID {
		return current.replica, nil
	}
	if held, err := current.replica.Holds(after); held || err != nil {
		return current.replica, syncingIfDamaged(err)
	}
	// The client has seen more here than this disk holds, so the disk is old.
	if current.gossip.Distrust(after); !current.ready() {
		return nil, current.whyUnready()
	}
	return nil, replica.ErrSessionLost
}

// admitRead is admit for a call that shows records.
func admitRead(n *Node, after replica.Session) (*replica.Replica, error) {
	r, err := n.admit(after)
	if refusal := n.mayServe(n.incarnation.Load()); refusal != nil {
		return nil, refusal
	}
	return r, err
}

// syncingIfDamaged hides a failure that the node is about to mend by opening the replica again.
func syncingIfDamaged(err error) error {
	if failure := classify(err); failure == lifecycle.Damaged || failure == lifecycle.TimeGap {
		return ErrSyncing
	}
	return err
}

// read asks the replica, if that may answer the client.
func read[T any](n *Node, after replica.Session, ask func(*replica.Replica) (T, replica.Session, error)) (answer T, at replica.Session, err error) {
	r, err := admitRead(n, after)
	if err != nil {
		return answer, at, err
	}
	answer, at, err = ask(r)
	return answer, at, syncingIfDamaged(err)
}

// Get returns every value of key that has not been overwritten.
func (n *Node) Get(ctx context.Context, after replica.Session, key string) (replica.Item, replica.Session, error) {
	return read(n, after, func(r *replica.Replica) (replica.Item, replica.Session, error) { return r.Get(ctx, key) })
}

// GetMany returns several keys at one moment.
func (n *Node) GetMany(ctx context.Context, after replica.Session, keys []string) (replica.Page, replica.Session, error) {
	return read(n, after, func(r *replica.Replica) (replica.Page, replica.Session, error) { return r.GetMany(ctx, keys) })
}

// Scan returns a page of keys.
func (n *Node) Scan(ctx context.Context, after replica.Session, q replica.Query) (replica.Page, replica.Session, error) {
	return read(n, after, func(r *replica.Replica) (replica.Page, replica.Session, error) { return r.Scan(ctx, q) })
}

// Watch follows the keys with a prefix, from the moment from or else from now.
func (n *Node) Watch(ctx context.Context, after replica.Session, prefix string, from replica.Session) (*replica.Watcher, replica.Session, error) {
	return read(n, after, func(r *replica.Replica) (*replica.Watcher, replica.Session, error) { return r.Watch(ctx, prefix, from) })
}

// Changes returns a page of the feed of edits.
func (n *Node) Changes(ctx context.Context, after replica.Session, q replica.FeedQuery) (replica.FeedPage, replica.Session, error) {
	return read(n, after, func(r *replica.Replica) (replica.FeedPage, replica.Session, error) { return r.Feed().Read(ctx, q) })
}

// bulkOps is more than a crew saves at once.
const bulkOps = 32

// Write makes a request's edits, whose keys and sizes the caller has checked. Bulk first waits for room on the line.
func (n *Node) Write(ctx context.Context, after replica.Session, req replica.Request) ([]replica.Result, replica.Session, error) {
	req.Begin(n.gaps)
	if len(req.Ops) >= bulkOps {
		bytes := 0
		for i := range req.Ops {
			bytes += len(req.Ops[i].Key) + len(req.Ops[i].Value)
		}
		defer n.incarnation.Load().gossip.AwaitLine(ctx, bytes)()
	}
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
	_, req.Behind = n.incarnation.Load().gossip.Behind()
	req.InDoubt = req.IdempotencyKey != "" && n.incarnation.Load().gossip.RetriesInDoubt()
	results, session, err := n.writeGuarded(ctx, r, req)
	return results, session, syncingIfDamaged(err)
}

// AwaitCopies returns how many disks are known to hold an edit that was made here,
// as soon as that is wanted, or when ctx ends.
func (n *Node) AwaitCopies(ctx context.Context, edit causal.Dot, wanted int) int {
	return n.incarnation.Load().gossip.AwaitCopies(ctx, edit, wanted)
}

// Behind reports whether this member is cut off, is catching up, or lacks the offline edits of one that has come back.
// It also says for how long it has been so.
func (n *Node) Behind() (time.Duration, bool) {
	gossip := n.incarnation.Load().gossip
	since, behind := gossip.Behind()
	if away, lacks := gossip.LacksBacklog(); lacks && !behind {
		return away, true
	}
	return since, behind
}

// InTouchAt returns the latest time at which this member is known to have had all that most of the cluster had.
func (n *Node) InTouchAt() time.Time { return n.incarnation.Load().gossip.InTouchAt() }

// Delivered returns the edits that this member has had.
func (n *Node) Delivered() causal.Cover { return delivered(n.Replica()) }

// CheckSession returns the error that a call would get from a client whose last answer came at the moment after.
func (n *Node) CheckSession(after replica.Session) error {
	_, err := n.admit(after)
	return err
}

// Backup writes an archive of the records as they are at one moment.
func (n *Node) Backup(ctx context.Context, w io.Writer) error {
	r, err := admitRead(n, replica.Session{})
	if err != nil {
		return err
	}
	return n.folder.Backup(ctx, r, n.Files(), w)
}
