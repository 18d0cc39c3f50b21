// Package replication brings every member's edits to this replica, and this replica's
// to every member. It is the concurrent shell around package protocol, which makes the
// decisions: it owns the sockets and the timers, turns what happens into events, and
// hands the work to packages stream and delta.
package replication

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"depotledger.example/depot/internal/budget"
	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/packed"
	"depotledger.example/depot/internal/replica"
	"depotledger.example/depot/internal/replication/delta"
	"depotledger.example/depot/internal/replication/fork"
	"depotledger.example/depot/internal/replication/link3"
	"depotledger.example/depot/internal/replication/nodestate"
	"depotledger.example/depot/internal/replication/packing"
	"depotledger.example/depot/internal/replication/protocol"
	"depotledger.example/depot/internal/replication/stability"
	"depotledger.example/depot/internal/replication/stream"
	"depotledger.example/depot/internal/replication/transport"
	"depotledger.example/depot/internal/roster"
	"depotledger.example/depot/internal/signal"
	"depotledger.example/depot/internal/timegap"
)

// Options is what a Gossip works with.
type Options struct {
	Replica   *replica.Replica
	Endpoint  *transport.Endpoint
	NodeState *nodestate.File
	Counters  *Counters
	Logger    *slog.Logger
	// Release is the program's version, which peers go by before they raise the level.
	Release string

	Round, Retention time.Duration
	// Linger is how long a busy link gathers edits. Zero chooses by the rate of edits.
	Linger time.Duration
	// Neighbours is how many members it keeps links to. Zero chooses by their number.
	Neighbours int
	// RepairRate bounds the bytes a second that go to replays and state deltas.
	RepairRate int64
	Budget     *budget.Budget
	// Idle, if not nil, says what share of the cores has lately stood idle.
	Idle func() float64
	// RecoveringEdits reports whether own edits are waiting in a log that was set aside.
	RecoveringEdits func() bool
	// SetAside describes the edits of any member that may yet be put back from such a log, and gives the last that have been.
	SetAside func() (_ stability.Undelivered, putBack causal.Clock)
	// NoGoodCopy reports whether the replica has holes that no member in reach can repair.
	NoGoodCopy func() bool
	// Answer serves another member's Ask.
	Answer func(ctx context.Context, question []byte) []byte
	// AcceptStale says that no sign of an old disk stops this incarnation from answering, until it finds that it was resumed.
	AcceptStale bool
	// NotResumed are own heads that the operator has vouched for.
	NotResumed []causal.Dot
	// WallClock may jump. It stamps reports, and never measures a wait.
	WallClock func() time.Time
	// Time measures spans that outlast a process.
	Time *timegap.Watch
}

// Counters count what gossip has done. They only rise.
type Counters struct {
	Rounds, Delivered, Duplicates, Dropped, Forks   atomic.Uint64
	Replays, ReplayEdits, ReplayBytes, LogEditsRead atomic.Uint64
	delta.Counters
}

// A Gossip is one member's part in replication.
type Gossip struct {
	Options
	// Greeting is over when clients may be answered, if the member is Ready.
	Greeting   *nodestate.Greeting
	Undeclared Undeclared

	self    causal.MemberID
	began   time.Time
	ctx     context.Context
	stop    context.CancelFunc
	workers sync.WaitGroup

	connector  *transport.Connector
	guard      *fork.Guard
	toTell     signal.Nudge // starts a round early
	bandwidth  *budget.Bandwidth
	turns      *stream.Turns
	codebooks  *packing.Codebooks
	oldReplays link3.Replays
	bulkQueue  signal.Mutex  // held by the first of the batches that wait for the line
	bulk       budget.Window // guarded by mu
	sender     *delta.Sender
	receiver   *delta.Receiver
	beat       beat
	lineup     lineup
	custody    custody
	lag        atomic.Int64 // the worst in this round, in milliseconds
	ready      atomic.Bool
	levelUntil atomic.Int64                      // after began, by the last look: see Behind
	lateness   atomic.Pointer[protocol.Lateness] // as of the last round

	backlogSince atomic.Pointer[time.Time] // see LacksBacklog
	adopted      atomic.Uint64             // the generation of its peers, while it is being refilled
	canvassing   signal.Mutex
	acked        signal.Broadcast
	services     sync.Map // of peercall.Handler, by name

	policyBehind atomic.Bool
	calendar     timegap.Calendar

	// mu guards the rest. Nothing waits for the network or a sync under it.
	mu        sync.Mutex
	core      *protocol.Core
	tracker   *stability.Tracker
	nodeState protocol.NodeState // as the core was last told
	roster    *roster.Roster
	conns     map[*transport.Conn]bool // links and all other calls
	links     map[causal.MemberID]*link
	dialer    dialer
	trust     trust
	hearsay   hearsay
	ages      removalAges
	rounds    lastRound
}

// linkSteps are what a call goes through before it brings a clock: the handshake, the request, and the comparing of heads.
const linkSteps = 3

// Start begins replicating, and takes peers' calls on ln until Close.
func Start(opts Options, ln net.Listener) *Gossip {
	g := &Gossip{
		Options: opts, self: opts.Replica.Origin().Member(), began: time.Now(), canvassing: signal.NewMutex(), bulkQueue: signal.NewMutex(),
		toTell: signal.NewNudge(), bandwidth: budget.NewBandwidth(opts.RepairRate), turns: stream.NewTurns(opts.Round),
		conns: map[*transport.Conn]bool{}, links: map[causal.MemberID]*link{}, codebooks: packing.NewCodebooks(),
		dialer:  dialer{dialing: map[causal.MemberID]bool{}, otherProtocol: map[causal.MemberID]bool{}, issued: map[causal.MemberID]bool{}},
		hearsay: hearsay{forced: lately{}, tainted: lately{}},
		ages:    removalAges{made: recallForcings(opts), clock: causal.Clock{}, gained: lately{}},
		trust:   trust{blank: len(opts.Replica.Clock()) == 0},
		rounds:  lastRound{watermarkMoved: time.Now(), levelAt: lastLevel(opts), generation: opts.Replica.Roster().Epoch().Generation},
	}
	g.beat.began, g.beat.reviewed = g.began, g.began
	g.calendar.Hear(time.Unix(g.NodeState.Get().RanAt, 0))
	g.ctx, g.stop = context.WithCancel(context.Background())
	g.Endpoint.SetLevel(transport.Level{Format: g.Replica.Format(), Failed: g.Replica.Fail})
	g.connector, g.guard = transport.NewConnector(g.Endpoint, g.locate), g.newGuard()
	deltas := delta.Options{
		Replica: g.Replica, Guard: g.guard, Counters: &g.Counters.Counters, Logger: g.Logger, Budget: g.Budget, Bandwidth: g.bandwidth,
		Round: g.Round, Retention: g.Retention, Timeout: g.Endpoint.Timeout, Rate: g.RepairRate, Go: g.workers.Go,
		Traffic: &g.Endpoint.Traffic, NoGoodCopy: g.NoGoodCopy,
	}
	g.sender, g.receiver = delta.NewSender(deltas), delta.NewReceiver(deltas, deltaHost{g})
	tuning := protocol.DefaultTuning(g.Round, g.Endpoint.Timeout)
	tuning.FitLog(g.Replica.Options().LogLimit)
	tuning.FitParking(g.Replica.ParkingRoom())
	if g.Linger > 0 {
		if tuning.FixLinger(g.Linger); tuning.LingerMax < g.Linger {
			g.Logger.Warn("--linger is over a quarter of the gossip interval, and is shortened to that", "linger", tuning.LingerMax)
		}
	}
	if g.Neighbours > 0 {
		tuning.Rings, tuning.RingsOnly = g.Neighbours/2, true
	}
	g.tracker = stability.NewTracker(g.self, g.Round, g.Retention, g.NodeState.Get().Stability)
	g.core = protocol.New(protocol.Config{
		Tuning: tuning, Self: g.self, Replica: g.Replica, Retired: g.Replica.Origins(), Tracker: g.tracker, Seed: rand.Uint64(), HasIncoming: g.Replica.Transfers().Incoming() != nil,
	})
	g.change(func() {
		g.setRoster(g.Replica.Roster())
		g.dialer.receivedBefore = g.Endpoint.Traffic.Lasting()
		g.Greeting = nodestate.NewGreeting(g.ctx, g.core.Neighbours(), linkSteps*g.Endpoint.Timeout)
	})
	g.workers.Go(func() { g.connector.Serve(g.ctx, ln, g.answer) })
	g.workers.Go(g.keepRounds)
	g.workers.Go(g.keepTicking)
	g.workers.Go(func() { g.guard.SettleEscrows(g.ctx, g.Round) })
	g.workers.Go(g.keepPolicy)
	g.workers.Go(g.borrowDictionaries)
	g.workers.Go(g.forgetLostPolicy)
	if len(g.Replica.Quarantined().Logs) > 0 {
		g.workers.Go(g.keepHandingOver)
	}
	return g
}

// Close ends every connection, and waits until the replica is no longer in use.
func (g *Gossip) Close() {
	g.stop()
	g.workers.Wait()
	g.mu.Lock()
	defer g.mu.Unlock()
	g.tracker.RememberReports()
	g.NodeState.Change(func(s *nodestate.State) { s.Stability = g.tracker.Memory() })
}

// step passes an event to the core, and does what that decides.
func (g *Gossip) step(e protocol.Event) { g.change(func() { g.core.Step(time.Now(), e) }) }

// change calls alter with mu held, and then does what the core has decided.
func (g *Gossip) change(alter func()) {
	g.mu.Lock()
	defer g.mu.Unlock()
	before, wasCatchingUp := g.core.Phase(), g.core.CatchingUp()
	alter()
	for g.carryOut(g.core.Ready()); g.reviewNodeState(); {
		g.core.Step(time.Now(), g.nodeState)
		g.carryOut(g.core.Ready())
	}
	if phase := g.core.Phase(); phase != before {
		g.Logger.Debug("the phase has changed", "from", before, "to", phase)
	}
	if catchingUp := g.core.CatchingUp(); catchingUp != wasCatchingUp {
		g.Logger.Debug("catching up from logs", "now", catchingUp)
	}
}

// carryOut does what the core has decided. It needs mu, so whatever waits is left to other goroutines.
func (g *Gossip) carryOut(r protocol.Ready) {
	if r.Refuse != nil {
		g.refuse(r.Refuse)
	}
	if r.RaiseWatermark != nil {
		g.rounds.raised = r.RaiseWatermark
	}
	for _, peer := range r.Send {
		g.links[peer].toSend.Send()
	}
	for _, peer := range r.Close {
		g.links[peer].conn.Close()
	}
	for _, peer := range r.Abort {
		if conn := g.links[peer].conn; !conn.Slow() { // or another handshake might never end
			conn.Abort()
		}
	}
	if len(r.Dial) > 0 && g.callsIn() {
		for _, peer := range r.Dial {
			g.dial(peer)
		}
	}
	if start := r.StartDelta; start != nil && g.ctx.Err() == nil {
		g.workers.Go(func() { g.receiver.Receive(g.ctx, *start) })
	}
	g.Counters.Replays.Add(uint64(r.Replays))
}

// deliver hands a frame's batches to the replica.
func (g *Gossip) deliver(batches []packed.Batch) (replica.Tally, error) {
	tally, err := g.Replica.DeliverPacked(g.ctx, batches)
	g.Counters.Delivered.Add(uint64(tally.Delivered))
	g.Counters.Duplicates.Add(uint64(tally.Duplicates))
	g.Counters.Dropped.Add(uint64(tally.Dropped))
	return tally, err
}

func (g *Gossip) name(id causal.MemberID) string { return g.Replica.Roster().Name(id) }
