package nodestate

import (
	"context"
	"maps"
	"sync"
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/signal"
)

// reachMax is the longest that a start puts off its first answer for a neighbour that it has not reached.
const reachMax = 2 * time.Second

// progressRate, in bytes a second, is more than a call's pings bring, and a quarter of the slowest line that is served.
const progressRate = 125

// spansMax ends the wait whatever is arriving: after five minutes, with the default settings.
const spansMax = 20

// A Greeting is a start's wait to hear from its neighbours, who may know that its disk
// is old (R16). It is safe for concurrent use.
type Greeting struct {
	over context.Context
	end  context.CancelFunc

	mu      sync.Mutex
	unheard map[causal.MemberID]bool // neighbours that may yet be reached
	calls   map[*call]bool           // that have connected, and have yet to bring a clock
	heard   map[causal.MemberID]bool // since the start; it counts from the next Review
	whole   bool                     // as of the last Review
	late    bool                     // reachMax has passed
}

type call struct {
	peer     causal.MemberID
	received func() uint64
	counted  uint64 // bytes, at the last look
}

// NewGreeting begins the wait. It also ends with ctx, and when calls have had so much longer than reachMax, unless they are still bringing bytes.
func NewGreeting(ctx context.Context, neighbours []causal.MemberID, callMax time.Duration) *Greeting {
	g := &Greeting{unheard: map[causal.MemberID]bool{}, calls: map[*call]bool{}, heard: map[causal.MemberID]bool{}}
	g.over, g.end = context.WithTimeout(ctx, reachMax+spansMax*callMax)
	go g.watch(callMax)
	for _, id := range neighbours {
		g.unheard[id] = true
	}
	time.AfterFunc(reachMax, func() { g.change(func() { g.late = true }) })
	return g
}

// watch ends the wait after a span in which the calls have made no progress towards a clock.
func (g *Greeting) watch(span time.Duration) {
	for wait := reachMax + span; signal.Sleep(g.over, wait); wait = span {
		g.change(func() {
			var progress uint64
			for c := range g.calls {
				received := c.received()
				progress, c.counted = progress+received-c.counted, received
			}
			if float64(progress) <= progressRate*span.Seconds() {
				g.end()
			}
		})
	}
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
func (g *Greeting) Connected(peer causal.MemberID, received func() uint64) (ended func()) {
	c := &call{peer: peer, received: received}
	g.change(func() {
		replaces := false
		for earlier := range g.calls {
			replaces = replaces || earlier.peer == peer
		}
		if !g.heard[peer] && (!g.late || replaces) {
			g.calls[c] = true
		}
	})
	return func() { g.change(func() { delete(g.calls, c) }) }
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
		}
		maps.DeleteFunc(g.calls, func(c *call, _ bool) bool { return g.heard[c.peer] })
		if g.whole = s.Whole(); s.Stale != "" || s.NeedsResync() {
			g.end()
		}
	})
}

// Over reports whether the wait has ended.
func (g *Greeting) Over() bool { return g.over.Err() != nil }

// Wait returns when it has.
func (g *Greeting) Wait() { <-g.over.Done() }
