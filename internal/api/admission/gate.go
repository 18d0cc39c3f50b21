package admission

import (
	"context"
	"time"

	"golang.org/x/sync/semaphore"
)

// patience outlasts a slow sync. A caller that has waited longer is better
// off being told so.
const patience = 2 * time.Second

// A Gate bounds the work in progress, with a short queue for bursts.
type Gate struct {
	inside *semaphore.Weighted
	queue  *Budget
}

// NewGate returns a gate that admits a total weight of capacity, and lets up
// to queue more callers wait.
func NewGate(capacity, queue int64) *Gate {
	return &Gate{inside: semaphore.NewWeighted(capacity), queue: NewBudget(queue)}
}

// Enter reports whether the caller is admitted, in which case it must Leave.
func (g *Gate) Enter(ctx context.Context, weight int64) bool {
	if g.inside.TryAcquire(weight) {
		return true
	}
	if !g.queue.Take(1) {
		return false
	}
	defer g.queue.Give(1)
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	return g.inside.Acquire(ctx, weight) == nil
}

// Leave ends the work that Enter admitted.
func (g *Gate) Leave(weight int64) { g.inside.Release(weight) }
