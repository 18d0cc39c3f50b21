package admission

import (
	"container/list"
	"context"
	"errors"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"depotledger.example/depot/internal/signal"
)

const (
	// quietEnough is how long a connection must have gone without a request before a newcomer may have its place.
	quietEnough = time.Second
	// acceptPause follows a failure to accept that will pass, such as a lack of descriptors.
	acceptPause = 100 * time.Millisecond
)

// A listener bounds the open connections. Each has a place, or is in the lobby.
//
// A place pays for whatever a stranger or a large request can make a connection hold. When all are taken, a newcomer gets
// that of the connection which has been quiet longest, so that nobody can shut others out by connecting and saying nothing.
// A stranger counts as quiet whatever it does. If all are busy, the newcomer is let in over the limit, to hear a refusal.
// If there is no room even for that, it waits in the kernel.
//
// The lobby has the connections that cost little: those whose latest request had a good token and whose requests have all been small,
// and those that carry a stream. So a crowd waits for its turns, and is not refused only to connect again, which would cost more
// than serving it and would fill the kernel's queue in front of probes. Whatever the lobby has beyond its size takes up places.
type listener struct {
	server       Server
	running      context.Context
	largeHeaders chan struct{}
	lobbyCalls   *Budget // that are being answered
	workers      workers
	shedAnswer   []byte
	freed        signal.Nudge
	lastKnown    atomic.Pointer[string] // the last Authorization header that had a good token

	mu            sync.Mutex
	placed, lobby list.List // of *conn, by when they last fell quiet
	overLimit     int       // of placed, which in fact take no place
}

func newListener(running context.Context, s Server) *listener {
	return &listener{
		server: s, running: running, freed: signal.NewNudge(), shedAnswer: unavailable(s.Shed, ""),
		largeHeaders: make(chan struct{}, s.LargeHeaders), lobbyCalls: NewBudget(int64(s.Connections)),
	}
}

// accept starts each of ln's connections once it has a place.
func (l *listener) accept(ln net.Listener) error {
	for {
		raw, err := ln.Accept()
		if failure, ok := errors.AsType[*net.OpError](err); ok && failure.Temporary() && signal.Sleep(l.running, acceptPause) {
			continue
		} else if err != nil {
			return err
		}
		if c := newConn(l, raw); l.awaitPlace(c) {
			go c.start()
		} else {
			c.socket.Close()
		}
	}
}

// leaveLobby is awaitPlace for a connection that may have a place already.
func (l *listener) leaveLobby(c *conn) bool {
	l.mu.Lock()
	inLobby := c.inLobby
	l.mu.Unlock()
	return !inLobby || l.awaitPlace(c)
}

// awaitPlace fails only if the connection is closed, or the server stops.
func (l *listener) awaitPlace(c *conn) bool {
	for waited := false; ; waited = true {
		if l.place(c) {
			if waited {
				l.freed.Send() // there may be room for the next waiter too
			}
			return true
		}
		select {
		case <-l.freed:
		case <-time.After(quietEnough):
		case <-c.socket.open.Done():
			return false
		case <-l.running.Done():
			return false
		}
	}
}

// place reports whether it has given a place to c, which is new or in the lobby.
func (l *listener) place(c *conn) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	for !c.overLimit && !l.hasRoomFor(c) {
		old := quietest(&l.placed)
		if old == nil && l.lobbyExcess() > 0 {
			old = quietest(&l.lobby)
		}
		if old != nil {
			l.evict(old)
		} else if c.overLimit = l.overLimit < l.server.Connections/4; !c.overLimit {
			return false
		}
	}
	if c.socket.open.Err() != nil {
		c.overLimit = false
		return false
	}
	if c.overLimit {
		l.overLimit++
	}
	if c.inLobby { // it has been quiet for as long as before
		l.lobby.Remove(c.entry)
		c.entry, c.inLobby = insertByQuiet(&l.placed, c), false
	} else {
		c.entry, c.quietSince = l.placed.PushBack(c), time.Now()
	}
	return true
}

func (l *listener) lobbyExcess() int { return max(l.lobby.Len()-l.server.Lobby, 0) }

func (l *listener) hasRoomFor(c *conn) bool {
	excess := l.lobbyExcess()
	return c.inLobby && excess > 0 || l.placed.Len()-l.overLimit+excess < l.server.Connections
}

// insertByQuiet keeps a list in order where that matters: among those that have not been quiet enough.
func insertByQuiet(conns *list.List, c *conn) *list.Element {
	if time.Since(c.quietSince) < quietEnough {
		for e := conns.Back(); e != nil; e = e.Prev() {
			if !e.Value.(*conn).quietSince.After(c.quietSince) {
				return conns.InsertAfter(c, e)
			}
		}
	}
	return conns.PushFront(c)
}

// quietest returns the connection that has been quiet longest, if for long enough.
func quietest(conns *list.List) *conn {
	for now := time.Now(); conns.Len() > 0; {
		c := conns.Front().Value.(*conn)
		if now.Sub(c.quietSince) < quietEnough {
			break // as all that follow it are
		} else if !c.busy || !c.authenticated {
			return c
		}
		c.quietSince = now // as the end of its request will, so that the next newcomers need not look at it
		conns.MoveToBack(c.entry)
	}
	return nil
}

// identify is Handler.Identify. It leaves no garbage for a run of one client's calls, since a flood is mostly that.
func (l *listener) identify(authorization []byte) (client string, known bool) {
	if last := l.lastKnown.Load(); last != nil && *last == string(authorization) {
		return l.server.Handler.Identify(*last)
	}
	text := string(authorization)
	if client, known = l.server.Handler.Identify(text); known {
		l.lastKnown.Store(&text)
	}
	return client, known
}

// begin notes that a request's head has come, and reports whether it may be answered. Once the server is stopping, none may.
func (l *listener) begin(c *conn, authenticated, light bool) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	if c.entry == nil || l.running.Err() != nil {
		return false
	}
	if c.busy, c.authenticated = true, authenticated; authenticated && light && l.lobby.Len() < l.server.Lobby {
		l.enterLobby(c)
	}
	return true
}

// enterLobby frees c's place, if it has one. It needs the lock.
func (l *listener) enterLobby(c *conn) {
	if c.entry != nil && !c.inLobby {
		l.unlist(c)
		c.entry, c.inLobby, c.quietSince = l.lobby.PushBack(c), true, time.Now()
	}
}

// admit begins a call whose turn has come, unless its connection has been closed meanwhile.
func (l *listener) admit(c *conn) (_ call, open bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if c.entry == nil {
		return call{}, false
	}
	counted := c.inLobby && l.lobbyCalls.Take(1)
	return call{counted: counted, overLimit: c.overLimit || c.inLobby && !counted}, true
}

func (l *listener) hostStream(c *conn) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.enterLobby(c)
}

// end notes that an answer has been sent, and reports whether the connection may stay.
func (l *listener) end(c *conn) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	if c.busy = false; c.entry != nil && c.authenticated {
		c.quietSince = time.Now()
		l.listOf(c).MoveToBack(c.entry)
	}
	return c.entry != nil && l.running.Err() == nil
}

func (l *listener) listOf(c *conn) *list.List {
	if c.inLobby {
		return &l.lobby
	}
	return &l.placed
}

func (l *listener) remove(c *conn) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.evict(c)
}

// evict closes c and frees its place. It needs the lock.
func (l *listener) evict(c *conn) {
	if c.entry != nil {
		l.unlist(c)
		c.socket.Close()
	}
}

func (l *listener) unlist(c *conn) {
	if c.overLimit {
		l.overLimit--
	}
	l.listOf(c).Remove(c.entry)
	c.entry, c.overLimit = nil, false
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
	for _, conns := range []*list.List{&l.placed, &l.lobby} {
		for e := conns.Front(); e != nil; {
			c := e.Value.(*conn)
			if e = e.Next(); busyToo || !c.busy {
				l.evict(c)
			}
		}
	}
	return l.placed.Len() + l.lobby.Len()
}
