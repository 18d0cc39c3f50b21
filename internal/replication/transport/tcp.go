package transport

import (
	"context"
	"net"
	"net/netip"
	"sync/atomic"
	"syscall"
)

// TCP is the real Network.
type TCP struct {
	// Address is where to listen.
	Address string
	// Source, if it names one IP, is where calls leave from.
	Source string

	withoutBBR atomic.Bool
}

// Listen implements Network. Accepted sockets inherit the listener's tuning.
func (t *TCP) Listen() (net.Listener, error) {
	config := net.ListenConfig{Control: t.control, KeepAlive: -1}
	config.SetMultipathTCP(false)
	return config.Listen(context.Background(), "tcp", t.Address)
}

// Dial implements Network.
func (t *TCP) Dial(ctx context.Context, address string) (net.Conn, error) {
	dialer := net.Dialer{Control: t.control, KeepAlive: -1}
	if source, err := netip.ParseAddrPort(t.Source); err == nil && !source.Addr().IsUnspecified() {
		dialer.LocalAddr = &net.TCPAddr{IP: source.Addr().AsSlice()}
	}
	return dialer.DialContext(ctx, "tcp", address)
}

// WithoutBBR reports whether the kernel has refused BBR congestion control.
// Under its usual Cubic, a long link with a little loss carries a twentieth as much.
func (t *TCP) WithoutBBR() bool { return t.withoutBBR.Load() }

func (t *TCP) control(_, _ string, socket syscall.RawConn) error {
	return socket.Control(func(fd uintptr) { t.withoutBBR.Store(!tune(int(fd))) })
}
