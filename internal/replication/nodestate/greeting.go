package nodestate

import (
	"context"
	"sync"
	"time"

	"depotledger.example/depot/internal/causal"
)

// greetingMax is the longest that a start puts off its first answer.
const greetingMax = 2 * time.Second

// A Greeting is a start's wait to hear from its neighbours, who may know that its disk
// is old (R16). It is safe for concurrent use.
type Greeting struct {
	over context.Context
	end  context.CancelFunc

	mu      sync.Mutex
	unheard map[causal.MemberID]bool
}

// NewGreeting begins the wait, which also ends with ctx.
func NewGreeting(ctx context.Context, neighbours []causal.MemberID) *Greeting {
	g := &Greeting{unheard: map[causal.MemberID]bool{}}
	g.over, g.end = context.WithTimeout(ctx, greetingMax)
	for _, id := range neighbours {
		g.unheard[id] = true
	}
	return g
}

// Heard notes that a neighbour has given its clock, or has proved to be out of reach.
func (g *Greeting) Heard(neighbour causal.MemberID) {
	g.mu.Lock()
	defer g.mu.Unlock()
	delete(g.unheard, neighbour)
}

// Review ends the wait once every neighbour is heard. A member that has only a floor to
// reach keeps its clients waiting for the rest of the time, which is usually enough.
func (g *Greeting) Review(s State) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if s.Stale != "" || s.NeedsResync() || s.Whole() && len(g.unheard) == 0 {
		g.end()
	}
}

// Over reports whether the wait has ended.
func (g *Greeting) Over() bool { return g.over.Err() != nil }

// Wait returns when it has.
func (g *Greeting) Wait() { <-g.over.Done() }
