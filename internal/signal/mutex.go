package signal

import "context"

// A Mutex is a lock that may be held across I/O. Unlike a wait for a sync.Mutex, a wait
// for it can be given up, and lets fake time pass in a simulation.
type Mutex chan struct{}

// NewMutex returns a Mutex that is not held.
func NewMutex() Mutex { return make(Mutex, 1) }

// Lock waits for the lock.
func (m Mutex) Lock() { m <- struct{}{} }

// LockContext is Lock, unless ctx ends first. It then returns the cause.
func (m Mutex) LockContext(ctx context.Context) error {
	select {
	case m <- struct{}{}:
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// Unlock releases the lock. Any goroutine may call it.
func (m Mutex) Unlock() { <-m }

// TryLock locks m unless it is held, and reports whether it did.
func (m Mutex) TryLock() bool {
	select {
	case m <- struct{}{}:
		return true
	default:
		return false
	}
}
