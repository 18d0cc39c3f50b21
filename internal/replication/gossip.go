// Package replication brings every member's edits to this replica, and this
// replica's to every member. There are three ways, from the cheapest:
//
//   - Push (link.go, feed.go). Each member's edits come from one upstream
//     neighbour, as soon as that neighbour has them.
//   - Replay (replay.go, replayer.go). Neighbours tell each other their clocks
//     every round. A node that stays behind asks one of them for the gap, from its log.
//   - State delta (transfer.go, lend.go, lease.go). When no log holds the gap,
//     a peer sends the records that changed.
//
// Push is only for speed: the other two converge without it. repair.go chooses
// between them. Links also carry the reports that move the watermark.
package replication

import (
	"context"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"depotledger.example/depot/internal/budget"
	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/replica"
	"depotledger.example/depot/internal/replication/progress"
	"depotledger.example/depot/internal/replication/stability"
	"depotledger.example/depot/internal/replication/standing"
	"depotledger.example/depot/internal/replication/transport"
	"depotledger.example/depot/internal/roster"
	"depotledger.example/depot/internal/signal"
)

// Options is what a Gossip works with.
type Options struct {
	Replica  *replica.Replica
	Endpoint *transport.Endpoint
	Standing *standing.File
	Counters *Counters
	Logger   *slog.Logger

	Round, Retention time.Duration
	// Linger is how long a busy link gathers edits. Zero chooses by cluster size.
	Linger time.Duration
	// RepairRate bounds the bytes a second that go to replays and state deltas.
	RepairRate int64
	Budget     *budget.Budget
	// Idle, if not nil, says what share of the cores has lately stood idle.
	Idle func() float64
	// Salvaging reports whether own edits are waiting in a log that was set aside.
	Salvaging func() bool
	// AcceptStale says that no sign of an old disk stops this run from answering.
	AcceptStale bool
	// WallClock may jump. It stamps reports, and never measures a wait.
	WallClock func() time.Time
}

// Counters count what gossip has done. They only rise.
type Counters struct {
	Rounds, Delivered, Duplicates                      atomic.Uint64
	Replays, ReplayEdits, ReplayBytes, LogEditsRead    atomic.Uint64
	StateDeltas, FullResyncs, Resumes, DeltaBytes      atomic.Uint64
	RecordsReceived, RecordsRead, RecordsSent, Spooled atomic.Uint64
}

// A Gossip is one member's part in replication.
type Gossip struct {
	Options
	// Greeting is over when clients may be answered, if the member is Ready.
	Greeting *standing.Greeting

	self    causal.MemberID
	ctx     context.Context
	stop    context.CancelFunc
	workers sync.WaitGroup

	connector  *transport.Connector
	toRepair   signal.Nudge
	toTell     signal.Nudge // starts a round early
	lender     lender
	replaying  chan struct{} // a place for each replay being served
	pace       *pacer
	ticks      ticks
	lag        atomic.Int64 // the worst in this round, in milliseconds
	ready      atomic.Bool
	pushedLive atomic.Bool // in this round

	mu       sync.Mutex
	roster   *roster.Roster
	conns    map[*transport.Conn]bool // links, replays and transfers
	links    map[causal.MemberID]*link
	routes   *transport.Routes
	tracker  *stability.Tracker
	dialer   dialer
	state    state
	rounds   roundState
	waits    []replica.Wait // as of the last look at the links
	loans    map[causal.MemberID]loan
	senders  *progress.Senders
	watchdog *watchdog // of the state delta that is coming
	favoured *replayer // the one replay being served that may go past its share
}

// Start begins replicating, and takes peers' calls on ln until Close.
func Start(opts Options, ln net.Listener) *Gossip {
	g := &Gossip{
		Options:   opts,
		self:      opts.Replica.Origin().Member(),
		ticks:     ticks{began: time.Now()},
		senders:   progress.NewSenders(opts.Round, opts.RepairRate),
		toRepair:  signal.NewNudge(),
		toTell:    signal.NewNudge(),
		replaying: make(chan struct{}, replaysMax),
		pace:      newPacer(opts.RepairRate),
		conns:     map[*transport.Conn]bool{},
		links:     map[causal.MemberID]*link{},
		loans:     map[causal.MemberID]loan{},
		dialer:    dialer{dialing: map[causal.MemberID]bool{}, otherProtocol: map[causal.MemberID]bool{}},
		rounds:    roundState{watermarkMoved: time.Now()},
	}
	g.ctx, g.stop = context.WithCancel(context.Background())
	g.connector = transport.NewConnector(opts.Endpoint, g.locate)
	g.routes = transport.NewRoutes(g.self, g.routeChanged)
	g.tracker = stability.NewTracker(g.self, opts.Round, opts.Retention, opts.Standing.Get().Stability)
	g.lender.recover(g)
	g.removeSpool() // which a crash may have left
	g.state = state{joining: true, idle: 1, spare: 1, transferring: g.Replica.Stage() != nil, blank: len(g.Replica.Clock()) == 0}
	g.setRoster(g.Replica.Roster())
	g.Greeting = standing.NewGreeting(g.ctx, g.dialer.neighbours)
	g.chooseLinger(0)
	g.review()

	g.workers.Go(func() { g.connector.Serve(g.ctx, ln, g.answer) })
	g.workers.Go(g.keepRounds)
	g.workers.Go(g.keepLinks)
	g.workers.Go(g.keepBypassing)
	g.workers.Go(g.keepRepairing)
	return g
}

// Close ends every connection, and waits until the replica is no longer in use.
func (g *Gossip) Close() {
	g.stop()
	g.workers.Wait()
}

// answer serves one call from a peer.
func (g *Gossip) answer(conn *transport.Conn) {
	if g.Replica.Roster().Removed(conn.Peer) {
		g.turnAway(conn)
		return
	}
	defer g.track(g.ctx, conn)()
	kind, payload, err := receive(conn, frameBytesMax)
	switch {
	case err != nil:
	case g.Replica.Roster().Removed(conn.Peer):
		err = g.refuseRemoved(conn)
	case g.removed() && !g.servesRetired(conn.Peer, kind):
		err = refusedRetired.send(conn)
	default:
		err = g.serve(conn, kind, payload)
	}
	g.Logger.Debug("call ended", "from", g.name(conn.Peer), "kind", kind, "error", err)
}

func (g *Gossip) serve(conn *transport.Conn, kind byte, request []byte) error {
	switch kind {
	case kindLink:
		return g.acceptLink(conn, request)
	case kindRetiredLink:
		if g.Standing.Get().Stale != "" {
			return refusedStale.send(conn)
		}
		return g.acceptLink(conn, request)
	case kindReplay:
		return g.serveReplay(conn, request)
	case kindRange:
		return rangePeers{g}.serve(conn, request)
	case kindTransfer, kindResync:
		return g.serveTransfer(conn, string(request), kind == kindResync)
	}
	return unexpected(kind)
}

// call connects to a member, and sends it a request. hangUp must be called.
func (g *Gossip) call(ctx context.Context, to causal.MemberID, kind byte, request func() []byte) (conn *transport.Conn, hangUp func(), err error) {
	connect := g.connector.Call
	if kind == kindLink || kind == kindRetiredLink {
		connect = g.connector.Dial
	}
	if conn, err = connect(ctx, to); err != nil {
		return nil, nil, err
	}
	hangUp = g.track(ctx, conn)
	if err := conn.Send(kind, request()); err != nil {
		hangUp()
		return nil, nil, err
	}
	return conn, hangUp, nil
}

// locate finds a member in the roster, or else by its link. An empty disk knows
// only the members that it was issued with, and those may all have left.
func (g *Gossip) locate(id causal.MemberID) (roster.Member, bool) {
	if member, known := g.Replica.Roster().Member(id); known {
		return member, true
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	if l := g.links[id]; l != nil && l.address != "" {
		return roster.Member{ID: id, Address: l.address}, true
	}
	return roster.Member{}, false
}

// track is closeWith, and also closes conn if its peer is removed.
func (g *Gossip) track(ctx context.Context, conn *transport.Conn) (hangUp func()) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.conns[conn] = true; g.roster.Removed(conn.Peer) { // since the call began
		conn.Close()
	}
	closeConn := closeWith(ctx, conn)
	return func() {
		closeConn()
		g.mu.Lock()
		defer g.mu.Unlock()
		delete(g.conns, conn)
	}
}

// closeWith closes conn when ctx ends, or when the returned function is called.
func closeWith(ctx context.Context, conn *transport.Conn) func() {
	stop := context.AfterFunc(ctx, conn.Close)
	return func() {
		stop()
		conn.Close()
	}
}

// deliver hands the batches in an edits frame to the replica.
func (g *Gossip) deliver(batches [][]byte) (replica.Tally, error) {
	tally, err := g.Replica.Deliver(g.ctx, batches)
	g.Counters.Delivered.Add(uint64(tally.Delivered))
	g.Counters.Duplicates.Add(uint64(tally.Duplicates))
	return tally, err
}

func (g *Gossip) name(id causal.MemberID) string { return g.Replica.Roster().Name(id) }
