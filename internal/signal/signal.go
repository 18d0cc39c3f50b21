// Package signal holds the ways in which goroutines here wake each other, and wait for each other.
// All are channels, so a wait can always be given up.
//
// Its timed waits never select on a timer that is already due, as a ticker can
// be. On fake time that crashes Go's race detector: see
// journal/no-due-timers.md.
package signal

import (
	"context"
	"sync"
	"time"
)

// A Nudge tells one worker that there may be work. Nudges that arrive while it
// is busy merge into one.
type Nudge chan struct{}

// NewNudge returns a Nudge that has not been sent.
func NewNudge() Nudge { return make(Nudge, 1) }

// Send never blocks.
func (n Nudge) Send() {
	select {
	case n <- struct{}{}:
	default:
	}
}

// A Broadcast tells any number of waiters that something changed. Take Next
// before looking at the thing, or a change in between is missed. The zero
// value is ready to use.
type Broadcast struct {
	mu   sync.Mutex
	next chan struct{}
}

// Next returns a channel that the next Send closes.
func (b *Broadcast) Next() <-chan struct{} {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.next == nil {
		b.next = make(chan struct{})
	}
	return b.next
}

// Send wakes every waiter.
func (b *Broadcast) Send() {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.next != nil {
		close(b.next)
		b.next = nil
	}
}

// Until calls done now and after each Send, until it returns true or an error.
func (b *Broadcast) Until(ctx context.Context, done func() (bool, error)) error {
	for {
		next := b.Next()
		if ok, err := done(); ok || err != nil {
			return err
		}
		select {
		case <-next:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// Sleep waits for d, and reports false if ctx ended first.
func Sleep(ctx context.Context, d time.Duration) bool {
	return Nudge(nil).Await(ctx, d)
}

// Came waits for the nudge, for up to d or until ctx ends, and reports whether it came.
func (n Nudge) Came(ctx context.Context, d time.Duration) bool {
	if d <= 0 {
		return false
	}
	select {
	case <-n:
		return true
	case <-time.After(d):
	case <-ctx.Done():
	}
	return false
}

// Await is Sleep, which the nudge cuts short.
func (n Nudge) Await(ctx context.Context, d time.Duration) bool {
	if d <= 0 {
		return ctx.Err() == nil
	}
	select {
	case <-time.After(d):
	case <-n:
	case <-ctx.Done():
		return false
	}
	return true
}
