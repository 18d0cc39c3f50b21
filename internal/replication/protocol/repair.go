package protocol

import (
	"slices"
	"time"

	"depotledger.example/depot/internal/causal"
)

// repair closes the gaps that the live lane has left, one at a time: by a replay from
// neighbours' logs, or by a state delta if the logs lack the gap, or it is too long for the store or this member's log.
type repair struct {
	c *Core
	// overdue is what neighbours have, and the live lane is not bringing.
	overdue causal.Clock
	wide    bool // the gap that is being closed is an outage's
	replay  *replay
	// interrupted says that the last replay was ended early.
	interrupted bool
	delta       delta
	lastID      uint64
	planAt      time.Time // after a failure

	// These last until nothing is overdue.
	records   map[causal.MemberID]*record
	shortLogs int
	undivided bool // a replay from several sources has fallen short
	// leftSlowFrame is done only once, since the frame still comes, and it may be this member's line that is slow.
	leftSlowFrame bool
}

// A replay is the catch-up subscriptions that close one gap together.
type replay struct {
	gap      causal.Clock
	edits    uint64 // that it lacked at the start
	shares   []share
	reviewAt time.Time
}

// A delta is the state of a state delta on its way here.
type delta struct {
	running bool // between StartDelta and DeltaEnded
	staged  bool
	sender  causal.MemberID
	spooled func() causal.Clock
}

func (r *repair) running() bool { return r.replay != nil || r.delta.running }

// isWide reports whether a gap is an outage's: many edits, of most members unless
// this one is returning itself.
func (r *repair) isWide(clock, gap causal.Clock) bool {
	members := map[causal.MemberID]bool{}
	for origin := range gap.Beyond(clock) {
		members[origin.Member()] = true
	}
	return clock.Lacks(gap) > r.c.WideEdits && (r.c.joining || len(members) > max(1, r.c.members/2))
}

// overflows reports whether a peer has too many edits for this member to take through its own log. If
// that peer's state deltas keep failing, as they do when this disk has no room for one, a slow replay is better than none.
func (r *repair) overflows(l *link, edits uint64) bool {
	const triesMax = 2
	return edits > r.c.ReplayEditsMax && l.record.deltasFailed < triesMax && l.offersWholeDelta()
}

// offersWholeDelta reports whether a peer's state delta should have all of its edits.
// A halted peer's ends at its last flush, and only its log has the rest.
func (l *link) offersWholeDelta() bool { return l.record.withheld == 0 && l.status.Phase != Halted }

func (r *repair) clock() (clock causal.Clock) {
	r.c.Replica.Inspect(func(current causal.Clock) { clock = current.Clone() })
	return clock
}

// meet looks at a link's first summary, so that a catch-up starts as soon as a link is back.
// The live lane could bring the edits, but each change of route would send them all again.
func (r *repair) meet(l *link) {
	c, clock := r.c, r.clock()
	if r.replay != nil {
		r.replay.reviewAt = c.now
	}
	// One that was cut off together with others is not joining. But a live one may only be a moment late.
	if edits := clock.Lacks(l.ahead); r.isWide(clock, l.ahead) && (c.joining || edits > uint64(c.LagRounds)*c.WideEdits) || r.overflows(l, edits) {
		r.overdue.Join(l.ahead)
	}
}

// plan starts whatever repair is due. It follows every event.
func (r *repair) plan() {
	c := r.c
	if c.Phase() > CatchingUp { // nothing can be delivered
		r.cancel(func(in *intake) bool { return !in.Endless() || c.halted })
	}
	if c.now.Before(r.planAt) {
		return
	}
	switch {
	case r.running():
		r.feedSpool()
	case r.delta.staged:
		r.startDelta(0, false)
	case c.halted:
		r.wide = false
	case c.nodeState.Refused || r.wide || len(r.overdue) > 0:
		r.start(r.clock())
	}
}

func (r *repair) start(clock causal.Clock) {
	c := r.c
	for _, l := range c.links {
		if r.wide && r.isWide(clock, l.ahead) { // so much has happened meanwhile
			r.overdue.Join(l.ahead)
		}
	}
	wide := r.wide && r.interrupted // and so still the same gap
	r.overdue, r.wide, r.interrupted = r.overdue.Beyond(clock), false, false
	all := r.sources(clock, func(l *link) bool { return c.nodeState.Refused || r.helps(l, clock) })
	if len(all) == 0 && !c.nodeState.Refused {
		r.forget()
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
	best, logs := sources[0], slices.DeleteFunc(slices.Clone(sources), func(s source) bool { return s.record.short })
	r.wide = wide || r.isWide(clock, best.ahead)
	long := best.edits > max(c.Replica.Records(), c.DeltaEdits) && best.offersWholeDelta()
	if i := slices.IndexFunc(sources, func(s source) bool { return r.overflows(s.link, s.edits) }); i >= 0 && !c.nodeState.Refused {
		best, long = sources[i], true
	}
	if c.nodeState.Refused || len(logs) == 0 || r.shortLogs >= c.ShortLogs || long {
		best = r.fullest(best, sources)
		r.startDelta(best.peer, r.mustTakeHoles(clock, best, all))
		return
	}
	gap, shares := r.deal(clock, logs, r.mostSources(logs[0]))
	r.replay = &replay{gap: gap, edits: clock.Lacks(gap), shares: shares, reviewAt: c.now.Add(c.jitter(c.Review))}
	for _, s := range shares {
		from := clock.Clone()
		from.Join(gap.Beyond(s.until)) // the sender takes it that the other shares arrive
		r.subscribe(s.link, Subscription{From: from, Until: s.until, Whole: len(shares) > 1})
	}
	r.grant()
}

// helps reports whether a peer has some of what is overdue.
func (r *repair) helps(l *link, clock causal.Clock) bool {
	for origin, counter := range r.overdue {
		if min(counter, l.ahead[origin]) > clock[origin] {
			return true
		}
	}
	return false
}

func (r *repair) mostSources(best source) int {
	if r.undivided || r.c.outlet.thin() || best.edits <= r.c.WideEdits {
		return 1
	}
	return r.c.Sources
}

// forget ends a run of repairs. If more is overdue, the next round says so again.
func (r *repair) forget() {
	r.overdue, r.shortLogs, r.undivided, r.leftSlowFrame = causal.Clock{}, 0, false, false
	clear(r.records)
	for _, l := range r.c.links {
		l.record = r.recordOf(l.peer)
	}
}

// watch gives up subscriptions that have stalled, and a replay that other sources would finish much sooner.
func (r *repair) watch() {
	c := r.c
	for _, l := range c.links {
		// A sender with nothing ready sends empty frames. But on a slow link one frame can take any time.
		if in := l.intake; in != nil && c.now.Sub(in.heardAt) > c.Stall && (l.quiet || l.heardAt.Sub(in.heardAt) > c.Stall) {
			l.cancel()
			r.ended(l, true)
		} else if in.isReplay() && c.now.Sub(in.heardAt) > c.Calm && !r.leftSlowFrame && r.hasPromptRival(l) {
			r.leftSlowFrame = true
			l.cancel()
			r.ended(l, true)
		}
	}
	if p := r.replay; p != nil && !r.interrupted && !c.now.Before(p.reviewAt) {
		p.reviewAt = c.now.Add(c.jitter(c.Review))
		clock := r.clock()
		sources := rested(r.sources(clock, func(l *link) bool { return r.helps(l, clock) && !l.record.short }), c.now)
		if len(sources) > 0 && clock.Lacks(p.gap) > c.BacklogEdits {
			if _, shares := r.deal(clock, sources, r.mostSources(sources[0])); r.costOf(shares) < r.costOf(p.shares)*3/4 {
				r.interrupt()
			}
		}
	}
}

// hasPromptRival reports whether another peer has all that a link's replay is to bring, and its messages show no queue on this member's line.
func (r *repair) hasPromptRival(slow *link) bool {
	clock := r.clock()
	return len(r.sources(clock, func(l *link) bool {
		return l.intake == nil && !l.record.short && r.c.now.After(l.lateUntil) && l.ahead.CoversAll(slow.intake.Until.Beyond(clock))
	})) > 0
}

// interrupt ends a replay. The next begins only when this one's last frames are in, or they would come twice.
func (r *repair) interrupt() { r.cancel((*intake).isReplay) }

// ended takes in the end of a link's subscription.
func (r *repair) ended(l *link, failed bool) {
	in := l.intake
	if l.intake = nil; failed {
		r.fail(l.peer, false)
	}
	switch {
	case in.isBacklog():
		r.backlogEnded(l, in, failed)
	case in.Endless():
		l.record.short = !failed && !in.cancelled
	default:
		r.shareEnded(l, in, failed)
	}
}

func (r *repair) shareEnded(l *link, in *intake, failed bool) {
	c, p, clock := r.c, r.replay, r.clock()
	short := in.received < in.edits && !in.cancelled && !failed
	r.undivided = r.undivided || short && in.Whole
	if failed || short && in.Whole {
		r.interrupted = true
		r.interrupt() // the other shares would wait for this one
	}
	if slices.ContainsFunc(c.links, func(l *link) bool { return l.intake.isReplay() }) {
		r.grant()
		return
	}
	switch left := clock.Lacks(p.gap); {
	case left == 0 || r.interrupted:
	case in.Whole:
		r.undivided = true // they did not fit in the parking
	default:
		if l.record.short = true; p.edits-left < max(1, p.edits/c.ShortShare) {
			r.shortLogs++
		}
	}
	r.replay = nil
	for origin := range p.gap {
		c.resubscribe(origin.Member()) // the live lane has been skipping it
	}
	for _, l := range c.links {
		l.lag.rounds = 0
	}
}

func (r *repair) startDelta(sender causal.MemberID, takeHoles bool) {
	r.delta.running = true
	r.c.ready.StartDelta = &StartDelta{Peer: sender, Full: r.c.nodeState.Refused, TakeHoles: takeHoles}
}

func (r *repair) stepDelta(event Event) {
	c := r.c
	switch e := event.(type) {
	case DeltaBegan:
		r.delta.staged = true
	case Spooling:
		r.cancel((*intake).isSpool)
		r.delta.spooled, r.delta.sender = e.Clock, e.Sender
		for _, l := range c.links {
			l.record.short = false // that was about an older clock
		}
	case DeltaInstalled:
		if c.Tracker.Hurry(); e.Full {
			c.Tracker.Resynced(e.Wall)
			c.nodeState.Refused = false
		}
		c.forgetRetired()
		c.round.installed = r.clock()
		for _, l := range c.links {
			c.checkWatermark(l, c.round.installed)
		}
		overdue := r.overdue
		r.forget()
		r.overdue = overdue
	case DeltaEnded:
		if e.Failed {
			r.recordOf(e.Sender).slowness = 1 / e.Speed
			if r.fail(e.Sender, e.Busy); !e.Busy {
				r.recordOf(e.Sender).deltasFailed++
			}
		}
		if e.Withheld || e.NoGoodCopy {
			r.doWithout(e.Sender)
		}
		for _, l := range c.links {
			if l.peer == e.Sender && e.NoGoodCopy && l.noGoodCopyAt.IsZero() {
				l.noGoodCopyAt = c.now
			}
		}
		if r.delta = (delta{staged: e.HasIncoming}); e.HasIncoming {
			r.planAt = c.now.Add(c.jitter(c.Round / 2))
		}
	}
}

// feedSpool keeps a subscription open for the spool, if it can at another peer than the
// one whose link is full of the state delta.
func (r *repair) feedSpool() {
	c := r.c
	if r.delta.spooled == nil || c.halted || slices.ContainsFunc(c.links, func(l *link) bool { return l.intake != nil }) {
		return
	}
	from := r.delta.spooled()
	sources := rested(r.sources(from, func(l *link) bool {
		return !l.record.short && (l.peer == r.delta.sender || l.status.Phase == Live)
	}), c.now)
	if len(sources) == 0 {
		r.planAt = c.now.Add(c.Round / looksPerRound / 2)
		return
	}
	other := slices.IndexFunc(sources, func(s source) bool { return s.peer != r.delta.sender })
	r.subscribe(sources[max(other, 0)].link, Subscription{From: from, Whole: true})
	r.grant()
}
