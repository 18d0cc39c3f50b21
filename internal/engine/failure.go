package engine

import (
	"context"
	"errors"
	"fmt"

	"depotledger.example/depot/internal/storage/envelope"
	"depotledger.example/depot/internal/storage/store"
)

// What a client can be told.
var (
	ErrOutcomeUnknown = errors.New("the write may or may not be on the disk")
	ErrDiskFull       = errors.New("the disk is full")
	ErrDiskFailed     = errors.New("the disk has failed")
	ErrOverloaded     = errors.New("the replica is too busy")
	ErrSessionLost    = errors.New("this replica's history no longer holds the session")
	ErrLeaving        = errors.New("this member is leaving the cluster, or has left it")
	ErrClosed         = errors.New("the replica is closed")
)

// Explain turns an error of the log, the store or a wait into one for a client.
func (eng *Engine) Explain(err error) error {
	switch {
	case eng.ctx.Err() != nil:
		return context.Cause(eng.ctx)
	case store.IsHole(err) || errors.Is(err, ErrDamaged):
		return ErrDamaged // which must not name the range: a token may not see those keys
	case errors.Is(err, ErrOverloaded) || errors.Is(err, ErrTimeGap) || errors.Is(err, ErrDiskFull) || errors.Is(err, envelope.ErrUndecodable):
		return err
	case errors.Is(err, context.DeadlineExceeded) && eng.volume.Full():
		return ErrDiskFull
	case errors.Is(err, context.DeadlineExceeded) || errors.Is(err, context.Canceled):
		return fmt.Errorf("%w: %w", ErrOverloaded, err)
	}
	return fmt.Errorf("%w: %w", ErrDiskFailed, err)
}

// Fail stops all further edits. What is already durable can still be read.
func (eng *Engine) Fail(err error) {
	if !errors.Is(err, ErrTimeGap) {
		err = fmt.Errorf("%w: %w", ErrDiskFailed, err)
	}
	eng.halt(err)
}

// halt stops the replica, and tells the owner of the first cause.
func (eng *Engine) halt(err error) {
	if errors.Is(context.Cause(eng.ctx), ErrClosed) {
		return
	}
	first := eng.failure.CompareAndSwap(nil, &err)
	eng.stop(err)
	eng.progressed.Send()
	if first {
		eng.opts.OnFailure(err)
	}
}

// OnlySends reports whether a replica will never write again, and goes on sending what it has.
func (eng *Engine) OnlySends() bool {
	return eng.opts.ReadOnly || errors.Is(eng.Failure(), ErrDiskFailed)
}

// AwaitsRoom reports whether the replica was opened read-only for want of room. It takes no edits, though nothing has failed.
func (eng *Engine) AwaitsRoom() bool { return eng.opts.AwaitsRoom }

// Failure returns why the replica has stopped taking edits, or nil. It wraps
// disk.ErrDamaged if stored data was found to be wrong.
func (eng *Engine) Failure() error {
	if err := eng.failure.Load(); err != nil {
		return *err
	}
	return nil
}
