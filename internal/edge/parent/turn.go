package parent

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"
)

// turns lets one pull at a time compare or catch up, and prefers the lowest ticket. From its first page until it reaches the hub,
// each must read all that the log gains, so with fair turns fifty of them would never get there.
type turns struct {
	mu      sync.Mutex
	taken   bool
	waiting []*waiter
}

// Tickets are handed out in order, with two exceptions.
const (
	// ticketUndecided is for a resume's first stretch. That decides whether it is refused, and nothing can be sent before.
	ticketUndecided = 0
	// ticketComparing is added while a pull reads pages, so that an edge which was briefly away waits for no fill.
	ticketComparing = 1 << 63
)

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

// inTurn does a piece of work with the time that crews and peers leave. Long work calls s.pace.Yield between its steps.
func (s *pull) inTurn(ctx context.Context, work func() error) error {
	release, err := s.awaitTurn(ctx)
	if err != nil {
		return err
	}
	defer release()
	s.pace = s.p.budget.Scheduler().Long()
	defer s.pace.Yield()
	return work()
}

// awaitTurn keeps the edge's connection alive while it waits.
func (s *pull) awaitTurn(ctx context.Context) (release func(), _ error) {
	for ctx.Err() == nil {
		given, cancel := s.p.turns.await(s.ticket)
		select {
		case <-given:
			return cancel, nil
		case <-ctx.Done():
			cancel()
		case <-time.After(heartbeat):
			if cancel(); s.ticket == ticketUndecided {
				continue
			}
			s.frames.Ping()
			if err := s.flush(ctx); err != nil {
				return nil, err
			}
		}
	}
	return nil, context.Cause(ctx)
}
