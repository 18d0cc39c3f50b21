// Package protocol decides how edits spread and how gaps are repaired. It starts no
// goroutine, takes no lock and reads no clock, and edits' bytes never enter it. So the
// same events at the same times always give the same decisions, and a thousand cores can
// run in one test. docs/protocol.md describes the rules.
//
// The caller owns the sockets and the replica, and has three duties:
//
//  1. Pass each thing that happens to Step.
//  2. After any Steps, call Ready and do what it says.
//  3. Whenever a link can be written to, call Take, send its message, and serve its subscriptions.
//
// A link is a cursor into the sender's log for each origin that its peer subscribes to, with credit (credit.go).
// Each member's edits come from one source: the neighbour that is nearest to it (routes.go, subscribe.go), and for a
// moment from a second if they hold others up (hedge.go). Neighbours also exchange summaries of their clocks
// (summary.go). A member that stays behind moves the cursor to a neighbour that is ahead (moves.go), or asks for a
// state delta (repair.go). That alone converges. A member on a thin line sends by one link only (outlet.go).
package protocol

import (
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/replication/stability"
)

// A Replica is what a Core may ask about the local copy. None of it may wait for I/O.
type Replica interface {
	// Inspect calls look with the current clock, which it must neither keep nor change.
	Inspect(look func(causal.Clock))
	// Received returns some members' part of the current clock and of Parked, at a cost that goes by their number.
	Received(members []causal.MemberID) (delivered, parked causal.Clock)
	// Parked returns the last edit of each origin that has some waiting for a dependency (R3).
	Parked() causal.Clock
	Watermark() causal.Clock
	// Records is about how many records it holds.
	Records() uint64
}

// Config is what a Core starts from.
type Config struct {
	Tuning
	Self    causal.MemberID
	Replica Replica
	// Retired, unless it is nil, has the origins that this member's clock and its peers' may leave out (R17).
	Retired causal.Retired
	// Tracker holds the members' reports. The caller may read it between calls to the Core.
	Tracker *stability.Tracker
	Seed    uint64
	// HasIncoming says that the last incarnation left a state delta part-way in.
	HasIncoming bool
}

// A Core is one member's side of the protocol. It is not safe for concurrent use.
type Core struct {
	Config
	now   time.Time // of the call in progress
	rand  *rand.Rand
	ready Ready

	links   []*link           // in order of peer
	peers   []causal.MemberID // of those links, apart, since every frame is looked up here
	members int
	routes  *Routes
	status  Status // as the links are told it
	round   round
	lookAt  time.Time
	// crawling counts the large frames that are arriving slowly. They may well hold what this member lacks.
	crawling int
	// delivered counts the edits that links have brought, as they are delivered or spooled.
	delivered uint64

	nodeState NodeState
	halted    bool
	standing  standing
	absence   *absence // nil unless it may lack what it missed in one
	// deliveredAt is when a majority had sent summaries whose edits have all been delivered, or else the time of the first round.
	deliveredAt time.Time

	dialer  dialer
	hedges  hedges
	heavy   heavyStreams
	flaps   flaps
	load    load
	intake  intake
	outlet  outlet
	arrears arrears
	moves   moves
	repair  repair
	spool   spool
	returns returns
}

// New returns the Core of a member that has just started. Its first event must be Members.
func New(config Config) *Core {
	c := &Core{Config: config, rand: rand.New(rand.NewPCG(config.Seed, uint64(config.Self)))}
	c.standing.joining, c.moves = true, moves{c: c, active: map[causal.MemberID]move{}}
	c.Replica = withSpool{config.Replica, &c.spool}
	c.routes = NewRoutes(c.Self, c.routeChanged)
	c.dialer, c.load, c.outlet = dialer{c: c}, load{c: c}, outlet{c: c}
	c.arrears, c.intake = arrears{c: c}, intake{c: c}
	c.heavy = heavyStreams{c: c, until: map[causal.MemberID]time.Time{}}
	c.flaps = flaps{c: c, peers: map[causal.MemberID]flap{}}
	c.hedges = hedges{c: c, active: map[causal.MemberID]hedge{}, allowance: float64(c.HedgeBurst)}
	c.repair = repair{c: c, stranded: causal.Clock{}, long: causal.Clock{}, records: map[causal.MemberID]*record{}}
	c.repair.delta.staged = config.HasIncoming
	return c
}

// Step takes in one event. An event about a link that is not up is ignored.
func (c *Core) Step(now time.Time, event Event) {
	c.now = now
	switch e := event.(type) {
	case Applied:
		if l := c.link(e.Peer); l != nil {
			c.applied(l, e)
		}
		return // the commonest event, and one that changes no phase
	case Members:
		c.setMembers(e)
	case NodeState:
		c.nodeState = e
	case LinkUp:
		c.linkUp(e)
	case LinkDown:
		if l := c.link(e.Peer); l != nil {
			c.flaps.failed(l)
		}
		c.linkDown(e.Peer)
	case Received:
		if l := c.link(e.Peer); l != nil {
			c.receive(l, &e.Message)
		}
	case Spooling:
		c.stepSpool(e)
	case Halt:
		c.halted = true
	case Tick:
		c.tick(e)
	case Round:
		c.endRound(e)
	default:
		c.repair.stepDelta(e)
	}
	c.repair.plan()
	c.review()
}

// Ready returns what has been decided since the last call.
func (c *Core) Ready() Ready {
	r := c.ready
	c.ready = Ready{}
	for _, l := range c.links {
		if l.woken {
			r.Send, l.woken = append(r.Send, l.peer), false
		}
	}
	return r
}

// Take returns what a link's writer must do now. What a link is owed is kept as sets of
// things that changed, so a slow link merges its backlog and never grows one.
func (c *Core) Take(now time.Time, peer causal.MemberID) Outbound {
	c.now = now
	l := c.link(peer)
	c.takeRoutes(l, &l.owed.Message)
	c.takeAcks(l, &l.owed.Message)
	out := l.owed
	l.owed, l.woken = Outbound{}, false
	m := &out.Message
	for member, has := range out.Cursors {
		if has == nil {
			m.Ended = append(m.Ended, member)
		}
	}
	slices.Sort(m.Ended)
	m.Status, m.SentAt = c.statusFor(l), now.Sub(l.opened)
	m.Received, m.Starved = l.flow.Received-l.flow.told, l.flow.starved
	c.takeReports(l, m)
	if out.Send = !m.empty() || l.timeDue || m.Status != l.statusTold || m.Received >= ackBytes; out.Send {
		l.flow.told = l.flow.Received
	} else {
		m.Received = 0 // the writer may send it all the same, to tell of a gap
	}
	l.statusTold, l.timeDue = m.Status, false
	out.Paused, out.Limits, out.Old = c.pauses(l), l.status.Limits, c.round.before
	out.Heartbeat, out.Linger = c.heartbeat(c.status), c.lingerTo(l)
	return out
}

// NextTick returns when the next Tick is due. It changes only at a Tick.
func (c *Core) NextTick() time.Time {
	if c.hedges.watching {
		return c.hedges.tickedAt.Add(c.HedgeTick)
	}
	return c.lookAt
}

// tick watches for origins that stand still, and a few times a round looks at everything else.
func (c *Core) tick(e Tick) {
	for _, l := range c.links {
		if e.Unread != nil {
			l.unreadFor = e.Unread(l.peer)
		}
		if l.silence = e.Silence(l.peer); c.load.patient() && slices.Contains(e.Crawling, l.peer) {
			l.silence = 0 // its own bytes fill the line, and any other way would begin that frame again
		}
	}
	c.crawling = len(e.Crawling)
	c.load.judge()
	e.Blocked = c.unspooled(e.Blocked)
	c.hedges.tick(e.Blocked)
	for _, b := range e.Blocked {
		if l := c.link(c.source(b.For.Origin.Member())); l != nil && l.acks.parkedEdits > 0 {
			c.remind(l) // others wait for an origin that it may still take to be parked
		}
	}
	if c.now.Before(c.lookAt) {
		return
	}
	c.lookAt = c.now.Add(c.Round / looksPerRound)
	c.countBehind()
	c.priceSpool()
	c.judgeReturns()
	c.flaps.look()
	if e.Traffic != nil {
		c.outlet.look(e.Traffic)
	}
	for _, l := range c.links {
		c.judgeLink(l)
		c.reviewBacklog(l)
		c.remind(l)
		if c.round.busy && (l.status.Load >= c.Overloaded || l.status.Linger > 0) {
			l.timeDue, l.woken = true, true // it sends too little to be acknowledged, and times its intake by messages
		}
		if len(l.leaving) > 0 && !c.worthAwaiting(l) {
			c.release(l, slices.Collect(maps.Keys(l.leaving)))
		}
	}
	c.hedges.expire()
	c.dialer.look()
	c.judgeJoining()
	c.judgeCaughtUp()
}

func (c *Core) setMembers(ids Members) {
	c.members = len(ids)
	c.dialer.members, c.dialer.neighbours = ids, c.Tuning.Neighbours(c.Self, ids)
	c.Tracker.SetMembers(ids)
	// A report that came before its author's admission was ignored, so ask again.
	for _, id := range ids {
		if c.Tracker.Stamp(id).Beat == 0 {
			c.askForReport(id)
		}
	}
}

func (c *Core) find(peer causal.MemberID) (int, bool) { return slices.BinarySearch(c.peers, peer) }

// link returns nil if there is none.
func (c *Core) link(peer causal.MemberID) *link {
	if i, found := c.find(peer); found {
		return c.links[i]
	}
	return nil
}

// jitter returns between half of d and one and a half times it, so that members do not act in step.
func (c *Core) jitter(d time.Duration) time.Duration {
	return d/2 + time.Duration(c.rand.Int64N(int64(d)+1))
}
