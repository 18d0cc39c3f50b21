package transport

import (
	"os"
	"sync"
	"time"

	"depotledger.example/depot/internal/signal"
)

// A handshake's first bytes are prompt if they arrive within one part in promptShare of a timeout.
const promptShare = 5

// A ration bounds the handshakes that have their first bytes on the line, once one has timed out before those arrived.
// They are some thousands each, so on a slow line those that fail are enough to make the next ones fail.
// Only format 1 has one: its peers may run release 1.0, which gives up each slow handshake and begins another.
type ration struct {
	strain strain
	freed  signal.Broadcast

	mu            sync.Mutex
	places, taken int
}

// shrink is told of a handshake that has timed out with its bytes on the line.
func (r *ration) shrink(timeout time.Duration) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.places = 1
	r.strain.feel(timeout)
}

// enter waits for a place, until some time or the end of the handshake.
func (r *ration) enter(ended <-chan struct{}, until time.Time) bool {
	for late := time.After(time.Until(until)); time.Now().Before(until); {
		freed := r.freed.Next()
		if r.take() {
			return true
		}
		select {
		case <-freed:
		case <-late:
		case <-ended:
			return false
		}
	}
	return false
}

func (r *ration) take() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	free := r.taken < r.places
	if free {
		r.taken++
	}
	return free
}

// leave gives a place up. There is one more if its bytes were prompt, and else one fewer.
func (r *ration) leave(prompt bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.taken--; prompt {
		r.places++
	} else {
		r.places = max(1, r.places-1)
	}
	r.freed.Send()
}

// writeRationed sends a handshake's first bytes in their turn, or as soon as it is plain that the line is not what holds the others up.
// A place that came after half a timeout would be wasted, since the peer is about to give up.
// It then fails only when the handshake is overdue, or the peer would at once call again.
func (w *wire) writeRationed(p []byte, ended <-chan struct{}) (n int, err error) {
	began := time.Now()
	if w.ration.enter(ended, began.Add(w.timeout/promptShare)) {
		return w.writeInPlace(p)
	}
	overtook, err := w.overtakes(p[:1])
	switch {
	case err != nil:
		return 0, err
	case overtook:
		n, err = w.write(p[1:])
	case w.ration.enter(ended, began.Add(w.timeout/2)):
		n, err = w.writeInPlace(p[1:])
	default:
		<-ended
		err = os.ErrDeadlineExceeded
	}
	return 1 + n, err
}

// overtakes sends a probe, and reports whether that arrived promptly, and before the bytes of those that have the places.
// Those are then held up by their own paths, or by strangers who call and take no answer.
func (w *wire) overtakes(probe []byte) (bool, error) {
	freed := w.ration.freed.Next()
	took, err := w.writeAndDrain(probe)
	if err != nil || took >= w.timeout/promptShare {
		return false, err
	}
	select {
	case <-freed:
		return false, nil
	case <-time.After(2 * drainPauseMax):
		return true, nil
	}
}

func (w *wire) writeInPlace(p []byte) (int, error) {
	took, err := w.writeAndDrain(p)
	if err == nil {
		w.ration.leave(took < w.timeout/promptShare)
		return len(p), nil
	}
	var rest time.Duration
	if w.clogged() {
		rest = w.timeout // its bytes are still on the line
	}
	time.AfterFunc(rest, func() { w.ration.leave(false) })
	return 0, err
}
