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
	// An overloaded member is late on every link, and a second copy would add to its load.
	if g.waits = g.Replica.Waits(); g.state.pressed || g.state.starved || now.Before(g.state.patientUntil) {
		g.waits, lasting = nil, nil
	}
	for _, w := range lasting {
		route, _ := g.routes.To(w.Origin.Member())
		if l, late := g.links[route.Via], w.For.Origin.Member(); l != nil && len(l.borrowed) < roster.MembersMax {
			l.borrowed[late] = now.Add(borrowRounds * g.Round)
			l.reconsider(only(late), false)
		}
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
