package replication

import (
	"context"
	"errors"
	"io"
	"sync"
	"sync/atomic"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/codec"
	"depotledger.example/depot/internal/peercall"
	"depotledger.example/depot/internal/replication/transport"
	"depotledger.example/depot/internal/replication/wire"
)

// A call to a service is these frames, with pings from both ends between them:
//
//	caller   service (from, to, hops left, name)            part...
//	handler                                        proceed  part...  done (empty, or the text of an error)
//
// The handler's end then reads until the caller hangs up. To close a socket with bytes unread would reset it, and
// lose the last of the answer.

// A serviceRequest is the first frame of a call to a service.
type serviceRequest struct {
	from, to causal.MemberID
	hops     uint64
	service  string
}

func (r serviceRequest) encode() []byte {
	return append(codec.AppendUint(codec.AppendUint(codec.AppendUint(nil, r.from), r.to), r.hops), r.service...)
}

// Handle implements [peercall.Network].
func (g *Gossip) Handle(service string, handler peercall.Handler) { g.services.Store(service, handler) }

// Call implements [peercall.Network]. If neither member can call the other, as when both are behind NAT, the members
// on the route between them pass the call on.
func (g *Gossip) Call(ctx context.Context, to causal.MemberID, service string) (peercall.Conn, error) {
	return g.callService(ctx, serviceRequest{from: g.self, to: to, hops: questionHopsMax, service: service})
}

func (g *Gossip) callService(ctx context.Context, request serviceRequest) (peercall.Conn, error) {
	ctx, end := context.WithCancel(ctx)
	release := context.AfterFunc(g.ctx, end)
	conn, hangUp, err := g.call(ctx, request.to, wire.KindService, request.encode())
	if err != nil {
		g.mu.Lock()
		route, known := g.core.Route(request.to)
		g.mu.Unlock()
		if known && route.Via != request.to {
			conn, hangUp, err = g.call(ctx, route.Via, wire.KindService, request.encode())
		}
	}
	if err != nil {
		release()
		end()
		return nil, err
	}
	conn.BearStalls()
	stopPings := wire.KeepOpen(ctx, conn, g.Round)
	var closed atomic.Bool // and no sync.Once: a simulation's clock stops while a second Close waits in that
	c := &serviceConn{conn, request.to, func() {
		if !closed.Swap(true) {
			hangUp()
			stopPings()
			release()
			end()
		}
	}}
	if _, err := c.receive(wire.KindProceed, 0); err != nil {
		c.Close()
		return nil, err
	}
	return c, nil
}

func (g *Gossip) answerService(conn *transport.Conn, payload []byte) error {
	r := codec.NewReader(payload)
	request := serviceRequest{from: causal.ReadMember(r), to: causal.ReadMember(r), hops: r.Uint()}
	if request.service = string(r.Rest()); r.Failed() || request.hops == 0 {
		return codec.ErrMalformed
	}
	conn.BearStalls()
	stopPings := wire.KeepOpen(g.ctx, conn, g.Round)
	defer stopPings()
	defer conn.Close() // first, since a ping may be waiting for the line
	caller := &serviceConn{conn, request.from, conn.Close}
	if request.to != g.self {
		request.hops--
		return g.relayService(caller, request)
	}
	var err error = peercall.ErrNoService
	if handler, found := g.services.Load(request.service); found {
		if err = conn.Send(wire.KindProceed, nil); err == nil {
			err = handler.(peercall.Handler)(g.ctx, caller)
		}
	}
	caller.finish(err)
	for unread := error(nil); unread == nil; {
		_, unread = caller.Receive(wire.FrameBytesMax)
	}
	return err
}

// relayService passes a call's messages both ways, until the caller hangs up.
func (g *Gossip) relayService(caller *serviceConn, request serviceRequest) error {
	onward, err := g.callService(g.ctx, request)
	if err != nil {
		caller.finish(err)
		return err
	}
	var answering sync.WaitGroup
	defer answering.Wait()
	defer caller.Close()
	defer onward.Close()
	if err := caller.conn.Send(wire.KindProceed, nil); err != nil {
		return err
	}
	answering.Go(func() {
		err := passOn(onward, caller)
		if _, refused := errors.AsType[peercall.Refusal](err); refused {
			caller.finish(err)
		} else if err == io.EOF {
			caller.finish(nil)
		} else {
			caller.Close()
		}
	})
	return passOn(caller, onward)
}

func passOn(from, to peercall.Conn) error {
	for {
		message, err := from.Receive(wire.FrameBytesMax)
		if err == nil {
			err = to.Send(message)
		}
		if err != nil {
			return err
		}
	}
}

// A serviceConn is either end of a call to a service.
type serviceConn struct {
	conn  *transport.Conn
	peer  causal.MemberID // which is not conn's if the call is relayed
	close func()
}

func (c *serviceConn) Peer() causal.MemberID     { return c.peer }
func (c *serviceConn) Via() causal.MemberID      { return c.conn.Peer }
func (c *serviceConn) Send(message []byte) error { return c.conn.Send(wire.KindPart, message) }
func (c *serviceConn) Reuse(message []byte)      { c.conn.Reuse(message) }
func (c *serviceConn) Close()                    { c.close() }

func (c *serviceConn) Receive(bytesMax int) ([]byte, error) {
	return c.receive(wire.KindPart, bytesMax)
}

// receive returns io.EOF only if the handler has returned nil, and never for a connection that has merely ended.
func (c *serviceConn) receive(want byte, bytesMax int) ([]byte, error) {
	kind, payload, err := wire.Receive(c.conn, max(bytesMax, peercall.RefusalBytesMax))
	switch {
	case errors.Is(err, io.EOF):
		err = io.ErrUnexpectedEOF
	case err != nil:
	case kind == wire.KindDone && len(payload) == 0:
		return nil, io.EOF
	case kind == wire.KindDone:
		return nil, peercall.Refusal(payload)
	case kind != want || len(payload) > bytesMax:
		err = wire.Unexpected(kind)
	default:
		return payload, nil
	}
	c.conn.Close()
	return nil, err
}

// finish tells the caller how its call has ended. If that fails, so does the caller's Receive.
func (c *serviceConn) finish(err error) {
	var reason peercall.Refusal
	if err != nil {
		reason = peercall.RefusalOf(err)
	}
	_ = c.conn.Send(wire.KindDone, []byte(reason))
}
