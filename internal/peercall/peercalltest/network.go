// Package peercalltest has a [peercall.Network] in memory, whose members can be cut off.
package peercalltest

import (
	"bytes"
	"context"
	"errors"
	"io"
	"sync"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/peercall"
)

// messagesInFlight is how many messages a sender may be ahead of its receiver.
const messagesInFlight = 16

var (
	errCut      = errors.New("the line is cut")
	errTooLarge = errors.New("a message is over the limit")
)

// A Switch joins some members. Its zero value is ready, and it is safe for concurrent use.
type Switch struct {
	mu       sync.Mutex
	handlers map[address]peercall.Handler
	cut      map[causal.MemberID]bool
	calls    map[*call]bool
	handling sync.WaitGroup
}

type address struct {
	member  causal.MemberID
	service string
}

// Member returns the network as one member has it.
func (s *Switch) Member(id causal.MemberID) peercall.Network {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.handlers == nil {
		s.handlers, s.cut, s.calls = map[address]peercall.Handler{}, map[causal.MemberID]bool{}, map[*call]bool{}
	}
	return port{s, id}
}

// SetCut cuts a member off, which ends its calls, or lets it back.
func (s *Switch) SetCut(id causal.MemberID, cut bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.cut[id] = cut
	for c := range s.calls {
		if cut && (c.from == id || c.to == id) {
			c.end()
		}
	}
}

// Wait returns once no handler is running.
func (s *Switch) Wait() { s.handling.Wait() }

type port struct {
	*Switch
	self causal.MemberID
}

func (p port) Handle(service string, handler peercall.Handler) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.handlers[address{p.self, service}] = handler
}

func (p port) Call(ctx context.Context, to causal.MemberID, service string) (peercall.Conn, error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	handler := p.handlers[address{to, service}]
	if p.cut[p.self] || p.cut[to] {
		return nil, errCut
	} else if handler == nil {
		return nil, peercall.ErrNoService
	}
	c := &call{from: p.self, to: to}
	c.open, c.end = context.WithCancel(ctx)
	there, back := make(chan message, messagesInFlight), make(chan message, messagesInFlight)
	p.calls[c] = true
	p.handling.Go(func() {
		served, outcome := conn{c, p.self, back, there}, io.EOF
		if err := handler(c.open, served); err != nil {
			outcome = peercall.RefusalOf(err)
		}
		_ = served.send(message{err: outcome}) // the caller may have gone
		p.mu.Lock()
		defer p.mu.Unlock()
		delete(p.calls, c)
	})
	return conn{c, to, there, back}, nil
}

type call struct {
	from, to causal.MemberID
	open     context.Context
	end      context.CancelFunc
}

type message struct {
	bytes []byte
	err   error
}

type conn struct {
	*call
	peer    causal.MemberID
	out, in chan message
}

func (c conn) Peer() causal.MemberID { return c.peer }
func (c conn) Via() causal.MemberID  { return c.peer }
func (c conn) Close()                { c.end() }
func (c conn) Send(m []byte) error   { return c.send(message{bytes: bytes.Clone(m)}) }

func (c conn) send(m message) error {
	select {
	case c.out <- m:
		return nil
	case <-c.open.Done():
		return errCut
	}
}

// Reuse spoils the message, as the next Receive may.
func (conn) Reuse(message []byte) { clear(message) }

func (c conn) Receive(bytesMax int) ([]byte, error) {
	select {
	case m := <-c.in:
		if len(m.bytes) > bytesMax {
			c.end()
			return nil, errTooLarge
		}
		return m.bytes, m.err
	case <-c.open.Done():
		return nil, errCut
	}
}
