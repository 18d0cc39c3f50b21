package transport

import (
	"net"
	"time"
)

// Ten seconds after BBR began, or last saw its least round trip, it holds a connection to four packets for over 200 ms.
// That is to drain the queue which a bulk sender keeps, and so to measure the bare line. A link of live edits
// keeps no queue, so it learns nothing from the probe, and every edit on it is late. Linux has no setting for that.
// So BBR is restarted, before its probe is due, on a connection that shows no queue. One that fills its
// line is left to probe. See journal/real-packets.md.
const (
	restartBBREvery = 5 * time.Second
	// restartBBRRetry gives a connection twenty tries before the probe.
	restartBBRRetry = 250 * time.Millisecond
)

// A congestion spares one connection BBR's needless probes. Only its writer uses it.
type congestion struct{ dueAt time.Duration }

// review is called before each write, with the connection's age.
func (c *congestion) review(socket net.Conn, age time.Duration) {
	if age < max(c.dueAt, restartBBREvery) {
		return
	}
	if c.dueAt = age + restartBBRRetry; restartIdleBBR(socket) {
		c.dueAt = age + restartBBREvery
	}
}
