package transport

import (
	"syscall"
	"time"
)

const (
	// After gatherBytes since it last waited, a reader takes the next as they come, so gathering never limits its speed.
	gatherBytes = 32 << 10
	// gatherIdle is the silence that ends gathering, beyond what the peer has been asked for. A connection that is read
	// more seldom never begins it.
	gatherIdle = 60 * time.Millisecond
)

// A gatherer reads a busy socket at set times, and not as each frame arrives. Waking for a frame costs more than
// applying it, mostly in cache misses, so a member wakes once for all its links. See journal/work-in-beats.md.
type gatherer struct {
	socket syscall.RawConn
	next   func(now time.Time) <-chan struct{}
	apart  func() time.Duration
	on     bool      // the socket does not wake the process for less than gatherBytes
	full   bool      // the last read filled its buffer, so more may be waiting
	readAt time.Time // of the last bytes
	bytes  int       // since it last waited

	// readNow is made once, since it would be allocated at every read. It fills into, and sets n and waits.
	readNow func(fd uintptr)
	into    []byte
	n       int
	waits   bool
}

// Gather has a busy connection read only when the channel that next returns is closed. While that is nil, bytes are
// read as they come. apart returns how seldom the peer has been asked to send, or zero.
// It does nothing for a connection that is not a socket. Only the goroutine that receives may call it.
func (c *Conn) Gather(next func(now time.Time) <-chan struct{}, apart func() time.Duration) {
	if conn, ok := c.wire.Conn.(syscall.Conn); ok && canGather {
		if socket, err := conn.SyscallConn(); err == nil {
			g := &gatherer{socket: socket, next: next, apart: apart}
			g.readNow = func(fd uintptr) { g.n, g.waits = readNow(fd, g.into) }
			c.wire.gatherer = g
		}
	}
}

// gather reads what has come by the next of the set times. It returns 0 if the caller must read in the usual way,
// which finds any error.
func (g *gatherer) gather(p []byte, now time.Time) int {
	for look := g.full || !g.on; now.Sub(g.readAt) < g.idle(); look, now = false, time.Now() {
		due := g.next(now)
		if due == nil || !look && g.bytes >= gatherBytes {
			break
		} else if g.set(true); !look {
			g.bytes = 0
			<-due
		}
		g.into, g.n, g.waits = p, 0, false
		_ = g.socket.Control(g.readNow) // fails only if the socket is closed
		if g.into, g.bytes = nil, g.bytes+g.n; g.n > 0 {
			return g.n
		} else if !g.waits {
			break
		}
	}
	g.bytes = 0
	g.set(false)
	return 0
}

func (g *gatherer) idle() time.Duration { return gatherIdle + g.apart() }

func (g *gatherer) set(on bool) {
	bytes := 1
	if on == g.on {
		return
	} else if g.on = on; on {
		bytes = gatherBytes
	}
	_ = g.socket.Control(func(fd uintptr) { wakeFor(fd, bytes) }) // fails only if the socket is closed
}
