package admission

import (
	"bufio"
	"bytes"
	"container/list"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"time"
)

// tlsHandshake is the first byte of a TLS connection. No HTTP method starts with it.
const tlsHandshake = 0x16

// A conn is a client's connection. Its own goroutine, whose stack stays small, waits for each request and for that request's turn.
// It then lends the connection to a worker, and touches it no more until that gives it back.
type conn struct {
	listener *listener
	socket   *socket
	stream   net.Conn // the socket, or TLS over it
	in       *bufio.Reader
	remote   string
	returned chan next

	// The listener's lock guards these.
	entry         *list.Element // in one of the listener's lists; nil once it is closed
	inLobby       bool          // which list that is
	overLimit     bool
	busy          bool      // from a request's head until its answer is sent
	authenticated bool      // its latest request showed a good token
	quietSince    time.Time // when it connected, or last finished a request that had a good token

	call call // that is being answered
}

// A call is how a request was admitted.
type call struct {
	known     bool // it has a good token
	overLimit bool
	shed      bool // it is to be refused, and has had no turn
	counted   bool // among the listener's lobbyCalls
}

// next is what a connection's goroutine does once a worker has given the connection back.
type next int

const (
	nextRequest next = iota
	nextNothing
	nextListen // for the client of a stream leaving
)

func newConn(l *listener, raw net.Conn) *conn {
	c := &conn{listener: l, remote: raw.RemoteAddr().String(), returned: make(chan next, 1)}
	c.socket = newSocket(raw, l.largeHeaders, func() bool { return l.leaveLobby(c) })
	c.stream, c.in = c.socket, bufio.NewReaderSize(c.socket, shortHeadBytes)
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

func (c *conn) allow(d time.Duration) {
	c.socket.SetReadDeadline(time.Now().Add(d)) // if the socket is closed, its next use says so
}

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
	for first := true; c.awaitRequest(); first = false {
		head, err := c.awaitHead(first)
		authorization, start, end := head.authorization()
		if c.socket.inHeaders = head == nil; err != nil || head != nil && !c.awaitTurn(authorization, head.isRead()) {
			break
		} else if c.call.shed && head.isPlainRead() {
			if !c.refuseUnparsed(head) {
				break
			}
			c.allow(idleLimit)
			continue
		}
		l := loan{conn: c, headBytes: len(head)}
		if head != nil && c.call.known {
			// A provider's token is most of a head, and net/http would check each of its bytes twice. So it goes round that.
			copy(head[end-start:], head[:start])
			c.in.Discard(end - start)
			l.headBytes, l.authorization = len(head)-(end-start), authorization
		}
		c.listener.workers.lend(l)
		if then := <-c.returned; then == nextListen {
			if _, err := c.in.Peek(1); err != nil {
				c.socket.abandon()
			}
			return // the stream closes it
		} else if then == nextNothing {
			break
		}
		c.allow(idleLimit)
	}
	c.close()
}

// awaitRequest reports whether one has begun. Old clients send a spare line end after a body.
func (c *conn) awaitRequest() bool {
	for range len("\r\n\r\n") + 1 {
		if first, err := c.in.Peek(1); err != nil || first[0] != '\r' && first[0] != '\n' {
			return err == nil
		}
		c.in.Discard(1)
	}
	return false
}

// awaitHead returns the head of the request that has begun, and leaves it unread. It returns nil unless that is short and whole.
func (c *conn) awaitHead(timed bool) (head, error) {
	for {
		if h, decided := findHead(c.arrived()); decided {
			return h, nil
		} else if !timed {
			c.allow(Stall)
			timed = true
		}
		if _, err := c.in.Peek(c.in.Buffered() + 1); err == io.EOF {
			return nil, nil
		} else if err != nil {
			return nil, err
		}
	}
}

// awaitTurn is called once a request's head has come. It reports whether the request may be answered.
func (c *conn) awaitTurn(authorization string, isRead bool) (open bool) {
	l := c.listener
	client, known := l.server.Handler.Identify(authorization)
	if !l.begin(c, known, !c.socket.heavy) || !known && !l.leaveLobby(c) {
		return false
	}
	shed := false
	if known {
		backlog := l.server.Scheduler.Backlog(client)
		if shed = backlog > writeBacklogMax || isRead && backlog > readBacklogMax; !shed {
			l.server.Scheduler.Begin(client, !c.socket.heavy)
		}
	}
	c.call, open = l.admit(c)
	c.call.known, c.call.shed = known, shed
	return open
}

// endCall gives back what a request held.
func (c *conn) endCall() {
	if c.socket.endTurn(); c.call.counted {
		c.listener.lobbyCalls.Give(1)
	}
	c.call = call{}
}

// refuseMissedTurn answers and closes a connection whose large headers got no turn. net/http would close it in silence.
func (c *conn) refuseMissedTurn() {
	if !c.socket.missedTurn {
		return
	}
	_, err := c.stream.Write(unavailable(c.listener.server.NoTurn, "Connection: close\r\n"))
	if err == nil { // a close with unread bytes sends a reset, which can overtake the answer
		c.socket.CloseWrite()
		c.allow(quietEnough)
		io.Copy(io.Discard, c.socket.Conn)
	}
	c.socket.Close()
}

func (c *conn) close() {
	c.refuseMissedTurn()
	c.endCall()
	c.listener.remove(c)
}
