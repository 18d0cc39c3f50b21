package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"depotledger.example/depot/internal/auth/identity"
	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/signal"
)

const (
	// answeringMax bounds what strangers can make a node hold.
	answeringMax = 256
	// overtimeMax is how many of those may outlast a timeout, and missedTimeouts for how long after one of its own calls has failed.
	overtimeMax, missedTimeouts = 48, 4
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
	// ConnectTimeout bounds reaching a peer, and AnswerTimeout the handshake that
	// follows: a proxy may take a call and pass nothing on. Timeout bounds a
	// caller's handshake, and the silence on a connection. All give way to a slow line.
	ConnectTimeout, AnswerTimeout, Timeout time.Duration
	// ConnectEvery is how often a call that has not connected is tried afresh. If it is under ConnectTimeout, the tries overlap.
	ConnectEvery time.Duration
	Traffic      Traffic
	// NewSpill, if set, returns a file for a frame of some size, or nil if the disk cannot take one.
	NewSpill func(bytes int) Spill

	answering, overtime, calling handshakes
	// These are of its own calls.
	missed, overdue lately
	lastFailure     atomic.Pointer[string]
	strain          strain
	uplink          uplink
	room            room

	unwelcome atomic.Pointer[func(causal.MemberID) bool]
	level     atomic.Pointer[Level]
}

// SetUnwelcome says whose calls will bring no link. They are left out of Traffic.Lasting as soon as the caller has named itself.
func (e *Endpoint) SetUnwelcome(unwelcome func(causal.MemberID) bool) { e.unwelcome.Store(&unwelcome) }

// Serve calls handle, in a goroutine of its own, with each member that
// connects. When ctx ends it closes ln, and waits for the handlers.
func (e *Endpoint) Serve(ctx context.Context, ln net.Listener, handle func(*Conn)) {
	e.uplink.serving.Store(&ctx)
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
			w := e.newWire(socket)
			w.unwelcome = e.unwelcome.Load()
			conn, err := e.secure(ctx, w, tls.Server, e.Identity.PeerServerTLS(), e.Timeout, func(ctx context.Context) { e.awaitCaller(ctx, w) })
			if e.answering.end(dropped); err == nil {
				handle(conn)
			}
		})
	}
}

// awaitCaller returns when a caller's handshake that is overdue is to be given up, or has ended. The caller may be anybody,
// so it is waited for only while this member's own calls fail too. If it has sent nothing, they must be as slow.
func (e *Endpoint) awaitCaller(ctx context.Context, w *wire) {
	awaited := func() bool {
		span := missedTimeouts * e.Timeout
		return e.overdue.within(span) || e.uplink.anySlow() || e.missed.within(span) && w.own.Received.Load() > 0
	}
	if !awaited() {
		return
	}
	e.overtime.begin(w.Conn, overtimeMax)
	defer e.overtime.end(w.Conn)
	for signal.Sleep(ctx, e.Timeout) && awaited() {
	}
}

func (e *Endpoint) newWire(socket net.Conn) *wire {
	return &wire{Conn: socket, total: &e.Traffic, strain: &e.strain, uplink: &e.uplink, timeout: e.Timeout, opened: time.Now(), opening: opening{on: true}}
}

// secure makes a handshake. One that takes longer than limit goes on for as long as overtime takes.
func (e *Endpoint) secure(ctx context.Context, w *wire, side func(net.Conn, *tls.Config) *tls.Conn, config *tls.Config, limit time.Duration, overtime func(context.Context)) (*Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, patienceMax*e.Timeout)
	var watcher sync.WaitGroup
	defer watcher.Wait()
	defer cancel()
	w.answerTimeout = limit
	watcher.Go(func() {
		defer cancel()
		if signal.Sleep(ctx, limit) {
			overtime(ctx)
		}
	})
	config, level := config.Clone(), e.currentLevel()
	config.NextProtos, config.DynamicRecordSizingDisabled = append(level.offers(), config.NextProtos...), true
	secured := side(w, config)
	var peer causal.MemberID
	err := secured.HandshakeContext(ctx)
	if err == nil {
		peer, err = identity.PeerID(secured.ConnectionState())
	}
	var link int
	if err == nil {
		w.secure(peer) // first, since a raise may close it from then on
		link, err = e.admit(ctx, level, w, peer, secured.ConnectionState().NegotiatedProtocol)
	} else if refusedProtocol(err) {
		err = ErrOtherProtocol
	}
	if err != nil {
		_ = w.Close()
		return nil, err
	}
	conn := newConn(peer, w, &e.room, secured)
	conn.Link, conn.newSpill = link, e.NewSpill
	conn.PeerName = secured.ConnectionState().PeerCertificates[0].Subject.CommonName
	return conn, nil
}
