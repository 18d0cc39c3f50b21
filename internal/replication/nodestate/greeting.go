package nodestate

import (
	"context"
	"sync"
	"time"

	"depotledger.example/depot/internal/causal"
)

// reachMax is the longest that a start puts off its first answer for a neighbour that it has not reached.
const reachMax = 2 * time.Second

// A Greeting is a start's wait to hear from its neighbours, who may know that its disk
// is old (R16). It is safe for concurrent use.
type Greeting struct {
	over context.Context
	end  context.CancelFunc

	mu      sync.Mutex
	unheard map[causal.MemberID]bool // neighbours that may yet be reached
	calls   map[causal.MemberID]int  // that have connected, and have yet to bring a clock
	heard   map[causal.MemberID]bool // since the start; it counts from the next Review
	whole   bool                     // as of the last Review
	late    bool                     // reachMax has passed
}

// NewGreeting begins the wait. It also ends with ctx, and when calls have had so much longer than reachMax.
func NewGreeting(ctx context.Context, neighbours []causal.MemberID, callMax time.Duration) *Greeting {
	g := &Greeting{unheard: map[causal.MemberID]bool{}, calls: map[causal.MemberID]int{}, heard: map[causal.MemberID]bool{}}
	g.over, g.end = context.WithTimeout(ctx, reachMax+callMax)
	for _, id := range neighbours {
		g.unheard[id] = true
	}
	time.AfterFunc(reachMax, func() { g.change(func() { g.late = true }) })
	return g
}

// change calls alter with mu held, and then ends the wait if nobody is left to hear from. A member that has
// only a floor to reach keeps its clients waiting for the rest of the time, which is usually enough.
func (g *Greeting) change(alter func()) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.Over() {
		return
	}
	if alter(); len(g.calls) == 0 && (g.late || g.whole && len(g.unheard) == 0) {
		g.end()
	}
}

// Connected notes a call to or from a peer, which is waited for until it brings that peer's clock, or until ended is called.
// A late one counts only if it may replace an earlier, so that calls which keep failing do not prolong the wait.
func (g *Greeting) Connected(peer causal.MemberID) (ended func()) {
	counted := false
	g.change(func() {
		if counted = !g.heard[peer] && (!g.late || g.calls[peer] > 0); counted {
			g.calls[peer]++
		}
	})
	return func() {
		g.change(func() {
			if !counted || g.heard[peer] {
				return
			}
			if g.calls[peer]--; g.calls[peer] == 0 {
				delete(g.calls, peer)
			}
		})
	}
}

// Missed notes that a neighbour has proved to be out of reach.
func (g *Greeting) Missed(neighbour causal.MemberID) {
	g.change(func() { delete(g.unheard, neighbour) })
}

// Heard notes that a peer has given its clock. The next Review has what was made of that.
func (g *Greeting) Heard(peer causal.MemberID) { g.change(func() { g.heard[peer] = true }) }

// Review follows every change of the state. The wait ends at once if the member will not answer anyway.
func (g *Greeting) Review(s State) {
	g.change(func() {
		for peer := range g.heard {
			delete(g.unheard, peer)
			delete(g.calls, peer)
		}
		if g.whole = s.Whole(); s.Stale != "" || s.NeedsResync() {
			g.end()
		}
	})
}

// Over reports whether the wait has ended.
func (g *Greeting) Over() bool { return g.over.Err() != nil }

// Wait returns when it has.
func (g *Greeting) Wait() { <-g.over.Done() }
