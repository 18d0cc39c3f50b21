package protocol

import (
	"slices"
	"time"

	"depotledger.example/depot/internal/causal"
)

// moves repair gaps from neighbours' logs. Each member's edits have one source, which is usually the upstream of its
// route. If they stand still there, or that log lacks them, the subscription moves to a neighbour that is ahead. It
// goes back once it has what that neighbour had. A move replaces a source and never adds one, so repair costs no more
// than the live edits would have. See journal/cursors-and-credit.md.
type moves struct {
	c      *Core
	active map[causal.MemberID]move
	// waits has each origin of which a neighbour has more than this member has received.
	waits map[causal.Origin]wait
	// strandedAt is when origins that some log lacks were first seen to stand still, or zero.
	// strandedGap counts the edits that neighbours then had beyond those received.
	strandedAt  time.Time
	strandedGap uint64
	// edits counts those that have come since this member began to catch up.
	edits uint64
}

// A move is a source other than the route's.
type move struct {
	via, from causal.MemberID // from is zero if there was no source
	until     causal.Clock
}

// source returns the one neighbour from which a member's edits are taken, or zero.
func (c *Core) source(member causal.MemberID) causal.MemberID {
	if m, moved := c.moves.active[member]; moved {
		return m.via
	}
	route, _ := c.routes.To(member)
	return route.Via
}

// received returns the clock, and the edits that are parked behind it or spooled.
func (c *Core) received() causal.Clock {
	spooled, parked, has := c.spool.has(), c.Replica.Parked(), c.repair.clock()
	has.Join(parked)
	has.Join(spooled)
	return has
}

// serves reports whether a link may be asked for edits.
func (c *Core) serves(l *link) bool {
	// A peer with holes may be unable to pass on what it has taken from a thin line.
	return l.ahead != nil && !l.quiet && !c.dialer.needless(l) && (!c.spares(l) || c.repair.anyWithheld())
}

// endRound ends the moves that have done their work, and moves the origins that are overdue.
func (m *moves) endRound() {
	c := m.c
	if !c.takesEdits() {
		m.reset()
		return
	}
	has := c.received()
	m.review(has)
	for _, l := range c.links {
		m.setShort(l, l.short.Beyond(has), has)
	}
	owed := c.offered(c.serves, has)
	m.judgeProgress(has, owed)
	m.updateWaits(has, owed)
	far := m.countFarBehind()
	moved := m.gather(has)
	for _, origin := range owed.Origins() {
		w, member := m.waits[origin], origin.Member()
		if !moved[member] && (m.isOverdue(origin, w) || m.isCrowded(origin, w, far)) {
			moved[member] = m.move(origin, w.has, w.wants)
		} else if !moved[member] {
			m.stay(origin, w, far)
		}
	}
	for _, l := range c.links {
		l.dropped = false
	}
}

// gather moves every late member to one link, if edits have been dropped and the parking is smaller than the links'
// least rooms. One link brings them in the order of its log, so none need be parked. It returns the members it has
// moved.
func (m *moves) gather(has causal.Clock) map[causal.MemberID]bool {
	c, moved := m.c, map[causal.MemberID]bool{}
	cramped := c.room()*uint64(len(c.links)) > 2*c.Room
	if !cramped || !slices.ContainsFunc(c.links, func(l *link) bool { return l.dropped }) {
		return moved
	}
	var best *link
	for _, l := range c.links {
		fit := c.serves(l) && len(l.short) == 0 && !l.slow(c.now)
		if fit && (best == nil || has.Lacks(l.ahead) > has.Lacks(best.ahead)) {
			best = l
		}
	}
	if best == nil {
		return moved
	}
	for member := range membersOf(best.ahead.Beyond(has)) {
		m.active[member], moved[member] = move{via: best.peer, from: best.peer, until: best.ahead.OfMember(member)}, true
		c.routeChanged(member)
		best.reconsider(member, rewind)
	}
	return moved
}

func (m *moves) review(has causal.Clock) {
	for member, mv := range m.active {
		if m.isOver(member, mv, has) {
			m.end(member)
		}
	}
}

// isOver reports whether a move has brought all that it was for, cannot, or has a route that would do better.
func (m *moves) isOver(member causal.MemberID, mv move, has causal.Clock) bool {
	c, rest := m.c, mv.until.Beyond(has)
	via := c.link(mv.via)
	if len(rest) == 0 || !c.serves(via) {
		return true
	}
	route, _ := c.routes.To(member)
	upstream := c.link(route.Via)
	if upstream == nil || upstream == via || !upstream.ahead.CoversAll(rest) ||
		len(upstream.short.OfMember(member)) > 0 {
		return false
	}
	return mv.from == 0 || via.slow(c.now) && !upstream.slow(c.now)
}

// meet looks at a link's first summary, for members that there is no route to. Live edits may depend on theirs (R3).
func (m *moves) meet(l *link) {
	if c := m.c; c.takesEdits() && c.serves(l) {
		has := c.received()
		m.review(has)
		for _, d := range l.ahead.Beyond(has).Dots() {
			if member := d.Origin.Member(); c.link(c.source(member)) == nil {
				m.move(d.Origin, has[d.Origin], d.Counter)
			}
		}
	}
}

// move finds another source for an origin of which so many edits have been received, and reports whether there is one.
// If every log that is ahead lacks the next edit, that is left to a state delta.
func (m *moves) move(origin causal.Origin, has, wants uint64) bool {
	c, member := m.c, origin.Member()
	current := c.link(c.source(member))
	ahead := slices.DeleteFunc(slices.Clone(c.links), func(l *link) bool {
		return l.ahead[origin] <= has || !c.serves(l)
	})
	holders := slices.DeleteFunc(slices.Clone(ahead), func(l *link) bool { return l.short[origin] > has })
	if len(holders) == 0 {
		if m.end(member); len(ahead) > 0 && c.Delivers() && !m.mayYetCome(origin, has) {
			c.repair.stranded.Raise(causal.Dot{Origin: origin, Counter: has + 1})
		}
		return false
	}
	wanted := causal.Dot{Origin: origin, Counter: has + (wants-has+1)/2} // summaries differ in age, so half will do
	via := slices.MinFunc(holders, func(a, b *link) int {
		return slices.Compare(m.rank(a, current, wanted), m.rank(b, current, wanted))
	})
	if via == current && current.working(c.now, c.Round) {
		return false // nobody else can help
	}
	if c.Delivers() && !c.CatchingUp() {
		c.ready.Replays, m.edits = c.ready.Replays+1, 0
	}
	mv := move{via: via.peer, until: via.ahead.OfMember(member)}
	if current != nil {
		mv.from = current.peer
	}
	m.active[member] = mv
	c.routeChanged(member)
	via.reconsider(member, rewind)
	return true
}

// rank orders the neighbours to which a member could move, best first. A hash breaks ties, so that a wide gap is
// spread over all that can help. It changes each round, so that two that both fail do not take turns for ever.
func (m *moves) rank(l, current *link, wanted causal.Dot) []uint64 {
	c, member := m.c, wanted.Origin.Member()
	var rank []uint64
	for _, flaw := range []bool{
		l == current,
		c.outlet.avoids(l),
		l.slow(c.now) && !c.outlet.thin(),
		!l.ahead.Covers(wanted),
		l.status.Phase != Live || l.backlog != nil,
		l.owes || l.status.Serving > 0 || l.peer == c.repair.delta.sender,
		l.avoided(),
	} {
		if rank = append(rank, 0); flaw {
			rank[len(rank)-1] = 1
		}
	}
	return append(rank, mix(uint64(member)<<32|uint64(l.peer), uint64(c.Self)<<32|c.round.count))
}

// stay holds an origin that is far behind at its source, whatever becomes of its route. Routes change all the time
// while a fleet catches up, and a cursor that followed each change would be sent nothing. A link keeps little more than
// its share, since the first to come back is the route for all.
func (m *moves) stay(origin causal.Origin, w wait, far map[causal.MemberID]int) {
	c, member := m.c, origin.Member()
	_, moved := m.active[member]
	source := c.link(c.source(member))
	if moved || source == nil || !c.lasted(w.wantedAt, overtakenRounds) || source.ahead[origin] < w.wants {
		return
	}
	crowded := 2*(far[source.peer]-1)*len(c.dialer.neighbours) > 3*c.members
	if !crowded && c.serves(source) && source.backlog == nil && source.short[origin] <= w.has && !c.outlet.thin() {
		m.active[member] = move{via: source.peer, from: source.peer, until: source.ahead.OfMember(member)}
	}
}

// end gives a member back to its route.
func (m *moves) end(member causal.MemberID) {
	if _, moved := m.active[member]; moved {
		delete(m.active, member)
		m.c.routeChanged(member)
	}
}

// drop ends the moves to a link that has gone.
func (m *moves) drop(peer causal.MemberID) {
	for member, mv := range m.active {
		if mv.via == peer {
			m.end(member)
		}
	}
}

// reset gives every member back to its route, and begins every wait again.
func (m *moves) reset() {
	for member := range m.active {
		m.end(member)
	}
	m.waits, m.strandedAt = nil, time.Time{}
}
