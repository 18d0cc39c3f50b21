package protocol

import (
	"maps"
	"slices"
	"time"

	"depotledger.example/depot/internal/causal"
)

// A round is what one Round leaves for the next.
type round struct {
	clock, watermark causal.Clock // as last told to the links
	before           causal.Clock // the clock of the round before
	untaken          causal.Clock // as in stability.Round
	past             pastClocks
	busy             bool
	sending          int
	linger           time.Duration
	// installed is the clock that a state delta has brought, until the links have been told.
	installed causal.Clock
}

// endRound moves the watermark, tells the links what has changed, and looks for gaps.
func (c *Core) endRound(e Round) {
	e.Now, e.Retired, c.halted = c.now, c.Retired, e.Stopped
	c.forgetRetired()
	if e.Stopped {
		e.StableAt = c.stableAtLinks()
	}
	r, told := &c.round, causal.Clock{}
	for _, l := range c.links {
		if !c.nodeState.Refused && e.Clock.CoversAll(l.watermark) {
			told.Join(l.watermark)
			clear(l.watermark)
		}
	}
	r.untaken = r.untaken.Beyond(e.Watermark)
	r.untaken.Join(told)
	e.Untaken = r.untaken
	raised, reported := c.Tracker.Step(e.Round)
	if reported {
		c.passOn(c.Self)
	}
	raised.Join(told)
	r.untaken.Join(raised)
	c.ready.RaiseWatermark = raised

	watermark := e.Watermark.Clone()
	watermark.Join(r.untaken) // a later link needs it too, to read the reports that leave it out
	newEdits := e.Clock.Beyond(r.clock)
	clockChanges, watermarkChanges := newEdits.Dots(), watermark.Beyond(r.watermark).Dots()
	// What a state delta has installed is in no log here, so no push will carry it.
	jumped := r.installed != nil && e.Clock.CoversAll(r.installed)
	if jumped {
		r.installed = nil
	}
	for _, l := range c.links {
		c.owe(l, clockChanges, watermarkChanges)
		l.owed.Message.Gap = l.owed.Message.Gap || jumped
		c.repair.judgeBacklog(l, e.Clock)
		c.judgeLag(l, e.Clock)
	}
	c.arrears.endRound(e.Clock, e.Received)
	c.noteDelivered(e.Clock)
	if r.clock == nil { // the first round's edits are all that the disk holds
		r.clock = e.Clock
	}
	c.load.measure(e.Spare, r.clock.Lacks(newEdits.OfMember(c.Self)))
	c.heavy.endRound(r.clock, newEdits)
	toFill := c.Round * time.Duration(c.FrameEdits*len(c.links)) / time.Duration(r.clock.Lacks(newEdits)+1)
	toSpace := time.Second * time.Duration(len(c.links)) / time.Duration(c.FramesMax)
	r.linger, r.busy, r.sending = min(max(toFill, toSpace), c.longestLinger()), len(newEdits) > 0, e.Sending
	r.before, r.clock, r.watermark = r.clock, e.Clock, watermark
	r.past.note(c.now, e.Clock, c.BacklogSpread)
}

// stableAtLinks is stability.Round.StableAt.
func (c *Core) stableAtLinks() map[causal.MemberID]causal.Clock {
	stable := map[causal.MemberID]causal.Clock{}
	for _, l := range c.links {
		stable[l.peer] = l.watermark.Clone()
	}
	return stable
}

// forgetRetired drops what was awaited of retired origins. A state delta can bring one without its ever entering the clock.
func (c *Core) forgetRetired() {
	if c.Retired == nil {
		return
	}
	awaited := []causal.Clock{c.repair.overdue, c.round.installed, c.round.untaken}
	for _, l := range c.links {
		awaited = append(awaited, l.ahead, l.watermark, l.level, l.missed, l.lag.lastRound, l.lag.oldest, l.summaries.awaited.edits)
	}
	for _, d := range c.arrears.debts {
		awaited = append(awaited, d.edits)
	}
	for _, clock := range awaited {
		maps.DeleteFunc(clock, func(origin causal.Origin, counter uint64) bool { return counter <= c.Retired.Last(origin) })
	}
}

// Linger returns how long a busy link gathers edits. It trades latency for processor
// time: see journal/tuning-by-simulation.md.
func (c *Core) Linger() time.Duration { return max(c.round.linger, c.LingerMin) }

// lingerOf stretches the linger for a link with an overloaded end. That member relays nothing, so few others
// wait, and frames are the one cost that it can still be spared. A multiple keeps the links' lingers in step.
func (c *Core) lingerOf(l *link) time.Duration {
	linger := c.Linger()
	if max(c.status.Load, l.status.Load) < c.Overloaded {
		return linger
	}
	return linger * max(1, min(time.Duration(c.LingerStretch), c.longestLinger()/linger))
}

// lingerTo is lingerOf for what this member sends. A peer whose edits are queueing shows none the later for a long
// linger, and a few large frames cost it least. See journal/starved-members.md.
func (c *Core) lingerTo(l *link) time.Duration {
	if s := l.status; s.Load == Saturated && s.Phase == Live && !s.Thin {
		return max(c.lingerOf(l), c.LingerSaturated/c.Linger()*c.Linger())
	}
	return c.lingerOf(l)
}

func (c *Core) longestLinger() time.Duration {
	return min(c.LingerMax, c.LingerMin+c.LingerPerMember*time.Duration(c.members))
}

// owe adds some changes to the summary that a peer is owed.
func (c *Core) owe(l *link, clock, watermark []causal.Dot) {
	if s := l.owed.Message.Summary; s != nil {
		clock, watermark = joined(s.Clock, clock), joined(s.Watermark, watermark)
	}
	l.owed.Message.Summary = &Summary{clock, watermark, c.Tracker.Reported(l.peer)}
	l.reportsDue, l.woken = true, true
}

func joined(a, b []causal.Dot) []causal.Dot {
	c := causal.Clock{}
	for _, d := range slices.Concat(a, b) {
		c.Raise(d)
	}
	return c.Dots()
}

// hearWatermark notes what the last round's clock lacks of the peer's watermark, for the reports that the link brings (R16).
func (c *Core) hearWatermark(l *link, s *Summary) {
	if s == nil {
		return
	}
	has := causal.Cover{Clock: c.round.clock, Retired: c.Retired}
	leftOut := has.Lacking(l.reportsHeard.LeftOut)
	for _, d := range s.Watermark {
		if d.Counter > has.Last(d.Origin) {
			leftOut.Raise(d)
		}
	}
	l.reportsHeard.LeftOut = leftOut
}

// hearSummary compares the peer's clock and watermark with this member's clock. Entries for retired origins have been left out.
func (c *Core) hearSummary(l *link, s *Summary) {
	first, stable := l.ahead == nil, c.Replica.Watermark()
	if l.summaries.lastAt = c.now.Add(-l.delay.latest); first {
		l.ahead, l.watermark = causal.Clock{}, causal.Clock{}
	}
	for _, d := range s.Watermark {
		if !stable.Covers(d) {
			l.watermark.Raise(d)
		}
	}
	c.Replica.Inspect(func(clock causal.Clock) {
		l.ahead = l.ahead.Beyond(clock)
		for _, d := range s.Clock {
			if !clock.Covers(d) {
				l.ahead.Raise(d)
			}
		}
		c.checkWatermark(l, clock)
	})
	if first {
		c.repair.meet(l)
		c.repair.findBacklog(l)
	}
	if l.level == nil && !c.Phase().Paused() {
		l.level = l.ahead.Clone()
		c.judgeJoining()
	}
}

// checkWatermark refuses this member if it has been trimmed past (R11).
func (c *Core) checkWatermark(l *link, clock causal.Clock) {
	if !clock.CoversAll(l.watermark) {
		c.refuse(l.watermark) // all of it, since a member that is told of it may lack another part
	}
}

// lag follows how far a peer is ahead, round by round. Being behind is normal,
// since edits are always on their way. Staying behind is not.
type lag struct {
	lastRound causal.Clock
	oldest    causal.Clock
	rounds    int // for which oldest has not been covered
}

// judgeLag calls for a repair if the live lane is failing to bring what a peer has:
// some origin has stood still for a whole round, or all are too slow.
func (c *Core) judgeLag(l *link, clock causal.Clock) {
	if l.ahead == nil || c.spares(l) {
		l.lag = lag{}
		return
	}
	ahead, lag := l.ahead.Beyond(clock), &l.lag
	patient := c.load.patient() || l.status.Thin && l.flow.busy(c.now)
	if lag.rounds++; clock.CoversAll(lag.oldest) || patient && c.crawling { // a second copy would halve the speed of the first
		lag.oldest, lag.rounds = ahead, 0
	}
	failing := lag.rounds >= c.PatientRounds || lag.rounds >= c.LagRounds && !patient
	failing = failing || c.repair.overflows(l, clock.Lacks(lag.lastRound)) && !patient
	for origin, counter := range lag.lastRound {
		failing = failing || counter > clock[origin] && clock[origin] == c.round.clock[origin] && !patient && !c.crawling
	}
	if lag.lastRound = ahead; failing && l.backlog == nil {
		c.repair.overdue.Join(ahead)
	}
}
