// Package shaper puts wide-area links between members that run on one machine.
//
// A TCP proxy stands at each member's declared address, and knows the caller by
// its source IP. Bytes are delayed, rationed and held back, but never changed or
// reordered within a connection: loss shows as TCP shows it, as a stall.
// With Links.Packets there is no proxy, and the shaper carries IP packets.
package shaper

import (
	"context"
	"fmt"
	"net"
	"net/netip"
	"runtime"
	"sync"
	"sync/atomic"
	"time"
)

// Links describes every link of a network. The zero value adds nothing.
type Links struct {
	RoundTrip     time.Duration
	BitsPerSecond int64   // for each member, each way; 0 is unlimited
	Loss          float64 // the share of packets lost, from 0 to 1
	// Packets carries packets of 1,500 bytes, so that the kernel's TCP is measured too. It is off since it needs a network
	// namespace, and more of the lab's time. Turn it on after a change to the transport. See journal/real-packets.md.
	Packets bool
}

// State is the condition of the path from one member to another.
type State int

const (
	// Open carries bytes.
	Open State = iota
	// BlackHole holds bytes and closes back without a word, until it is opened.
	BlackHole
	// Reset breaks connections, and refuses new ones.
	Reset
)

// Network is a set of members and the paths between them. Members are numbered
// from 0, in the order in which they were attached.
type Network struct {
	links  Links
	shards []*shard
	dealt  atomic.Uint32 // connections dealt to shards so far
	ctx    context.Context
	cancel context.CancelFunc
	owned  sync.WaitGroup

	descriptors   int64 // that this process may have open
	held, delayed atomic.Int64

	mu    sync.RWMutex
	ports []*port
	byIP  map[netip.Addr]*port
	cuts  map[[2]int]State
	epoch atomic.Uint64 // rises whenever cuts changes
}

// New returns a network with no members.
func New(links Links) (*Network, error) {
	limit, err := descriptorLimit()
	if err != nil {
		return nil, fmt.Errorf("start the link shaper: %w", err)
	}
	n := &Network{links: links, descriptors: limit, byIP: map[netip.Addr]*port{}, cuts: map[[2]int]State{}}
	n.ctx, n.cancel = context.WithCancel(context.Background())
	if links.Packets {
		tunnel, err := openTunnel()
		if err != nil {
			n.Close()
			return nil, fmt.Errorf("start the link shaper: %w", err)
		}
		context.AfterFunc(n.ctx, func() { tunnel.Close() })
		n.owned.Go(func() { n.route(tunnel) })
		return n, nil
	}
	for range max(1, runtime.GOMAXPROCS(0)/5) {
		s, err := newShard(n)
		if err != nil {
			n.Close()
			return nil, fmt.Errorf("start the link shaper: %w", err)
		}
		n.shards = append(n.shards, s)
		n.owned.Go(s.run)
	}
	return n, nil
}

// Attach adds a member that peers call at declared, that really listens at
// actual, and whose own calls come from actual's IP. With Links.Packets, declared must be ThroughTunnel(actual).
func (n *Network) Attach(declared, actual netip.AddrPort) error {
	if n.links.Packets {
		n.addPort(actual)
		return nil
	}
	ln, err := net.ListenTCP("tcp", net.TCPAddrFromAddrPort(declared))
	if err != nil {
		return fmt.Errorf("shape the links of %s: %w", declared, err)
	}
	context.AfterFunc(n.ctx, func() { ln.Close() })
	p := n.addPort(actual)
	n.owned.Go(func() { n.accept(ln, p) })
	return nil
}

func (n *Network) addPort(actual netip.AddrPort) *port {
	n.mu.Lock()
	defer n.mu.Unlock()
	p := &port{index: len(n.ports), actual: actual}
	n.ports = append(n.ports, p)
	n.byIP[actual.Addr()] = p
	return p
}

// Cut sets the state of every path from a member of from to a member of to.
// The paths back keep theirs.
func (n *Network) Cut(state State, from, to []int) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, a := range from {
		for _, b := range to {
			n.cuts[[2]int{a, b}] = state
		}
	}
	n.epoch.Add(1)
}

// Partition sets the state of the paths between a and b, both ways.
func (n *Network) Partition(state State, a, b []int) {
	n.Cut(state, a, b)
	n.Cut(state, b, a)
}

// Isolate sets the state of the paths between one member and all the others.
func (n *Network) Isolate(state State, member int) {
	n.mu.RLock()
	all := make([]int, len(n.ports))
	n.mu.RUnlock()
	for i := range all {
		all[i] = i
	}
	n.Partition(state, []int{member}, all)
}

// BarCalls sets what new calls to a member meet, as a NAT does. Its own calls carry bytes both ways. Heal leaves this as it is.
func (n *Network) BarCalls(state State, member int) {
	n.mu.RLock()
	defer n.mu.RUnlock()
	n.ports[member].barred.Store(int32(state))
}

// Limit gives one member a thin line of its own, each way. Zero gives it that of the Links again.
func (n *Network) Limit(member int, bitsPerSecond int64) {
	n.mu.RLock()
	defer n.mu.RUnlock()
	n.ports[member].limit.Store(bitsPerSecond)
}

// Heal opens every path.
func (n *Network) Heal() {
	n.mu.Lock()
	defer n.mu.Unlock()
	clear(n.cuts)
	n.epoch.Add(1)
}

// Bytes returns how much a member has sent to its peers, and received from them.
// It counts TLS framing, and with Links.Packets TCP and IP headers too.
func (n *Network) Bytes(member int) (sent, received int64) {
	n.mu.RLock()
	defer n.mu.RUnlock()
	p := n.ports[member]
	return p.up.bytes.Load(), p.down.bytes.Load()
}

// Delayed returns how often a call had to wait because this process could not
// hold more. Unless it is zero, the network was worse than it was told to be.
func (n *Network) Delayed() int64 { return n.delayed.Load() }

// Close breaks every connection and frees every address.
func (n *Network) Close() {
	n.cancel()
	n.owned.Wait()
	for _, s := range n.shards {
		s.close()
	}
}

func (n *Network) state(from, to *port) State {
	n.mu.RLock()
	defer n.mu.RUnlock()
	return n.cuts[[2]int{from.index, to.index}]
}
