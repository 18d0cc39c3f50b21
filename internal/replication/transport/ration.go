package transport

import (
	"context"
	"sync"
	"time"

	"depotledger.example/depot/internal/signal"
)

// A handshake's first bytes are prompt if they arrive within one part in promptShare of a timeout.
const promptShare = 5

// A ration bounds the handshakes that have their first bytes on the line, once one has timed out before those arrived.
// They are some thousands each, so on a slow line those that fail are enough to make the next ones fail.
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

// enter waits for a place, for half a timeout. One that came later would be wasted, since the peer is about to give up.
// It then fails only when ctx ends, or the peer would at once call again.
func (r *ration) enter(ctx context.Context, timeout time.Duration) error {
	for began := time.Now(); time.Since(began) < timeout/2; {
		freed := r.freed.Next()
		if r.take() {
			return nil
		}
		select {
		case <-freed:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	<-ctx.Done()
	return ctx.Err()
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

func (w *wire) writeRationed(p []byte, awaitPlace func() error) (int, error) {
	if err := awaitPlace(); err != nil {
		return 0, err
	}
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
