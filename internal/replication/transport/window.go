package transport

import (
	"net"
	"time"
)

const (
	// A window begins at windowFirst and stays above windowMin, which are both less than a packet. A line that takes
	// windowMax in time is fast enough for TCP's own, and a window would only leave it idle for a round trip after each.
	windowMin, windowFirst, windowMax = 256, 1 << 10, 32 << 10
	// A window is fitted so that its bytes queue for one part in queueShare of a timeout, and take no more than tripShares such parts in all.
	queueShare, tripShares = 10, 4
	// Bytes are late after one part in lateShare of a timeout. A short write then waits for those before it.
	// What a link is owed is merged meanwhile, and so takes fewer packets the slower the line is.
	lateShare = 25
	// growthMax is by how much a window may grow at once.
	growthMax = 4
	// A window ends if none of its turns has been in time within futileTimeouts. The line is long, or its queue is not this member's.
	futileTimeouts = 12
	// drainPauseMax is how long it may take to notice that bytes have arrived.
	drainPauseMax = 50 * time.Millisecond
)

// A window bounds the bytes that one connection has on the line. TCP's own never falls below a few packets, and on a slow line
// those of many connections make a queue that is longer than the silence which any bears. All are then dropped, and begin again for ever.
type window struct {
	bytes           int           // zero for no bound
	quickest, spent time.Duration // of its turns
	late            bool          // the last bytes that a short write waited for were
}

// fit is told how long a full window took to be acknowledged.
func (w *window) fit(took, timeout time.Duration) {
	if took = max(took, 1); w.quickest == 0 || took < w.quickest {
		w.quickest = took
	}
	w.spent += took
	aim := min(w.quickest+timeout/queueShare, tripShares*timeout/queueShare)
	if w.bytes >= windowMax && took <= aim || w.quickest > aim && w.spent >= futileTimeouts*timeout {
		w.bytes = 0
	} else {
		w.bytes = min(max(windowMin, int(float64(w.bytes)*min(float64(aim)/float64(took), growthMax))), windowMax)
	}
}

func (w *wire) writeInWindow(p []byte) (n int, _ error) {
	late := func() bool { return time.Since(w.wroteAt()) >= w.timeout/lateShare }
	if len(p) < windowMin && (w.window.late || late()) && unacknowledged(w.Conn) > 0 {
		if err := w.drain(); err != nil {
			return 0, err
		}
		w.window.late = late()
	}
	for w.window.bytes > 0 {
		room := max(0, w.window.bytes-unacknowledged(w.Conn))
		if len(p)-n <= room {
			break
		}
		took, err := w.writeAndDrain(p[n : n+room])
		if err != nil {
			return n, err
		}
		n += room
		if w.window.fit(took, w.timeout); w.window.bytes == 0 {
			w.uplink.clear(w)
		}
	}
	rest, err := w.write(p[n:])
	return n + rest, err
}

func (w *wire) writeAndDrain(p []byte) (took time.Duration, err error) {
	began := time.Now()
	if _, err = w.write(p); err == nil {
		err = w.drain()
	}
	return time.Since(began), err
}

// unacknowledged returns how many of the bytes written to a socket are not known to have arrived, or zero if it cannot tell.
func unacknowledged(socket net.Conn) int {
	if s, ok := socket.(interface{ Unacknowledged() int }); ok {
		return s.Unacknowledged()
	}
	return unacknowledgedByTCP(socket)
}

// drain waits until all that has been written has arrived. The kernel has no call that waits for it.
func (w *wire) drain() (err error) {
	const pauseMin, pauseShare = time.Millisecond, 8
	w.extendWrite(time.Now())
	defer w.stuckSince.Store(nil)
	for began, last := time.Now(), 0; err == nil; {
		left := unacknowledged(w.Conn)
		if left == 0 {
			break
		} else if left != last || w.waiting() > 0 { // a read finds out by itself whether the peer is dead
			w.stuckSince.Store(new(time.Now()))
		}
		last = left
		time.Sleep(min(max(time.Since(began)/pauseShare, pauseMin), drainPauseMax))
		_, err = w.Conn.Write(nil) // which fails if the socket has, or its deadline has passed
	}
	return err
}
