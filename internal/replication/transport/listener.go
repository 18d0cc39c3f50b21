package transport

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"strings"
	"sync"
	"syscall"
	"time"

	"depotledger.example/depot/internal/signal"
)

// rebindEvery is how often a listener that is not bound tries again.
const rebindEvery = time.Second

// bindAddresses returns where to listen for calls to a declared address, in order of preference.
//
//   - A name is never looked up. The name server may be out of reach, and a machine's own name often means
//     127.0.1.1 to itself, or only one of its addresses. So the port is bound on every address.
//   - An IP is bound alone, so that members can share a machine. If the machine lacks it, as behind NAT
//     or while the link is down, the port is bound on every address.
//   - A member that is declared on loopback stays there.
func bindAddresses(declared string) []string {
	host, port, err := net.SplitHostPort(declared)
	ip, notIP := netip.ParseAddr(host)
	switch {
	case err != nil || ip.IsLoopback() || strings.EqualFold(host, "localhost"):
		return []string{declared}
	case notIP != nil:
		return []string{":" + port}
	}
	return []string{declared, ":" + port}
}

// A listener takes calls at the first of some addresses that it can bind, and tries until there is one.
type listener struct {
	addresses []string
	listen    func(ctx context.Context, address string) (net.Listener, error)
	open      context.Context
	cancel    context.CancelFunc

	mu    sync.Mutex
	bound net.Listener
	err   error // of the last try
}

// newListener binds before it returns if it can, unless that would wait for a name server.
func newListener(addresses []string, listen func(context.Context, string) (net.Listener, error)) *listener {
	l := &listener{addresses: addresses, listen: listen}
	l.open, l.cancel = context.WithCancel(context.Background())
	if _, err := netip.ParseAddrPort(addresses[0]); err == nil || strings.HasPrefix(addresses[0], ":") {
		l.bind()
	}
	return l
}

// bind returns the bound socket, after one more try if there is none yet. It must not run twice at once.
func (l *listener) bind() (bound net.Listener) {
	l.mu.Lock()
	bound = l.bound
	l.mu.Unlock()
	if bound != nil {
		return bound
	}
	var err error
	for _, address := range l.addresses {
		if bound, err = l.listen(l.open, address); err == nil || errors.Is(err, syscall.EADDRINUSE) {
			break
		}
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if err == nil && l.open.Err() != nil { // Close has come meanwhile
		_ = bound.Close()
	}
	l.bound, l.err = bound, err
	return bound
}

func (l *listener) state() (address string, err error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.bound == nil {
		return "", l.err
	}
	return l.bound.Addr().String(), nil
}

// Accept is for one goroutine at a time.
func (l *listener) Accept() (net.Conn, error) {
	for {
		if bound := l.bind(); bound != nil {
			return bound.Accept()
		}
		if !signal.Sleep(l.open, rebindEvery) {
			return nil, net.ErrClosed
		}
	}
}

func (l *listener) Close() error {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.cancel(); l.bound == nil {
		return nil
	}
	return l.bound.Close()
}

func (l *listener) Addr() net.Addr {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.bound == nil {
		return &net.TCPAddr{}
	}
	return l.bound.Addr()
}
