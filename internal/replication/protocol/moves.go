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
	strandedAt time.Time
	// edits counts those that have come since this member began to catch up.
	edits uint64
}

// overtakenRounds is how long a source may lack what another neighbour has. Its summary may be a round older.
const overtakenRounds = 2

// A move is a source other than the route's.
type move struct {
	via, from causal.MemberID // from is zero if there was no source
	until     causal.Clock
}

// A wait follows one origin, round by round. Being behind is normal, since edits are always on their way.
// Staying behind is not.
type wait struct {
	has, wants        uint64
	movedAt, wantedAt time.Time // when has last changed, and when wants was set
}

// source returns the one neighbour from which a member's edits are taken, or zero.
func (c *Core) source(member causal.MemberID) causal.MemberID {
	if m, moved := c.moves.active[member]; moved {
		return m.via
	}
	route, _ := c.routes.To(member)
	return route.Via
}

// delivers reports whether edits from peers are delivered as they come, and takesEdits whether they are kept at all.
func (c *Core) delivers() bool   { return c.Phase() == Live && !c.repair.spooling() }
func (c *Core) takesEdits() bool { return c.Phase() == Live || c.repair.spooling() }

// received returns the clock, and the edits that are parked behind it or spooled.
func (c *Core) received() causal.Clock {
	parked, has := c.Replica.Parked(), c.repair.clock()
	if has.Join(parked); c.repair.spooling() {
		has.Join(c.repair.delta.spooled())
	}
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
	has, owed := c.received(), causal.Clock{}
	m.review(has)
	for _, l := range c.links {
		m.setShort(l, l.short.Beyond(has), has)
		if c.serves(l) {
			owed.Join(l.ahead.Beyond(has))
		}
	}
	m.judgeProgress(has)
	before, moved := m.waits, map[causal.MemberID]bool{}
	parked := c.Replica.Parked()
	carried := map[causal.MemberID]int{}
	for _, mv := range m.active {
		carried[mv.via]++
	}
	m.waits = make(map[causal.Origin]wait, len(owed))
	for _, d := range owed.Dots() {
		w, known := before[d.Origin]
		paced := float64(has[d.Origin])-float64(w.has) >= c.BacklogRate*c.Round.Seconds()/2 // a backlog takes its time
		// An origin that is parked waits for another. A new source would only give it more credit.
		if !known || w.has != has[d.Origin] || parked[d.Origin] > 0 {
			w.has, w.movedAt = has[d.Origin], c.now
		}
		if w.has >= w.wants || paced || parked[d.Origin] > 0 {
			w.wants, w.wantedAt = d.Counter, c.now
		}
		m.waits[d.Origin] = w
		if member := d.Origin.Member(); !moved[member] && (m.isOverdue(d.Origin, w) || m.isCrowded(d.Origin, w)) {
			moved[member] = m.move(d.Origin, w.has, w.wants)
		} else {
			m.stay(d.Origin, w, carried)
		}
	}
	for _, l := range c.links {
		l.dropped = false
	}
}

func (m *moves) setShort(l *link, short, has causal.Clock) {
	if len(short)+len(l.short) > 0 {
		l.short, l.shortEdits = short, has.Lacks(short)
		m.c.routes.SetShort(l.peer, membersOf(short))
	}
}

// judgeProgress notes whether any of the origins that some log lacks has moved on since the last round.
func (m *moves) judgeProgress(has causal.Clock) {
	anyShort := false
	for _, l := range m.c.links {
		for origin := range l.short {
			if w, known := m.waits[origin]; known && w.has < has[origin] {
				m.strandedAt = time.Time{}
				return
			}
			anyShort = true
		}
	}
	if !anyShort {
		m.strandedAt = time.Time{}
	}
}

// mayYetCome reports whether to wait for an origin's edits, though every log that is ahead lacks them. After a split,
// or state deltas all around, neighbours that lack them too are fetching them from the origin's own log. A state delta
// would stop this member's delivery, and leave a hole in its log that strands others. If only a few origins are
// lost, their authors are called too.
//
// A long gap is waited for only after a state delta. Edits that wait for each other at every hop (R3) come little faster
// than they were made, but those that were made while nobody delivered wait for nothing.
func (m *moves) mayYetCome(origin causal.Origin, has uint64) bool {
	c := m.c
	member := origin.Member()
	if author := c.link(member); member == c.Self || author != nil && c.serves(author) {
		return false
	}
	others := slices.ContainsFunc(c.links, func(l *link) bool { return c.serves(l) && l.short[origin] <= has })
	long := slices.ContainsFunc(c.links, func(l *link) bool { return l.shortEdits > c.WideEdits })
	if _, reachable := c.routes.To(member); reachable && m.fewAreLost(origin) {
		c.ready.Dial = append(c.ready.Dial, member) // a bridge, which is closed once it is no longer the nearest way
	} else if !others || long && c.now.Sub(c.repair.installedAt) > 2*c.repair.lastTook {
		return false
	}
	if m.strandedAt.IsZero() {
		m.strandedAt = c.now
	}
	patience := time.Duration(c.LagRounds) * c.Round
	if c.dialer.routesWithheld() { // they will be back in about the time that this member took
		patience = max(patience, c.repair.lastTook)
	}
	return c.now.Sub(m.strandedAt) < patience
}

// fewAreLost reports whether the logs that lack an origin's next edits all lack only a few others'.
func (m *moves) fewAreLost(origin causal.Origin) bool {
	c, lost := m.c, 0
	lacking := slices.DeleteFunc(slices.Clone(c.links), func(l *link) bool { return l.short[origin] == 0 })
	for other := range lacking[0].short {
		if !slices.ContainsFunc(lacking, func(l *link) bool { return l.short[other] == 0 }) {
			if lost++; lost > c.BridgesMax {
				return false
			}
		}
	}
	return true
}

func (m *moves) review(has causal.Clock) {
	for member, mv := range m.active {
		if m.isOver(member, mv, has) {
			m.end(member)
		}
	}
}

// isOver reports whether a move has brought all that it was for, cannot, or has a new route that would do as well.
func (m *moves) isOver(member causal.MemberID, mv move, has causal.Clock) bool {
	c, rest := m.c, mv.until.Beyond(has)
	if len(rest) == 0 || !c.serves(c.link(mv.via)) {
		return true
	}
	route, _ := c.routes.To(member)
	upstream := c.link(route.Via)
	return mv.from == 0 && upstream != nil && upstream.ahead.CoversAll(rest)
}

// isOverdue reports whether an origin's source is failing to bring what some neighbour has.
func (m *moves) isOverdue(origin causal.Origin, w wait) bool {
	c := m.c
	source := c.link(c.source(origin.Member()))
	if source == nil || source.short[origin] > w.has {
		return true
	} else if c.repair.long[origin] > w.has && c.delivers() {
		return false // a state delta is to bring them
	} else if _, moved := m.active[origin.Member()]; moved && !source.subscribed[origin.Member()].edits {
		return false // the last source has yet to send its last
	}
	patient := c.load.patient() || source.status.Thin && source.flow.busy(c.now)
	// A source may send all that it gets, and get it too slowly: after a split, a relay on this side lacks as much as
	// this member does, and waits for the same dependencies.
	overtaken := source.ahead[origin] < w.wants
	switch working := source.working(c.now, c.Round); {
	case c.crawling > 1 || c.crawling == 1 && patient:
		return false // a large frame may well hold them, and one more copy would only slow it
	case working && (!overtaken || source.status.Thin):
		return c.lasted(w.movedAt, c.PatientRounds) // they are in its queue
	case c.crawling == 1 || source.status.Thin && patient:
		return c.lasted(w.movedAt, c.LagRounds)
	case overtaken && c.lasted(w.wantedAt, overtakenRounds):
		return true
	case patient:
		return c.lasted(w.movedAt, c.LagRounds)
	default:
		return !working && c.lasted(w.movedAt, 1)
	}
}

// isCrowded reports whether to leave a source that divides its rate among several replays, for one that has none.
// It does so only now and then, or all would leave together.
func (m *moves) isCrowded(origin causal.Origin, w wait) bool {
	const odds = 4
	c := m.c
	source := c.link(c.source(origin.Member()))
	if !source.owes || source.status.Serving == 0 || !c.standing.lagging || w.wants-w.has <= c.BacklogEdits {
		return false
	}
	idle := func(l *link) bool {
		return c.serves(l) && l.status.Serving == 0 && l.ahead[origin] >= w.wants && l.short[origin] <= w.has
	}
	return slices.ContainsFunc(c.links, idle) && c.rand.IntN(odds) == 0
}

// working reports whether a link has a queue of edits, and is getting on with it.
func (l *link) working(now time.Time, round time.Duration) bool {
	queued := l.owes || l.delay.latest > round/2
	return !l.dropped && (l.flow.unread || queued && now.Sub(l.appliedAt) < round)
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

// hearShort takes in the edits that a peer's log has turned out to lack.
func (m *moves) hearShort(l *link, dots []causal.Dot) {
	c := m.c
	if len(dots) == 0 || len(l.short) > originsMax {
		return
	}
	// Of an origin that is retired here, a peer that has yet to hear so may think that all is missing (R17).
	has := causal.Cover{Clock: c.received(), Retired: c.Retired}
	short := has.Lacking(causal.ClockOf(dots))
	short.Join(l.short)
	m.setShort(l, short, has.Clock)
	for _, d := range dots {
		member := d.Origin.Member()
		switch source := c.link(c.source(member)); {
		case !c.takesEdits() || c.Retired != nil && c.Retired.Last(d.Origin) >= d.Counter:
		case has.Covers(d):
			if source == l {
				l.reconsider(member, rewind)
			}
		case source == nil || source.short[d.Origin] > has.Last(d.Origin) || source.ahead[d.Origin] <= has.Last(d.Origin):
			m.move(d.Origin, has.Last(d.Origin), d.Counter)
		}
	}
}

// move finds another source for an origin of which so many edits have been received, and reports whether there is one.
// If every log that is ahead lacks the next edit, that is left to a state delta.
func (m *moves) move(origin causal.Origin, has, wants uint64) bool {
	c, member := m.c, origin.Member()
	current := c.link(c.source(member))
	ahead := slices.DeleteFunc(slices.Clone(c.links), func(l *link) bool { return l.ahead[origin] <= has || !c.serves(l) })
	holders := slices.DeleteFunc(slices.Clone(ahead), func(l *link) bool { return l.short[origin] > has })
	if len(holders) == 0 {
		if m.end(member); len(ahead) > 0 && c.delivers() && !m.mayYetCome(origin, has) {
			c.repair.stranded.Raise(causal.Dot{Origin: origin, Counter: has + 1})
		}
		return false
	}
	wanted := causal.Dot{Origin: origin, Counter: has + (wants-has+1)/2} // summaries differ in age, so half will do
	via := slices.MinFunc(holders, func(a, b *link) int { return slices.Compare(m.rank(a, current, wanted), m.rank(b, current, wanted)) })
	if via == current && current.working(c.now, c.Round) {
		return false // nobody else can help
	}
	if c.delivers() && !c.CatchingUp() {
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
		l == current, c.outlet.avoids(l), l.slow(c.now) && !c.outlet.thin(), !l.ahead.Covers(wanted),
		l.status.Phase != Live || l.backlog != nil, l.status.Serving > 0 || l.peer == c.repair.delta.sender, l.avoided,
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
func (m *moves) stay(origin causal.Origin, w wait, carried map[causal.MemberID]int) {
	c, member := m.c, origin.Member()
	_, moved := m.active[member]
	source := c.link(c.source(member))
	if moved || source == nil || !c.lasted(w.wantedAt, overtakenRounds) || source.ahead[origin] < w.wants {
		return
	}
	crowded := 2*carried[source.peer]*len(c.dialer.neighbours) > 3*c.members
	if !crowded && c.serves(source) && source.backlog == nil && source.short[origin] <= w.has && !c.outlet.thin() {
		m.active[member] = move{via: source.peer, from: source.peer, until: source.ahead.OfMember(member)}
		carried[source.peer]++
	}
}

// lasted reports whether so many rounds have passed, give or take the lateness of a round's end.
func (c *Core) lasted(since time.Time, rounds int) bool {
	return c.now.Sub(since) >= c.Round*time.Duration(rounds)-c.Round/4
}

// waitAgain gives the new sources of some members their time.
func (m *moves) waitAgain(chosen func(causal.MemberID) bool) {
	for origin, w := range m.waits {
		if chosen(origin.Member()) {
			w.movedAt = m.c.now
			if _, moved := m.active[origin.Member()]; moved {
				w.wantedAt = m.c.now
			}
			m.waits[origin] = w
		}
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
