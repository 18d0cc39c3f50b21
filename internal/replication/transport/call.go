package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"os"
	"slices"
	"sync"
	"time"

	"depotledger.example/depot/internal/roster"
	"depotledger.example/depot/internal/signal"
)

// knockBytes begin a hello of SSL 2, which every release refuses at once.
const knockBytes = "\x80\x00\x00\x00\x00"

// A knock that is answered late has met a queue or a long line. A queue's delay varies, and a line's does not. So steadyKnocks
// in a row that differ by under one part in steadyShare count as a prompt one. None is awaited for over lateKnockTimeouts.
const steadyKnocks, steadyShare, lateKnockTimeouts = 3, 20, 2

// A Caller follows one call for a link. Such a call may outlast its timeouts, since only its end can show that its line is slow and not cut.
type Caller struct {
	// Connected is told before the handshake that something has taken the call, and is given the count of its bytes.
	Connected func(*Traffic)
	// Overdue is told when the call has taken too long, and again every so often. It reports whether the call is to go on.
	Overdue func() bool
}

// A call is one attempt to reach a member.
type call struct {
	*Endpoint
	to       roster.Member
	caller   *Caller // nil unless it is for a link
	patience *patience
	began    time.Time
}

// Dial connects to a member, and to nobody else who may be at its address. With no caller, it outlasts its timeouts only if that member is known to be slow.
func (e *Endpoint) Dial(ctx context.Context, to roster.Member, caller *Caller) (_ *Conn, err error) {
	c := &call{Endpoint: e, to: to, caller: caller, patience: e.uplink.patienceWith(to.ID), began: time.Now()}
	defer func() {
		if err != nil {
			e.missed.note()
		}
	}()
	socket, err := c.connect(ctx)
	if err != nil {
		return nil, err
	}
	w := c.newWire(socket)
	if caller != nil {
		caller.Connected(&w.own)
	}
	e.calling.begin(socket, callingMax)
	defer e.calling.end(socket)
	config := e.Identity.PeerClientTLS(to.ID)
	config.NextProtos = []string{callerName(e.Identity.Self().ID)}
	conn, err := e.secure(ctx, w, tls.Client, config, e.AnswerTimeout, c.overtime)
	if errors.Is(err, context.Canceled) && ctx.Err() == nil { // the handshake was overdue
		c.note(os.ErrDeadlineExceeded)
	} else {
		c.note(err)
	}
	return conn, err
}

func (c *call) newWire(socket net.Conn) *wire {
	w := c.Endpoint.newWire(socket)
	w.overtaken, w.hurriesFirstByte = c.overtaken, c.overdue.within(strainTimeouts*c.Timeout)
	return w
}

// goesOn reports whether a call that is overdue is to be waited for.
func (c *call) goesOn() bool {
	if c.overdue.note(); c.patience.slow() {
		c.patience.strain.feel(c.Timeout) // or it would be forgotten just while the line's queue is longest
	}
	if c.caller == nil {
		return c.patience.slow() && time.Since(c.began) < c.patience.bears(c.Timeout)
	}
	return c.caller.Overdue()
}

// A dialed is how one try to connect has ended, other than by timing out.
type dialed struct {
	socket net.Conn
	err    error
}

// connect leaves its first try running while it makes fresh ones. TCP repeats
// a call ever more rarely, so the fresh ones find a cut's end, and the first a slow line's.
func (c *call) connect(ctx context.Context) (net.Conn, error) {
	ctx, end := context.WithTimeout(ctx, patienceMax*c.Timeout)
	var tries sync.WaitGroup
	defer tries.Wait()
	defer end()
	ends := make(chan dialed)
	tries.Go(func() { c.try(ctx, patienceMax*c.Timeout, ends) })
	tries.Go(func() {
		defer end()
		for wait := c.ConnectTimeout; signal.Sleep(ctx, wait) && c.goesOn(); wait = min(c.ConnectTimeout, c.ConnectEvery) {
			if signal.Sleep(ctx, max(0, c.every(c.ConnectEvery)-wait)) {
				tries.Go(func() { c.try(ctx, c.ConnectTimeout, ends) })
			}
		}
	})
	select {
	case d := <-ends:
		return d.socket, d.err
	case <-ctx.Done():
		return nil, os.ErrDeadlineExceeded
	}
}

func (c *call) try(ctx context.Context, limit time.Duration, ends chan<- dialed) {
	trying, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	socket, err := c.Network.Dial(trying, c.to.Address)
	if err != nil {
		c.note(err)
	}
	if timedOut(err) {
		return
	}
	select {
	case ends <- dialed{socket, err}:
	case <-ctx.Done():
		if err == nil {
			_ = socket.Close()
		}
	}
}

// every returns how long to leave between tries that take some time. Those of many peers would fill a slow line.
func (c *call) every(try time.Duration) time.Duration {
	if c.patience.slow() {
		return c.Timeout
	}
	return try
}

func timedOut(err error) bool {
	e, ok := errors.AsType[net.Error](err)
	return ok && e.Timeout()
}

// overtime returns when a handshake that is overdue is to be given up, or has ended.
func (c *call) overtime(ctx context.Context) {
	for c.goesOn() && signal.Sleep(ctx, c.ConnectTimeout) {
	}
}

// overtaken knocks until the answers show that the line has no queue, or ctx ends. A connection that is still silent then is not waiting in any queue.
func (c *call) overtaken(ctx context.Context) bool {
	knocking, end := context.WithCancel(ctx)
	defer end()
	var knocks sync.WaitGroup
	var late lateKnocks
	for more := true; more; more = signal.Sleep(knocking, c.every(c.knockEvery())) {
		knocks.Go(func() {
			began := time.Now()
			_, answered := c.knock(knocking, c.to.Address, lateKnockTimeouts*c.AnswerTimeout)
			if took := time.Since(began); answered && took < c.AnswerTimeout || late.steady(took, answered) {
				end()
			}
		})
	}
	knocks.Wait()
	return ctx.Err() == nil
}

// lateKnocks holds how long the last few knocks took, since one went unanswered.
type lateKnocks struct {
	mu   sync.Mutex
	took []time.Duration
}

// steady notes how a knock has ended, and reports whether the last few were all answered after the same delay.
func (k *lateKnocks) steady(took time.Duration, answered bool) bool {
	k.mu.Lock()
	defer k.mu.Unlock()
	if !answered {
		k.took = nil
		return false
	}
	if k.took = append(k.took, took); len(k.took) < steadyKnocks {
		return false
	}
	k.took = k.took[len(k.took)-steadyKnocks:]
	return slices.Max(k.took)-slices.Min(k.took) < took/steadyShare
}

// overtakenAt is call.overtaken for the end that answered. It knocks more rarely, since the other does too,
// and goes only by knocks that are taken, since the NAT before a caller may refuse them all.
func (e *Endpoint) overtakenAt(ctx context.Context, address func() string) bool {
	for signal.Sleep(ctx, e.Timeout) {
		if taken, answered := e.knock(ctx, address(), e.AnswerTimeout); taken && answered {
			return true
		}
	}
	return false
}

// knockEvery is such that a cut's end is found as soon as by calling afresh.
func (e *Endpoint) knockEvery() time.Duration { return min(e.AnswerTimeout*3/5, e.ConnectEvery*3/2) }

// knock reports whether it is taken, and whether anything comes back within a limit, if only a refusal. It goes through a proxy, and costs a tenth of a handshake.
func (e *Endpoint) knock(ctx context.Context, address string, limit time.Duration) (taken, answered bool) {
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	socket, err := e.Network.Dial(ctx, address)
	if err != nil {
		return false, !timedOut(err)
	}
	defer socket.Close()
	defer context.AfterFunc(ctx, func() { _ = socket.Close() })()
	if _, err = socket.Write([]byte(knockBytes)); err == nil {
		_, _ = socket.Read(make([]byte, 1))
	}
	return true, ctx.Err() == nil
}
