package admission

import (
	"context"
	"net"
	"os"
	"time"
)

const (
	// usualHeaderBytes is what a connection may send before its request is
	// understood: a token, and a context of a few hundred siblings.
	usualHeaderBytes = 24 << 10
	// strangerHeaderBytes is the same, with a TLS handshake, for one whose last request showed no token.
	// Reading it takes net/http several times as much, and every connection may be a stranger's.
	strangerHeaderBytes = 12 << 10
)

// A socket is a client's connection beneath any TLS. It fails a write that
// stalls. It also makes large headers take turns: they are read before any
// token is checked, so a stranger could otherwise hold HeaderBytesMax on every
// connection.
type socket struct {
	net.Conn
	open   context.Context // ends when the socket is closed
	closed context.CancelFunc

	turns     chan struct{}
	hasTurn   bool
	inHeaders bool
	freeBytes int // of headers, before it needs a turn
}

func newSocket(raw net.Conn, turns chan struct{}) *socket {
	s := &socket{Conn: raw, turns: turns, inHeaders: true, freeBytes: strangerHeaderBytes}
	s.open, s.closed = context.WithCancel(context.Background())
	return s
}

// expectHeaders starts the count for another request.
func (s *socket) expectHeaders(authenticated bool) {
	if s.inHeaders, s.freeBytes = true, strangerHeaderBytes; authenticated {
		s.freeBytes = usualHeaderBytes
	}
	s.endTurn()
}

func (s *socket) Read(p []byte) (int, error) {
	if !s.inHeaders {
		return s.Conn.Read(p)
	}
	if s.freeBytes <= 0 && !s.hasTurn {
		if err := s.takeTurn(); err != nil {
			s.Close()
			return 0, &net.OpError{Op: "read", Err: err}
		}
	}
	n, err := s.Conn.Read(p)
	s.freeBytes -= n
	return n, err
}

// takeTurn waits for one of the few places for large headers.
func (s *socket) takeTurn() error {
	select {
	case s.turns <- struct{}{}:
		s.hasTurn = true
		return nil
	case <-s.open.Done():
		return net.ErrClosed
	case <-time.After(Stall):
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
		s.SetWriteDeadline(time.Now().Add(Stall)) // if the socket is closed, the write says so
		var n int
		n, err = s.Conn.Write(p[written:min(written+Piece, len(p))])
		written += n
	}
	return written, err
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
