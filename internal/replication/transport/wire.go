package transport

import (
	"errors"
	"net"
	"os"
	"sync/atomic"
	"syscall"
	"time"
)

const (
	// writePatience is how many timeouts a write may take. A peer that is only slow
	// still sends, so reads find a dead one first.
	writePatience = 12
	// gatherBytesMax is a backlog that is worth waking for, so that gathering
	// never limits what a link can carry.
	gatherBytesMax = 16 << 10
)

// Traffic counts bytes on the wire, encryption included.
type Traffic struct{ Sent, Received atomic.Uint64 }

// A wire is a socket that counts its bytes, and fails if it stands still.
type wire struct {
	net.Conn
	own          Traffic
	total        *Traffic
	timeout      time.Duration
	opened       time.Time
	waitingSince atomic.Int64 // after opened; zero when not reading

	nextLook  func() (time.Time, bool)
	gathering bool
}

func (w *wire) Read(p []byte) (n int, err error) {
	now := time.Now()
	w.waitingSince.Store(max(1, int64(now.Sub(w.opened))))
	for limit := now.Add(w.timeout); ; {
		look := w.waitUntil(limit)
		_ = w.SetReadDeadline(look) // fails only if the read will
		if n, err = w.Conn.Read(p); n > 0 || look.Equal(limit) || !errors.Is(err, os.ErrDeadlineExceeded) {
			break
		}
	}
	w.waitingSince.Store(0)
	w.own.Received.Add(uint64(n))
	w.total.Received.Add(uint64(n))
	return n, err
}

// waitUntil returns when a read should look again for bytes that did not wake it.
func (w *wire) waitUntil(limit time.Time) time.Time {
	if w.nextLook == nil {
		return limit
	}
	look, gathering := w.nextLook()
	if gathering != w.gathering {
		w.setGathering(gathering)
	}
	if gathering && look.Before(limit) {
		return look
	}
	return limit
}

// setGathering is best effort: a socket that cannot gather wakes for every byte.
func (w *wire) setGathering(gathering bool) {
	bytes := 1
	if w.gathering = gathering; gathering {
		bytes = gatherBytesMax
	}
	if conn, ok := w.Conn.(syscall.Conn); ok {
		if socket, err := conn.SyscallConn(); err == nil {
			_ = socket.Control(func(fd uintptr) { wakeAt(int(fd), bytes) })
		}
	}
}

func (w *wire) Write(p []byte) (int, error) {
	_ = w.SetWriteDeadline(time.Now().Add(writePatience * w.timeout))
	n, err := w.Conn.Write(p)
	w.own.Sent.Add(uint64(n))
	w.total.Sent.Add(uint64(n))
	return n, err
}
