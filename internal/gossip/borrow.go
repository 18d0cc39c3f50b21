package gossip

import (
	"slices"
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/replica"
	"depotledger.example/depot/internal/roster"
)

// borrowRounds is how long a member's edits come from two neighbours, after they
// last held others up.
const borrowRounds = 1

// borrow keeps one late member from making all late. An edit waits for what it
// replaces (R3), its origin's later edits wait for it, and through a few busy
// records soon every origin does. But the neighbour that pushed the waiting edit
// has what it waits for. So if a wait has lasted since the last look, that
// neighbour is asked to push the late member's edits too.
func (g *Gossip) borrow() {
	now, lasting := time.Now(), g.waits
	g.Replica.Inspect(func(clock causal.Clock) {
		lasting = slices.DeleteFunc(lasting, func(w replica.Wait) bool { return clock.Covers(w.For) || w.For.Origin.Member() == g.self })
	})
	if g.waits = g.Replica.Waits(); g.overloaded() {
		g.waits, lasting = nil, nil
	}
	for _, w := range lasting {
		route, _ := g.routes.To(w.Origin.Member())
		g.borrowFrom(route.Via, w.For.Origin.Member())
	}
	for _, l := range g.links {
		for m, until := range l.borrowed {
			if now.After(until) {
				delete(l.borrowed, m)
				l.reconsider(only(m), false)
			}
		}
	}
}

// overloaded reports whether this member is late on every link, so that a second
// copy of anything would only add to its load.
func (g *Gossip) overloaded() bool {
	return g.state.pressed || g.state.starved || time.Now().Before(g.state.patientUntil)
}

func (g *Gossip) borrowFrom(neighbour, member causal.MemberID) {
	if l := g.links[neighbour]; l != nil && len(l.borrowed) < roster.MembersMax {
		l.borrowed[member] = time.Now().Add(borrowRounds * g.Round)
		l.reconsider(only(member), false)
	}
}
