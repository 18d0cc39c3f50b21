package files

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/codec"
	"depotledger.example/depot/internal/files/pacer"
	"depotledger.example/depot/internal/files/shelf"
	"depotledger.example/depot/internal/peercall"
	"depotledger.example/depot/internal/signal"
)

// A session is one end of a call. It is for one goroutine at a time, beside its own reader.
type session struct {
	conn peercall.Conn
	line *pacer.Line
	// ctx ends with the call.
	ctx   context.Context
	end   context.CancelCauseFunc
	inbox chan []byte
	// flow is that of the last get which this end has answered. The reader tells it of acknowledgements as they come,
	// since one that waited to be read would look like a queue on the line.
	flow  atomic.Pointer[pacer.Flow]
	acked signal.Nudge
	chunk []byte
}

func newSession(ctx context.Context, line *pacer.Line) *session {
	c := &session{line: line, inbox: make(chan []byte), acked: signal.NewNudge()}
	c.ctx, c.end = context.WithCancelCause(ctx)
	return c
}

var errHungUp = errors.New("the call has been ended")

func (c *session) hangUp() { c.end(errHungUp) }

// read runs until the call ends, and then closes it.
func (c *session) read() {
	defer c.conn.Close()
	defer context.AfterFunc(c.ctx, c.conn.Close)()
	for lent := []byte(nil); c.ctx.Err() == nil; {
		switch message, err := c.conn.Receive(messageBytesMax); {
		case err != nil:
			c.end(fmt.Errorf("the call has ended: %v", err)) // and not io.EOF, which a reader would take for a file's end
		case len(message) == 0:
			c.end(codec.ErrMalformed)
		case message[0] == kindAck && c.flow.Load() != nil:
			c.flow.Load().Acknowledged(time.Now())
			c.acked.Send()
			c.conn.Reuse(message)
		default:
			select {
			case c.inbox <- message: // so the one before is done with
				c.conn.Reuse(lent)
				lent = message
			case <-c.ctx.Done():
			}
		}
	}
}

// send ends the call if it fails.
func (c *session) send(message []byte) error {
	if err := c.conn.Send(message); err != nil {
		c.end(err)
	}
	return context.Cause(c.ctx)
}

// receive returns a refusal as an error. After any other error the call has ended. The body lasts until the next call.
func (c *session) receive() (kind byte, body []byte, _ error) {
	select {
	case message := <-c.inbox:
		if message[0] == kindRefusal {
			return 0, nil, refusal(message[1:min(len(message), 100)])
		}
		return message[0], message[1:], nil
	case <-c.ctx.Done():
		return 0, nil, context.Cause(c.ctx)
	}
}

// malformed ends the call.
func (c *session) malformed() error {
	c.end(codec.ErrMalformed)
	return codec.ErrMalformed
}

// sendPaced sends a tree or a piece in chunks, as the session's flow allows (F6).
func (c *session) sendPaced(data []byte) error {
	for flow := c.flow.Load(); len(data) > 0; {
		n, wait := flow.Take(time.Now(), len(data))
		if n > 0 {
			c.chunk, data = append(append(c.chunk[:0], kindChunk), data[:n]...), data[n:]
			_ = c.send(c.chunk) // a failure ends ctx
		} else if wait > 0 {
			signal.Sleep(c.ctx, wait)
		} else {
			select {
			case <-c.acked:
			case <-c.inbox: // the other end has given up, and while its word waited here no end of the call would be read
				c.hangUp()
			case <-c.ctx.Done():
			}
		}
		if c.ctx.Err() != nil {
			return context.Cause(c.ctx)
		}
	}
	return nil
}

// receivePaced fills a buffer with what sendPaced has sent.
func (c *session) receivePaced(into []byte) error {
	for len(into) > 0 {
		kind, chunk, err := c.receive()
		if err != nil {
			return err
		} else if kind != kindChunk || len(chunk) == 0 || len(chunk) > len(into) {
			return c.malformed()
		} else if err := c.send([]byte{kindAck}); err != nil {
			return err
		}
		into = into[copy(into, chunk):]
	}
	return nil
}

const (
	// idleRounds is how long a call is kept for the next file, since a handshake costs as much as a small file does.
	idleRounds = 5
	// shunRounds is how long background work leaves a member alone after it could not be called.
	shunRounds = 3
)

// sessions are a site's calls to others, and what it knows of the line to each.
type sessions struct {
	site *Site
	// dialing has one handshake at a time go to each member, since nothing paces those.
	dialing shelf.Claims[causal.MemberID]
	uplink  pacer.Uplink

	mu      sync.Mutex
	peers   map[causal.MemberID]*peer
	relayed map[route]*pacer.Line
	closed  bool
	readers sync.WaitGroup
}

type peer struct {
	line     pacer.Line
	idle     []*idleSession
	failedAt time.Time
	failure  error
}

type idleSession struct {
	*session
	timer *time.Timer
}

// of needs mu.
func (p *sessions) of(member causal.MemberID) *peer {
	if p.peers == nil {
		p.peers = map[causal.MemberID]*peer{}
	}
	if p.peers[member] == nil {
		p.peers[member] = &peer{line: pacer.Line{Uplink: &p.uplink}}
	}
	return p.peers[member]
}

func (p *sessions) lineTo(member causal.MemberID) *pacer.Line {
	p.mu.Lock()
	defer p.mu.Unlock()
	return &p.of(member).line
}

// A route is the way through one member to another, or to an edge. Each has a round trip of its own.
// On a line that was measured by a shorter way, the difference would pass for a queue.
type route struct {
	via, member causal.MemberID
	edge        string
}

func (p *sessions) lineOf(conn peercall.Conn) *pacer.Line {
	if conn.Via() == conn.Peer() {
		return p.lineTo(conn.Peer())
	}
	return p.lineBy(route{via: conn.Via(), member: conn.Peer()})
}

func (p *sessions) lineBy(r route) *pacer.Line {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.relayed == nil {
		p.relayed = map[route]*pacer.Line{}
	}
	if p.relayed[r] == nil {
		p.relayed[r] = &pacer.Line{Uplink: &p.uplink}
	}
	return p.relayed[r]
}

// forget has each member called and measured afresh. The idle calls end when their time is up.
func (p *sessions) forget() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.peers = nil
}

// shunned returns the error of a call to a member that has lately failed, if one has.
func (p *sessions) shunned(member causal.MemberID) error {
	return p.failureSince(member, time.Now().Add(-shunRounds*p.site.Round))
}

func (p *sessions) failureSince(member causal.MemberID, since time.Time) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	if known := p.of(member); known.failedAt.After(since) {
		return known.failure
	}
	return nil
}

// open returns a call to a member, which ends if ctx does before done is called. done keeps the call for later, so one
// that is in the middle of an exchange must be hung up first.
func (p *sessions) open(ctx context.Context, to causal.MemberID) (c *session, done func(), _ error) {
	if c = p.takeIdle(to); c == nil {
		began := time.Now()
		release, err := p.dialing.Await(ctx, to)
		if err != nil {
			return nil, nil, err
		}
		defer release()
		if c = p.takeIdle(to); c == nil {
			if err := p.failureSince(to, began); err != nil {
				return nil, nil, err
			}
		}
	}
	fresh := c == nil
	if fresh {
		c = newSession(p.site.ctx, nil) // whose line depends on the way that the call takes
	}
	detach := context.AfterFunc(ctx, c.hangUp)
	if fresh {
		if err := p.dial(c, to); err != nil {
			detach()
			c.hangUp()
			return nil, nil, err
		}
	}
	return c, func() { detach(); p.keepIdle(to, c) }, nil
}

func (p *sessions) dial(c *session, to causal.MemberID) (err error) {
	if c.conn, err = p.site.Network.Call(c.ctx, to, service); err == nil {
		c.line = p.lineOf(c.conn)
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	switch {
	case err != nil && c.ctx.Err() == nil:
		p.of(to).failedAt, p.of(to).failure = time.Now(), err
	case err == nil && p.closed:
		c.conn.Close()
		return errHungUp
	case err == nil:
		p.readers.Go(c.read)
	}
	return err
}

func (p *sessions) takeIdle(member causal.MemberID) *session {
	p.mu.Lock()
	defer p.mu.Unlock()
	for known := p.of(member); len(known.idle) > 0; {
		last := known.idle[len(known.idle)-1]
		if known.idle = known.idle[:len(known.idle)-1]; last.timer.Stop() && last.ctx.Err() == nil {
			return last.session
		}
	}
	return nil
}

func (p *sessions) keepIdle(member causal.MemberID, c *session) {
	p.mu.Lock()
	defer p.mu.Unlock()
	known := p.of(member)
	known.idle = slices.DeleteFunc(known.idle, func(idle *idleSession) bool { return idle.ctx.Err() != nil })
	if c.ctx.Err() != nil || len(known.idle) >= queueWorkers {
		c.hangUp()
		return
	}
	known.idle = append(known.idle, &idleSession{c, time.AfterFunc(idleRounds*p.site.Round, c.hangUp)})
}

// close comes after the site's context has ended, and with it every call.
func (p *sessions) close() {
	p.mu.Lock()
	p.closed = true
	p.mu.Unlock()
	p.readers.Wait()
}
