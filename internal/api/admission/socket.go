package admission

import (
	"context"
	"errors"
	"net"
	"os"
	"time"
)

const (
	// usualHeaderBytes is what any connection may send before its request is
	// understood: a TLS handshake, a token, and a context of a few hundred siblings.
	usualHeaderBytes = 24 << 10
	// readAhead allows for what is counted with headers: the start of a body, and TLS.
	readAhead = 8 << 10
	// slack is how late a deadline may be, so that a busy socket seldom moves its timers.
	slack = time.Second
)

var errHeadersTooLarge = errors.New("the headers are too large")

// A socket is a client's connection beneath any TLS. It fails a read or a write
// that stalls. It also makes large headers take turns: they are read before any
// token is checked, so a stranger could otherwise hold HeaderBytesMax on every
// connection. Only Close may be called by others than the connection's goroutine.
type socket struct {
	net.Conn
	open   context.Context // ends when the socket is closed
	closed context.CancelFunc

	readBy           time.Time // reaches the kernel's poller only if there is a read
	reading, writing deadline

	turns       chan struct{}
	hasTurn     bool
	inHeaders   bool
	headerBytes int
}

// A deadline is the one that a socket has been given.
type deadline struct{ at time.Time }

// move makes the deadline want, or up to slack later.
func (d *deadline) move(want time.Time, set func(time.Time) error) {
	if late := d.at.Sub(want); late < 0 || late > slack {
		d.at = want.Add(slack)
		set(d.at) // if the socket is closed, its next use says so
	}
}

// allow gives the client that long for all that is read from now on.
func (s *socket) allow(wait time.Duration) { s.readBy = time.Now().Add(wait) }

// expectHeaders starts the count for another request.
func (s *socket) expectHeaders() {
	s.inHeaders, s.headerBytes = true, 0
	s.endTurn()
}

func (s *socket) overflowed() bool { return s.headerBytes > HeaderBytesMax+readAhead }

func (s *socket) Read(p []byte) (int, error) {
	if s.inHeaders && s.headerBytes >= usualHeaderBytes {
		if err := s.takeTurn(); err != nil {
			return 0, &net.OpError{Op: "read", Err: err}
		}
	}
	s.reading.move(s.readBy, s.SetReadDeadline)
	n, err := s.Conn.Read(p)
	if s.inHeaders {
		s.headerBytes += n
	}
	return n, err
}

func (s *socket) takeTurn() error {
	switch {
	case s.overflowed():
		return errHeadersTooLarge
	case s.hasTurn:
		return nil
	}
	select {
	case s.turns <- struct{}{}:
		s.hasTurn = true
		return nil
	case <-s.open.Done():
		return net.ErrClosed
	case <-time.After(time.Until(s.readBy)):
		return os.ErrDeadlineExceeded
	}
}

func (s *socket) endTurn() {
	if s.hasTurn {
		s.hasTurn = false
		<-s.turns
	}
}

func (s *socket) Write(p []byte) (written int, err error) {
	for written < len(p) && err == nil {
		s.writing.move(time.Now().Add(Stall), s.SetWriteDeadline)
		var n int
		n, err = s.Conn.Write(p[written:min(written+Piece, len(p))])
		written += n
	}
	return written, err
}

// readAside runs read in another goroutine, with no deadline, until stop has returned.
func (s *socket) readAside(read func()) (stop func()) {
	const forever = 100 * 365 * 24 * time.Hour
	s.allow(forever)
	s.reading.move(s.readBy, s.SetReadDeadline) // now, or read could undo stop's
	done := make(chan struct{})
	go func() {
		defer close(done)
		read()
	}()
	return func() {
		s.SetReadDeadline(time.Unix(1, 0))
		<-done
		s.reading = deadline{}
		s.allow(Stall)
	}
}

func (s *socket) CloseWrite() error {
	if tcp, ok := s.Conn.(*net.TCPConn); ok {
		return tcp.CloseWrite()
	}
	return nil
}

func (s *socket) Close() error {
	s.closed()
	return s.Conn.Close()
}
