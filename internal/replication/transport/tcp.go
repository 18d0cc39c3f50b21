package transport

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"sync/atomic"
	"syscall"

	"depotledger.example/depot/internal/mtu"
)

// TCP is the real Network.
type TCP struct {
	// Address is where to listen, if the operator has said. If it names one IP, calls leave from there when they can.
	Address string
	// Declared is where peers call this member. With no Address, it decides where to listen.
	Declared string

	listener   atomic.Pointer[listener] // the latest
	withoutBBR atomic.Bool
	calls      mtu.Dialer
}

// Listen implements Network, and never fails: a member must serve its clients whatever its network does.
// The listener goes on trying to bind, and Listening says how that stands.
func (t *TCP) Listen() (net.Listener, error) {
	config := net.ListenConfig{Control: t.control, KeepAlive: -1} // accepted sockets inherit the tuning
	config.SetMultipathTCP(false)
	addresses := []string{t.Address}
	if t.Address == "" {
		addresses = bindAddresses(t.Declared)
	}
	l := newListener(addresses, func(ctx context.Context, address string) (net.Listener, error) {
		return config.Listen(ctx, "tcp", address)
	})
	t.listener.Store(l)
	return l, nil
}

// Listening returns the address that is bound, or else why none is. Both are empty before the first try has ended.
func (t *TCP) Listening() (address string, err error) {
	if l := t.listener.Load(); l != nil {
		return l.state()
	}
	return "", nil
}

// Dial implements Network.
func (t *TCP) Dial(ctx context.Context, address string) (net.Conn, error) {
	dialer := net.Dialer{Control: t.control, KeepAlive: -1}
	if source, err := netip.ParseAddrPort(t.Address); err == nil && !source.Addr().IsUnspecified() {
		from := dialer
		from.LocalAddr = &net.TCPAddr{IP: source.Addr().AsSlice()}
		if conn, err := t.calls.Dial(ctx, from, address); !unusableSource(err) {
			return conn, err
		}
	}
	return t.calls.Dial(ctx, dialer, address)
}

// Narrow returns the addresses that only small packets reach.
func (t *TCP) Narrow() []string { return t.calls.Narrow() }

// unusableSource reports whether a call could not leave from the address that it was given.
// That may be of another family than the peer's, absent, or without a route to the peer.
func unusableSource(err error) bool {
	_, otherFamily := errors.AsType[*net.AddrError](err)
	return otherFamily || errors.Is(err, syscall.EADDRNOTAVAIL) || errors.Is(err, syscall.EINVAL) ||
		errors.Is(err, syscall.ENETUNREACH)
}

// WithoutBBR reports whether the kernel has refused BBR congestion control.
// Under its usual Cubic, a long link with a little loss carries a twentieth as much.
func (t *TCP) WithoutBBR() bool { return t.withoutBBR.Load() }

func (t *TCP) control(_, _ string, socket syscall.RawConn) error {
	return socket.Control(func(fd uintptr) { t.withoutBBR.Store(!tune(int(fd))) })
}
