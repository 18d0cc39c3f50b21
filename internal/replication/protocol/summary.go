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
	count            uint64               // of the rounds so far
	most             causal.Table[uint64] // only memory for Core.offered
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
	for _, l := range c.links {
		c.owe(l, clockChanges, watermarkChanges)
		c.repair.judgeLength(l, e.Clock)
		if l.wasOwed = l.isOwed; l.wasOwed {
			e.Sending++
		}
	}
	r.count++
	c.judgeLagging(e.Clock, newEdits)
	c.moves.endRound()
	c.repair.endRound()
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

// offered returns what the peers of the chosen links have beyond a clock.
func (c *Core) offered(chosen func(*link) bool, beyond causal.Clock) causal.Clock {
	most := &c.round.most
	most.Clear()
	for _, l := range c.links {
		if len(l.ahead) > 0 && chosen(l) {
			for origin, counter := range l.ahead {
				at := most.At(origin)
				*at = max(*at, counter)
			}
		}
	}
	offered := causal.Clock{}
	for origin, counter := range most.All {
		if counter > beyond[origin] {
			offered[origin] = counter
		}
	}
	return offered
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
	awaited := []causal.Clock{c.repair.stranded, c.repair.long, c.round.untaken, c.standing.owed[0], c.standing.owed[1]}
	for _, m := range c.moves.active {
		awaited = append(awaited, m.until)
	}
	for _, l := range c.links {
		awaited = append(awaited, l.ahead, l.watermark, l.level, l.missed, l.aheadBefore, l.summaries.awaited.edits)
		if l.backlog != nil {
			awaited = append(awaited, l.backlog.until)
		}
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

// lingerOf returns a link's linger, with what either end asks for (intake.go).
func (c *Core) lingerOf(l *link) time.Duration {
	return c.stretch(l, max(c.status.Linger, l.status.Linger))
}

// lingerTo is lingerOf for what this member sends. Credit, and the edits that wait for it, must be prompt.
func (c *Core) lingerTo(l *link) time.Duration {
	switch {
	case l.isOwed:
		return c.stretch(l, 0)
	case l.owes:
		return c.stretch(l, l.status.Linger)
	}
	return c.lingerOf(l)
}

// stretch returns a multiple of the linger, which keeps the links' lingers in step. An overloaded end relays little,
// so few others wait for it, and it is spared some frames even if it has not asked.
func (c *Core) stretch(l *link, asked time.Duration) time.Duration {
	linger := c.Linger()
	if max(c.status.Load, l.status.Load) >= c.Overloaded {
		asked = max(asked, min(time.Duration(c.LingerStretch)*linger, c.longestLinger().Truncate(linger)))
	}
	return max(linger, min(asked.Round(linger), max(c.LingerSaturated, c.LingerMax).Truncate(linger)))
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
	l.reportsDue, l.acks.due, l.woken = true, true, true
}

func joined(a, b []causal.Dot) []causal.Dot { return causal.ClockOf(slices.Concat(a, b)).Dots() }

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
		maps.DeleteFunc(l.ahead, func(origin causal.Origin, counter uint64) bool { return counter <= clock[origin] })
		for _, d := range s.Clock {
			if !clock.Covers(d) {
				l.ahead.Raise(d)
			}
		}
		c.checkWatermark(l, clock)
	})
	if first {
		l.owed.Survey, l.woken = causal.ClockOf(s.Clock), true
		c.repair.meet(l)
	}
	if l.level == nil && c.Phase() == Live {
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
