package protocol

import (
	"maps"
	"slices"
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/replication/stability"
)

// A link is what the Core knows of a lasting connection to a peer.
type link struct {
	peer   causal.MemberID
	dialed bool // by this member
	opened time.Time

	// What the peer has said. Its clock and watermark are kept only where they were
	// beyond this member's, and are nil until its first summary.
	status           Status
	ahead, watermark causal.Clock
	level            causal.Clock // what a joining member must hold to be level with it
	missed           causal.Clock // and what a returning one must, which may never have lost every link
	aheadBefore      causal.Clock // ahead at the last round, if that was too much for this member's log
	lateness         Lateness
	heardAt          time.Time // its last message
	summaries        summaries
	sparedAt         time.Time // when it asked that its line be spared

	// How the link is doing.
	silence   time.Duration
	quiet     bool      // it has missed its heartbeats
	failedAt  time.Time // when it was last quiet
	delay     queueDelay
	unreadFor time.Duration // as in Tick.Unread
	flow      flow
	slowUntil time.Time
	lateUntil time.Time
	// heldUpUntil is lateUntil, for a delay that was this link's alone.
	heldUpUntil time.Time
	trails      bool // its peer is priced as one that is behind
	overloaded  bool // and as one that is overloaded
	heldUp      bool // it is priced as a link whose messages are held up
	batches     int  // that it has brought, this second
	steady      bool // it had so many in the last that it is never silent by chance
	overtaken   bool // a member that it carries is being taken from another too, since it held others up
	hedged      bool // what it carries is being taken from others, until its silence ends

	// How it is doing as a source.
	owes       bool         // the peer has edits that wait for credit, or for their turn
	dropped    bool         // some that it brought in this round had no place
	placedAt   time.Time    // the last time that it was given a cursor
	appliedAt  time.Time    // its last frame of edits
	short      causal.Clock // the edits that this member needs next, and the peer's log lacks
	shortEdits uint64
	acks       acks
	record     *record
	// noGoodCopyAt is when the peer first refused a state delta for holes that it cannot repair, or zero.
	noGoodCopyAt time.Time
	// backlog is what the peer came back with, until this member has that.
	backlog *backlog

	// What the peer wants: each member whose reports it subscribes to, with the one it has.
	subscribers map[causal.MemberID]stability.Stamp

	// What the peer has been told, and what it is owed.
	statusTold Status
	// isOwed says that edits are waiting for it, and wasOwed that they were at the last round.
	isOwed, wasOwed bool
	told            map[causal.MemberID]int // distances
	subscribed      map[causal.MemberID]subscription
	leaving         map[causal.MemberID]bool // those whose edits are no longer wanted, and may still be on their way
	// unsettled are members whose distance or source may have changed.
	unsettled  map[causal.MemberID]revision
	reports    []causal.MemberID // oldest first
	reportsDue bool
	timeDue    bool // a message, even if it has only SentAt
	owed       Outbound
	woken      bool

	reportsSent, reportsHeard stability.Series
}

// Admits reports whether a new connection to a peer, which began at some time, may become the link to it.
func (c *Core) Admits(began time.Time, peer causal.MemberID, dialed bool) bool {
	if old := c.link(peer); old != nil {
		// When both ends dial at once, both keep the lower member's call.
		// Otherwise a second call means that the first is dead.
		crossed := old.dialed != dialed && old.dialed == (c.Self < peer)
		return !crossed || old.quiet && began.After(old.opened) || began.Sub(old.opened) >= c.Timeout
	}
	// No limit may shut out a member that there is no other way to. The roster bounds those.
	route, reachable := c.routes.To(peer)
	if via := c.link(route.Via); via != nil && len(via.short.OfMember(peer)) > 0 {
		reachable = false // its edits, at least, are not
	}
	extra := len(c.links) - len(c.dialer.neighbours)
	return !c.dialer.stranger(peer) || !reachable || extra < c.StrangersMax && (!dialed || extra < c.BridgesMax)
}

// linkUp owes a new link everything.
func (c *Core) linkUp(e LinkUp) {
	c.linkDown(e.Peer)
	l := &link{
		peer: e.Peer, dialed: e.Dialed, opened: c.now, status: Status{Behind: true}, record: c.repair.recordOf(e.Peer),
		subscribers: map[causal.MemberID]stability.Stamp{}, told: map[causal.MemberID]int{},
		subscribed: map[causal.MemberID]subscription{}, unsettled: map[causal.MemberID]revision{},
		leaving: map[causal.MemberID]bool{}, short: causal.Clock{},
	}
	i, _ := c.find(e.Peer)
	c.links, c.peers = slices.Insert(c.links, i, l), slices.Insert(c.peers, i, e.Peer)
	c.priceLink(l)
	c.owe(l, joined(c.round.clock.Dots(), e.Clock.Dots()), joined(c.round.watermark.Dots(), c.Replica.Watermark().Dots()))
	for member := range c.routes.Reachable {
		l.reconsider(member, check)
	}
}

func (c *Core) linkDown(peer causal.MemberID) {
	if i, found := c.find(peer); found {
		l := c.links[i]
		c.links, c.peers = slices.Delete(c.links, i, i+1), slices.Delete(c.peers, i, i+1)
		for member := range l.subscribed { // some may have been about to leave
			c.routeChanged(member)
		}
		c.release(l, slices.Collect(maps.Keys(l.leaving)))
		c.moves.drop(peer)
		c.routes.Drop(peer)
	}
}

func (c *Core) receive(l *link, m *Message) {
	l.heardAt = c.now
	if l.delay.note(c.now.Sub(l.opened), m.SentAt); l.delay.latest > c.LateAfter {
		l.lateUntil = c.now.Add(c.Calm)
	}
	l.woken = l.woken || l.status.Linger != m.Linger
	l.woken = l.woken || l.status.Phase != m.Phase || l.status.Spooling != m.Spooling || l.status.Limits != m.Limits
	if m.Owes && !l.owes {
		l.oweAcks()
	}
	l.owes = m.Owes
	if m.Spare && !l.status.Spare {
		l.sparedAt = c.now
	}
	l.status = m.Status
	l.flow.acked, l.flow.peerStarved = l.flow.acked+m.Received, m.Starved
	c.priceLink(l)
	c.hearWatermark(l, m.Summary) // first, since the reports leave it out
	c.hearReports(l, m.Reports)
	if !c.hearRoutes(l, m) || !l.hearAcks(m.Delivered) {
		c.ready.Close = append(c.ready.Close, l.peer)
		return
	}
	if m.Summary != nil {
		c.hearSummary(l, m.Summary)
	}
	if c.Tracker.DeclaredExpired() {
		c.refuse(l.watermark)
	}
	if s := c.standing; l.owes && s.joining && !s.lagging && c.Delivers() { // what it missed is more than comes at once
		c.lagBehind(l)
	}
	if m.Receipt != nil {
		l.owed.Receipt, l.woken = m.Receipt, true
	}
	c.release(l, m.Ended)
	c.moves.hearShort(l, m.Short)
}

func (c *Core) applied(l *link, e Applied) {
	c.arrears.edits, c.arrears.editBytes = c.arrears.edits+e.Edits, c.arrears.editBytes+e.Bytes
	l.batches, l.appliedAt, l.dropped = l.batches+e.Batches, c.now, l.dropped || e.Dropped
	c.moves.edits += uint64(e.Edits - e.Duplicates)
	c.hedges.count(e)
	c.noteApplied(l, e)
}

// judgeLink finds out whether a link is dead or slow. If edits are queueing here or all around,
// one link's delay or short silence says nothing about it, so the last judgement stands. Each
// change of route would have a neighbour read its log again, and send what is already on its way.
func (c *Core) judgeLink(l *link) {
	tolerated, slow := max(5*c.heartbeat(l.status)/2, c.QuietAfter), l.delay.latest > c.SlowAfter
	if c.load.patient() {
		if slow = l.slow(c.now); !l.quiet {
			tolerated = max(tolerated, c.Stall)
		}
	} else if l.delay.latest > c.LateAfter && l.backlog == nil {
		l.heldUpUntil = c.now.Add(c.Calm)
	}
	// The links of a member that is behind queue in no set order. If it shunned those that were first, the rest would
	// have to bring everything.
	if c.behind() {
		l.heldUpUntil, l.heldUp = time.Time{}, false
	}
	if l.quiet = l.silence > tolerated; l.quiet {
		c.flaps.failed(l)
	}
	if slow {
		l.slowUntil = c.now.Add(c.Calm)
	}
	c.priceLink(l)
}

// avoided reports whether the link is a poor relay, though its peer is not behind.
func (l *link) avoided() bool { return l.overloaded || l.heldUp }

func (l *link) slow(now time.Time) bool { return now.Before(l.slowUntil) }

// priceLink says what the routes by a link cost, from its delay and its peer's load and standing.
// Only a peer that cannot deliver is no relay at all.
func (c *Core) priceLink(l *link) {
	var cost Cost
	// The line from the sender of a state delta is full of that. No link of a thin line is faster than another.
	if l.quiet || c.repair.delta.staged && l.peer == c.repair.delta.sender || l.slow(c.now) && !l.status.Thin && !c.outlet.thin() {
		cost.Link = c.Detour
	}
	if l.status.Spare && c.now.Sub(l.sparedAt) < c.SpareWait {
		cost.Link = Unreachable // the route by its outlet may be on its way
	} else if l.status.Spare || c.outlet.avoids(l) {
		cost.Link += c.SpareHops
	}
	if !c.load.patient() {
		l.overloaded, l.heldUp = l.status.Load >= c.Overloaded, c.now.Before(l.heldUpUntil)
	}
	// What a relay sheds falls on the others. If many are behind, routes would only change again and again.
	if !c.standing.manyBehind || l.ahead == nil {
		l.trails = l.status.Behind
	}
	switch {
	case l.status.Phase != Live:
		cost.Relay = Unreachable
	case l.trails || c.flaps.has(l.peer):
		cost.Relay = 2 * c.Detour
	case l.avoided():
		cost.Relay = c.Detour
	}
	if c.dialer.stranger(l.peer) && c.now.Sub(l.opened) <= c.BridgeTrial {
		cost.Least = c.BridgeHops // added hops would put the far end of a chain of bridges out of reach
	}
	c.routes.Price(l.peer, cost)
}

// A queueDelay measures how long a link's messages wait in buffers. The two ends'
// clocks need not agree: it compares each message's trip with the quickest.
type queueDelay struct {
	known                bool
	quickest, at, latest time.Duration
}

func (q *queueDelay) note(now, sentAt time.Duration) {
	const drift = 500 // clocks may run apart by one part in this many
	trip := now - sentAt
	if q.quickest += (now - q.at) / drift; !q.known || trip < q.quickest {
		q.quickest = trip
	}
	q.known, q.at, q.latest = true, now, trip-q.quickest
}
