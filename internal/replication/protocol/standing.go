package protocol

import "depotledger.example/depot/internal/causal"

// standing says whether this member is behind its neighbours. That prices the routes through it, stops its hedges, and
// is shown to clients. It never changes what the member subscribes to or relays: a fleet in which most were behind
// would then stay so. See journal/cursors-and-credit.md.
type standing struct {
	// joining has not been level with any neighbour since it last had no links, or could not deliver.
	joining bool
	// lagging lacks old edits of most of the members that write.
	lagging bool
	// manyBehind says that over a third of its neighbours are, and at least three.
	manyBehind bool
	// owed has what the neighbours had at the last round, and at the round before.
	owed [2]causal.Clock
}

func (c *Core) behind() bool { return c.standing.joining || c.standing.lagging }

// CatchingUp reports whether a gap is being closed from neighbours' logs.
func (c *Core) CatchingUp() bool {
	return c.Delivers() && (c.standing.lagging || len(c.moves.active) > 0 || c.spool.exists())
}

func (c *Core) beginLagging() {
	if c.Delivers() && !c.CatchingUp() {
		c.ready.Replays, c.moves.edits = c.ready.Replays+1, 0
	}
	c.standing.lagging = true
}

// meetOutage reports whether a link's first summary shows that this member has missed an outage's edits.
// One that was cut off together with others is not joining. But a current one may only be a moment late.
func (c *Core) meetOutage(l *link, clock causal.Clock) bool {
	s, edits := &c.standing, clock.Lacks(l.ahead)
	ofMost := len(membersOf(l.ahead)) > max(1, c.members/2) && edits > uint64(c.LagRounds)*c.WideEdits
	if !ofMost && !(s.joining && edits > c.WideEdits) {
		return false
	}
	c.lagBehind(l)
	return true
}

// lagBehind has this member lag until it has most of what a peer has told of.
func (c *Core) lagBehind(l *link) {
	s := &c.standing
	c.beginLagging()
	s.owed[0] = s.owed[0].Clone()
	s.owed[0].Join(l.ahead)
}

// judgeLagging is given the round's clock, and what that has gained. A member lags once it lacks what neighbours had
// two rounds ago of two thirds of the writers, and until it has all of the last round's of two thirds.
func (c *Core) judgeLagging(clock, gained causal.Clock) {
	s, owed := &c.standing, c.offered(c.serves, clock)
	writers := len(membersOf(owed, gained))
	late := func(then causal.Clock) causal.Clock {
		then = then.Beyond(clock)
		then.Meet(owed) // a neighbour may have gone
		return then
	}
	if s.lagging {
		s.lagging = 3*len(membersOf(late(s.owed[0]))) > writers
	} else if old := late(s.owed[1]); 3*len(membersOf(old)) > 2*writers && clock.Lacks(old) > c.BacklogEdits {
		c.beginLagging()
	}
	s.owed = [2]causal.Clock{owed, s.owed[0]}
}

func membersOf(clocks ...causal.Clock) map[causal.MemberID]bool {
	members := map[causal.MemberID]bool{}
	for _, clock := range clocks {
		for origin := range clock {
			members[origin.Member()] = true
		}
	}
	return members
}

func (c *Core) countBehind() {
	behind := 0
	for _, l := range c.links {
		if l.status.Behind {
			behind++
		}
	}
	c.standing.manyBehind = behind > max(2, len(c.links)/3)
}

// judgeCaughtUp ends a lag between two rounds, if nothing is left of it.
func (c *Core) judgeCaughtUp() {
	if s := &c.standing; s.lagging {
		c.Replica.Inspect(func(clock causal.Clock) { s.lagging = !clock.CoversAll(s.owed[0]) })
	}
}

// judgeJoining finds out whether this member has become level with some neighbour.
func (c *Core) judgeJoining() {
	s := &c.standing
	if !s.joining || c.repair.delta.running || c.spool.exists() {
		return
	}
	c.Replica.Inspect(func(clock causal.Clock) {
		for _, l := range c.links {
			s.joining = s.joining && (l.level == nil || !clock.CoversAll(l.level))
		}
	})
}
