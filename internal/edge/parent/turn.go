package parent

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"depotledger.example/depot/internal/budget"
	"depotledger.example/depot/internal/signal"
)

// breath is a pause between two pieces of work for edges. On one core, Go looks for clients' requests only when
// no goroutine can run, or after 10 ms, so yielding would not do.
const breath = time.Millisecond

// turns lets one pull at a time compare or catch up, and prefers the oldest. Each must read all that the log gains until
// it reaches the hub, so with fair turns fifty of them would never get there.
type turns struct {
	mu      sync.Mutex
	taken   bool
	waiting []*waiter
}

type waiter struct {
	ticket uint64
	given  chan struct{}
}

// await returns a channel that is closed when the turn comes. cancel must follow.
func (t *turns) await(ticket uint64) (given <-chan struct{}, cancel func()) {
	w := &waiter{ticket, make(chan struct{})}
	t.change(func() { t.waiting = append(t.waiting, w) })
	return w.given, func() {
		t.change(func() {
			if i := slices.Index(t.waiting, w); i >= 0 {
				t.waiting = slices.Delete(t.waiting, i, i+1)
			} else {
				t.taken = false
			}
		})
	}
}

func (t *turns) change(change func()) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if change(); !t.taken && len(t.waiting) > 0 {
		next := slices.MinFunc(t.waiting, func(a, b *waiter) int { return cmp.Compare(a.ticket, b.ticket) })
		t.taken, t.waiting = true, slices.DeleteFunc(t.waiting, func(w *waiter) bool { return w == next })
		close(next.given)
	}
}

// inTurn does about a millisecond of work, within the budget for repairs. It keeps the edge's connection alive while it waits.
func (s *pull) inTurn(ctx context.Context, work func() error) error {
	ticket := s.ticket
	if s.sentAt.IsZero() { // its first step decides whether it is refused, and nothing can be sent before that
		ticket = 0
	}
	for {
		given, cancel := s.p.turns.await(ticket)
		select {
		case <-given:
			defer cancel()
			began := time.Now()
			s.syncing = 0
			err := work()
			signal.Sleep(ctx, max(s.p.budget.Charge(budget.Repair, time.Since(began)-s.syncing), breath/4))
			return err
		case <-ctx.Done():
			cancel()
			return context.Cause(ctx)
		case <-time.After(heartbeat):
			if cancel(); ticket == 0 {
				continue
			}
			s.frames.Ping()
			if err := s.flush(); err != nil {
				return err
			}
		}
	}
}
