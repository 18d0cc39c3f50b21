package transport

import (
	"context"
	"errors"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/format"
)

// writePatience is how many timeouts a write may take. A peer that is only slow
// still sends, so reads find a dead one first.
const writePatience = 12

const (
	// A large frame crawls once its bytes have been coming for one part in crawlShare of a timeout.
	crawlShare = 5
	// It is worth nothing until it is whole, and its own bytes fill a slow line's queues, so that each lost packet is a long silence.
	// So for strainTimeouts after a member has lost one that crawled, it bears framePatience timeouts of silence within such a frame.
	framePatience, strainTimeouts = 6, 60
)

// A strain remembers that a member's line has lately lost something by being slow.
type strain struct{ until atomic.Pointer[time.Time] }

func (s *strain) feel(timeout time.Duration) {
	s.until.Store(new(time.Now().Add(strainTimeouts * timeout)))
}

func (s *strain) felt() bool {
	until := s.until.Load()
	return until != nil && time.Now().Before(*until)
}

// Traffic counts bytes on the wire, encryption included.
type Traffic struct {
	Sent, Received atomic.Uint64
	// brief is the part of Received that came on connections which were closed within half a timeout, or were discounted.
	brief atomic.Uint64
}

// Lasting is Received without the calls that were soon over, which are no sign of a slow line. It falls when such a call ends.
func (t *Traffic) Lasting() uint64 {
	brief := t.brief.Load() // first, so that Received includes it
	return t.Received.Load() - brief
}

// A wire is a socket that counts its bytes, and fails if it stands still.
type wire struct {
	net.Conn
	own          Traffic
	total        *Traffic
	timeout      time.Duration
	opened       time.Time
	waitingSince atomic.Int64 // after opened; zero when not reading
	readEnded    atomic.Int64 // after opened
	waited       atomic.Int64 // in the reads that have ended
	bearsStalls  atomic.Bool
	gatherer     *gatherer // may be nil

	strain     *strain
	largeSince time.Time // zero unless a large frame is being read
	crawling   atomic.Bool

	patience *patience // with its peer, once it is secure
	opening  opening
	// silentSince is set if its last read has timed out, and no other has begun.
	silentSince atomic.Pointer[time.Time]
	closed      atomic.Bool
	// brief is how many of its bytes have been added to total.brief.
	brief      atomic.Uint64
	discounted atomic.Bool
	// unwelcome is set while a caller may yet name itself, and hello has its bytes so far.
	unwelcome *func(causal.MemberID) bool
	hello     []byte
	// lower and forgetRaise are set on a connection of the lower link number (level.go).
	lower       *format.InUse
	forgetRaise atomic.Pointer[func() bool]
	// answerTimeout takes the place of timeout during the handshake.
	answerTimeout time.Duration
	// overtaken is nil while this end cannot knock. See call.overtaken.
	overtaken func(context.Context) bool
	// hurriesFirstByte gives that a packet of its own, since a caller that has sent nothing is not waited for, and a full packet can take longer.
	hurriesFirstByte bool

	secured     atomic.Bool
	uplink      *uplink
	wrote       atomic.Int64 // after opened
	writesUntil atomic.Int64 // likewise
	window      window
	congestion  congestion
	// stuckSince is set while a write waits for its window. It is when bytes were last acknowledged, or a read last waited beside it.
	stuckSince atomic.Pointer[time.Time]
}

func (w *wire) Read(p []byte) (n int, err error) {
	// In this order, so that Close either ends this read or is seen by it. One that is left to readRemains has no other reader.
	if w.silentSince.Store(nil); w.closed.Load() {
		return 0, net.ErrClosed
	}
	now := time.Now()
	w.waitingSince.Store(max(1, int64(now.Sub(w.opened))))
	if n, err = w.read(p, now); n > 0 {
		w.noteWait(time.Since(now))
	} else if errors.Is(err, os.ErrDeadlineExceeded) && w.secured.Load() {
		w.silentSince.Store(new(now))
	}
	if n > 0 && !w.largeSince.IsZero() {
		w.crawling.Store(time.Since(w.largeSince) >= w.timeout/crawlShare)
	}
	if n > 0 && w.bearsStalls.Load() {
		w.extendWrite(time.Now())
	}
	waited := time.Since(now)
	if g := w.gatherer; g != nil {
		if g.full = n == len(p); g.on || waited < g.idle() {
			g.readAt = now.Add(waited)
		}
	}
	w.readEnded.Store(int64(now.Sub(w.opened) + waited))
	w.waitingSince.Store(0)
	w.waited.Add(int64(waited))
	w.own.Received.Add(uint64(n))
	if w.total.Received.Add(uint64(n)); w.discounted.Load() || w.showsUnwelcome(p[:n]) {
		w.discount()
	}
	return n, err
}

// read waits for a timeout, and on a line that may be slow for as long as that bears, unless a knock or a later handshake overtakes it.
func (w *wire) read(p []byte, began time.Time) (int, error) {
	if w.gatherer != nil {
		if n := w.gatherer.gather(p, began); n > 0 {
			return n, nil
		}
	}
	timeout := w.timeout
	if w.patient() {
		timeout *= framePatience
	} else if w.answerTimeout > 0 {
		timeout = w.answerTimeout
	}
	_ = w.SetReadDeadline(began.Add(timeout)) // fails only if the read will
	n, err := w.Conn.Read(p)
	if !errors.Is(err, os.ErrDeadlineExceeded) || w.bears() <= timeout {
		return n, err
	}
	_ = w.SetReadDeadline(began.Add(w.bears()))
	silent, heard := context.WithCancel(context.Background())
	var watchers sync.WaitGroup
	defer watchers.Wait()
	defer heard()
	watchers.Go(func() {
		if w.overtaken != nil && w.overtaken(silent) {
			_ = w.SetReadDeadline(began)
		}
	})
	watchers.Go(func() {
		if w.patience != nil && w.patience.awaitPromptHandshake(silent, began) {
			_ = w.SetReadDeadline(began)
		}
	})
	return w.Conn.Read(p)
}

// extendWrite moves the deadline in steps of an eighth of a timeout, since each move costs as much as a short write.
func (w *wire) extendWrite(now time.Time) {
	step := max(w.timeout/8, 1)
	until := (now.Sub(w.opened) + writePatience*w.patience.bears(w.timeout)).Truncate(step) + step
	if w.writesUntil.Swap(int64(until)) != int64(until) {
		_ = w.SetWriteDeadline(w.opened.Add(until))
	}
}

func (w *wire) patient() bool { return w.crawling.Load() && w.strain.felt() }

// endLarge is told how the reading of a large frame ended.
func (w *wire) endLarge(err error) {
	if err != nil && w.crawling.Load() {
		w.strain.feel(w.timeout)
	}
	w.largeSince = time.Time{}
	w.crawling.Store(false)
}

// waiting returns for how long a read has been waiting.
func (w *wire) waiting() time.Duration {
	if since := w.waitingSince.Load(); since != 0 {
		return time.Since(w.opened) - time.Duration(since)
	}
	return 0
}

// secure is told that the handshake is over.
func (w *wire) secure(peer causal.MemberID) {
	w.patience, w.answerTimeout = w.uplink.patienceWith(peer), 0
	w.secured.Store(true)
	w.judgeOpening()
	w.opening.on = w.opening.longest >= w.timeout/longWaitShare
	w.window = w.uplink.add(w, peer)
	if time.Since(w.opened) < w.timeout/longWaitShare {
		w.patience.notePromptHandshake(w.opened)
	}
}

func (w *wire) Write(p []byte) (int, error) {
	if w.outdated() {
		return 0, errRaised
	}
	if w.hurriesFirstByte {
		w.hurriesFirstByte = false
		if _, err := w.write(p[:1]); err != nil {
			return 0, err
		}
		n, err := w.write(p[1:])
		return 1 + n, err
	}
	if w.window.bytes > 0 {
		return w.writeInWindow(p)
	}
	return w.write(p)
}

func (w *wire) write(p []byte) (int, error) {
	now := time.Now()
	w.extendWrite(now)
	w.congestion.review(w.Conn, now.Sub(w.opened))
	n, err := w.Conn.Write(p)
	w.wrote.Store(int64(now.Sub(w.opened)))
	w.own.Sent.Add(uint64(n))
	w.total.Sent.Add(uint64(n))
	return n, err
}

func (w *wire) wroteAt() time.Time { return w.opened.Add(time.Duration(w.wrote.Load())) }

// Discount leaves all the connection's bytes out of Traffic.Lasting, since it will bring no link.
func (c *Conn) Discount() { c.wire.discount() }

// showsUnwelcome takes in the next bytes of a call, and reports whether they name a caller that will get no link.
func (w *wire) showsUnwelcome(p []byte) bool {
	if w.unwelcome == nil {
		return false
	}
	w.hello = append(w.hello, p[:min(len(p), namedWithin-len(w.hello))]...)
	caller, unwelcome := namedCaller(w.hello), *w.unwelcome
	if caller != 0 || len(w.hello) == namedWithin {
		w.unwelcome, w.hello = nil, nil
	}
	return caller != 0 && unwelcome(caller)
}

func (w *wire) discount() {
	w.discounted.Store(true)
	for {
		counted := w.brief.Load()
		if received := w.own.Received.Load(); w.brief.CompareAndSwap(counted, received) {
			w.total.brief.Add(received - counted)
			return
		}
	}
}

// Close may leave the socket open until what is on the line has arrived.
func (w *wire) Close() error {
	if w.closed.Swap(true) {
		return net.ErrClosed
	}
	if forget := w.forgetRaise.Load(); forget != nil {
		(*forget)()
	}
	if time.Since(w.opened) < w.timeout/2 {
		w.discount()
	}
	if w.uplink.remove(w); w.leaveRemains() {
		return nil
	}
	return w.Conn.Close()
}
