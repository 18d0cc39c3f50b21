package replication

import (
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/codec"
	"depotledger.example/depot/internal/replication/transport"
	"depotledger.example/depot/internal/roster"
	"depotledger.example/depot/internal/signal"
)

const (
	// linksMax bounds the links to members that are not neighbours.
	linksMax = 32
	// bridgesMax bounds those of them that this member makes itself.
	bridgesMax = 4
	// bridgeRounds is how long a bridge stays when no neighbour is missing.
	bridgeRounds = 60
	// Dozens have been calling a member that comes back, and it must not become their
	// hub. So for trialRounds a route by a bridge counts at least bridgeHops, and from
	// settleRounds on it is closed if its peer is nearer by another way. Hops that
	// were added instead would put the far end of a chain of bridges out of reach.
	settleRounds, trialRounds, bridgeHops = 2, 10, 6
	// searchRounds is how long a member with no link takes to try every other.
	searchRounds = 12
	// idleSearchRounds is how often one with all its links tries a stranger.
	idleSearchRounds = 16
	// addressBytesMax is above the longest DNS name and a port.
	addressBytesMax = 512
)

// A dialer is the state of the search for links. Gossip.mu guards it.
type dialer struct {
	neighbours []causal.MemberID
	dialing    map[causal.MemberID]bool
	// otherProtocol says whose last call ended in transport.ErrOtherProtocol.
	otherProtocol map[causal.MemberID]bool
	// untried is the rest of one pass over the members, in random order.
	untried []causal.MemberID
	rounds  int
	alone   int // how many it tried last round, with no link at all
}

func (g *Gossip) setRoster(r *roster.Roster) {
	if r == g.roster {
		return
	}
	var ids []causal.MemberID
	for _, m := range r.Members() {
		ids = append(ids, m.ID)
	}
	g.roster, g.dialer.neighbours = r, transport.Neighbours(g.self, ids)
	g.tracker.SetMembers(ids)
	for conn := range g.conns {
		if r.Removed(conn.Peer) {
			conn.Close()
		}
	}
	// A report that came before its author's admission was ignored, so ask again.
	for _, l := range g.links {
		l.reconsider(func(yield func(causal.MemberID) bool) {
			for _, id := range ids {
				if g.tracker.Stamp(id).Beat == 0 && !yield(id) {
					return
				}
			}
		}, true)
	}
}

// keepLinks watches the links for trouble, and each round dials those missing.
func (g *Gossip) keepLinks() {
	const looksPerRound = 4
	every := g.Round / looksPerRound
	for look, due := 0, time.Now(); ; look++ {
		g.mu.Lock()
		g.judgeLinks()
		g.borrow()
		if look%looksPerRound == 0 && g.callsIn(look/looksPerRound) {
			g.dialMissing()
		}
		g.mu.Unlock()
		if due = due.Add(every); time.Until(due) < every/2 { // missed looks are not made up
			due = time.Now().Add(every)
		}
		if !signal.Sleep(g.ctx, time.Until(due)) {
			return
		}
	}
}

// dialMissing dials the neighbours that have no live link. It also tries members
// that there is no route to, since they may be reachable some other way: rarely
// if all is well, and urgently if this member is cut off.
func (g *Gossip) dialMissing() {
	d := &g.dialer
	missing := 0
	for _, n := range d.neighbours {
		// A link that is only slow must not be replaced: handshakes cost CPU, and
		// a lack of it is why every link would be slow at once.
		if l := g.links[n]; l == nil || l.quiet && l.conn.Silence() > g.Endpoint.Timeout/2 && !g.state.swamped {
			missing++
			g.dial(n)
		}
	}
	var bridges []*link
	for _, l := range g.links {
		if l.dialer != g.self || !g.bridge(l) {
			continue
		}
		if g.needless(l) && l.olderThan(settleRounds*g.Round) {
			l.conn.Close()
		} else {
			bridges = append(bridges, l)
		}
	}
	outlived := func(l *link) bool { return l.olderThan(bridgeRounds * g.Round) }
	if i := slices.IndexFunc(bridges, outlived); i >= 0 && len(bridges) > missing {
		bridges[i].conn.Close()
		d.untried = append(d.untried, bridges[i].peer) // first to be tried, if it was needed
	}

	if len(g.links) > 0 {
		d.alone = 0
	}
	tries := 0
	switch d.rounds++; {
	case d.rounds <= 3 || len(bridges) >= bridgesMax: // routes need a moment after a start
	case len(g.links) == 0:
		d.alone = min(2*d.alone+1, 1+len(g.roster.Members())/searchRounds)
		tries = d.alone
	case missing > 0 || d.rounds%idleSearchRounds == 0:
		tries = 1
	}
	g.search(tries)
}

// bridge reports whether a link is no part of the overlay.
func (g *Gossip) bridge(l *link) bool { return !slices.Contains(g.dialer.neighbours, l.peer) }

// needless reports whether a link is a bridge to a member that is nearer by another way.
func (g *Gossip) needless(l *link) bool {
	route, reachable := g.routes.To(l.peer)
	return g.bridge(l) && reachable && route.Via != l.peer
}

// search dials up to tries members that there is no route to.
func (g *Gossip) search(tries int) {
	d := &g.dialer
	if tries > 0 && len(d.untried) == 0 {
		for _, m := range g.roster.Members() {
			d.untried = append(d.untried, m.ID)
		}
		rand.Shuffle(len(d.untried), func(i, j int) { d.untried[i], d.untried[j] = d.untried[j], d.untried[i] })
	}
	for tries > 0 && len(d.untried) > 0 {
		m := d.untried[len(d.untried)-1]
		d.untried = d.untried[:len(d.untried)-1]
		if _, reachable := g.routes.To(m); !reachable && g.links[m] == nil && !g.roster.Removed(m) && g.dial(m) {
			tries--
		}
	}
}

// dial starts a link to a member, unless that is already under way.
func (g *Gossip) dial(to causal.MemberID) bool {
	if g.dialer.dialing[to] {
		return false
	}
	g.dialer.dialing[to] = true
	g.workers.Go(func() {
		kind := kindLink
		if g.removed() {
			kind = kindRetiredLink
		}
		conn, hangUp, err := g.call(g.ctx, to, kind, func() []byte { return []byte(g.Endpoint.Identity.Self().Address) })
		var detail []byte
		if err == nil {
			defer hangUp()
			detail, err = expect(conn, kindProceed, frameBytesMax)
		}
		g.mu.Lock()
		delete(g.dialer.dialing, to)
		g.dialer.otherProtocol[to] = errors.Is(err, transport.ErrOtherProtocol)
		if err != nil {
			g.Greeting.Heard(to)
			g.review()
		}
		g.mu.Unlock()
		if err == nil {
			err = g.runLink(newLink(conn, g.self))
		} else if errors.Is(err, refusedRemoved) {
			g.hearRemoved(conn, detail)
		}
		g.Logger.Debug("no link", "to", g.name(to), "error", err)
	})
	return true
}

func (g *Gossip) acceptLink(conn *transport.Conn, address []byte) error {
	if len(address) > addressBytesMax {
		return codec.ErrMalformed
	}
	if err := conn.Send(kindProceed, nil); err != nil {
		return err
	}
	l := newLink(conn, conn.Peer)
	l.address = string(address)
	return g.runLink(l)
}

// addLink makes l the link to its peer, unless it is one too many.
func (g *Gossip) addLink(l *link) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	old := g.links[l.peer]
	switch {
	case old != nil:
		// When both ends dial at once, both keep the lower member's call.
		// Otherwise a second call means that the first is dead.
		if old.dialer < l.dialer && !old.quiet && time.Since(old.opened) < g.Endpoint.Timeout {
			return false
		}
		old.conn.Close()
		g.routes.Drop(l.peer)
	case !g.bridge(l):
	case len(g.links) >= linksMax || l.dialer == g.self && len(g.links) >= len(g.dialer.neighbours)+bridgesMax:
		return false
	}
	g.links[l.peer] = l
	g.lengthen(l)
	g.review()
	return true
}

func (g *Gossip) dropLink(l *link) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.links[l.peer] == l {
		delete(g.links, l.peer)
		g.routes.Drop(l.peer)
		g.review()
	}
}
