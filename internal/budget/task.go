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
	// Need, if not nil, returns the share of a core that the task must have just now, however many edits wait.
	Need func() float64

	// When the slice began, by the clock and by the process's use of the processor. Both leave out its Waits.
	resumed time.Time
	used    time.Duration
}

// Yield is called between a task's steps. After each slice it rests for as long as
// the budget demands, and leaves about half of a shared core to others.
func (t *Task) Yield(ctx context.Context) {
	if !t.Due() {
		return
	}
	worked := time.Since(t.resumed)
	if used, known := t.Budget.used(); known { // what the whole process did not use was a wait, as for the disk
		if worked = min(worked, used-t.used); worked < Slice {
			t.resumed = time.Now().Add(-worked) // the slice goes on, since even the shortest rest takes a millisecond
			return
		}
	}
	rest := t.Budget.Charge(t.Priority, worked)
	if t.Budget.Shared() {
		rest = max(rest, min(worked, 4*Slice))
	}
	if t.Budget != nil { // which remembers what is still owed
		rest = rest.Truncate(Slice) // Go would round it up, so 1.1 ms of work would cost 2 ms of rest
	}
	t.Rest(ctx, rest)
}

// Due reports whether the task has worked for a slice.
func (t *Task) Due() bool {
	if t.resumed.IsZero() {
		t.resume()
	}
	return time.Since(t.resumed) >= Slice
}

// Rest waits for d, or until ctx ends, and then begins the next slice. On a shared core, all but a repair then waits for a lull.
func (t *Task) Rest(ctx context.Context, d time.Duration) {
	s := t.Budget.Scheduler()
	if !t.Budget.Shared() {
		s = nil
	}
	least := 0.0
	if t.Need != nil {
		least = t.Need()
	}
	switch {
	case s != nil && t.Priority != Repair && patience(least) > d:
		if d > 0 {
			signal.Sleep(ctx, d)
		}
		if ctx.Err() == nil {
			t.Budget.AwaitLull(max(d, 0), least)
		}
	case d > 0:
		signal.Sleep(ctx, d)
		s.queue(tasks)
	case s != nil:
		s.wait(tasks, "")
	default:
		runtime.Gosched()
	}
	t.resume()
}

func (t *Task) resume() {
	t.resumed = time.Now()
	t.used, _ = t.Budget.used()
}

// Wait calls wait, and does not count the time that it takes as work.
func (t *Task) Wait(wait func() error) error {
	t.Due()
	began := time.Now()
	before, _ := t.Budget.used()
	defer func() {
		after, _ := t.Budget.used()
		t.resumed, t.used = t.resumed.Add(time.Since(began)), t.used+after-before
	}()
	return wait()
}
