package replication

import (
	"cmp"
	"slices"
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/replica"
)

const (
	// borrowRounds is how long a member's edits come from two neighbours, after they
	// last held others up.
	borrowRounds = 1
	// A member whose latest edit here is older than returningRounds has been away, or
	// its backlog is still coming. Its edits are borrowed for that long.
	returningRounds = 3
)

// A loan is the second source of one member's edits. There is never a third: with a
// backlog under way most neighbours are ahead at some time, and all would push it.
type loan struct {
	from  causal.MemberID
	until time.Time
}

// borrow keeps one late member from making all late. An edit waits for what it
// replaces (R3), its origin's later edits wait for it, and through a few busy
// records soon every origin does. But the neighbour that pushed the waiting edit
// has what it waits for. So if a wait has lasted since the last look, that
// neighbour is asked to push the late member's edits too.
func (g *Gossip) borrow() {
	lasting := g.waits
	g.Replica.Inspect(func(clock causal.Clock) {
		lasting = slices.DeleteFunc(lasting, func(w replica.Wait) bool { return clock.Covers(w.For) })
	})
	if g.waits = g.Replica.Waits(); g.overloaded() {
		g.waits, lasting = nil, nil
	}
	// The neighbour that is known to be furthest ahead comes last, and is kept.
	slices.SortFunc(lasting, func(a, b replica.Wait) int { return cmp.Compare(a.For.Counter, b.For.Counter) })
	for _, w := range lasting {
		g.borrowFor(w, borrowRounds)
	}
	g.reviewLoans()
}

// borrowReturning does not wait to see if a wait for a returning member lasts. It
// will: that member's links come back one by one, and its backlog is paced.
func (g *Gossip) borrowReturning() {
	for _, w := range g.Replica.Waits() {
		late := w.For.Origin.Member()
		if _, lent := g.loans[late]; !lent && time.Since(g.Replica.LastMade(late)) > returningRounds*g.Round {
			g.borrowFor(w, returningRounds)
		}
	}
}

func (g *Gossip) borrowFor(w replica.Wait, rounds time.Duration) {
	if route, _ := g.routes.To(w.Origin.Member()); w.For.Origin.Member() != g.self {
		g.borrowFrom(route.Via, w.For.Origin.Member(), rounds)
	}
}

// reviewLoans ends those that have run out. An upstream that its rival has
// overtaken is told how far this member has got, or it would send it all again.
func (g *Gossip) reviewLoans() {
	for member, l := range g.loans {
		route, _ := g.routes.To(member)
		if time.Now().After(l.until) {
			delete(g.loans, member)
			g.routeChanged(member)
		} else if upstream := g.links[route.Via]; upstream != nil && len(upstream.ahead.OfMember(member)) == 0 {
			upstream.reconsider(only(member), true)
		}
	}
}

// overloaded reports whether this member is late on every link, so that a second
// copy of anything would only add to its load.
func (g *Gossip) overloaded() bool {
	return g.state.pressed || time.Now().Before(g.state.patientUntil)
}

func (g *Gossip) borrowFrom(neighbour, member causal.MemberID, rounds time.Duration) {
	if route, _ := g.routes.To(member); g.links[neighbour] != nil && route.Via != neighbour {
		g.loans[member] = loan{neighbour, time.Now().Add(rounds * g.Round)}
		g.routeChanged(member)
	}
}
