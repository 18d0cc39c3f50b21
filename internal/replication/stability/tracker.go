package stability

import (
	"slices"
	"time"

	"depotledger.example/depot/internal/causal"
)

// reportsPerRound is how many reports a member takes in each round, whatever
// the size of the cluster: the interval between its own grows instead.
const reportsPerRound = 10

// Up to reviewedEachRound members, expiries and the watermark are worked out in every round.
const reviewedEachRound = 150

// A Tracker holds the latest report of every member. It is not safe for
// concurrent use.
type Tracker struct {
	self  causal.MemberID
	round time.Duration
	// retention is the one in force (expiry.go), and setting the one that this member was given.
	retention, setting time.Duration
	wary               time.Duration // as in Memory
	waiting            bool          // as in Round
	debut              bool          // as in Round
	canvassing         bool          // it has a poll open, whether or not it is waiting
	newNonce           func() uint64 // as in Round
	nonce              uint64        // of this member's poll, or zero (echo.go)

	members map[causal.MemberID]*member // all but self
	// strangers has the nonces of those that wait, and are not declared.
	strangers map[causal.MemberID]uint64
	origins   origins
	own       statement
	ownAt     time.Time // of the last report that was due
	urgent    bool      // the next report must not wait for the interval
	beats     beats
	// unused says that this disk had made no report before this start, and earlierDisk that a peer holds one all the same.
	unused, earlierDisk bool
	firstBeat           uint64
	// resynced is this member's claim; it is expired while declaredExpired is higher.
	resynced, declaredExpired uint64

	rememberedAt time.Time
	reviewedAt   time.Time
	retiredEdits uint64 // as of the last round
	sending      sending
	admissions   map[causal.MemberID]causal.Dot // of the members that the identity does not list
	arrivals     arrivals
	headway      headway

	// These are as in the last Round.
	untaken     causal.Clock
	undelivered Undelivered

	quorumAt    time.Time // when a majority was last known to be heard
	quorumSince time.Time // when it was first heard, after the last spell without one
	median      uint64    // edits that a majority has delivered
	totals      []uint64  // this member's own count in the last few rounds

	// These are only memory for each review to sort in.
	heard     []time.Time
	delivered []uint64
	settings  []time.Duration
}

// A statement is a report as it is kept.
type statement struct {
	stamp  Stamp
	claims summary
	clock  packed
	// leftOut is what this member lacked of the watermark of the link that brought the report, whose clock need not name that.
	leftOut causal.Clock
}

// A member is what a Tracker knows of another: its latest report, and what has been made of that.
type member struct {
	statement
	counted   packed     // the clock of the last report that could be counted
	uncounted bool       // the latest report is yet to be counted
	oldest    *statement // an earlier one that is yet to be counted, since under load the latest may never be
	countedAt time.Time  // when it last had none to be counted, or one was
	heardAt   time.Time
	// clearedAt is when Held was last forgiven.
	clearedAt time.Time
	behind    uint64
	ballot    ballot
	holds     holding
	newcomer  bool // newcomers.go
	inTouch   bool // it has reported since it was last out of reach
	MemberState
}

// NewTracker returns the tracker of member self.
func NewTracker(self causal.MemberID, round, retention time.Duration, memory Memory) *Tracker {
	t := &Tracker{self: self, round: round, retention: retention, setting: retention, members: map[causal.MemberID]*member{}}
	t.resynced, t.wary, t.unused = memory.Resynced, memory.Wary, memory.BeatLimit == 0
	t.origins.numbers, t.strangers = map[causal.Origin]int{}, map[causal.MemberID]uint64{}
	t.beats = beats{next: memory.BeatLimit, limit: memory.BeatLimit}
	for id, state := range memory.Members {
		t.members[id] = &member{MemberState: state}
	}
	if receipt := memory.Receipt; receipt.Member != 0 {
		t.sending.receipt = receipt
		t.members[receipt.Member] = &member{MemberState: memory.Members[receipt.Member], holds: holding{own: receipt.Holds}}
	}
	return t
}

// SetMembers declares who must be waited for.
func (t *Tracker) SetMembers(ids []causal.MemberID) {
	declared := make(map[causal.MemberID]*member, len(ids))
	for _, id := range ids {
		if declared[id] = t.members[id]; declared[id] == nil {
			declared[id] = &member{}
			delete(t.strangers, id)
		}
	}
	delete(declared, t.self)
	for id, m := range t.members {
		if declared[id] == nil {
			t.pollHeirs(m)
		}
	}
	t.members = declared
}

// interval is the time between two of this member's reports.
func (t *Tracker) interval() time.Duration {
	return max(t.round, min(t.round*time.Duration(len(t.members))/reportsPerRound, t.retention/10))
}

// reviewInterval grows as a review's cost does, which reads every member's entry in
// every member's report. Members take each other's watermarks meanwhile.
func (t *Tracker) reviewInterval() time.Duration {
	n := time.Duration(len(t.members))
	return min(t.round*n*n/(reviewedEachRound*reviewedEachRound), t.interval())
}

// spreadRounds is more than a report needs to cross the cluster.
const spreadRounds = 10

// patience is how long a healthy member can go unheard.
func (t *Tracker) patience() time.Duration { return 2*t.interval() + spreadRounds*t.round/2 }

// Stamp names the latest report of a member, this one included. It is zero if
// there has been none.
func (t *Tracker) Stamp(id causal.MemberID) Stamp { return t.latest(id).stamp }

func (t *Tracker) latest(id causal.MemberID) statement {
	if id == t.self {
		return t.own
	} else if m := t.members[id]; m != nil {
		return m.statement
	}
	return statement{}
}

// Report returns what is news of a member's latest report to a peer that has the
// one stamped has. If any is, it must be the next that is sent in the series.
// A report is not passed on until this member's watermark has what it leaves out, or the peer could not read it.
func (t *Tracker) Report(id causal.MemberID, has Stamp, sent *Series) (r Report, news bool) {
	s := t.latest(id)
	r = Report{Member: id, Stamp: s.stamp}
	news = r.Beat > has.Beat && r.Since > 0 && t.origins.stableOrIn(t.untaken, s.leftOut)
	if news && (r.Since != has.Since || s.claims.waiting) { // one that waits may be using the beats of a lost disk again
		r.Claims, sent.last = &Claims{summary: s.claims, Clock: t.origins.difference(sent.last, s.clock)}, s.clock
		r.Claims.echoes, sent.echoes = toggle(sent.echoes, s.claims.echoes), s.claims.echoes
		if r.Claims.whole = nil; len(sent.echoes) > 0 {
			r.Claims.Whole, sent.whole = differenceOf(sent.whole, s.claims.whole), s.claims.whole
		}
	}
	return r, news
}

// Hear takes in the next report of a series, or a stamp alone, and reports whether it was news.
func (t *Tracker) Hear(r Report, heard *Series, now time.Time) bool {
	if r.Claims != nil {
		heard.last = t.origins.apply(heard.last, r.Claims.Clock)
		heard.echoes = toggle(heard.echoes, r.Claims.echoes)
		heard.whole = r.Claims.Whole.applyTo(heard.whole)
	}
	m := t.members[r.Member]
	if m == nil && r.Claims != nil {
		t.hearStranger(r.Member, r.Claims.nonce)
		// An expired member is sent no edits, so the admission of its judge cannot come first.
		t.hearVerdicts(slices.DeleteFunc(slices.Clone(r.Claims.verdicts), func(v verdict) bool { return v.member != t.self }))
	}
	if m == nil || r.Beat <= m.stamp.Beat {
		return false
	}
	before := m.statement
	if r.Claims != nil {
		m.claims, m.clock, m.uncounted = r.Claims.summary, heard.last, true
		m.Release, m.Raised = m.claims.release, m.claims.raised
		if m.claims.echoes = heard.echoes; len(heard.echoes) > 0 {
			m.claims.whole = heard.whole
		}
	} else if r.Since != m.stamp.Since {
		return false
	}
	m.stamp, m.leftOut, m.heardAt, m.behind, m.inTouch = r.Stamp, heard.LeftOut, now, 0, true
	if t.origins.watermark != nil { // from the first round on, and of a stamp alone too, since the watermark may have risen
		m.holds = t.holdingOf(m.statement)
	}
	if t.waiting || t.canvassing {
		t.pollReport(m, before.claims)
	}
	if len(t.totals) > 0 {
		m.behind = t.totals[0] - min(t.totals[0], m.claims.delivered)
	}
	if t.hearResynced(m, m.claims.resynced, now); t.keepsUp(m, before, now) {
		m.Held, m.Sighted, m.clearedAt = 0, min(m.Sighted, m.stamp.Beat), now
	}
	t.hearVerdicts(m.claims.verdicts)
	return true
}

// hearResynced ends a member's expiry, if it has made a full resync since.
func (t *Tracker) hearResynced(m *member, resynced uint64, now time.Time) {
	if resynced > m.Resynced {
		t.urgent = t.urgent || m.Expired
		m.Held, m.Expired, m.Resynced, m.clearedAt = 0, false, resynced, now
	}
}

// hearVerdicts adopts other members' expiries. Their subjects will resync
// anyway, so there is nothing to gain by waiting for them.
func (t *Tracker) hearVerdicts(verdicts []verdict) {
	for _, v := range verdicts {
		if v.member == t.self {
			t.declaredExpired = max(t.declaredExpired, v.resynced+1)
		} else if m := t.members[v.member]; m != nil && m.Resynced <= v.resynced {
			m.Expired, m.Resynced = true, v.resynced
		}
	}
}

// HearOwn takes in the stamp that a peer holds for this member. After a lost
// disk it may be ahead, and must then be overtaken.
func (t *Tracker) HearOwn(s Stamp) {
	t.hearOwnBeat(s.Beat)
	if s.Beat >= t.own.stamp.Beat && s != t.own.stamp {
		t.own, t.urgent = statement{stamp: Stamp{Beat: s.Beat}}, true
	}
}

func (t *Tracker) hearOwnBeat(beat uint64) {
	if t.unused && beat > 0 && (beat < t.firstBeat || beat > t.own.stamp.Beat) {
		t.unused, t.earlierDisk = false, true
	}
}

// TakeEarlierDisk reports, once, that a peer has had a report of this member from before its disk was first used.
func (t *Tracker) TakeEarlierDisk() (heard bool) {
	heard, t.earlierDisk = t.earlierDisk, false
	return heard
}

// DeclaredExpired reports whether some member has expired this one.
func (t *Tracker) DeclaredExpired() bool { return t.declaredExpired > t.resynced }

// Resynced notes that this member has completed a full resync.
func (t *Tracker) Resynced(now time.Time) {
	t.resynced = max(t.resynced+1, t.declaredExpired, uint64(max(0, now.UnixMilli())))
	t.urgent = true
}

// Hurry makes the next round report, whatever the interval.
func (t *Tracker) Hurry() { t.urgent = true }

// A Round is this member's own state, once each gossip round.
type Round struct {
	// Now measures waits. Wall may jump, and only starts the beats off high.
	Now, Wall time.Time
	// Clock is durable. SetMembers has been told of every member that Rostered admits, which is all of Clock if it is nil.
	Clock     causal.Clock
	Rostered  causal.Clock
	Watermark causal.Clock
	// Untaken is stable too, though the replica has yet to take it into Watermark, as while it has a hole.
	Untaken causal.Clock
	// Retired, unless it is nil, has the origins that both may leave out, which made RetiredEdits (R17).
	Retired      causal.Retired
	RetiredEdits uint64
	// Claim is what this member may report: Clock, or less while it holds a
	// snapshot for a peer.
	Claim causal.Clock
	// Unproven says that some of that rest may not be on the disk after all.
	Unproven bool
	// Held, unless it is nil, is Clock with the edits that a read-only start holds back. They are reported as unproven.
	Held causal.Clock
	// Undelivered was read before Clock, so that no edit is in neither.
	Undelivered Undelivered
	// Transferred is the bytes that an incoming state delta has brought, or zero unless it is making progress.
	Transferred uint64
	// Waiting says that this member may be wrong, and does not answer clients (R16).
	// Stopped says that its disk takes no edits.
	Waiting, Stopped bool
	// Debut says that it has joined a running cluster, and that its disk is stale (debut.go).
	Debut bool
	// Founding says that it waits only because its folder is a fresh copy of the one that it was founded with.
	Founding bool
	// NewNonce returns a number that is not zero, and that no poll has had.
	NewNonce func() uint64
	// Echoes is what Tracker.Echoes returned before Clock was read.
	Echoes []Echo
	// Damaged says that it may have lost some of the edits in Clock (R14).
	Damaged bool
	// Departing says that it is leaving or removed. It is reported as Damaged is, since neither disk is to be counted on.
	Departing bool
	// Release names its program, and Raised says that its level is the highest which that knows.
	Release string
	Raised  bool
	// StableAt has the watermark of each neighbour, if this member cannot take that up until its disk is mended.
	StableAt map[causal.MemberID]causal.Clock
}

func (r Round) noCopy() bool { return r.Damaged || r.Departing }

// unstable returns what this member claims beyond the watermark.
func (o *origins) unstable(r Round) packed {
	return o.apply(nil, Difference{Changed: r.Claim.Beyond(r.Watermark).Dots()})
}

// Step ends a round. It returns the entries by which the watermark can rise,
// and whether this member has a new report.
func (t *Tracker) Step(r Round) (raised causal.Clock, reported bool) {
	t.origins.setWatermark(r.Watermark)
	t.origins.retired, t.retiredEdits = r.Retired, r.RetiredEdits
	t.untaken, t.undelivered = r.Untaken, r.Undelivered
	t.noteWaiting(r)
	t.urgent = t.urgent || r.noCopy() != t.own.claims.damaged
	t.Copies().reviewNewcomers()
	t.reviewUnsent(r)
	t.arrivals.note(r, strandedRounds*t.round)
	total := r.Clock.Total() + r.RetiredEdits
	t.totals = append(t.totals[max(0, len(t.totals)-spreadRounds+1):], total)
	if t.due(&t.rememberedAt, r.Now, rememberRounds*t.round) {
		t.RememberReports()
	}
	review := t.due(&t.reviewedAt, r.Now, t.reviewInterval())
	if review {
		t.expire(r, total)
	}
	if reported = t.due(&t.ownAt, r.Now, t.interval()) || t.urgent; reported {
		t.report(r)
	}
	if mayRaise := t.knowsTheMembers(r); !review || !mayRaise {
		return causal.Clock{}, reported
	}
	if r.Rostered != nil { // or a report would be counted before whom its author has admitted
		r.Clock = r.Rostered
	}
	raised = t.minimum(r)
	return raised, reported
}

// due reports whether an interval has ended since last, and if so begins the next. Each member's
// first is cut short by a different amount, or members that started together would act in bursts.
func (t *Tracker) due(last *time.Time, now time.Time, interval time.Duration) bool {
	switch {
	case last.IsZero():
		*last = now.Add(-time.Duration(t.self.Phase() * float64(interval)))
	case now.Sub(*last) >= interval-t.round/2:
		*last = now
	default:
		return false
	}
	return true
}

func (t *Tracker) report(r Round) {
	if r.Held != nil { // a member that polls may once have had them
		r.Clock, r.Unproven = r.Held, true
	}
	clock, c := t.origins.unstable(r), summary{
		delivered: r.Clock.Total() + r.RetiredEdits,
		foreign:   t.headway.count(r.Clock.Of(func(m causal.MemberID) bool { return m != t.self }).Total(), r.Transferred),
		resynced:  t.resynced,
		waiting:   t.waiting,
		nonce:     t.nonce,
		echoes:    r.Echoes,
		stranded:  t.sending.stranded,
		damaged:   r.noCopy(),
		retention: t.setting,
		release:   r.Release,
		raised:    r.Raised,
	}
	if len(r.Echoes) > 0 {
		c.whole = r.Clock.Dots()
	}
	if withheld := r.Clock.Beyond(r.Claim); len(withheld) > 0 {
		c.withheld, c.unproven = withheld, r.Unproven
	}
	if edits := (causal.Cover{Clock: r.Clock, Retired: r.Retired}).Lacking(r.Undelivered.Edits); len(edits) > 0 {
		c.undelivered = Undelivered{edits, r.Undelivered.Awaits}
	}
	for _, id := range t.Expired() {
		c.verdicts = append(c.verdicts, verdict{id, t.members[id].Resynced})
	}
	own := &t.own
	if own.stamp.Beat = t.beats.after(own.stamp.Beat, r.Wall); t.firstBeat == 0 {
		t.firstBeat = own.stamp.Beat
	}
	if own.stamp.Since == 0 || !c.equal(own.claims) || t.origins.difference(own.clock, clock).entries() > 0 {
		own.claims, own.clock, own.stamp.Since = c, clock, own.stamp.Beat
	}
	t.urgent = false
}
