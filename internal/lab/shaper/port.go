package shaper

import (
	"cmp"
	"errors"
	"math"
	"net"
	"net/netip"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// synRetry is how often a call into a black hole tries again, as a lost SYN does.
	synRetry = time.Second
	// socketBuffer keeps a backlog at its sender, where a slow link would leave it.
	socketBuffer = 256 << 10

	// Descriptors are kept back for each member's process, listener and clients,
	// and for a few members more.
	descriptorsEach = 7
	spareMembers    = 32
	callDescriptors = 2
	roomRetry       = 100 * time.Millisecond
)

// port is one member's attachment to the network.
type port struct {
	index    int
	actual   netip.AddrPort
	up, down line
	limit    atomic.Int64 // its bits a second, or zero for those of the Links
	barred   atomic.Int32 // the State that new calls to it meet
	trunk    atomic.Pointer[Trunk]
}

// book takes the lines from p to another port for n bytes, and returns when they will have left.
func (p *port) book(to *port, now time.Duration, n int, links Links) time.Duration {
	left := max(p.up.book(now, p.takes(n, links)), to.down.book(now, to.takes(n, links)))
	if out, in := p.trunk.Load(), to.trunk.Load(); out != in {
		if out != nil {
			left = max(left, out.carry(&out.out, now, n))
		}
		if in != nil {
			left = max(left, in.carry(&in.in, now, n))
		}
	}
	return left
}

// takes returns how long its line needs for n bytes.
func (p *port) takes(n int, links Links) time.Duration {
	rate := cmp.Or(p.limit.Load(), links.BitsPerSecond)
	if rate == 0 {
		return 0
	}
	return time.Duration(int64(n) * 8 * int64(time.Second) / rate)
}

// line is one direction of a member's access link.
type line struct {
	bytes atomic.Int64
	free  atomic.Int64 // when all that was booked so far has left
}

// book takes the line for d, from now or when it is next free, and returns the end.
func (l *line) book(now, d time.Duration) time.Duration {
	for {
		free := l.free.Load()
		end := max(time.Duration(free), now) + d
		if l.free.CompareAndSwap(free, int64(end)) {
			return end
		}
	}
}

func (n *Network) accept(ln *net.TCPListener, callee *port) {
	for {
		conn, err := ln.AcceptTCP()
		switch {
		case errors.Is(err, net.ErrClosed):
			return
		case err != nil:
			n.sleep(synRetry) // out of descriptors: the call waits in the backlog
		case !n.admitCall():
			conn.Close()
		default:
			n.owned.Go(func() { n.connect(conn, callee) })
		}
	}
}

// LinksEach returns how many links each of so many members can have, before this process runs out of descriptors.
func LinksEach(members int) (int, error) {
	limit, err := descriptorLimit()
	return 2 * (int(limit) - descriptorsEach*(members+spareMembers)) / callDescriptors / members, err
}

func descriptorLimit() (int64, error) {
	var limit unix.Rlimit
	err := unix.Getrlimit(unix.RLIMIT_NOFILE, &limit)
	return int64(min(limit.Cur, math.MaxInt32)), err
}

// admitCall waits until there are descriptors for one more call, and reports
// whether the network is still open. Later calls wait in the listener's backlog,
// where they need none.
func (n *Network) admitCall() bool {
	if n.take(callDescriptors) {
		return true
	}
	n.delayed.Add(1)
	for n.sleep(roomRetry) {
		if n.take(callDescriptors) {
			return true
		}
	}
	return false
}

// take counts descriptors in, unless that would leave this process short.
// Whoever closes them counts them out.
func (n *Network) take(descriptors int64) bool {
	n.mu.RLock()
	spare := n.descriptors - descriptorsEach*int64(len(n.ports)+spareMembers)
	n.mu.RUnlock()
	if n.held.Add(descriptors) <= spare {
		return true
	}
	n.held.Add(-descriptors)
	return false
}

// connect completes a call, or hangs up on it.
func (n *Network) connect(conn *net.TCPConn, callee *port) {
	caller := n.portAt(conn.RemoteAddr().(*net.TCPAddr).AddrPort().Addr().Unmap())
	if in, err := detach(conn); err == nil {
		if out, err := n.dial(in, caller, callee); err == nil {
			n.shards[int(n.dealt.Add(1))%len(n.shards)].adopt(newLink(in, out, caller, callee))
			return
		}
		unix.Close(in)
	}
	n.held.Add(-callDescriptors)
}

// portAt finds the member at an IP. A stranger is shaped too, but never cut off.
func (n *Network) portAt(ip netip.Addr) *port {
	n.mu.RLock()
	defer n.mu.RUnlock()
	if p, ok := n.byIP[ip]; ok {
		return p
	}
	return &port{index: -1, actual: netip.AddrPortFrom(ip, 0)}
}

var errNoPath = errors.New("no path")

// dial waits as long as TCP's handshake would have taken, then calls the callee.
func (n *Network) dial(in int, caller, callee *port) (int, error) {
	if !n.sleep(n.links.RoundTrip) {
		return 0, net.ErrClosed
	}
	if n.between(caller, callee) != Open && !n.awaitPath(in, caller, callee) {
		return 0, errNoPath
	}
	dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: caller.actual.Addr().AsSlice()}}
	conn, err := dialer.DialContext(n.ctx, "tcp", callee.actual.String())
	if err != nil {
		return 0, err
	}
	return detach(conn.(*net.TCPConn))
}

// awaitPath holds a call that cannot get through, and reports whether it now can.
// Most calls in a partition are like this, and they need only the caller's descriptor.
func (n *Network) awaitPath(in int, caller, callee *port) bool {
	n.held.Add(-1)
	for n.between(caller, callee) != Reset && !hungUp(in) && n.sleep(synRetry) {
		if n.between(caller, callee) == Open {
			if n.take(1) {
				return true
			}
			n.delayed.Add(1)
		}
	}
	n.held.Add(1)
	return false
}

// between returns what a new call meets.
func (n *Network) between(caller, callee *port) State {
	return max(n.state(caller, callee), n.state(callee, caller), State(callee.barred.Load()))
}

// sleep waits for d, and reports whether the network is still open.
func (n *Network) sleep(d time.Duration) bool {
	select {
	case <-time.After(d):
		return true
	case <-n.ctx.Done():
		return false
	}
}

// detach takes a connection's socket away from the Go runtime's poller.
func detach(conn *net.TCPConn) (fd int, err error) {
	defer conn.Close()
	if err := conn.SetReadBuffer(socketBuffer); err != nil {
		return 0, err
	}
	raw, err := conn.SyscallConn()
	if err != nil {
		return 0, err
	}
	failed := raw.Control(func(s uintptr) { fd, err = unix.FcntlInt(s, unix.F_DUPFD_CLOEXEC, 0) })
	return fd, errors.Join(failed, err)
}
