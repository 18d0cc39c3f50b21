package signal

import (
	"context"
	"runtime"
	"time"
)

const (
	// Slice is how long a chore works at a stretch, and so how long a live edit waits for it.
	Slice = time.Millisecond
	// roomyCores is enough that a chore can have one to itself.
	roomyCores = 3
)

// A Chore is long work that is done in slices. Yielding between them would not
// do: while any goroutine can run, Go looks at its sockets only every 10 ms.
// The zero value is ready to use.
type Chore struct{ resumed time.Time }

// Worked returns how long it is since the chore last rested.
func (c *Chore) Worked() time.Duration {
	if c.resumed.IsZero() {
		c.resumed = time.Now()
	}
	return time.Since(c.resumed)
}

// Tired reports whether the chore has worked for a slice.
func (c *Chore) Tired() bool { return c.Worked() >= Slice }

// Rest waits for d, or until ctx ends, and then begins the next slice.
func (c *Chore) Rest(ctx context.Context, d time.Duration) {
	if d <= 0 {
		runtime.Gosched()
	}
	Sleep(ctx, d)
	c.resumed = time.Now()
}

// FairRest leaves at least half of a small machine's core to others, if the chore's steps are short.
func (c *Chore) FairRest() time.Duration {
	if Cramped() {
		return min(c.Worked(), 4*Slice)
	}
	return 0
}

// Step is called between a chore's steps, and takes a fair rest when one is due.
func (c *Chore) Step(ctx context.Context) {
	if Cramped() && c.Tired() {
		c.Rest(ctx, c.FairRest())
	}
}

// Cramped reports whether chores must share a core with live work.
func Cramped() bool { return runtime.NumCPU() < roomyCores }
