package transport

import (
	"context"
	"net"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

// A slowSocket takes any write at once, and passes it on at some bytes a second.
type slowSocket struct {
	net.Conn
	rate int

	mu       sync.Mutex
	busyTill time.Time
	longest  time.Duration // of its queues
}

func (s *slowSocket) Write(p []byte) (int, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	queue := max(0, time.Until(s.busyTill)) + time.Duration(len(p))*time.Second/time.Duration(s.rate)
	s.busyTill, s.longest = time.Now().Add(queue), max(s.longest, queue)
	return len(p), nil
}

func (s *slowSocket) Unacknowledged() int {
	s.mu.Lock()
	defer s.mu.Unlock()
	return int(max(0, time.Until(s.busyTill)).Seconds() * float64(s.rate))
}

func (s *slowSocket) SetWriteDeadline(time.Time) error { return nil }
func (s *slowSocket) Close() error                     { return nil }

// slowWire returns a wire whose handshake has yet to begin.
func (e *Endpoint) slowWire(rate int) (*wire, *slowSocket) {
	s := &slowSocket{rate: rate}
	return &wire{Conn: s, total: &e.Traffic, uplink: &e.uplink, timeout: timeout, opened: time.Now()}, s
}

// send writes some bytes on a new connection to one peer, and returns the longest queue that they made.
func (e *Endpoint) send(rate, bytes int) time.Duration {
	w, s := e.slowWire(rate)
	defer w.Close()
	w.secure(1)
	_, _ = w.Write(make([]byte, bytes))
	return s.longest
}

func TestOnlyAPeerThatWasLostBehindAQueueHasAWindow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const slow, fast, bytes = 2 << 10, 100 << 20, 64 << 10
		var e Endpoint
		if first, second := e.send(slow, bytes), e.send(slow, bytes); first < timeout || second > timeout/2 {
			t.Errorf("the first queue took %v, and the second %v", first, second)
		}
		began := time.Now()
		if e.send(fast, 4<<20); time.Since(began) > timeout/100 {
			t.Errorf("on a fast line the window cost %v", time.Since(began))
		}
	})
}

// A window waits for each of its turns to be acknowledged, which leaves a long line idle for half of the time.
func TestAWindowEndsOnALineThatIsFastEnoughWithoutOne(t *testing.T) {
	const rate, roundTrip = 128 << 10, 600 * time.Millisecond
	w := window{bytes: windowFirst}
	for trips := 0; w.bytes > 0; trips++ {
		if trips == 10 {
			t.Fatalf("it is still there, and has %d bytes", w.bytes)
		}
		w.fit(roundTrip+time.Duration(w.bytes)*time.Second/rate, timeout)
	}
}

func TestAShortWriteWaitsForBytesThatAreLate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const rate, bytes = 50, 50
		var e Endpoint
		e.send(rate, lostBytesMin)
		w, s := e.slowWire(rate)
		w.secure(1)
		for range 10 {
			_, _ = w.Write(make([]byte, bytes))
			time.Sleep(timeout / 20)
		}
		if s.longest > 3*time.Second/2 {
			t.Errorf("they queued for %v", s.longest)
		}
	})
}

func TestAWriteThatNobodyAcknowledgesIsStuckUnlessAReadWaitsBesideIt(t *testing.T) {
	for name, scene := range map[string]struct {
		rate   int
		before func(w *wire)
		dead   time.Duration // or zero for never
	}{
		"a dead peer": {0, func(*wire) {}, 2 * timeout},
		"a slow one":  {0, func(w *wire) { w.patience.learn(0, timeout) }, 2 * slowPatience * timeout},
		"a slow one that is back": {0, func(w *wire) {
			w.patience.learn(0, timeout)
			time.AfterFunc(time.Second, func() { w.patience.notePromptHandshake(time.Now()) })
		}, timeout},
		"a read":      {0, func(w *wire) { w.waitingSince.Store(1) }, 0},
		"a slow line": {1, func(*wire) {}, 0},
	} {
		synctest.Test(t, func(t *testing.T) {
			var e Endpoint
			e.send(1, lostBytesMin)
			w, _ := e.slowWire(max(1, scene.rate))
			ctx, hangUp := context.WithCancel(t.Context())
			if scene.rate == 0 {
				w.Conn = deafSocket{w.Conn.(*slowSocket), ctx}
			}
			w.secure(1)
			scene.before(w)
			var writer sync.WaitGroup
			defer writer.Wait()
			defer hangUp()
			writer.Go(func() { _, _ = w.Write(make([]byte, windowFirst+1)) })
			var died time.Duration
			for began := time.Now(); died == 0 && time.Since(began) < patienceMax*timeout; time.Sleep(timeout) {
				if _, dead := (&Conn{wire: w}).Stuck(); dead {
					died = time.Since(began) - timeout
				}
			}
			if died != scene.dead {
				t.Errorf("%s: taken for dead after %v, and not %v", name, died, scene.dead)
			}
		})
	}
}

// A deafSocket's peer acknowledges nothing. It is closed when its handshake ends.
type deafSocket struct {
	*slowSocket
	handshake context.Context
}

func (s deafSocket) Write(p []byte) (int, error) { return len(p), s.handshake.Err() }
func (s deafSocket) Unacknowledged() int         { return 1 }
