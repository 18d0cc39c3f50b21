package transport

import (
	"net"
	"sync/atomic"
	"time"
)

// writePatience is how many timeouts a write may take. A peer that is only slow
// still sends, so reads find a dead one first.
const writePatience = 12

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
	waited       atomic.Int64 // in the reads that have ended
}

func (w *wire) Read(p []byte) (n int, err error) {
	now := time.Now()
	w.waitingSince.Store(max(1, int64(now.Sub(w.opened))))
	_ = w.SetReadDeadline(now.Add(w.timeout)) // fails only if the read will
	n, err = w.Conn.Read(p)
	w.waitingSince.Store(0)
	w.waited.Add(int64(time.Since(now)))
	w.own.Received.Add(uint64(n))
	w.total.Received.Add(uint64(n))
	return n, err
}

func (w *wire) Write(p []byte) (int, error) {
	_ = w.SetWriteDeadline(time.Now().Add(writePatience * w.timeout))
	n, err := w.Conn.Write(p)
	w.own.Sent.Add(uint64(n))
	w.total.Sent.Add(uint64(n))
	return n, err
}
