package admission

import (
	"bufio"
	"container/list"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"runtime/debug"
	"strings"
	"sync"
	"time"
)

// linger is how long a client gets to read its answer, before the reset that
// follows closing a socket with unread bytes in it.
const linger = 500 * time.Millisecond

// bufferBytes holds the headers of a write to a hot record, which the quick parser needs whole.
const bufferBytes = 6 << 10

// A conn serves one client's requests in turn, all on one goroutine.
type conn struct {
	server   *Server
	listener *listener
	socket   *socket
	stream   net.Conn // the socket, or TLS over it
	ctx      context.Context
	remote   string
	in       *bufio.Reader
	*desk    // nil between requests

	// The listener's lock guards these, and crowded is fixed before serve.
	crowded    bool
	place      *list.Element // nil once it is closed
	busy       bool          // from a request's headers until its answer is sent
	vouched    bool          // set only by the connection's goroutine
	quietSince time.Time     // for a stranger, when it connected
}

// A desk is what a request needs while it is answered. Connections borrow them, so
// that an idle one costs less, and a busy member works in memory that is in its cache.
type desk struct {
	parser   parser
	body     body
	response response
}

var desks = sync.Pool{New: func() any {
	return &desk{parser: parser{header: http.Header{}}, response: response{header: http.Header{}}}
}}

func (s *Server) newConn(l *listener, raw net.Conn) *conn {
	c := &conn{server: s, listener: l, socket: &socket{Conn: raw, turns: l.largeHeaders}, remote: raw.RemoteAddr().String()}
	c.socket.open, c.socket.closed = context.WithCancel(context.Background())
	c.ctx = context.WithValue(c.socket.open, connKey{}, c)
	if c.stream = c.socket; s.TLS != nil {
		c.stream = tls.Server(c.socket, s.TLS)
	}
	c.in = bufio.NewReaderSize(c.stream, bufferBytes)
	return c
}

func (c *conn) serve() {
	defer func() {
		if cause := recover(); cause != nil && cause != http.ErrAbortHandler {
			c.server.Logger.Error("a request panicked", "client", c.remote, "cause", cause, "stack", string(debug.Stack()))
		}
		c.socket.endTurn()
		c.listener.remove(c)
	}()
	c.socket.expectHeaders()
	c.socket.allow(Stall)
	if !c.handshake() {
		return
	}
	for c.awaitRequest() && c.exchange() && c.listener.setQuiet(c, true) {
		c.socket.expectHeaders()
		c.socket.allow(idleLimit)
	}
	c.stream.Close()
}

func (c *conn) handshake() bool {
	secure, ok := c.stream.(*tls.Conn)
	if !ok {
		return true
	}
	err := secure.Handshake()
	if plain, ok := errors.AsType[tls.RecordHeaderError](err); ok && plain.Conn != nil {
		io.WriteString(c.socket, "HTTP/1.0 400 Bad Request\r\n\r\nThis port speaks HTTPS.\n")
	}
	if err != nil { // the client's trouble, and any stranger can cause it
		c.server.Logger.Debug("a TLS handshake failed", "client", c.remote, "error", err)
	}
	return err == nil
}

// awaitRequest reports whether one has begun. Old clients send a spare line end after a body.
func (c *conn) awaitRequest() bool {
	for range len("\r\n\r\n") + 1 {
		first, err := c.in.Peek(1)
		if err != nil {
			return false
		}
		if first[0] != '\r' && first[0] != '\n' {
			break
		}
		c.in.Discard(1)
	}
	return true
}

// exchange answers one request, and reports whether another may follow.
func (c *conn) exchange() bool {
	c.socket.allow(Stall)
	c.desk = desks.Get().(*desk)
	r, err := c.parser.read(c.in)
	c.socket.inHeaders = false
	if _, broken := errors.AsType[*net.OpError](err); broken && !c.socket.overflowed() || !c.listener.setQuiet(c, false) {
		return false
	}
	if status := c.objection(r, err); status != 0 {
		text := fmt.Sprint(status, " ", http.StatusText(status))
		fmt.Fprintf(c.stream, "HTTP/1.1 %s\r\nContent-Type: text/plain; charset=utf-8\r\nConnection: close\r\n\r\n%s", text, text)
		c.hangUp()
		return false
	}
	*r = *r.WithContext(c.ctx)
	r.RemoteAddr, r.Body = c.remote, c.body.open(c, r)
	c.response.open(c, r)
	c.server.Handler.ServeHTTP(&c.response, r)
	reusable := c.response.finish()
	if !c.body.ended {
		c.hangUp()
	}
	c.body = body{}   // or it would keep large headers alive
	desks.Put(c.desk) // not deferred: after a panic it is not clean
	c.desk = nil
	return reusable
}

// objection returns the status for a request that is not valid HTTP/1, or 0.
// It adds the checks that [http.ReadRequest] leaves to a server.
func (c *conn) objection(r *http.Request, err error) (status int) {
	switch {
	case c.socket.overflowed():
		return http.StatusRequestHeaderFieldsTooLarge
	case err != nil:
		return http.StatusBadRequest
	case r.ProtoMajor != 1:
		return http.StatusHTTPVersionNotSupported
	case r.Host == "" && r.ProtoAtLeast(1, 1):
		return http.StatusBadRequest
	case r.Header["Expect"] != nil && !expectsContinue(r):
		return http.StatusExpectationFailed
	case r == &c.parser.request: // its names are plain
		return 0
	}
	for name := range r.Header {
		if strings.Contains(name, " ") { // a proxy might have obeyed "Content-Length : 5"
			return http.StatusBadRequest
		}
	}
	return 0
}

// hangUp ends the answer to a request that was not read to its end.
func (c *conn) hangUp() {
	c.stream.(interface{ CloseWrite() error }).CloseWrite()
	select {
	case <-time.After(linger):
	case <-c.ctx.Done():
	}
}
