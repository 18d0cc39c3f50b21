package rig

import (
	"net"
	"sync"
	"time"
)

// A Network is a proxy at each member's declared address, so that links can be cut.
type Network struct {
	mu    sync.Mutex
	cuts  map[*cut]bool
	names map[string]string // by IP
	lines map[*line]bool
}

func newNetwork() *Network {
	return &Network{cuts: map[*cut]bool{}, names: map[string]string{}, lines: map[*line]bool{}}
}

// A cut parts some members from the rest. A silent one holds bytes until it heals; any other resets.
type cut struct {
	side   map[string]bool
	silent bool
	oneWay bool // only what the side sends is held
}

// Cut parts some members from the rest.
func (n *Network) Cut(silent bool, names ...string) (heal func()) {
	return n.impose(&cut{silent: silent}, names)
}

// Mute holds what some members send to the rest, and lets them go on hearing.
func (n *Network) Mute(names ...string) (heal func()) {
	return n.impose(&cut{silent: true, oneWay: true}, names)
}

func (n *Network) impose(c *cut, names []string) (heal func()) {
	c.side = map[string]bool{}
	for _, name := range names {
		c.side[name] = true
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	n.cuts[c] = true
	return func() {
		n.mu.Lock()
		defer n.mu.Unlock()
		delete(n.cuts, c)
	}
}

func (n *Network) between(a, b string) (held, reset bool) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for c := range n.cuts {
		if c.side[a] != c.side[b] && (c.side[a] || !c.oneWay) {
			held, reset = held || c.silent, reset || !c.silent
		}
	}
	return
}

// wait returns true once bytes may pass from a to b, and false if the link is to be reset.
func (n *Network) wait(a, b string) bool {
	for {
		held, reset := n.between(a, b)
		if reset || !held {
			return !reset
		}
		time.Sleep(10 * time.Millisecond)
	}
}

// serve carries the calls to a member, unless it is behind NAT.
func (n *Network) serve(m *Member, delay time.Duration) error {
	n.mu.Lock()
	n.names[m.ip] = m.Name
	n.mu.Unlock()
	if m.Uncallable {
		return nil
	}
	l, err := net.Listen("tcp4", m.Address())
	if err != nil {
		return err
	}
	go accept(l, func(c net.Conn) { n.carry(c, n.owner(c), m.Name, m.ip+behindPort, delay) })
	return nil
}

func accept(l net.Listener, handle func(net.Conn)) {
	for {
		c, err := l.Accept()
		if err != nil {
			return
		}
		go handle(c)
	}
}

func (n *Network) carry(in net.Conn, caller, callee, inner string, delay time.Duration) {
	defer in.Close()
	if caller == "" || !n.wait(caller, callee) {
		return
	}
	out, err := net.DialTimeout("tcp4", inner, time.Second)
	if err != nil {
		return
	}
	defer out.Close()
	done := make(chan bool, 2)
	pump := func(to, from net.Conn, sender, receiver string) {
		defer func() { done <- true }()
		buf := make([]byte, 64<<10)
		// The judge prices a transfer at one full buffer in each delay. A socket of the usual size holds under
		// two, and is not refilled until both have been read, so every second read would be short.
		if socket, ok := from.(*net.TCPConn); ok {
			_ = socket.SetReadBuffer(4 * len(buf))
		}
		for {
			size, err := from.Read(buf[:n.burst(caller, callee, len(buf))])
			time.Sleep(delay)
			n.queue(caller, callee, size)
			if !n.wait(sender, receiver) {
				return
			}
			if _, werr := to.Write(buf[:size]); err != nil || werr != nil {
				return
			}
		}
	}
	go pump(in, out, callee, caller)
	go pump(out, in, caller, callee)
	<-done
}

// owner names the member that made a call, which comes from that member's IP.
func (n *Network) owner(c net.Conn) string {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.names[c.RemoteAddr().(*net.TCPAddr).IP.String()]
}
