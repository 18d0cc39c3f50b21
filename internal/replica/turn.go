package replica

import (
	"context"
	"errors"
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
	turn chan struct{}
}

// takeTurn waits for the right to change the records, which endTurn gives back.
func (l *writeLock) takeTurn(ctx context.Context) error {
	r := l.r
	if err := r.enter(); err != nil {
		return err
	}
	select {
	case l.turn <- struct{}{}:
		if l.awaitRoom(ctx) {
			return nil
		}
		<-l.turn
	case <-ctx.Done():
	case <-r.ctx.Done():
	}
	r.leave()
	return r.explain(ctx.Err())
}

// awaitRoom waits while the store is crowded, and reports whether it can go on. A full disk would
// keep it so for good, and is no reason to wait: edits are then refused, and the rest is small.
func (l *writeLock) awaitRoom(ctx context.Context) bool {
	r := l.r
	for r.ctx.Err() == nil {
		eased, crowded := r.store.Crowded()
		if !crowded || r.volume.Waiting() {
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

func (l *writeLock) endTurn() {
	<-l.turn
	l.r.leave()
}
