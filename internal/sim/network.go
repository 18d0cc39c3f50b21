package sim

import (
	"context"
	"net"
	"slices"
	"sync"
	"syscall"
	"time"

	"depotledger.example/depot/internal/signal"
)

const (
	// Delay is how long bytes take between members unless Shape says otherwise.
	Delay = 10 * time.Millisecond
	// synRetry is when TCP first repeats a call that got no answer.
	synRetry = time.Second
	backlog  = 128
)

// A Network joins the members of a cluster, and behaves as TCP does: bytes on a
// path that is cut are held up and never lost, until an end gives up.
type Network struct {
	mu      sync.Mutex
	paths   map[[2]*Member]*path
	ports   map[string]*port // the latest at each address
	sockets map[*socket]bool
	// uncallable members drop the calls that come to them.
	uncallable map[*Member]bool
	proxied    map[*Member]bool
	mute       map[*Member]bool
}

// A path is one direction between two members.
type path struct {
	*line
	cut     bool
	delay   time.Duration
	sent    int64
	changed signal.Broadcast
}

// A line carries the bytes of one path, or of several, in the order in which they were written.
type line struct {
	rate     int // bytes a second, or zero for no limit
	busyTill time.Time
}

func newNetwork() *Network {
	return &Network{paths: map[[2]*Member]*path{}, ports: map[string]*port{}, sockets: map[*socket]bool{}, uncallable: map[*Member]bool{}, proxied: map[*Member]bool{}, mute: map[*Member]bool{}}
}

func (n *Network) path(from, to *Member) *path {
	key := [2]*Member{from, to}
	if n.paths[key] == nil {
		n.paths[key] = &path{line: new(line), delay: Delay}
	}
	return n.paths[key]
}

// CutOneWay makes a black hole of the path from one member to another.
func (n *Network) CutOneWay(from, to *Member) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.path(from, to).cut = true
}

// Cut makes a black hole of both paths between two members.
func (n *Network) Cut(a, b *Member) {
	n.CutOneWay(a, b)
	n.CutOneWay(b, a)
}

// Mend undoes any cut between two members.
func (n *Network) Mend(a, b *Member) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, p := range []*path{n.path(a, b), n.path(b, a)} {
		p.cut = false
		p.changed.Send()
	}
}

// SetUncallable makes calls to a member go unanswered, as NAT does, or lets them through
// again. Its own calls work, and so do the connections that it has.
func (n *Network) SetUncallable(m *Member, uncallable bool) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.uncallable[m] = uncallable
}

// SetProxied has all that a member sends acknowledged at once, so that it cannot see what is still on its line.
func (n *Network) SetProxied(m *Member, proxied bool) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.proxied[m] = proxied
}

// SetMute has new calls to a member taken and never passed on, as by a proxy whose line is cut.
func (n *Network) SetMute(m *Member, mute bool) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.mute[m] = mute
}

// Shape sets the one-way delay between two members, and the bytes a second that
// pass each way. A rate of zero is no limit.
func (n *Network) Shape(a, b *Member, delay time.Duration, rate int) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, p := range []*path{n.path(a, b), n.path(b, a)} {
		p.delay, p.rate = delay, rate
	}
}

// ShareUplink puts all that a member sends to some others on one line, of so many bytes a second.
func (n *Network) ShareUplink(from *Member, to []*Member, rate int) {
	n.mu.Lock()
	defer n.mu.Unlock()
	shared := &line{rate: rate}
	for _, m := range to {
		n.path(from, m).line = shared
	}
}

// ShareDownlink is ShareUplink for all that some others send to a member.
func (n *Network) ShareDownlink(to *Member, from []*Member, rate int) {
	n.mu.Lock()
	defer n.mu.Unlock()
	shared := &line{rate: rate}
	for _, m := range from {
		n.path(m, to).line = shared
	}
}

// Unclog lets the bytes that wait for a slow path go now, as they would if it became fast.
// Shape alone leaves them to arrive at the old rate.
func (n *Network) Unclog() (longestWait time.Duration) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for s := range n.sockets {
		soon := time.Now().Add(s.in.delay)
		for i := range s.inbox {
			if p := &s.inbox[i]; p.arrives.After(soon) {
				longestWait, p.arrives = max(longestWait, p.arrives.Sub(soon)), soon
			}
		}
		s.changed.Send()
	}
	return longestWait
}

// Reset breaks every connection between two members, with what is in flight.
func (n *Network) Reset(a, b *Member) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.reset(func(s *socket) bool {
		return s.port.member == a && s.peer.port.member == b || s.port.member == b && s.peer.port.member == a
	})
}

func (n *Network) reset(chosen func(*socket) bool) {
	for s := range n.sockets {
		if chosen(s) {
			s.err = syscall.ECONNRESET
			s.wake()
		}
	}
}

// Sent returns the bytes that one member has sent to another.
func (n *Network) Sent(from, to *Member) int64 {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.path(from, to).sent
}

// Total returns the bytes that all members have sent.
func (n *Network) Total() (bytes int64) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, p := range n.paths {
		bytes += p.sent
	}
	return bytes
}

// A port is one run of one member's hold on the network: its transport.Network.
type port struct {
	network  *Network
	member   *Member
	dead     bool // its machine has lost power, so nothing leaves or answers
	listener *listener
}

// attach gives a starting member its port. Peers that still hold connections to
// its last run learn that they are gone.
func (n *Network) attach(m *Member) *port {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.reset(func(s *socket) bool { return s.peer.port.member == m && s.peer.port.dead && !s.in.cut })
	n.ports[m.Address] = &port{network: n, member: m}
	return n.ports[m.Address]
}

func (p *port) unplug() {
	p.network.mu.Lock()
	defer p.network.mu.Unlock()
	p.dead = true
}

func (p *port) Listen() (net.Listener, error) {
	p.network.mu.Lock()
	defer p.network.mu.Unlock()
	p.listener = &listener{port: p, arrived: signal.NewNudge()}
	return p.listener, nil
}

func (p *port) Dial(ctx context.Context, address string) (net.Conn, error) {
	for retry := synRetry; ; retry *= 2 {
		wait, answered := p.probe(address)
		if !answered {
			wait = retry
		}
		if !signal.Sleep(ctx, wait) {
			return nil, ctx.Err()
		}
		if answered {
			return p.connect(address)
		}
	}
}

func (p *port) probe(address string) (roundTrip time.Duration, answered bool) {
	n := p.network
	n.mu.Lock()
	defer n.mu.Unlock()
	to := n.ports[address]
	if to == nil || to.dead || p.dead || n.uncallable[to.member] {
		return 0, false
	}
	there, back := n.path(p.member, to.member), n.path(to.member, p.member)
	if there.cut || back.cut {
		return 0, false
	}
	return there.delay + back.delay, true
}

func (p *port) connect(address string) (net.Conn, error) {
	n := p.network
	n.mu.Lock()
	defer n.mu.Unlock()
	to := n.ports[address]
	if to.listener == nil || len(to.listener.waiting) >= backlog {
		return nil, syscall.ECONNREFUSED
	}
	there, back := n.path(p.member, to.member), n.path(to.member, p.member)
	near, far := &socket{port: p, out: there, in: back}, &socket{port: to, out: back, in: there}
	near.peer, far.peer = far, near
	n.sockets[near], n.sockets[far] = true, true
	if !n.mute[to.member] {
		to.listener.waiting = append(to.listener.waiting, far)
		to.listener.arrived.Send()
	}
	return near, nil
}

type listener struct {
	port    *port
	waiting []*socket
	arrived signal.Nudge
}

func (l *listener) Accept() (net.Conn, error) {
	mu := &l.port.network.mu
	mu.Lock()
	defer mu.Unlock()
	for l.port.listener == l && len(l.waiting) == 0 {
		mu.Unlock()
		<-l.arrived
		mu.Lock()
	}
	if l.port.listener != l {
		return nil, net.ErrClosed
	}
	s := l.waiting[0]
	l.waiting = slices.Delete(l.waiting, 0, 1)
	return s, nil
}

func (l *listener) Close() error {
	l.port.network.mu.Lock()
	defer l.port.network.mu.Unlock()
	if l.port.listener == l {
		l.port.listener = nil
	}
	for _, s := range l.waiting {
		s.close()
	}
	l.arrived.Send()
	return nil
}

func (l *listener) Addr() net.Addr { return &net.TCPAddr{} }
