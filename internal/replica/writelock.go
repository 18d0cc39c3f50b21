package replica

import (
	"context"
	"errors"

	"depotledger.example/depot/internal/storage/disk"
)

// enter must succeed before the store is used, and be followed by leave.
func (r *Replica) enter() error {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.closed {
		return errors.Join(ErrClosed, r.Failure()) // which may be why it was closed
	}
	r.users.Add(1)
	return nil
}

func (r *Replica) leave() { r.users.Done() }

// A writeLock is held to change the records. It is a channel so that waiting for it can be given up.
type writeLock struct {
	r    *Replica
	held chan struct{}
}

// Lock waits for the right to change the records, which Unlock gives back.
func (l *writeLock) Lock(ctx context.Context) error {
	r := l.r
	if err := r.enter(); err != nil {
		return err
	}
	select {
	case l.held <- struct{}{}:
		if l.awaitRoom(ctx) {
			return nil
		}
		<-l.held
	case <-ctx.Done():
	case <-r.ctx.Done():
	}
	r.leave()
	return r.explain(ctx.Err())
}

// awaitRoom waits out the store's write stall, and reports whether it can go on. A full disk would
// stall it for good, and is no reason to wait: edits are then refused, and the rest is small.
func (l *writeLock) awaitRoom(ctx context.Context) bool {
	r := l.r
	for r.ctx.Err() == nil {
		eased, stalled := r.store.WriteStall()
		if !stalled || r.volume.Waiting() {
			return true
		}
		roomy, cancel := r.volume.UnlessFull(r.ctx)
		select {
		case <-eased:
		case <-roomy.Done():
		case <-ctx.Done():
		}
		if cancel(); ctx.Err() != nil {
			return false
		}
	}
	return false
}

// reserve is wal.Log.Reserve, but gives up on a full disk: its caller has the write lock, and may be the reader of a link.
func (l *writeLock) reserve(ctx context.Context, size int) error {
	r := l.r
	if fits, err := r.log.TryReserve(size); fits || err != nil {
		return err
	}
	roomy, cancel := r.volume.UnlessFull(ctx)
	defer cancel()
	err := r.log.Reserve(roomy, size)
	if err != nil && disk.NoSpace(context.Cause(roomy)) {
		return ErrDiskFull
	}
	return err
}

// Barrier waits for whoever holds the lock now. An edit raises the clock before it changes
// the store, so only after this does the store hold all that the clock covered.
func (l *writeLock) Barrier(ctx context.Context) error {
	err := l.Lock(ctx)
	if err == nil {
		l.Unlock()
	}
	return err
}

func (l *writeLock) Unlock() {
	<-l.held
	l.r.leave()
}
