package replication

import (
	"slices"
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/replication/fork"
	"depotledger.example/depot/internal/replication/protocol"
	"depotledger.example/depot/internal/replication/stability"
	"depotledger.example/depot/internal/roster"
)

// A View is the cluster as this member sees it now.
type View struct {
	Peers []Peer // every other member
	Links int
	// OtherProtocol names the members, with no route to them, that refused this one's protocol.
	OtherProtocol []string
	// Refused says that this member needs a full resync (R11).
	Refused bool
	// Poll says whom this member has yet to catch up with, while it waits (R16).
	Poll   stability.Poll
	Unsent stability.Unsent
	// Forks have lately refused links, and Doubts are own heads that no peer has confirmed.
	Forks   []fork.Fork
	Doubts  []causal.Dot
	Escrows fork.Escrows
	// Tainted are the members, removed by force, whose edits keep this stale disk apart from a peer.
	Tainted []causal.MemberID
	// Cloned says that another process has lately written as this member.
	Cloned bool
	// Retention is the one in force, which most members have been given.
	Retention time.Duration
	CatchUp   *CatchUp
	// NoRoom is why a needed transfer was not started, if it would not fit.
	NoRoom error
	// Clock is the durable clock as of the last round.
	Clock causal.Clock
	// WatermarkAge is how long unstable edits have waited for it to move.
	WatermarkAge     time.Duration
	WatermarkStalled bool          // that is longer than reports take
	Wary             time.Duration // as stability.Tracker.Wary gives it
	// Lag is the longest that a pushed edit took in the last round, by wall clocks, or the lag of the Arrears if that is more.
	Lag     time.Duration
	Arrears protocol.Arrears
	// Outlet names the one neighbour that edits pass by, while this member's line is thin.
	Outlet string
}

// CatchUp describes a repair in progress.
type CatchUp struct {
	Kind  string `json:"kind"` // replay, state_delta or full_resync
	Peer  string `json:"peer"`
	Done  uint64 `json:"done"`
	Total uint64 `json:"total"`
}

// catchUp describes the repair in progress, or is nil. It needs mu.
func (g *Gossip) catchUp() *CatchUp {
	if p := g.receiver.Progress(); p != nil {
		return &CatchUp{p.Kind, g.name(p.Sender), p.Done, max(p.Done, p.Total)}
	}
	if source, done, total := g.core.Replaying(); source != 0 {
		return &CatchUp{"replay", g.name(source), done, total}
	}
	return nil
}

// A Peer is another member as seen from here.
type Peer struct {
	roster.Member
	stability.View
	Linked bool
	Leased bool // this member is keeping a snapshot for it
	Hops   int  // zero if there is no route to it
}

// View returns the cluster as this member sees it now.
func (g *Gossip) View() View {
	askers := g.sender.Askers() // first, since the sender takes mu under its own lock
	cloned := g.cloned()
	g.mu.Lock()
	defer g.mu.Unlock()
	v := View{
		Links: len(g.links), Refused: g.nodeState.Refused, CatchUp: g.catchUp(), NoRoom: g.receiver.NoRoom(),
		Clock: g.rounds.clock, WatermarkAge: time.Since(g.rounds.watermarkMoved), Lag: g.rounds.lag, Retention: g.tracker.Retention(),
		Forks: g.guard.Forks(), Doubts: g.guard.Doubts(), Escrows: g.guard.Escrows(), Unsent: g.unsent(), Poll: g.trust.poll,
	}
	v.Tainted, v.Cloned = g.hearsay.tainted.within(hearsayRounds*g.Round), cloned
	v.Arrears, v.Wary = g.core.Arrears(), g.tracker.Wary()
	v.Lag = max(v.Lag, v.Arrears.Lag)
	if outlet := g.core.Outlet(); outlet != 0 {
		v.Outlet = g.name(outlet)
	}
	v.WatermarkStalled = g.tracker.Stalled(v.WatermarkAge)
	members := g.Replica.Roster().Members()
	v.Peers = make([]Peer, 0, len(members))
	for _, m := range members {
		route, reachable := g.core.Route(m.ID)
		if !reachable && g.dialer.otherProtocol[m.ID] {
			v.OtherProtocol = append(v.OtherProtocol, m.Name)
		}
		if m.ID != g.self {
			v.Peers = append(v.Peers, Peer{Member: m, View: g.tracker.View(m.ID), Linked: g.links[m.ID] != nil, Leased: slices.Contains(askers, m.ID), Hops: route.Hops})
		}
	}
	return v
}
