package admission

import (
	"sync"
	"time"

	"depotledger.example/depot/internal/budget"
)

// turnMax is how long a turn counts, so that a client that has stopped reading holds up nobody for longer.
const turnMax = time.Second

// A Turnstile bounds work in progress that cannot be refused. Groups of callers take turns, however many each has waiting.
type Turnstile struct {
	mu      sync.Mutex
	free    int64 // zero while any wait
	waiting budget.FairQueue[chan struct{}]
}

// NewTurnstile returns one that gives so many turns at once.
func NewTurnstile(turns int64) *Turnstile { return &Turnstile{free: turns} }

// A Turn must be ended.
type Turn struct {
	turnstile *Turnstile
	ended     sync.Once
	overdue   *time.Timer
}

// Await waits for a turn. That cannot be called off, but a caller that has been called off meanwhile ends its turn at once.
func (t *Turnstile) Await(group string) *Turn {
	t.mu.Lock()
	if t.free > 0 {
		t.free--
		t.mu.Unlock()
	} else {
		given := make(chan struct{})
		t.waiting.Push(group, given)
		t.mu.Unlock()
		<-given
	}
	return &Turn{turnstile: t}
}

func (t *Turnstile) pass() {
	t.mu.Lock()
	defer t.mu.Unlock()
	if given, any := t.waiting.Pop(); any {
		close(given)
	} else {
		t.free++
	}
}

// AwaitClient says that the rest of the work goes at a client's pace. The turn then ends by itself after turnMax.
func (t *Turn) AwaitClient() {
	t.overdue = time.AfterFunc(turnMax, func() { t.ended.Do(t.turnstile.pass) })
}

// End lets the next caller in. It may be repeated.
func (t *Turn) End() {
	if t.ended.Do(t.turnstile.pass); t.overdue != nil {
		t.overdue.Stop()
	}
}
