package protocol

import (
	"slices"
	"time"

	"depotledger.example/depot/internal/causal"
)

// repair asks for a state delta, one at a time: if no neighbour's log holds a gap, or the gap is too long for the store
// or for this member's log. Every other gap closes as its origins' cursors move on (moves.go).
type repair struct {
	c *Core
	// stranded has the next edit of each origin for which every log that is ahead has fallen short.
	stranded causal.Clock
	// long is a gap that logs may hold, and that would come sooner as a state delta.
	long   causal.Clock
	delta  delta
	planAt time.Time // after a failure
	// The last state delta was installed at installedAt, lastTook after it was asked for.
	installedAt time.Time
	lastTook    time.Duration
	// records last until no state delta is wanted.
	records map[causal.MemberID]*record
}

// A delta is the state of a state delta on its way here.
type delta struct {
	running bool // between StartDelta and DeltaEnded
	staged  bool
	beganAt time.Time
	sender  causal.MemberID
	// anotherFollows says that the peers had too much for the log beyond this one, when it began.
	anotherFollows bool
}

// overflows reports whether a peer has too many edits for this member to take through its own log.
func (r *repair) overflows(l *link, edits uint64) bool {
	return edits > r.c.ReplayEditsMax && l.offersShortcut()
}

// outnumbersRecords reports whether a peer has more edits for this member than a state delta would have records.
func (r *repair) outnumbersRecords(l *link, edits uint64) bool {
	return edits > max(r.c.Replica.Records(), r.c.DeltaEdits) && l.offersShortcut()
}

// offersShortcut reports whether a state delta is worth asking for, where a log would do. If that peer's keep
// failing, as they do when this disk has no room for one, a slow replay is better than none.
func (l *link) offersShortcut() bool {
	const triesMax = 2
	return l.record.deltasFailed < triesMax && l.offersWholeDelta()
}

// offersWholeDelta reports whether a peer's state delta should have all of its edits.
// A halted peer's ends at its last flush, and only its log has the rest.
func (l *link) offersWholeDelta() bool { return l.record.withheld == 0 && l.status.Phase != Halted }

func (r *repair) clock() (clock causal.Clock) {
	r.c.Replica.Inspect(func(current causal.Clock) { clock = current.Clone() })
	return clock
}

// has returns the clock, with what the incoming delta and the spool are to bring.
func (r *repair) has(clock causal.Clock) causal.Clock {
	if spooled := r.c.spool.has(); len(spooled) > 0 {
		spooled.Join(clock)
		return spooled
	}
	return clock
}

// meet looks at a link's first summary, so that a catch-up starts as soon as a link is back.
func (r *repair) meet(l *link) {
	c, clock := r.c, r.has(r.clock())
	outage, edits := c.meetOutage(l, clock), clock.Lacks(l.ahead)
	if r.overflows(l, edits) || outage && r.outnumbersRecords(l, edits) {
		r.long.Join(l.ahead)
	} else {
		c.findBacklog(l, clock)
	}
	c.moves.meet(l)
}

// judgeLength looks for a gap that has grown too long, and has been so for a round. While edits queue all around,
// state deltas would only add to the load, and leave holes in the logs that others depend on.
func (r *repair) judgeLength(l *link, clock causal.Clock) {
	c, clock := r.c, r.has(clock)
	if r.overflows(l, clock.Lacks(l.aheadBefore)) && !c.load.patient() && !c.spares(l) && l.backlog == nil {
		r.long.Join(l.ahead)
	}
	if l.aheadBefore = nil; clock.Lacks(l.ahead) > c.ReplayEditsMax {
		l.aheadBefore = l.ahead.Clone()
	}
}

// plan starts whatever state delta is due. It follows every event.
func (r *repair) plan() {
	c := r.c
	switch {
	case c.now.Before(r.planAt) || r.delta.running:
	case r.delta.staged:
		r.startDelta(0, false)
	case c.halted:
	case c.nodeState.Refused || len(r.stranded)+len(r.long) > 0:
		r.start(r.has(r.clock()))
	}
}

func (r *repair) start(clock causal.Clock) {
	c := r.c
	r.stranded, r.long = r.stranded.Beyond(c.received()), r.long.Beyond(clock)
	isLong := func(l *link) bool {
		edits := clock.Lacks(l.ahead)
		return helps(l, r.long, clock) && (r.overflows(l, edits) || r.outnumbersRecords(l, edits))
	}
	if !slices.ContainsFunc(c.links, func(l *link) bool { return c.serves(l) && isLong(l) }) {
		r.long = causal.Clock{}
	}
	all := r.sources(clock, func(l *link) bool {
		return c.nodeState.Refused || helps(l, r.stranded, clock) || isLong(l)
	})
	if len(all) == 0 && !c.nodeState.Refused {
		r.stranded = causal.Clock{} // if more is needed, the next round says so again
		for _, l := range c.links {
			l.noGoodCopyAt = time.Time{}
		}
		return
	}
	sources := rested(all, c.now)
	if len(sources) == 0 {
		r.planAt = c.now.Add(c.Round / looksPerRound / 2)
		return
	}
	best := r.fullest(sources[0], sources)
	r.startDelta(best.peer, r.mustTakeHoles(clock, best, all))
	if start := c.ready.StartDelta; !start.Full && !start.TakeHoles {
		start.Side, start.Edits, start.Thin = c.sideAgainst(best.link), best.edits, c.outlet.thin()
	}
}

// helps reports whether a peer has some of the wanted edits that a clock lacks.
func helps(l *link, wanted, clock causal.Clock) bool {
	for origin, counter := range wanted {
		if min(counter, l.ahead[origin]) > clock[origin] {
			return true
		}
	}
	return false
}

// endRound forgets how the senders have fared, once no gap is left that might need one.
func (r *repair) endRound() {
	c := r.c
	if len(r.records) > 0 && c.Delivers() && !r.delta.running && !c.CatchingUp() && len(r.stranded)+len(r.long) == 0 &&
		!slices.ContainsFunc(c.links, func(l *link) bool { return len(l.short)+len(l.aheadBefore) > 0 }) {
		r.forgetRecords()
	}
}

// forgetRecords gives every peer a fresh start as a sender.
func (r *repair) forgetRecords() {
	clear(r.records)
	for _, l := range r.c.links {
		l.record = r.recordOf(l.peer)
	}
}

func (r *repair) startDelta(sender causal.MemberID, takeHoles bool) {
	r.delta.running, r.delta.beganAt = true, r.c.now
	r.c.ready.StartDelta = &StartDelta{Peer: sender, Full: r.c.nodeState.Refused, TakeHoles: takeHoles}
}

func (r *repair) stepDelta(event Event) {
	c := r.c
	switch e := event.(type) {
	case DeltaAsked:
		r.delta.sender = e.Sender
	case DeltaBegan:
		r.delta.staged, r.delta.sender = true, e.Sender
		if l := c.link(e.Sender); l != nil {
			c.priceLink(l)
		}
		has := c.received()
		r.delta.anotherFollows = slices.ContainsFunc(c.links, func(l *link) bool {
			return r.overflows(l, has.Lacks(l.ahead))
		})
	case DeltaInstalled:
		if c.Tracker.Hurry(); e.Full {
			c.Tracker.Resynced(e.Wall)
			c.nodeState.Refused = false
		}
		c.forgetRetired()
		clock := r.clock()
		for _, l := range c.links {
			c.checkWatermark(l, clock)
		}
		r.forgetRecords()
		r.installedAt, r.lastTook, r.stranded = c.now, c.now.Sub(r.delta.beganAt), causal.Clock{}
	case DeltaEnded:
		r.deltaEnded(e)
	}
}

func (r *repair) deltaEnded(e DeltaEnded) {
	c := r.c
	if e.Failed {
		r.recordOf(e.Sender).slowness = 1 / e.Speed
		if r.fail(e.Sender, e.Busy); !e.Busy {
			r.recordOf(e.Sender).deltasFailed++
			c.moves.retryLogs()
		}
	}
	if e.Withheld || e.NoGoodCopy {
		r.doWithout(e.Sender)
	}
	if l := c.link(e.Sender); l != nil && e.NoGoodCopy && l.noGoodCopyAt.IsZero() {
		l.noGoodCopyAt = c.now
	}
	if r.delta = (delta{staged: e.HasIncoming}); e.HasIncoming {
		r.planAt = c.now.Add(c.jitter(c.Round / 2))
	}
}
