package admission

import (
	"context"
	"net"
	"os"
	"sync/atomic"
	"time"
)

const (
	// usualHeaderBytes is what a connection may send before its request is
	// understood: a token, and a context of a few hundred siblings.
	usualHeaderBytes = 24 << 10
	// strangerHeaderBytes is the same, with a TLS handshake, for one whose last request showed no token.
	// Parsing it takes several times as much, and every connection may be a stranger's.
	strangerHeaderBytes = 12 << 10
	// lightBytes is the most that a connection in the lobby may send for one request. TLS keeps its largest buffer for good.
	lightBytes = 6 << 10
)

// A socket is a client's connection beneath any TLS. It fails a write that
// stalls. It also makes large headers take turns: they are read before any
// token is checked, so a stranger could otherwise hold HeaderBytesMax on every
// connection.
type socket struct {
	net.Conn
	open    context.Context // ends when the socket is closed, or its client has left
	abandon context.CancelFunc
	slow    atomic.Bool // its present request has had AllowSlowLine

	reads, writes deadline

	// These belong to whoever reads the socket.
	turns      chan struct{}
	hasTurn    bool
	missedTurn bool // so it is read no further, and is owed a refusal
	inHeaders  bool
	freeBytes  int // of headers, before it needs a turn

	requestBytes int
	heavy        bool        // some request has been over lightBytes, or has had a long head
	awaitPlace   func() bool // is called when it becomes heavy
}

func newSocket(raw net.Conn, turns chan struct{}, awaitPlace func() bool) *socket {
	s := &socket{Conn: raw, turns: turns, inHeaders: true, freeBytes: strangerHeaderBytes, awaitPlace: awaitPlace}
	s.reads.setTimer, s.writes.setTimer = raw.SetReadDeadline, raw.SetWriteDeadline
	s.open, s.abandon = context.WithCancel(context.Background())
	return s
}

// expectHeaders starts the counts for another request.
func (s *socket) expectHeaders(authenticated bool) {
	if s.inHeaders, s.requestBytes, s.freeBytes = true, 0, strangerHeaderBytes; authenticated {
		s.freeBytes = usualHeaderBytes
	}
}

// becomeHeavy closes the socket unless it reports that it has a place.
func (s *socket) becomeHeavy() bool {
	if s.heavy {
		return true
	} else if s.heavy = true; s.awaitPlace() {
		return true
	}
	s.Close()
	return false
}

func (s *socket) Read(p []byte) (int, error) {
	if s.inHeaders && s.freeBytes <= 0 && !s.hasTurn {
		if err := s.takeTurn(); err != nil {
			return 0, &net.OpError{Op: "read", Err: err}
		}
	}
	n, err := s.readUncounted(p)
	if s.requestBytes += n; s.inHeaders {
		s.freeBytes -= n
	}
	if s.requestBytes > lightBytes && !s.becomeHeavy() {
		return 0, &net.OpError{Op: "read", Err: net.ErrClosed}
	}
	return n, err
}

func (s *socket) readUncounted(p []byte) (int, error) {
	for {
		if n, err := s.Conn.Read(p); !s.reads.wasEarly(err) {
			return n, err
		} else if n > 0 {
			return n, nil
		}
	}
}

// takeTurn waits for one of the few places for large headers.
func (s *socket) takeTurn() error {
	if s.missedTurn {
		return os.ErrDeadlineExceeded
	}
	select {
	case s.turns <- struct{}{}:
		s.hasTurn = true
		return nil
	case <-s.open.Done():
		return net.ErrClosed
	case <-time.After(Stall):
		s.missedTurn = true
		return os.ErrDeadlineExceeded
	}
}

// endHeaders reports whether the headers took a turn, which is then the caller's to give back.
func (s *socket) endHeaders() (hadTurn bool) {
	hadTurn, s.hasTurn, s.inHeaders = s.hasTurn, false, false
	return hadTurn
}

// stall returns how long one Piece of a body may take.
func (s *socket) stall() time.Duration {
	if s.slow.Load() {
		return SlowStall
	}
	return Stall
}

func (s *socket) Write(p []byte) (written int, err error) {
	for written < len(p) {
		s.writes.set(time.Now().Add(s.stall()))
		for end := min(written+Piece, len(p)); written < end; {
			n, err := s.Conn.Write(p[written:end])
			if written += n; err != nil && !s.writes.wasEarly(err) {
				return written, err
			}
		}
	}
	return written, nil
}

// SetWriteDeadline is for TLS, which calls it as it closes. Write keeps its own deadline.
func (s *socket) SetWriteDeadline(time.Time) error { return nil }

func (s *socket) CloseWrite() error {
	if tcp, ok := s.Conn.(*net.TCPConn); ok {
		return tcp.CloseWrite()
	}
	return nil
}

func (s *socket) Close() error {
	s.abandon()
	return s.Conn.Close()
}
