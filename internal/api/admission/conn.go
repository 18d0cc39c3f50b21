package admission

import (
	"bufio"
	"bytes"
	"cmp"
	"container/list"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"time"
)

const (
	// tlsHandshake is the first byte of a TLS connection. No HTTP method starts with it.
	tlsHandshake = 0x16
	// lingerTime is a round trip on any line.
	lingerTime = 500 * time.Millisecond
)

// A conn is a client's connection. Its own goroutine, whose stack stays small, waits for each request's head and for that request's turn.
// It then lends the connection to a worker. Once the worker has read the request, the goroutine waits for the next
// one's first byte, and so notices a client that leaves. It touches nothing else until the worker has answered.
type conn struct {
	listener *listener
	socket   *socket
	stream   net.Conn // the socket, or TLS over it
	in       *bufio.Reader
	remote   string
	requests context.Context // of each request
	handover chan next       // from the worker: nextPeek if it reads the whole request, and then one other

	// The listener's lock guards these.
	entry         *list.Element // in one of the listener's lists; nil once it is closed
	inLobby       bool          // which list that is
	overLimit     bool
	busy          bool      // from a request's head until its answer is sent
	authenticated bool      // its latest request showed a good token
	quietSince    time.Time // when it connected, or last finished a request that had a good token

	refusedAt time.Time // when it last had a call shed; only its own goroutine uses this

	// These belong to the worker, while there is one.
	call   call // that is being answered
	head   head // of that call, until it is parsed; a short one is still in the reader
	worker *worker
}

// A call is how a request was admitted.
type call struct {
	known     bool // it has a good token
	overLimit bool
	shed      bool // it is to be refused, and has had no turn
	counted   bool // among the listener's lobbyCalls
	hasTurn   bool // for large headers
}

// next is what a worker tells a connection's goroutine to do.
type next int

const (
	nextPeek    next = iota // wait for the next request's first byte, while this one is answered
	nextRequest             // read that request
	nextListen              // wait only for the client to leave: a Stream has the connection, and will close it
	nextLinger              // close, though the client may still be sending
	nextClose
)

func newConn(l *listener, raw net.Conn) *conn {
	c := &conn{listener: l, remote: raw.RemoteAddr().String(), handover: make(chan next, 2)}
	c.socket = newSocket(raw, l.largeHeaders, func() bool { return l.leaveLobby(c) })
	c.stream, c.in = c.socket, bufio.NewReaderSize(c.socket, shortHeadBytes)
	c.requests = context.WithValue(c.socket.open, connKey{}, c)
	return c
}

// start serves the connection until it ends.
func (c *conn) start() {
	c.allow(Stall)
	if !c.speaksTLS() {
		c.serve()
	} else if c.handshake() {
		go c.serve() // the handshake has left this goroutine with a large stack
	} else {
		c.close()
	}
}

func (c *conn) allow(d time.Duration) { c.socket.reads.set(time.Now().Add(d)) }

// speaksTLS may wait for the first byte, from a client that has the choice.
func (c *conn) speaksTLS() bool {
	server := &c.listener.server
	if local, _ := c.socket.LocalAddr().(*net.TCPAddr); server.TLS != nil && server.PlainOnLoopback && local != nil && local.IP.IsLoopback() {
		first, err := c.in.Peek(1)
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
	secure := tls.Server(replayed{c.socket, io.MultiReader(bytes.NewReader(bytes.Clone(c.arrived())), c.socket)}, c.listener.server.TLS)
	err := secure.Handshake()
	if plain, ok := errors.AsType[tls.RecordHeaderError](err); ok && plain.Conn != nil {
		io.WriteString(c.socket, "HTTP/1.0 400 Bad Request\r\n\r\nThis port speaks HTTPS.\n")
	}
	c.stream, c.socket.requestBytes = secure, 0
	c.in.Reset(secure)
	return err == nil
}

// arrived returns what can be read without waiting.
func (c *conn) arrived() []byte {
	text, _ := c.in.Peek(c.in.Buffered())
	return text
}

func (c *conn) serve() {
	then := nextRequest
	for first := true; then == nextRequest && c.awaitRequest(); first = false {
		then = c.exchange(first)
	}
	switch then {
	case nextListen:
		c.socket.reads.set(time.Time{})
		c.peek()
		return
	case nextRequest:
		if c.socket.missedTurn { // within the first record of TLS
			c.refuse(nil)
			c.linger()
		}
	case nextLinger:
		c.linger()
	}
	c.close()
}

// exchange has the request that has begun answered. If timed is set, its head already has a deadline.
func (c *conn) exchange(timed bool) next {
	var err error
	if c.head, err = c.awaitHead(timed); err != nil {
		c.refuse(err)
		return nextLinger
	} else if !c.awaitTurn() {
		return nextClose
	} else if c.call.shed && c.head.isPlainRead() {
		return c.refuseUnparsed()
	}
	known := c.call.known
	c.socket.slow.Store(false)
	c.listener.workers.lend(c)
	then := <-c.handover
	if then != nextPeek {
		return then
	}
	c.socket.expectHeaders(known)
	c.peek()
	return <-c.handover
}

// peek waits for the client's next byte. If none can come, it ends the context of the request.
func (c *conn) peek() {
	if _, err := c.in.Peek(1); err != nil {
		c.socket.abandon()
	}
}

// endRequest is called by the worker once it has read the whole request, and will read no more.
func (c *conn) endRequest() {
	c.socket.reads.set(time.Time{}) // an answer may take any time
	c.handover <- nextPeek
}

// giveBack is the last thing that a worker does with a connection.
func (c *conn) giveBack(then next) {
	if c.worker = nil; then == nextRequest {
		then = c.rest()
	}
	if then == nextClose {
		c.stream.Close() // which ends any peek
	}
	c.handover <- then
}

// rest ends a call whose answer has been sent, and starts the wait for the next request if the connection may stay.
func (c *conn) rest() next {
	if c.endCall(); !c.listener.end(c) {
		return nextClose
	}
	c.allow(idleLimit)
	return nextRequest
}

// awaitRequest reports whether one has begun. Old clients send a spare line end after a body.
func (c *conn) awaitRequest() bool {
	for range len("\r\n\r\n") + 1 {
		if c.in.Buffered() == 0 && c.socket.open.Err() != nil { // a peek has failed already
			return false
		}
		if first, err := c.in.Peek(1); err != nil || first[0] != '\r' && first[0] != '\n' {
			return err == nil
		}
		c.in.Discard(1)
	}
	return false
}

// peekHead returns the head that the reader begins with, and leaves it unread. It returns nil if that is not short.
func (c *conn) peekHead(timed bool) (head, error) {
	var scanner headScanner
	for {
		text := c.arrived()
		if length, err := scanner.scan(text); err != nil || length > 0 {
			return text[:length], err
		} else if !timed {
			c.allow(Stall)
			timed = true
		}
		if len(text) == shortHeadBytes {
			return nil, nil
		} else if _, err := c.in.Peek(len(text) + 1); err != nil {
			return nil, err
		}
	}
}

// awaitHead returns the head of the request that has begun. It leaves a short one in the reader.
func (c *conn) awaitHead(timed bool) (head, error) {
	text, err := c.peekHead(timed)
	if text != nil || err != nil {
		return text, err
	}
	for scanner := (headScanner{}); ; {
		if _, err := c.in.Peek(1); err != nil {
			return nil, err
		}
		taken := len(text)
		text = append(text, c.arrived()...)
		if length, err := scanner.scan(text); err != nil {
			return nil, err
		} else if length > 0 {
			c.in.Discard(length - taken)
			return text[:length], nil
		}
		c.in.Discard(len(text) - taken)
	}
}

// takeHead returns the call's head, which lasts until the next read.
func (c *conn) takeHead() head {
	h := c.head
	if c.head = nil; len(h) <= shortHeadBytes {
		c.in.Discard(len(h))
	}
	return h
}

// awaitTurn is called once a request's head has come. It reports whether the request may be answered.
func (c *conn) awaitTurn() (open bool) {
	l := c.listener
	if len(c.head) > shortHeadBytes && !c.socket.becomeHeavy() { // the lobby has no memory for it
		return false
	}
	client, known := l.identify(c.head.authorization())
	if !l.begin(c, known, !c.socket.heavy) || !known && !l.leaveLobby(c) {
		return false
	}
	shed := known && !c.queue(client)
	c.call, open = l.admit(c)
	c.call.known, c.call.shed, c.call.hasTurn = known, shed, c.socket.endHeaders()
	return open
}

// endCall gives back what a request held.
func (c *conn) endCall() {
	if c.call.hasTurn {
		<-c.listener.largeHeaders
	}
	if c.call.counted {
		c.listener.lobbyCalls.Give(1)
	}
	c.call = call{}
}

// refuse answers a request whose head cannot be used, unless it is the connection that has failed.
func (c *conn) refuse(why error) {
	status, isMalformed := errors.AsType[malformed](why)
	switch {
	case c.socket.missedTurn:
		c.stream.Write(unavailable(c.listener.server.NoTurn, "Connection: close\r\n"))
	case isMalformed || why == io.EOF:
		status = cmp.Or(status, errBadRequest)
		fmt.Fprintf(c.stream, "HTTP/1.1 %d %v\r\nContent-Type: text/plain; charset=utf-8\r\nContent-Length: %d\r\nConnection: close\r\n\r\n%[2]v",
			int(status), status, len(status.Error()))
	default:
		c.socket.Close()
	}
}

// linger lets the client read an answer. A close with unread bytes sends a reset, which can overtake that.
func (c *conn) linger() {
	c.release()
	c.stream.(interface{ CloseWrite() error }).CloseWrite()
	c.allow(lingerTime)
	for unwanted := make([]byte, 8<<10); ; {
		if _, err := c.socket.readUncounted(unwanted); err != nil {
			return
		}
	}
}

// release gives back all but the connection's place.
func (c *conn) release() {
	if c.head = nil; c.socket.endHeaders() {
		<-c.listener.largeHeaders
	}
	c.endCall()
}

func (c *conn) close() {
	c.release()
	c.listener.remove(c)
}
