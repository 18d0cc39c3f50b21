package budget

import (
	"context"
	"runtime"
	"time"

	"depotledger.example/depot/internal/signal"
)

// Slice is how long a task works at a stretch, and so how long a live edit waits for it.
const Slice = time.Millisecond

// A Task is long background work that is done in slices. Yielding between them would
// not do: while any goroutine can run, Go looks at its sockets only every 10 ms.
// The zero value is charged to no budget, and only takes turns with live work.
type Task struct {
	Budget   *Budget
	Priority Priority

	resumed time.Time
}

// Yield is called between a task's steps. After each slice it rests for as long as
// the budget demands, and leaves at least half of a shared core to others.
func (t *Task) Yield(ctx context.Context) {
	if !t.Due() {
		return
	}
	worked := time.Since(t.resumed)
	rest := t.Budget.Charge(t.Priority, worked)
	if t.Budget.Shared() {
		rest = max(rest, min(worked, 4*Slice))
	}
	t.Rest(ctx, rest)
}

// Due reports whether the task has worked for a slice.
func (t *Task) Due() bool {
	if t.resumed.IsZero() {
		t.resumed = time.Now()
	}
	return time.Since(t.resumed) >= Slice
}

// Rest waits for d, or until ctx ends, and then begins the next slice.
func (t *Task) Rest(ctx context.Context, d time.Duration) {
	if d <= 0 {
		runtime.Gosched()
	}
	signal.Sleep(ctx, d)
	t.resumed = time.Now()
}

// Wait calls wait, and does not count the time that it takes as work.
func (t *Task) Wait(wait func() error) error {
	t.Due()
	began := time.Now()
	defer func() { t.resumed = t.resumed.Add(time.Since(began)) }()
	return wait()
}
