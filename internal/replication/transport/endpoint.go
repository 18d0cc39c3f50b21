package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"sync"
	"time"

	"depotledger.example/depot/internal/auth/identity"
	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/format"
	"depotledger.example/depot/internal/roster"
	"depotledger.example/depot/internal/signal"
)

const (
	// answeringMax bounds what strangers can make a node hold.
	answeringMax = 256
	// callingMax bounds a cut-off member's search, if something takes its calls and
	// says nothing. Each handshake holds about 60 kB, most of it stack.
	callingMax = 128
)

// A Network makes sockets. Tests supply their own.
type Network interface {
	Listen() (net.Listener, error)
	Dial(ctx context.Context, address string) (net.Conn, error)
}

// An Endpoint makes and takes authenticated connections for one member.
type Endpoint struct {
	Identity *identity.Identity
	Network  Network
	Format   *format.Markers
	// ConnectTimeout bounds reaching a peer, and AnswerTimeout the handshake that
	// follows: a proxy may take a call and pass nothing on. Timeout bounds a
	// caller's handshake, and the silence on a connection.
	ConnectTimeout, AnswerTimeout, Timeout time.Duration
	Traffic                                Traffic
	// NewSpill, if set, returns a file for a frame of some size, or nil if the disk cannot take one.
	NewSpill func(bytes int) Spill

	answering, calling handshakes
	strain             strain
	uplink             uplink
	room               room
}

type connectedKey struct{}

// WhenConnected returns a context that makes Dial call connected before the handshake, once something has taken the call.
func WhenConnected(ctx context.Context, connected func()) context.Context {
	return context.WithValue(ctx, connectedKey{}, connected)
}

// Dial connects to a member, and to nobody else who may be at its address.
func (e *Endpoint) Dial(ctx context.Context, to roster.Member) (*Conn, error) {
	connecting, cancel := context.WithTimeout(ctx, e.ConnectTimeout)
	defer cancel()
	socket, err := e.Network.Dial(connecting, to.Address)
	if err != nil {
		return nil, err
	}
	if connected, ok := ctx.Value(connectedKey{}).(func()); ok {
		connected()
	}
	e.calling.begin(socket, callingMax)
	defer e.calling.end(socket)
	answering, cancel := context.WithTimeout(ctx, e.AnswerTimeout)
	defer cancel()
	return e.secure(answering, socket, &e.calling.ration, tls.Client, e.Identity.PeerClientTLS(to.ID))
}

// Serve calls handle, in a goroutine of its own, with each member that
// connects. When ctx ends it closes ln, and waits for the handlers.
func (e *Endpoint) Serve(ctx context.Context, ln net.Listener, handle func(*Conn)) {
	var handlers sync.WaitGroup
	defer handlers.Wait()
	defer context.AfterFunc(ctx, func() { _ = ln.Close() })()
	for {
		socket, err := ln.Accept()
		if err != nil {
			if errors.Is(err, net.ErrClosed) || !signal.Sleep(ctx, 50*time.Millisecond) {
				return
			}
			continue // probably out of file descriptors
		}
		ctx, cancel := context.WithCancel(ctx)
		dropped := &droppable{socket, cancel}
		e.answering.begin(dropped, answeringMax)
		handlers.Go(func() {
			defer cancel()
			conn, err := e.secure(ctx, socket, &e.answering.ration, tls.Server, e.Identity.PeerServerTLS())
			if e.answering.end(dropped); err == nil {
				handle(conn)
			}
		})
	}
}

func (e *Endpoint) secure(ctx context.Context, socket net.Conn, r *ration, side func(net.Conn, *tls.Config) *tls.Conn, config *tls.Config) (*Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, e.Timeout)
	defer cancel()
	config = config.Clone()
	config.NextProtos, config.DynamicRecordSizingDisabled = protocols(e.Format), true
	w := &wire{Conn: socket, total: &e.Traffic, strain: &e.strain, uplink: &e.uplink, ration: r, ended: ctx.Done(), timeout: e.Timeout, opened: time.Now()}
	secured := side(w, config)
	var peer causal.MemberID
	err := secured.HandshakeContext(ctx)
	if err == nil {
		peer, err = identity.PeerID(secured.ConnectionState())
	}
	var agreed int
	if err == nil {
		agreed, err = agreedFormat(e.Format, secured.ConnectionState())
	} else if refusedProtocol(err) {
		err = ErrOtherProtocol
	}
	if err != nil {
		_ = w.Close()
		return nil, err
	}
	w.secure(peer)
	conn := newConn(peer, w, &e.room, inFormat(agreed, secured))
	conn.newSpill = e.NewSpill
	conn.Format, conn.PeerName = agreed, secured.ConnectionState().PeerCertificates[0].Subject.CommonName
	return conn, nil
}
