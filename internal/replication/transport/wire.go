package transport

import (
	"net"
	"sync/atomic"
	"syscall"
	"time"
)

const (
	// writePatience is how many timeouts a write may take. A peer that is only slow
	// still sends, so reads find a dead one first.
	writePatience = 12
)

// Traffic counts bytes on the wire, encryption included.
type Traffic struct{ Sent, Received atomic.Uint64 }

// A wire is a socket that counts its bytes, and fails if it stands still.
type wire struct {
	net.Conn
	own            Traffic
	muted, drained bool
	total          *Traffic
	timeout        time.Duration
	opened         time.Time
	waitingSince   atomic.Int64 // after opened; zero when not reading
	waited         atomic.Int64 // in the reads that have ended
}

func (w *wire) Read(p []byte) (n int, err error) {
	now := time.Now()
	w.waitingSince.Store(max(1, int64(now.Sub(w.opened))))
	_ = w.SetReadDeadline(now.Add(w.timeout)) // fails only if the read will
	n, err = w.readOnBeat(p)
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

// Exp turns the trial on, and UntilBeat gives the time to the end of the linger.
var (
	Exp       string
	UntilBeat func() time.Duration
)

// readOnBeat keeps a busy socket from waking the process, and reads it as each linger ends.
func (w *wire) readOnBeat(p []byte) (n int, err error) {
	sc, ok := w.Conn.(syscall.Conn)
	if Exp == "" || UntilBeat == nil || !ok {
		return w.Conn.Read(p)
	}
	raw, _ := sc.SyscallConn()
	mute := func(on bool, bytes int) {
		w.muted = on
		_ = raw.Control(func(fd uintptr) { _ = syscall.SetsockoptInt(int(fd), syscall.SOL_SOCKET, syscall.SO_RCVLOWAT, bytes) })
	}
	for try := 0; w.muted && try < 3; try++ {
		if w.drained {
			time.Sleep(UntilBeat())
		}
		_ = raw.Control(func(fd uintptr) { n, _ = syscall.Read(int(fd), p) })
		if w.drained = n < len(p); n > 0 {
			return n, nil
		}
	}
	if w.muted {
		mute(false, 1)
	}
	began := time.Now()
	n, err = w.Conn.Read(p)
	if w.drained = n < len(p); time.Since(began) < 12*time.Millisecond && time.Since(w.opened) > 2*time.Second {
		mute(true, 32<<10)
	}
	return n, err
}
