package sim

import (
	"bytes"
	"io"
	"net"
	"os"
	"syscall"
	"time"

	"depotledger.example/depot/internal/signal"
)

// bufferBytes is how much a socket holds unread before its writer must wait.
const bufferBytes = 64 << 10

// A socket is one end of a connection. Network.mu guards it.
type socket struct {
	port    *port
	peer    *socket
	in, out *path

	inbox           []packet
	buffered        int
	err             error
	shut            bool // for writing
	readBy, writeBy time.Time
	changed         signal.Broadcast
}

// A packet with no data is the end of the stream.
type packet struct {
	data    []byte
	arrives time.Time
}

func (s *socket) wake() {
	s.changed.Send()
	s.peer.changed.Send()
}

// wait lets go of the network until something changes, or the earliest of the
// times that are set.
func (s *socket) wait(p *path, times ...time.Time) {
	pause := time.Hour
	for _, t := range times {
		if !t.IsZero() {
			pause = min(pause, time.Until(t))
		}
	}
	timer := time.NewTimer(pause)
	defer timer.Stop()
	changed, mended := s.changed.Next(), p.changed.Next()
	s.port.network.mu.Unlock()
	defer s.port.network.mu.Lock()
	select {
	case <-changed:
	case <-mended:
	case <-timer.C:
	}
}

func passed(t time.Time) bool { return !t.IsZero() && !time.Now().Before(t) }

func (s *socket) Read(p []byte) (int, error) {
	s.port.network.mu.Lock()
	defer s.port.network.mu.Unlock()
	for {
		var arrives time.Time
		if len(s.inbox) > 0 && !s.in.cut && !s.port.dead {
			arrives = s.inbox[0].arrives
		}
		switch {
		case s.err != nil:
			return 0, s.err
		case passed(arrives):
			return s.take(p)
		case passed(s.readBy):
			return 0, os.ErrDeadlineExceeded
		}
		s.wait(s.in, arrives, s.readBy)
	}
}

func (s *socket) take(p []byte) (int, error) {
	first := &s.inbox[0]
	if first.data == nil {
		return 0, io.EOF
	}
	n := copy(p, first.data)
	if first.data = first.data[n:]; len(first.data) == 0 {
		s.inbox = s.inbox[1:]
	}
	if s.buffered >= bufferBytes {
		s.peer.changed.Send()
	}
	s.buffered -= n
	return n, nil
}

func (s *socket) Write(p []byte) (written int, err error) {
	s.port.network.mu.Lock()
	defer s.port.network.mu.Unlock()
	if s.shut && s.err == nil {
		return 0, syscall.EPIPE
	} else if len(p) == 0 && s.err == nil && passed(s.writeBy) {
		return 0, os.ErrDeadlineExceeded
	}
	for written < len(p) && s.err == nil {
		switch room := bufferBytes - s.peer.buffered; {
		case s.shut:
			return written, syscall.EPIPE
		case room > 0:
			n := min(room, len(p)-written)
			s.send(bytes.Clone(p[written : written+n]))
			written += n
		case s.peer.err != nil && !s.peer.port.dead && !s.in.cut:
			return written, syscall.EPIPE
		case passed(s.writeBy):
			return written, os.ErrDeadlineExceeded
		default:
			s.wait(s.in, s.writeBy)
		}
	}
	return written, s.err
}

// Unacknowledged returns how many of the bytes written are still on their way, or held up by a cut.
func (s *socket) Unacknowledged() (bytes int) {
	s.port.network.mu.Lock()
	defer s.port.network.mu.Unlock()
	if s.err == net.ErrClosed || s.port.network.proxied[s.port.member] {
		return 0
	}
	for _, p := range s.peer.inbox {
		if s.out.cut || s.peer.port.dead || !passed(p.arrives) {
			bytes += len(p.data)
		}
	}
	return bytes
}

func (s *socket) send(data []byte) {
	if s.port.dead {
		return
	}
	p, leaves := s.out, time.Now()
	if p.rate > 0 {
		if p.busyTill.After(leaves) {
			leaves = p.busyTill
		}
		leaves = leaves.Add(time.Duration(len(data)) * time.Second / time.Duration(p.rate))
		p.busyTill = leaves
	}
	p.sent += int64(len(data))
	s.peer.inbox = append(s.peer.inbox, packet{data, leaves.Add(p.delay)})
	s.peer.buffered += len(data)
	s.peer.changed.Send()
}

func (s *socket) Close() error {
	s.port.network.mu.Lock()
	defer s.port.network.mu.Unlock()
	s.close()
	return nil
}

// CloseWrite ends the stream, and leaves the other direction open.
func (s *socket) CloseWrite() error {
	s.port.network.mu.Lock()
	defer s.port.network.mu.Unlock()
	s.shutDown()
	s.wake()
	return nil
}

func (s *socket) shutDown() {
	if s.err == nil && !s.shut {
		s.send(nil)
		s.shut = true
	}
}

func (s *socket) close() {
	s.shutDown()
	s.err = net.ErrClosed
	delete(s.port.network.sockets, s)
	s.wake()
}

func (s *socket) setDeadline(deadline *time.Time, t time.Time) error {
	s.port.network.mu.Lock()
	defer s.port.network.mu.Unlock()
	if deadline.IsZero() || t.Before(*deadline) {
		s.changed.Send()
	}
	*deadline = t
	return nil
}

func (s *socket) SetReadDeadline(t time.Time) error  { return s.setDeadline(&s.readBy, t) }
func (s *socket) SetWriteDeadline(t time.Time) error { return s.setDeadline(&s.writeBy, t) }

func (s *socket) SetDeadline(t time.Time) error {
	_ = s.SetReadDeadline(t)
	return s.SetWriteDeadline(t)
}

func (s *socket) LocalAddr() net.Addr  { return &net.TCPAddr{} }
func (s *socket) RemoteAddr() net.Addr { return &net.TCPAddr{} }
