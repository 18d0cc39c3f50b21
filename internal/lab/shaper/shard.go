package shaper

import (
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// tick is the shaper's resolution. Shards poll on it and are never woken by a
	// write, which spares each write a context switch at either end.
	tick = 2 * time.Millisecond
	// idleTick is the pace of a shard with no links.
	idleTick = 10 * time.Millisecond
	maxRead  = 256 << 10
)

// shard moves the bytes of some of the links, on one goroutine.
type shard struct {
	net    *Network
	poller *poller
	flows  map[int]*flow // by the socket that they read
	busy   []*flow       // those with bytes to read or deliver
	epoch  uint64        // of the cuts that the flows' states reflect
	buf    []byte

	mu      sync.Mutex
	adopted []*link
}

// began is the zero of the shaper's clock.
var began = time.Now()

func newShard(n *Network) (*shard, error) {
	p, err := newPoller()
	if err != nil {
		return nil, err
	}
	size := int64(maxRead)
	if bits := n.links.BitsPerSecond; bits > 0 {
		size = min(size, max(packetBytes, bits/8/int64(time.Second/turn)))
	}
	return &shard{net: n, poller: p, flows: map[int]*flow{}, buf: make([]byte, size)}, nil
}

func (s *shard) adopt(l *link) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.adopted = append(s.adopted, l)
}

func (s *shard) run() {
	for s.net.ctx.Err() == nil {
		next := time.Now().Add(tick)
		if len(s.flows) == 0 {
			next = next.Add(idleTick)
		}
		s.admit()
		s.applyCuts()
		s.poller.poll(s.wake)
		now := time.Since(began)
		s.busy = slices.DeleteFunc(s.busy, func(f *flow) bool { return s.step(f, now) })
		time.Sleep(time.Until(next))
	}
}

// admit starts serving the links adopted since the last tick.
func (s *shard) admit() {
	s.mu.Lock()
	links := s.adopted
	s.adopted = nil
	s.mu.Unlock()
	for _, l := range links {
		a, b := &l.flows[0], &l.flows[1]
		s.flows[a.src], s.flows[b.src] = a, b
		if s.poller.add(a.src) != nil || s.poller.add(b.src) != nil {
			s.drop(l)
		}
		s.applyCut(a)
		s.applyCut(b)
	}
}

func (s *shard) applyCuts() {
	if epoch := s.net.epoch.Load(); epoch != s.epoch {
		s.epoch = epoch
		for _, f := range s.flows {
			s.applyCut(f)
		}
	}
}

func (s *shard) applyCut(f *flow) {
	if f.state = s.net.state(f.from, f.to); f.state == Reset {
		s.drop(f.link)
	}
}

func (s *shard) wake(socket int, hungUp bool) {
	f := s.flows[socket]
	f.readable = true
	f.closing = f.closing || hungUp
	if !f.listed {
		f.listed = true
		s.busy = append(s.busy, f)
	}
}

// step moves one flow's bytes, and reports whether it has nothing left to do.
func (s *shard) step(f *flow, now time.Duration) (idle bool) {
	if f.link.closed {
		return true
	}
	f.take(now, s.net.links, s.buf)
	if !f.deliver(now) {
		s.drop(f.link)
		return true
	}
	f.listed = f.readable || len(f.chunks) > 0
	return !f.listed
}

func (s *shard) drop(l *link) {
	if l.closed {
		return
	}
	l.closed = true
	s.net.held.Add(-callDescriptors)
	for i := range l.flows {
		socket := l.flows[i].src
		delete(s.flows, socket)
		s.poller.remove(socket)
		unix.Close(socket)
	}
}

// close drops every link. The shard must have stopped running.
func (s *shard) close() {
	s.admit()
	for _, f := range s.flows {
		s.drop(f.link)
	}
	s.poller.close()
}
