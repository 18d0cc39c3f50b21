package transport

import (
	"errors"
	"os"
	"syscall"
	"time"
)

const (
	// gatherBytes wake a reader that is gathering, so that gathering never limits a connection's speed.
	gatherBytes = 32 << 10
	// gatherIdle is the silence that ends gathering. A connection that is read more seldom never begins it.
	gatherIdle = 60 * time.Millisecond
)

// A gatherer reads a busy socket at set times, and not as each frame arrives. Waking for a frame costs more than
// applying it, mostly in cache misses, so a member wakes once for all its links. See journal/work-in-beats.md.
type gatherer struct {
	socket syscall.RawConn
	next   func(now time.Time) time.Time
	on     bool      // the socket does not wake the process for less than gatherBytes
	full   bool      // the last read filled its buffer, so more may be waiting
	readAt time.Time // of the last bytes
}

// Gather has a busy connection read only at the times that next returns. While that is zero, bytes are read as they come.
// It does nothing for a connection that is not a socket. Only the goroutine that receives may call it.
func (c *Conn) Gather(next func(now time.Time) time.Time) {
	if conn, ok := c.wire.Conn.(syscall.Conn); ok && canGather {
		if socket, err := conn.SyscallConn(); err == nil {
			c.wire.gatherer = &gatherer{socket: socket, next: next}
		}
	}
}

// gather reads what has come by the next of the set times. It returns 0 if the caller must read in the usual way, which finds any error.
func (w *wire) gather(p []byte, now time.Time) (n int) {
	g := w.gatherer
	for look := g.full || !g.on; ; look, now = true, time.Now() {
		due := g.next(now)
		if on := !due.IsZero() && now.Sub(g.readAt) < gatherIdle; on != g.on {
			g.set(on)
		}
		if !g.on {
			return 0
		}
		_ = w.SetReadDeadline(due) // fails only if the read will
		err := g.socket.Read(func(fd uintptr) bool {
			if !look {
				look = true
				return false
			}
			var waits bool
			n, waits = readNow(fd, p)
			return !waits
		})
		if n > 0 {
			return n
		} else if !errors.Is(err, os.ErrDeadlineExceeded) {
			g.set(false)
			return 0
		}
	}
}

func (g *gatherer) set(on bool) {
	bytes := 1
	if g.on = on; on {
		bytes = gatherBytes
	}
	_ = g.socket.Control(func(fd uintptr) { wakeFor(fd, bytes) }) // fails only if the socket is closed
}
