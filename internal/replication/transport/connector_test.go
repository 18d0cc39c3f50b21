package transport

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/roster"
)

// natNetwork drops every call.
type natNetwork struct{ Network }

func (natNetwork) Dial(ctx context.Context, _ string) (net.Conn, error) {
	<-ctx.Done()
	return nil, context.DeadlineExceeded
}

// The call back that is first asked for comes too late, and its handshake shows the peer to be slow.
// Or the peer is called first, and only then turns out to be slow. Either way the call that NAT drops outlasts its timeout.
func TestAPeerThatBecomesSlowDuringACallIsAskedToCallBack(t *testing.T) {
	for _, askedFirst := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			e := &Endpoint{Network: natNetwork{}, ConnectTimeout: timeout / 5, ConnectEvery: timeout / 2, AnswerTimeout: timeout / 2, Timeout: timeout}
			c := NewConnector(e, func(id causal.MemberID) (roster.Member, bool) { return roster.Member{ID: id}, true })
			link, far := e.pipe(t)
			link.wire.secure(link.Peer)
			defer c.Link(link)()
			c.noteUncallable(link.Peer, askedFirst)
			l, _ := c.line(link.Peer)
			go func() {
				request := make([]byte, 1)
				if askedFirst {
					_, _ = far.Read(request)
					time.Sleep(e.AnswerTimeout)
				}
				time.Sleep(e.ConnectTimeout / 2)
				link.wire.patience.learn(0, timeout)
				if _, err := far.Read(request); err == nil {
					l.arrived <- link
				}
			}()
			began := time.Now()
			if _, err := c.Call(t.Context(), link.Peer); err != nil || time.Since(began) > 2*timeout {
				t.Errorf("asked first: %t. After %v the call gave: %v", askedFirst, time.Since(began), err)
			}
		})
	}
}

// countingNetwork counts the calls that it drops.
type countingNetwork struct {
	natNetwork
	dials atomic.Int32
}

func (n *countingNetwork) Dial(ctx context.Context, address string) (net.Conn, error) {
	n.dials.Add(1)
	return n.natNetwork.Dial(ctx, address)
}

func TestACallDoesNotBeginByWaitingOnASilentLink(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := &countingNetwork{}
		e := &Endpoint{Network: network, ConnectTimeout: timeout / 5, ConnectEvery: timeout / 2, AnswerTimeout: timeout / 2, Timeout: timeout}
		c := NewConnector(e, func(id causal.MemberID) (roster.Member, bool) { return roster.Member{ID: id}, true })
		link, _ := e.pipe(t)
		defer link.Close()
		defer c.Link(link)()
		go func() { _, _, _ = link.Receive(1) }()
		time.Sleep(e.ConnectTimeout + timeout/10)
		c.noteUncallable(link.Peer, true)
		ctx, cancel := context.WithTimeout(t.Context(), e.ConnectTimeout)
		defer cancel()
		go func() { _, _ = c.Call(ctx, link.Peer) }()
		if synctest.Wait(); network.dials.Load() == 0 {
			t.Error("it has not dialled")
		}
	})
}
