package admission

import (
	"container/list"
	"context"
	"net"
	"sync"
	"time"

	"depotledger.example/depot/internal/signal"
)

// quietEnough is how long a connection must have gone without a request before
// a newcomer may have its place.
const quietEnough = time.Second

// A listener bounds the open connections. When it is full, a newcomer takes the
// place of the one that has been quiet longest, so that nobody can shut others
// out by connecting and saying nothing. A stranger counts as quiet whatever it
// does. If all are busy, the newcomer is let in to hear a refusal. If there is no
// room even for that, it waits in the kernel.
type listener struct {
	net.Listener
	server       Server
	running      context.Context
	largeHeaders chan struct{}
	freed        signal.Nudge

	mu    sync.Mutex
	conns list.List // of *conn, by when they last fell quiet
	// Of those, the ones that take no place.
	overLimit, uncounted int
}

func newListener(running context.Context, ln net.Listener, s Server) *listener {
	return &listener{Listener: ln, server: s, running: running, largeHeaders: make(chan struct{}, s.LargeHeaders), freed: signal.NewNudge()}
}

// Accept returns the next connection, once it has a place.
func (l *listener) Accept() (net.Conn, error) {
	raw, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	c := newConn(l, raw)
	for !l.place(c) {
		select {
		case <-l.freed:
		case <-time.After(quietEnough):
		case <-l.running.Done():
			c.socket.Close()
			return nil, net.ErrClosed
		}
	}
	return c, nil
}

func (l *listener) place(c *conn) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	for l.conns.Len()-l.overLimit-l.uncounted >= l.server.Connections {
		if old := l.quietest(); old != nil {
			l.evict(old)
		} else if l.overLimit < l.server.Connections/4 {
			l.overLimit++
			c.overLimit = true
			break
		} else {
			return false
		}
	}
	c.place, c.quietSince = l.conns.PushBack(c), time.Now()
	return true
}

// quietest returns the connection that has been quiet longest, if for long enough.
func (l *listener) quietest() *conn {
	for now := time.Now(); l.conns.Len() > 0; {
		c := l.conns.Front().Value.(*conn)
		if now.Sub(c.quietSince) < quietEnough {
			break // as all that follow it are
		} else if !c.busy || !c.authenticated {
			return c
		}
		c.quietSince = now // as the end of its request will, so that the next newcomers need not look at it
		l.conns.MoveToBack(c.place)
	}
	return nil
}

// setQuiet notes whether c is between requests. Once the server is stopping, it closes c instead.
func (l *listener) setQuiet(c *conn, quiet bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if c.place == nil || l.running.Err() != nil {
		l.evict(c)
		return
	}
	if c.busy = !quiet; c.busy {
		c.authenticated = false // the last request's token says nothing of this one
	} else if c.authenticated {
		c.quietSince = time.Now()
		l.conns.MoveToBack(c.place)
	}
}

func (l *listener) remove(c *conn) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.evict(c)
}

// evict closes c and frees its place. It needs the lock.
func (l *listener) evict(c *conn) {
	if c.place == nil {
		return
	}
	if c.overLimit {
		l.overLimit--
	}
	l.conns.Remove(c.place)
	c.place = nil
	c.socket.Close()
	l.freed.Send()
}

// drain closes the quiet connections at once, and the others once they have
// answered or their time is up.
func (l *listener) drain(patience time.Duration) {
	for timeUp := time.After(patience); l.evictAll(false) > 0; {
		select {
		case <-l.freed:
		case <-timeUp:
			l.evictAll(true)
		}
	}
}

func (l *listener) evictAll(busyToo bool) (left int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for e := l.conns.Front(); e != nil; {
		c := e.Value.(*conn)
		if e = e.Next(); busyToo || !c.busy {
			l.evict(c)
		}
	}
	return l.conns.Len()
}
