package transport

import (
	"context"
	"errors"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/roster"
	"depotledger.example/depot/internal/signal"
)

// callBacksMax bounds the requests to call back that are being acted on.
const callBacksMax = 32

var (
	errNoAddress   = errors.New("its admission has not arrived, so its address is unknown")
	errNoLink      = errors.New("there is no link on which to ask it to call back")
	errLinkHasGone = errors.New("its link ended before it called back")
)

// ErrNoCallBack says that a member was asked over its link to call back, and did not in time.
var ErrNoCallBack = errors.New("it did not call back")

// A Connector makes connections to members, even to those that can only call out, as
// from behind NAT. Such a member is asked over its link to call back, and that connection
// is handed to whoever wanted it. To both ends it is then as if the asker had dialled.
type Connector struct {
	endpoint *Endpoint
	locate   func(causal.MemberID) (roster.Member, bool)
	// callBacks are the peers that have asked to be called.
	callBacks chan causal.MemberID
	// redialing counts the calls back that have failed once, and go on.
	redialing atomic.Int32

	mu    sync.Mutex
	links map[causal.MemberID]*line
	// uncallable holds the members whose last dial failed.
	uncallable map[causal.MemberID]bool
}

// A line is a link, and the calls that are waiting on it.
type line struct {
	conn    *Conn
	waiting int
	arrived chan *Conn
	ended   chan struct{}
	// asked counts the peer's requests to be called back.
	asked atomic.Uint64
}

// NewConnector returns a connector that finds members' addresses with locate.
func NewConnector(e *Endpoint, locate func(causal.MemberID) (roster.Member, bool)) *Connector {
	return &Connector{
		endpoint: e, locate: locate, callBacks: make(chan causal.MemberID, callBacksMax),
		links: map[causal.MemberID]*line{}, uncallable: map[causal.MemberID]bool{},
	}
}

// Link lets requests to call back pass both ways on a lasting connection, until unlink is
// called. It must come before the connection is next read.
func (c *Connector) Link(conn *Conn) (unlink func()) {
	conn.onCallBack = func() {
		select {
		case c.callBacks <- conn.Peer:
		default: // the peer gives up in time
		}
	}
	l := &line{conn: conn, arrived: make(chan *Conn), ended: make(chan struct{})}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.links[conn.Peer] = l
	return func() {
		c.mu.Lock()
		defer c.mu.Unlock()
		if close(l.ended); c.links[conn.Peer] == l {
			delete(c.links, conn.Peer)
		}
	}
}

// Dial connects to a member directly, as is needed for a new link.
func (c *Connector) Dial(ctx context.Context, to causal.MemberID, caller *Caller) (*Conn, error) {
	member, known := c.locate(to)
	if !known {
		return nil, errNoAddress
	}
	if caller != nil {
		overdue := caller.Overdue
		caller = &Caller{Connected: caller.Connected, Overdue: func() bool {
			c.noteUncallable(to, true)
			now, _ := c.locate(to)
			return overdue() && now.Address == member.Address
		}}
	}
	conn, err := c.endpoint.Dial(ctx, member, caller)
	c.noteUncallable(to, err != nil)
	return conn, err
}

func (c *Connector) dial(ctx context.Context, to causal.MemberID) (*Conn, error) {
	return c.Dial(ctx, to, nil)
}

// Call connects to a member in either direction. It first tries the one that has not just failed.
// That may take long if the member is slow, so the other is then begun beside it, and the first is tried again for as long as that lasts.
func (c *Connector) Call(ctx context.Context, to causal.MemberID) (*Conn, error) {
	first, second := c.dial, c.awaitCallBack
	c.mu.Lock()
	// A cut fails a dial and silences the link too. Only a fresh dial finds its end at once.
	if l := c.links[to]; c.uncallable[to] && l != nil && l.conn.Silence() < c.endpoint.ConnectTimeout {
		first, second = second, first
	}
	c.mu.Unlock()
	ctx, end := context.WithCancel(ctx)
	defer end()
	var other *Conn
	var again error
	var beside sync.WaitGroup
	waiting, firstEnded := context.WithCancel(ctx)
	defer firstEnded()
	retrying, secondEnded := context.WithCancel(ctx)
	beside.Go(func() {
		defer secondEnded()
		c.awaitSlow(waiting, to)
		if again = ctx.Err(); again == nil {
			other, again = second(ctx, to)
		}
		if again == nil {
			end()
		}
	})
	conn, err := first(ctx, to)
	if err != nil {
		firstEnded()
	}
	for err != nil && c.awaitSlow(retrying, to) {
		conn, err = first(retrying, to)
	}
	end()
	beside.Wait()
	switch {
	case err != nil && again != nil:
		return nil, errors.Join(err, again)
	case err != nil:
		return other, nil
	case again == nil:
		other.Close()
	}
	return conn, nil
}

// awaitSlow leaves the usual time for an answer, and then reports whether a member is or becomes slow before ctx ends.
func (c *Connector) awaitSlow(ctx context.Context, id causal.MemberID) bool {
	for signal.Sleep(ctx, c.endpoint.AnswerTimeout) {
		if c.endpoint.uplink.patienceWith(id).slow() {
			return true
		}
	}
	return false
}

func (c *Connector) noteUncallable(id causal.MemberID, uncallable bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.uncallable[id] = uncallable
}

// await changes the number of calls that wait on a line.
func (c *Connector) await(l *line, calls int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	l.waiting += calls
}

func (c *Connector) line(to causal.MemberID) (l *line, awaited bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	l = c.links[to]
	return l, l != nil && l.waiting > 0
}

func (c *Connector) awaitCallBack(ctx context.Context, from causal.MemberID) (*Conn, error) {
	l, _ := c.line(from)
	if l == nil {
		return nil, errNoLink
	}
	limit := c.endpoint.AnswerTimeout
	if l.conn.Slow() {
		limit = l.conn.wire.patience.bears(c.endpoint.Timeout)
	}
	ctx, cancel := context.WithTimeoutCause(ctx, limit, ErrNoCallBack)
	defer cancel()
	c.await(l, 1)
	defer c.await(l, -1)
	if err := l.conn.out.signal(ctx, signalCallBack); err != nil {
		return nil, err
	}
	select {
	case conn := <-l.arrived:
		return conn, nil
	case <-l.ended:
		return nil, errLinkHasGone
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
}

// Serve is Endpoint.Serve, and also calls handle with each connection that a peer asks for.
func (c *Connector) Serve(ctx context.Context, ln net.Listener, handle func(*Conn)) {
	var workers sync.WaitGroup
	defer workers.Wait()
	workers.Go(func() {
		c.endpoint.Serve(ctx, ln, func(conn *Conn) {
			conn.wire.overtaken = func(ctx context.Context) bool {
				return c.endpoint.overtakenAt(ctx, func() string { m, _ := c.locate(conn.Peer); return m.Address })
			}
			if !c.handOver(ctx, conn) {
				handle(conn)
			}
		})
	})
	for dialing := make(chan struct{}, callBacksMax); ; {
		select {
		case <-ctx.Done():
			return
		case peer := <-c.callBacks:
			dialing <- struct{}{}
			workers.Go(func() {
				conn, err := c.callBack(ctx, peer)
				if <-dialing; err == nil {
					_ = conn.out.signal(ctx, signalCalledBack) // if that failed, so does the handler's read
					handle(conn)
				}
			})
		}
	}
}

// callBack dials a peer that has asked for that. A peer that takes this member for slow asks only once, and then waits
// for long. So a dial that fails is made again, until the link ends, the peer asks anew, or no peer would still be waiting.
func (c *Connector) callBack(ctx context.Context, peer causal.MemberID) (*Conn, error) {
	l, _ := c.line(peer)
	if l == nil {
		return nil, errLinkHasGone
	}
	request, began := l.asked.Add(1), time.Now()
	awaited := func() bool {
		current, _ := c.line(peer)
		return current == l && l.asked.Load() == request && time.Since(began) < patienceMax*c.endpoint.Timeout
	}
	conn, err := c.dial(ctx, peer)
	if err == nil {
		return conn, nil
	}
	defer c.redialing.Add(-1)
	if c.redialing.Add(1) > callBacksMax/2 { // peers that can never be called must leave places for the others
		return nil, err
	}
	for err != nil && signal.Sleep(ctx, c.endpoint.AnswerTimeout) && awaited() {
		conn, err = c.dial(ctx, peer)
	}
	return conn, err
}

// handOver reports whether a connection is a call back, and if so gives it to a call that waits.
func (c *Connector) handOver(ctx context.Context, conn *Conn) bool {
	l, awaited := c.line(conn.Peer)
	if !awaited {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, conn.wire.patience.bears(c.endpoint.Timeout))
	defer cancel()
	keep := context.AfterFunc(ctx, conn.Close)
	first, err := conn.in.Peek(1)
	if keep(); err != nil || first[0] != signalCalledBack {
		return false
	}
	select {
	case l.arrived <- conn:
	case <-ctx.Done():
		conn.Close()
	}
	return true
}
