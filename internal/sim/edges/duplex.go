package edges

import (
	"bufio"
	"bytes"
	"io"
	"net"
	"sync"
	"syscall"
	"time"

	"depotledger.example/depot/internal/signal"
)

// A duplex is an upgraded connection, from a caller to a server.
type duplex struct {
	mu      sync.Mutex
	changed signal.Broadcast
	line    *Line
	// silenced says that nothing more gets through, and reset that either end has learnt of the server's death.
	silenced, reset func() bool
	caller, server  duplexEnd
}

// A duplexEnd takes any number of bytes without waiting, since the calls that it carries pace themselves.
type duplexEnd struct {
	net.Conn // nil: only Read, Write and Close are wanted
	duplex   *duplex
	other    *duplexEnd
	inbox    []parcel
	closed   bool
}

// A parcel with no data is the end of the stream.
type parcel struct {
	data    []byte
	arrives time.Time
}

// Hijack implements http.Hijacker.
func (a *answer) Hijack() (net.Conn, *bufio.ReadWriter, error) {
	end := &a.duplex.server
	return end, bufio.NewReadWriter(bufio.NewReader(end), bufio.NewWriter(end)), nil
}

func newDuplex(line *Line, silenced, alive func() bool) *duplex {
	d := &duplex{line: line, silenced: silenced, reset: func() bool { return !alive() }}
	d.caller, d.server = duplexEnd{duplex: d, other: &d.server}, duplexEnd{duplex: d, other: &d.caller}
	return d
}

func (e *duplexEnd) Read(p []byte) (int, error) {
	for {
		changed := e.duplex.changed.Next()
		n, wait, err := e.take(p)
		if n > 0 || err != nil {
			return n, err
		}
		timer := time.NewTimer(wait)
		select {
		case <-changed:
		case <-timer.C:
		}
		timer.Stop()
	}
}

// take returns what has arrived, or how long to wait.
func (e *duplexEnd) take(p []byte) (n int, wait time.Duration, _ error) {
	d := e.duplex
	d.mu.Lock()
	defer d.mu.Unlock()
	switch {
	case e.closed:
		return 0, 0, net.ErrClosed
	case d.silenced():
		return 0, time.Hour, nil
	case d.reset():
		return 0, 0, syscall.ECONNRESET
	case len(e.inbox) == 0:
		return 0, time.Hour, nil
	}
	first := &e.inbox[0]
	if wait := time.Until(first.arrives); wait > 0 {
		return 0, wait, nil
	} else if first.data == nil {
		return 0, 0, io.EOF
	}
	n = copy(p, first.data)
	if first.data = first.data[n:]; len(first.data) == 0 {
		e.inbox = e.inbox[1:]
	}
	return n, 0, nil
}

func (e *duplexEnd) Write(p []byte) (int, error) {
	d := e.duplex
	d.mu.Lock()
	defer d.mu.Unlock()
	if e.closed {
		return 0, net.ErrClosed
	} else if len(p) > 0 && !d.silenced() && !d.reset() {
		e.send(bytes.Clone(p))
	}
	return len(p), nil
}

func (e *duplexEnd) send(data []byte) {
	d, arrives := e.duplex, time.Now().Add(lineDelay)
	if e == &d.caller {
		arrives = arrives.Add(d.line.queueForUplink(int64(len(data))))
		d.line.Sent.Add(int64(len(data)))
	} else {
		d.line.Received.Add(int64(len(data)))
	}
	if e.other.inbox = append(e.other.inbox, parcel{data, arrives}); len(e.other.inbox) == 1 {
		d.changed.Send()
	}
}

func (e *duplexEnd) Close() error {
	d := e.duplex
	d.mu.Lock()
	defer d.mu.Unlock()
	if !e.closed {
		e.closed = true
		e.send(nil)
		d.changed.Send()
	}
	return nil
}
