package admission

import (
	"bufio"
	"bytes"
	"container/list"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/http"
	"time"
)

const (
	// headerLinesMax is several times what a browser behind proxies sends. Lines are bounded
	// apart from bytes because net/http keeps about a hundred bytes for a line of four.
	headerLinesMax = 100
	// linesAhead bounds the lines of one read, and so those that net/http has
	// taken in ahead of the request that they belong to.
	linesAhead = 24
	// tlsHandshake is the first byte of a TLS connection. No HTTP method starts with it.
	tlsHandshake = 0x16
)

var errTooManyLines = errors.New("the headers have too many lines")

// A conn is a client's connection as net/http sees it: above any TLS, where
// the lines of its headers can be counted.
type conn struct {
	net.Conn   // the socket, or TLS over it
	socket     *socket
	listener   *listener
	in         *bufio.Reader
	lines      int  // of the headers that are being read
	mayBePlain bool // its first byte, which has yet to come, says whether it speaks TLS

	// The listener's lock guards these, and overLimit is fixed before the first read.
	overLimit     bool
	place         *list.Element // nil once it is closed
	busy          bool          // from a request's headers until its answer is sent
	authenticated bool          // its latest request showed a good token; set only by the connection's goroutine
	quietSince    time.Time     // when it connected, or last finished a request that had a good token
}

func newConn(l *listener, raw net.Conn) *conn {
	c := &conn{listener: l, socket: newSocket(raw, l.largeHeaders)}
	c.Conn, c.in = c.socket, bufio.NewReader(c.socket)
	local, _ := raw.LocalAddr().(*net.TCPAddr)
	switch {
	case l.server.TLS == nil:
	case l.server.PlainOnLoopback && local != nil && local.IP.IsLoopback():
		c.mayBePlain = true
	default:
		c.startTLS()
	}
	return c
}

func (c *conn) startTLS() {
	c.Conn = tls.Server(buffered{c.socket, c.in}, c.listener.server.TLS)
	c.in = bufio.NewReader(c.Conn)
}

// A buffered connection is one whose first bytes may have been looked at.
type buffered struct {
	net.Conn
	in *bufio.Reader
}

func (b buffered) Read(p []byte) (int, error) { return b.in.Read(p) }

func (c *conn) Read(p []byte) (int, error) {
	if c.mayBePlain {
		first, err := c.in.Peek(1)
		if err != nil {
			return 0, err
		}
		if c.mayBePlain = false; first[0] == tlsHandshake {
			c.startTLS()
		}
	}
	if c.socket.inHeaders && c.lines > headerLinesMax+linesAhead {
		return 0, errTooManyLines
	}
	if _, err := c.in.Peek(1); err != nil {
		if plain, ok := errors.AsType[tls.RecordHeaderError](err); ok && plain.Conn != nil {
			io.WriteString(c.socket, "HTTP/1.0 400 Bad Request\r\n\r\nThis port speaks HTTPS.\n")
		}
		return 0, err
	}
	arrived, _ := c.in.Peek(min(len(p), c.in.Buffered()))
	n, lines := firstLines(arrived, linesAhead)
	c.lines += lines
	return c.in.Read(p[:n])
}

// firstLines measures text up to the end of its first few lines, or to its own end.
func firstLines(text []byte, few int) (length, lines int) {
	for ; lines < few; lines++ {
		end := bytes.IndexByte(text[length:], '\n')
		if end < 0 {
			return len(text), lines
		}
		length += end + 1
	}
	return length, lines
}

// CloseWrite lets net/http end an answer to a request that it has not read to its end.
func (c *conn) CloseWrite() error {
	return c.Conn.(interface{ CloseWrite() error }).CloseWrite()
}

// enter follows the connection's state. It runs on the connection's goroutine, between reads.
func (c *conn) enter(state http.ConnState) {
	switch state {
	case http.StateActive:
		c.socket.inHeaders = false
		c.listener.setQuiet(c, false)
	case http.StateIdle:
		c.lines = 0
		c.socket.expectHeaders(c.authenticated)
		c.listener.setQuiet(c, true)
	case http.StateClosed:
		c.socket.endTurn()
		c.listener.remove(c)
	}
}
