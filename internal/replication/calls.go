package replication

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/codec"
	"depotledger.example/depot/internal/replication/transport"
	"depotledger.example/depot/internal/replication/wire"
	"depotledger.example/depot/internal/signal"
)

// addressBytesMax is above the longest DNS name and a port.
const addressBytesMax = 512

// A dialer is the state of the calls for links. Gossip.mu guards it.
type dialer struct {
	dialing map[causal.MemberID]bool
	// otherProtocol says whose last call ended in transport.ErrOtherProtocol.
	otherProtocol map[causal.MemberID]bool
	// issued says whom to call at the address in the identity, and not the roster's.
	issued map[causal.MemberID]bool
	// awaited is the one stranger whose call may be overdue, or zero. A search would otherwise leave one to each member that is cut off.
	awaited causal.MemberID
	// receivedBefore is Traffic.Lasting at the start of this incarnation.
	receivedBefore uint64
}

// dial starts a link to a member, unless that is already under way. It needs mu.
// That lasts until the two have met, since a meeting can take many rounds, and more of them would only slow it.
// One that stands still may have been cut, so another is then begun beside it. A slow link finds out by itself whether it is dead.
func (g *Gossip) dial(to causal.MemberID) {
	if l := g.links[to]; g.dialer.dialing[to] || l != nil && l.conn.Slow() || g.ctx.Err() != nil {
		return
	}
	g.dialer.dialing[to] = true
	g.workers.Go(func() {
		kind := wire.KindLink
		if g.removed() {
			kind = wire.KindRemovedLink
		}
		dialing, stop := context.WithCancel(g.ctx)
		dialed := sync.OnceFunc(func() { stop(); g.change(func() { g.dialer.end(to) }) })
		defer dialed()
		call := &linkCall{g: g, to: to}
		defer call.end()
		conn, err := g.connector.Dial(g.ctx, to, &transport.Caller{Connected: call.connected, Overdue: call.overdue})
		hangUp := func() {}
		if err != nil {
			g.change(func() { g.tryOtherAddress(to) })
		} else {
			hangUp, err = g.request(g.ctx, conn, kind, []byte(g.Endpoint.Identity.Self().Address))
		}
		var detail []byte
		if err == nil {
			defer hangUp()
			detail, err = wire.Expect(conn, wire.KindProceed, wire.FrameBytesMax)
		}
		g.change(func() {
			if g.dialer.otherProtocol[to] = errors.Is(err, transport.ErrOtherProtocol); err != nil {
				g.Greeting.Missed(to)
			}
		})
		if err == nil {
			g.custody.forget() // the peer knows nothing of a removal
			g.workers.Go(func() { conn.AwaitStandstill(dialing); dialed() })
			err = g.runLink(conn, true, "", detail, dialed)
		} else if errors.Is(err, wire.RefusedRemoved) {
			dialed()
			removal{g}.hearRemoved(conn, detail)
		} else if errors.Is(err, wire.RefusedGeneration) {
			g.hearRefusedGeneration(to, detail)
		} else if errors.Is(err, wire.RefusedStale) && kind == wire.KindRemovedLink {
			g.custody.forget()
		} else {
			g.custody.doubt(to)
		}
		g.Logger.Debug("no link", "to", g.name(to), "error", err)
	})
}

func (d *dialer) end(to causal.MemberID) {
	if delete(d.dialing, to); d.awaited == to {
		d.awaited = 0
	}
}

// A linkCall follows one call for a link, until its handshake is over.
type linkCall struct {
	g  *Gossip
	to causal.MemberID
	// greeted, if set, ends a start's wait for it.
	greeted atomic.Pointer[func()]
	traffic atomic.Pointer[transport.Traffic] // once it has connected
	slow    atomic.Bool                       // its handshake was overdue, and a start went on waiting for it
}

func (c *linkCall) connected(traffic *transport.Traffic) {
	c.traffic.Store(traffic)
	c.greeted.Store(new(c.g.Greeting.Connected(c.to, traffic.Received.Load)))
}

// end leaves time for the next call to take this one's place in a start's wait, if the peer has given up a slow handshake.
func (c *linkCall) end() {
	if c.slow.Load() {
		time.AfterFunc(2*c.g.Round, c.endGreeting)
	} else {
		c.endGreeting()
	}
}

func (c *linkCall) endGreeting() {
	if ended := c.greeted.Swap(nil); ended != nil {
		(*ended)()
	}
}

func (c *linkCall) answered() bool {
	traffic := c.traffic.Load()
	return traffic != nil && traffic.Received.Load() > 0
}

// queued reports whether its answer may be behind other handshakes.
func (c *linkCall) queued() bool { return c.g.Endpoint.Traffic.Lasting() > c.g.dialer.receivedBefore }

// watchQueue ends a start's wait for an overdue call, once the other handshakes have proved to be no sign of a slow line.
func (c *linkCall) watchQueue() {
	for c.greeted.Load() != nil && !c.g.Greeting.Over() && signal.Sleep(c.g.ctx, c.g.Round/8) && !c.answered() {
		if !c.queued() {
			c.endGreeting()
		}
	}
}

// overdue reports whether the call is to go on all the same. A start goes on waiting for it only if the answer may be arriving slowly.
func (c *linkCall) overdue() bool {
	g, to := c.g, c.to
	traffic := c.traffic.Load()
	g.Greeting.Missed(to)
	g.mu.Lock()
	defer g.mu.Unlock()
	if c.slow.Store(c.answered() || len(g.links) == 0 && c.queued()); c.slow.Load() {
		g.workers.Go(c.watchQueue)
	} else {
		c.endGreeting()
	}
	if traffic == nil && g.hasOtherAddress(to) {
		return false
	}
	if l := g.links[to]; l != nil && (l.conn.Slow() || !g.core.Peer(to).Quiet) || g.roster.Removed(to) || g.custody.holds(nil, custodyRounds*g.Round) {
		return false
	}
	if slices.Contains(g.core.Neighbours(), to) {
		return true
	}
	g.dialer.awaited = cmp.Or(g.dialer.awaited, to)
	return g.dialer.awaited == to
}

func (g *Gossip) acceptLink(conn *transport.Conn, address []byte) error {
	if len(address) > addressBytesMax {
		return codec.ErrMalformed
	}
	g.Undeclared.note(g.Replica.Roster(), conn, string(address))
	defer g.Greeting.Connected(conn.Peer, conn.Traffic().Received.Load)()
	if err := conn.Send(wire.KindProceed, g.introduction().encode()); err != nil {
		return err
	}
	return g.runLink(conn, false, string(address), nil, func() {})
}

// answer serves one call from a peer.
func (g *Gossip) answer(conn *transport.Conn) {
	if g.Replica.Roster().Removed(conn.Peer) {
		conn.Discount()
		removal{g}.turnAway(conn)
		return
	}
	defer g.track(g.ctx, conn)()
	kind, payload, generation, err := receiveRequest(conn)
	switch {
	case err != nil:
	case g.Replica.Roster().Removed(conn.Peer):
		err = removal{g}.refuseRemoved(conn)
	case generation != g.generation():
		err = g.refuseGeneration(conn, generation)
	case g.removed() && !g.servesWhenRemoved(conn.Peer, kind):
		err = wire.RefusedSelfRemoved.Send(conn)
	default:
		g.Undeclared.note(g.Replica.Roster(), conn, "")
		err = g.serve(conn, kind, payload)
	}
	g.Logger.Debug("call ended", "from", g.name(conn.Peer), "kind", kind, "error", err)
}

func (g *Gossip) serve(conn *transport.Conn, kind byte, request []byte) error {
	switch kind {
	case wire.KindLink:
		return g.acceptLink(conn, request)
	case wire.KindRemovedLink:
		if g.NodeState.Get().Stale != "" || g.RosterUnknown() {
			return wire.RefusedStale.Send(conn)
		}
		return g.acceptLink(conn, request)
	case wire.KindRange:
		return rangePeers{g}.serve(conn, request)
	case wire.KindJudge:
		return g.guard.Answer(g.ctx, conn, request)
	case wire.KindQuestion:
		return g.answerQuestion(conn, request)
	case wire.KindService:
		return g.answerService(conn, request)
	case wire.KindProbe:
		return g.sender.ServeProbe(g.ctx, conn, request)
	case wire.KindHandOver:
		return g.takeHandOver(g.ctx, conn, request)
	case wire.KindTransfer, wire.KindResync, wire.KindShare, wire.KindVouch:
		// The asker may have been removed, or would take what is left of the roster for all there is.
		if g.RosterUnknown() || g.Replica.Origins().Lost() {
			return wire.RefusedDamaged.Send(conn)
		} else if kind == wire.KindShare {
			return g.receiver.ServeShare(g.ctx, conn, request)
		} else if kind == wire.KindVouch {
			return g.sender.Vouch(g.ctx, conn, request, deltaHost{g}.asker)
		}
		return g.sender.Serve(g.ctx, conn, string(request), kind == wire.KindResync, deltaHost{g}.asker)
	}
	return wire.Unexpected(kind)
}

// call connects to a member, and sends it a request. hangUp must be called.
func (g *Gossip) call(ctx context.Context, to causal.MemberID, kind byte, request []byte) (*transport.Conn, func(), error) {
	ctx, end := context.WithCancel(ctx)
	call := &repairCall{g: g, to: to}
	go func(first *link) {
		defer end()
		call.watch(ctx, first)
	}(call.link())
	var hangUp func()
	conn, err := g.connector.Call(ctx, to)
	if err == nil {
		call.made.Store(conn)
		hangUp, err = g.request(ctx, conn, kind, request)
	}
	if err != nil {
		end()
		return nil, nil, err
	}
	return conn, func() { hangUp(); end() }, nil
}

// A repairCall follows one call that is not for a link.
type repairCall struct {
	g    *Gossip
	to   causal.MemberID
	made atomic.Pointer[transport.Conn]
}

// watch returns when the call has ended, or is not to be borne any longer. Its caller is held up by it, so it gets only the usual
// time while there is a rival to ask, or a link other than the first on which to ask for a call back.
// Its caller writes and reads in turn, so no read would find the peer dead while a write waits.
func (c *repairCall) watch(ctx context.Context, first *link) {
	e := c.g.Endpoint
	for due := time.Now().Add(e.ConnectTimeout + e.AnswerTimeout); signal.Sleep(ctx, c.g.Round); {
		if conn := c.made.Load(); conn != nil {
			if stuck, dead := conn.Stuck(); dead || max(stuck, conn.Silence()) > e.Timeout && c.hasRival() {
				return
			}
		} else if l := c.link(); time.Now().After(due) && (l != nil && l != first || c.hasRival()) {
			return
		}
	}
}

func (c *repairCall) link() *link {
	c.g.mu.Lock()
	defer c.g.mu.Unlock()
	return c.g.links[c.to]
}

// hasRival reports whether the link to its peer is quiet or gone, while another is prompt and has edits to give.
func (c *repairCall) hasRival() bool {
	g := c.g
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.links[c.to] != nil && !g.core.Peer(c.to).Quiet {
		return false
	}
	for p := range g.core.Peers {
		if !p.Quiet && !p.Late && len(p.Ahead) > 0 {
			return true
		}
	}
	return false
}

// request sends a new connection's first frame. Unless that fails, hangUp must be called.
func (g *Gossip) request(ctx context.Context, conn *transport.Conn, kind byte, request []byte) (hangUp func(), err error) {
	hangUp = g.track(ctx, conn)
	if err = g.sendGeneration(conn); err == nil {
		err = conn.Send(kind, request)
	}
	if err != nil {
		hangUp()
		return nil, err
	}
	return hangUp, nil
}

// track is Conn.CloseWith, and also closes conn if its peer is removed.
func (g *Gossip) track(ctx context.Context, conn *transport.Conn) (hangUp func()) {
	hangUpIfBanned(g, conn)
	g.mu.Lock()
	defer g.mu.Unlock()
	// The peer may have been removed since the call began, or let in again since a handshake that did not adopt its level.
	if g.conns[conn] = true; g.shunned(conn.Peer) || conn.Link > g.Replica.Format().Link() {
		conn.Close()
	}
	closeConn := conn.CloseWith(ctx)
	return func() {
		closeConn()
		g.mu.Lock()
		defer g.mu.Unlock()
		delete(g.conns, conn)
	}
}
