package transport

import (
	"io"
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"depotledger.example/depot/internal/auth/identity"
)

type closeSpy struct {
	net.Conn
	closed bool
}

func (c *closeSpy) Close() error {
	c.closed = true
	return nil
}

func TestOneHandshakeTooManyDropsTheOldestThatHasNotEnded(t *testing.T) {
	var h handshakes
	sockets := make([]closeSpy, 4)
	for i := range sockets {
		if h.begin(&sockets[i], 2); i == 1 {
			h.end(&sockets[0])
		}
	}
	if want := []closeSpy{1: {closed: true}, 3: {}}; !slices.Equal(sockets, want) {
		t.Errorf("the sockets are %v, want %v", sockets, want)
	}
}

// A floodListener gives the calls of some strangers, each of whom sends garbage, and then waits until it is closed.
type floodListener struct {
	net.Listener
	left   int
	closed chan struct{}
	ended  atomic.Int32
}

// A floodSocket is closed once when it is dropped, and again when its handshake has ended.
type floodSocket struct {
	net.Conn
	closes atomic.Int32
	ended  *atomic.Int32
}

func (s *floodSocket) Close() error {
	if s.closes.Add(1) == 2 {
		s.ended.Add(1)
	}
	return s.Conn.Close()
}

func (l *floodListener) Accept() (net.Conn, error) {
	if synctest.Wait(); l.left == 0 {
		<-l.closed
		return nil, net.ErrClosed
	}
	l.left--
	socket, stranger := net.Pipe()
	go func() { _, _ = stranger.Write([]byte{22, 3, 1, 0, 4, 99, 0, 0, 0}) }()
	return &floodSocket{Conn: socket, ended: &l.ended}, nil
}

func (l *floodListener) Close() error {
	close(l.closed)
	return nil
}

func TestAFloodOfStrangersHoldsFewHandshakes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const strangers = answeringMax + 10
		e := Endpoint{Identity: new(identity.Identity), Timeout: timeout}
		ln := &floodListener{left: strangers, closed: make(chan struct{})}
		go e.Serve(t.Context(), ln, nil)
		time.Sleep(timeout / 100)
		if held := strangers - ln.ended.Load(); held != answeringMax {
			t.Errorf("%d handshakes are held", held)
		}
	})
}

// A strangersListener gives the calls of some strangers, who say the same and then wait until they are hung up on.
type strangersListener struct {
	floodListener
	say  []byte
	held atomic.Int32
}

func (l *strangersListener) Accept() (net.Conn, error) {
	if l.left == 0 {
		<-l.closed
		return nil, net.ErrClosed
	}
	l.left--
	l.held.Add(1)
	socket, stranger := net.Pipe()
	go func() {
		if len(l.say) > 0 {
			_, _ = stranger.Write(l.say)
		}
		_, _ = io.Copy(io.Discard, stranger)
		l.held.Add(-1)
	}()
	return socket, nil
}

func TestFewCallersAreWaitedForAndOnlyWhileOwnCallsFail(t *testing.T) {
	for name, c := range map[string]struct {
		own  func(*Endpoint)
		say  []byte
		held int32
	}{
		"all is well":                       {func(*Endpoint) {}, []byte{22}, 0},
		"refused, and the caller is silent": {func(e *Endpoint) { e.missed.note() }, nil, 0},
		"refused, and the caller has begun": {func(e *Endpoint) { e.missed.note() }, []byte{22}, overtimeMax},
		"overdue":                           {func(e *Endpoint) { e.overdue.note() }, nil, overtimeMax},
	} {
		synctest.Test(t, func(t *testing.T) {
			e := Endpoint{Identity: new(identity.Identity), Timeout: timeout}
			ln := &strangersListener{floodListener: floodListener{left: answeringMax, closed: make(chan struct{})}, say: c.say}
			go e.Serve(t.Context(), ln, nil)
			for i := range patienceMax {
				c.own(&e)
				time.Sleep(timeout)
				if synctest.Wait(); i == 0 && ln.held.Load() != c.held {
					t.Errorf("%s: %d are held after a timeout", name, ln.held.Load())
				}
			}
			if held := ln.held.Load(); held > 0 {
				t.Errorf("%s: %d are held for good", name, held)
			}
		})
	}
}

func TestAMemberWhoseCallsAreOverdueSendsItsFirstByteAlone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		e := Endpoint{Timeout: timeout}
		socket, far := net.Pipe()
		defer far.Close()
		e.overdue.note()
		go func() { _, _ = (&call{Endpoint: &e}).newWire(socket).Write(make([]byte, 1500)) }()
		if n, err := far.Read(make([]byte, 1500)); n != 1 {
			t.Errorf("%d bytes came first: %v", n, err)
		}
	})
}
