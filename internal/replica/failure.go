package replica

import (
	"context"
	"errors"
	"fmt"

	"depotledger.example/depot/internal/storage/envelope"
	"depotledger.example/depot/internal/storage/store"
)

// What a client can be told.
var (
	ErrTooManySiblings     = errors.New("the key has too many siblings, or too many bytes of them, to add more")
	ErrIdempotencyMismatch = errors.New("the idempotency key was used for a different request")
	ErrOutcomeUnknown      = errors.New("the write may or may not be on the disk")
	ErrDiskFull            = errors.New("the disk is full")
	ErrDiskFailed          = errors.New("the disk has failed")
	ErrOverloaded          = errors.New("the replica is too busy")
	ErrSessionLost         = errors.New("this replica's history no longer holds the session")
	ErrLeaving             = errors.New("this member is leaving the cluster, or has left it")
	ErrClosed              = errors.New("the replica is closed")
)

// explain turns an error of the log, the store or a wait into one for a client.
func (r *Replica) explain(err error) error {
	switch {
	case r.ctx.Err() != nil:
		return context.Cause(r.ctx)
	case store.IsHole(err) || errors.Is(err, ErrDamaged):
		return ErrDamaged // which must not name the range: a token may not see those keys
	case errors.Is(err, ErrOverloaded) || errors.Is(err, ErrTimeGap) || errors.Is(err, ErrDiskFull) || errors.Is(err, envelope.ErrUndecodable):
		return err
	case errors.Is(err, context.DeadlineExceeded) && r.volume.Full():
		return ErrDiskFull
	case errors.Is(err, context.DeadlineExceeded) || errors.Is(err, context.Canceled):
		return fmt.Errorf("%w: %w", ErrOverloaded, err)
	}
	return fmt.Errorf("%w: %w", ErrDiskFailed, err)
}

// fail stops all further edits. What is already durable can still be read.
func (r *Replica) fail(err error) {
	if !errors.Is(err, ErrTimeGap) {
		err = fmt.Errorf("%w: %w", ErrDiskFailed, err)
	}
	r.halt(err)
}

// halt stops the replica, and tells the owner of the first cause.
func (r *Replica) halt(err error) {
	if errors.Is(context.Cause(r.ctx), ErrClosed) {
		return
	}
	first := r.failure.CompareAndSwap(nil, &err)
	r.stop(err)
	r.progressed.Send()
	if first {
		r.opts.OnFailure(err)
	}
}

// onlySends reports whether a replica will never write again, and goes on sending what it has.
func onlySends(r *Replica) bool { return r.opts.ReadOnly || errors.Is(r.Failure(), ErrDiskFailed) }

// AwaitsRoom reports whether the replica was opened read-only for want of room. It takes no edits, though nothing has failed.
func (r *Replica) AwaitsRoom() bool { return r.opts.AwaitsRoom }

// Failure returns why the replica has stopped taking edits, or nil. It wraps
// disk.ErrDamaged if stored data was found to be wrong.
func (r *Replica) Failure() error {
	if err := r.failure.Load(); err != nil {
		return *err
	}
	return nil
}
