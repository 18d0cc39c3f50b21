package transport

import (
	"context"
	"sync/atomic"
	"time"

	"depotledger.example/depot/internal/signal"
)

const (
	// patienceMax is the most timeouts of silence that anything bears, and the most that a handshake takes.
	patienceMax = 60
	// A slow peer is borne for slowPatience timeouts, or for waitsBorne times its longest wait if that is more.
	slowPatience, waitsBorne = 6, 4
	// A wait for bytes is late from one part in lateWaitShare of a timeout, and long from one in longWaitShare.
	lateWaitShare, longWaitShare = 5, 2
	// A connection that falls silent within youngTimeouts may have been silenced by what it carries.
	youngTimeouts = 8
	// openingFrames is how many frames a link takes in turn with its peer, after the handshake.
	openingFrames = 2
)

// A patience is the silence that is borne from one peer. Only connections that are secure can raise it.
type patience struct {
	strain  strain
	longest atomic.Int64 // of the waits since it became slow
	// draining says that the remains of a connection are being read.
	draining atomic.Bool
	// promptAt is when the last handshake began that was prompt.
	promptAt atomic.Pointer[time.Time]
	prompted signal.Broadcast
}

// slow reports whether the peer has lately been slow. It is false of nil, which is a caller that has yet to say who it is.
func (p *patience) slow() bool { return p != nil && p.strain.felt() }

// learn is told of a wait that shows the peer to be slow.
func (p *patience) learn(wait, timeout time.Duration) {
	if !p.slow() || int64(wait) > p.longest.Load() {
		p.longest.Store(int64(wait))
	}
	p.strain.feel(timeout)
}

// bears returns the silence after which a connection is given up.
func (p *patience) bears(timeout time.Duration) time.Duration {
	if !p.slow() {
		return timeout
	}
	return min(max(slowPatience*timeout, waitsBorne*time.Duration(p.longest.Load())), patienceMax*timeout)
}

func (p *patience) notePromptHandshake(began time.Time) {
	p.promptAt.Store(&began)
	p.prompted.Send()
}

// awaitPromptHandshake reports whether one begins after some time, before ctx ends. It shows what a knock would, to an end that cannot call.
func (p *patience) awaitPromptHandshake(ctx context.Context, after time.Time) bool {
	return p.prompted.Until(ctx, func() (bool, error) { return p.promptSince(after), nil }) == nil
}

func (p *patience) promptSince(t time.Time) bool {
	at := p.promptAt.Load()
	return at != nil && at.After(t)
}

// An opening is a connection's first round trips, which show both ends whether their line is slow.
// One long wait does not: a cut that has healed leaves that too, and the next cut must be noticed as soon as ever.
type opening struct {
	on              bool
	frames          int
	longest, second time.Duration // of its waits
}

func (o *opening) note(wait time.Duration) {
	o.longest, o.second = max(o.longest, wait), max(o.second, min(o.longest, wait))
}

func (o *opening) slow(timeout time.Duration) bool {
	return o.longest >= timeout/longWaitShare && o.second >= timeout/lateWaitShare
}

// noteWait is told of each wait that has ended with some bytes.
func (w *wire) noteWait(wait time.Duration) {
	if wait >= w.timeout/longWaitShare && w.secured.Load() && w.patience.slow() {
		w.patience.learn(wait, w.timeout)
	}
	if w.opening.on {
		w.opening.note(wait)
		w.judgeOpening()
	}
}

func (w *wire) judgeOpening() {
	if w.secured.Load() && w.opening.slow(w.timeout) {
		w.patience.learn(w.opening.second, w.timeout)
	}
}

// noteFrame is told of each frame that begins to arrive.
func (w *wire) noteFrame() {
	if o := &w.opening; o.on {
		o.frames++
		o.on = o.frames < openingFrames
	}
}

// bears returns the most silence that a read bears, unless a knock shows that the line is not to blame.
func (w *wire) bears() time.Duration {
	if w.opening.on {
		return patienceMax * w.timeout
	}
	return w.patience.bears(w.timeout)
}

// leaveRemains reports whether a connection that is being closed is left to readRemains. That is so if it fell silent while young,
// since a line that is quick for a handshake may be too slow for what follows, and each new connection would then end alike.
func (w *wire) leaveRemains() bool {
	half, can := w.Conn.(interface{ CloseWrite() error })
	since, serving := w.silentSince.Load(), w.uplink.serving.Load()
	if !can || since == nil || serving == nil || since.Sub(w.opened) >= youngTimeouts*w.patience.bears(w.timeout) || w.patience.draining.Swap(true) {
		return false
	}
	_ = half.CloseWrite() // if that failed, so does the read
	go func() {
		defer w.patience.draining.Store(false)
		defer w.Conn.Close()
		defer context.AfterFunc(*serving, func() { _ = w.Conn.Close() })()
		w.readRemains(*since)
	}()
	return true
}

// readRemains throws away what was on its way. After a cut that comes all at once, and on a slow line bit by bit.
func (w *wire) readRemains(silentSince time.Time) {
	_ = w.SetReadDeadline(silentSince.Add(patienceMax * w.timeout))
	var resumed time.Time
	for buf := make([]byte, 4<<10); ; {
		if _, err := w.Conn.Read(buf); err != nil {
			return
		} else if resumed.IsZero() {
			resumed = time.Now()
		} else if time.Since(resumed) >= w.timeout/longWaitShare {
			w.patience.learn(resumed.Sub(silentSince), w.timeout)
			return
		}
	}
}

// A lately remembers that something has happened.
type lately struct{ at atomic.Pointer[time.Time] }

func (l *lately) note() { l.at.Store(new(time.Now())) }

func (l *lately) within(d time.Duration) bool {
	at := l.at.Load()
	return at != nil && time.Since(*at) < d
}
