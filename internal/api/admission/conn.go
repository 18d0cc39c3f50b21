package admission

import (
	"bufio"
	"bytes"
	"container/list"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"runtime/debug"
	"time"
)

const (
	// tlsHandshake is the first byte of a TLS connection. No HTTP method starts with it.
	tlsHandshake = 0x16
	// linger is how long a client gets to read its answer, before the reset that follows closing a socket with unread bytes.
	linger = 500 * time.Millisecond
)

// A conn is a client's connection. Its own goroutine only reads heads and waits, so that its stack stays small.
// A worker answers each request. Once that has read the body, the connection's goroutine
// waits for the next request, and so notices a client that leaves.
type conn struct {
	listener *listener
	socket   *socket
	stream   net.Conn        // the socket, or TLS over it
	ctx      context.Context // of every request; ends when the client has left
	remote   string
	requests requestReader

	// For each request, the worker sends once on each of these: when it reads no more, and whether another may follow.
	requestEnded chan struct{}
	answered     chan bool

	// The listener's lock guards these.
	entry         *list.Element // in one of the listener's lists; nil once it is closed
	inLobby       bool          // which list that is
	overLimit     bool
	busy          bool      // from a request's head until its answer is sent
	authenticated bool      // its latest request showed a good token
	quietSince    time.Time // when it connected, or last finished a request that had a good token

	call call // the request that is being answered, which belongs to its worker
}

// A call is a request, and what it holds until it is answered.
type call struct {
	request   *http.Request
	step      func() (more bool) // is set by Stream
	overLimit bool
	hasTurn   bool // among the listener's largeHeaders
	counted   bool // among the listener's lobbyCalls
	last      bool // the connection may not be used again
}

func newConn(l *listener, raw net.Conn) *conn {
	c := &conn{listener: l, remote: raw.RemoteAddr().String(), requestEnded: make(chan struct{}, 1), answered: make(chan bool, 1)}
	c.socket = newSocket(raw, l.largeHeaders, func() bool { return l.leaveLobby(c) })
	c.stream, c.ctx = c.socket, context.WithValue(c.socket.open, connKey{}, c)
	c.requests = requestReader{conn: c, in: bufio.NewReaderSize(&c.requests, bufferBytes)}
	return c
}

// start serves the connection until it ends.
func (c *conn) start() {
	c.requests.startClock()
	if !c.speaksTLS() {
		c.serve()
	} else if c.handshake() {
		go c.serve() // the handshake has left this goroutine with a large stack
	} else {
		c.close()
	}
}

// speaksTLS may wait for the first byte, from a client that has the choice.
func (c *conn) speaksTLS() bool {
	server := &c.listener.server
	if local, _ := c.socket.LocalAddr().(*net.TCPAddr); server.TLS != nil && server.PlainOnLoopback && local != nil && local.IP.IsLoopback() {
		first, err := c.requests.in.Peek(1)
		return err == nil && first[0] == tlsHandshake
	}
	return server.TLS != nil
}

// A replayed connection is one whose first bytes have been looked at.
type replayed struct {
	net.Conn
	in io.Reader
}

func (r replayed) Read(p []byte) (int, error) { return r.in.Read(p) }

func (c *conn) handshake() bool {
	in := c.requests.in
	seen, _ := in.Peek(in.Buffered())
	secure := tls.Server(replayed{c.socket, io.MultiReader(bytes.NewReader(bytes.Clone(seen)), c.socket)}, c.listener.server.TLS)
	in.Discard(len(seen))
	err := secure.Handshake()
	if plain, ok := errors.AsType[tls.RecordHeaderError](err); ok && plain.Conn != nil {
		io.WriteString(c.socket, "HTTP/1.0 400 Bad Request\r\n\r\nThis port speaks HTTPS.\n")
	}
	c.stream, c.socket.requestBytes = secure, 0
	return err == nil
}

func (c *conn) serve() {
	for more := c.requests.await(); more && c.dispatch(); {
		<-c.requestEnded
		if more = c.requests.await(); !more {
			c.socket.abandon()
		}
		more = <-c.answered && more
	}
	c.close()
}

func (c *conn) close() {
	if c.socket.hasTurn {
		<-c.listener.largeHeaders
	}
	c.listener.remove(c)
}

// dispatch reads a request's head, waits for its turn, and reports whether it has given it to a worker.
func (c *conn) dispatch() bool {
	l := c.listener
	r, err := c.requests.next()
	if err != nil {
		c.reject(err)
		return false
	}
	client, known := l.server.Handler.Identify(r)
	if !l.begin(c, known, !c.socket.heavy) {
		return false
	}
	if known {
		l.server.Scheduler.Begin(client, !c.socket.heavy)
	} else if !l.leaveLobby(c) {
		return false
	}
	admitted, open := l.admit(c)
	if !open {
		return false
	}
	c.call = admitted
	c.call.request, c.call.hasTurn = r, c.socket.endHeaders(known)
	l.workers.run(c)
	return true
}

// reject answers a head that could not be read, unless the connection has failed.
func (c *conn) reject(err error) {
	if status, ok := errors.AsType[malformed](err); ok {
		const answer = "HTTP/1.1 %[1]d %[2]s\r\nContent-Type: text/plain; charset=utf-8\r\nConnection: close\r\n\r\n%[1]d %[2]s"
		fmt.Fprintf(c.stream, answer, int(status), status.Error())
		c.hangUp()
	}
}

// endRequest gives the reading of the connection back to its own goroutine.
func (c *conn) endRequest() {
	c.socket.SetReadDeadline(time.Time{})
	c.socket.expectHeaders()
	c.requestEnded <- struct{}{}
}

// answer runs the handler on the connection's call. It is a worker's job.
func (c *conn) answer() {
	r := c.call.request
	*r = *r.WithContext(c.ctx)
	r.RemoteAddr = c.remote
	w := newResponse(c, r)
	if r.Body == http.NoBody {
		c.endRequest()
	} else {
		w.body = newBody(c, r)
		r.Body = w.body
	}
	if whole := c.survives(func() { c.listener.server.Handler.ServeHTTP(w, r) }); whole && c.call.step != nil {
		go c.resume(w)
	} else {
		c.finish(w, whole)
	}
}

// resume takes the next step of a stream.
func (c *conn) resume(w *response) {
	more := false
	if whole := c.survives(func() { more = c.call.step() }); more {
		go c.resume(w)
	} else {
		c.finish(w, whole)
	}
}

// finish ends the call, and its answer if that is whole.
func (c *conn) finish(w *response, whole bool) {
	l, b := c.listener, w.body
	reusable := whole && w.finish() && !c.call.last
	w.recycle()
	l.release(&c.call)
	c.call = call{}

	switch {
	case whole && !b.ended():
		c.hangUp()
	case whole && !reusable:
		c.stream.Close() // with TLS's goodbye, which an aborted answer must not have
	}
	if reusable = reusable && l.end(c); reusable {
		c.socket.SetReadDeadline(time.Now().Add(idleLimit))
	} else {
		c.socket.Close()
	}
	if !b.ended() {
		c.requestEnded <- struct{}{}
	}
	c.answered <- reusable
}

// survives reports whether handle returned.
func (c *conn) survives(handle func()) (returned bool) {
	defer func() {
		if cause := recover(); cause != nil && cause != http.ErrAbortHandler {
			c.listener.server.Logger.Error("a request panicked", "client", c.remote, "cause", cause, "stack", string(debug.Stack()))
		}
	}()
	handle()
	return true
}

// hangUp ends the answer to a request that was not read to its end.
func (c *conn) hangUp() {
	c.stream.(interface{ CloseWrite() error }).CloseWrite()
	select {
	case <-time.After(linger):
	case <-c.ctx.Done():
	}
}
