package bulk

import (
	"sync"
	"time"
)

// quickChunk is how long a chunk may take for the window to grow. One twice as wide then stays well within a call's timeout.
const quickChunk = 5 * time.Second

// A window bounds the chunks in flight, since those share one line, and each must cross it before its call times out.
// It begins at one, grows by one with each quick chunk, and shrinks by one with each slow one.
type window struct {
	mu               sync.Mutex
	left             sync.Cond
	used, size, most int
}

func newWindow(most int) *window {
	w := &window{size: 1, most: most}
	w.left.L = &w.mu
	return w
}

// enter waits for room.
func (w *window) enter() (leave func()) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for w.used >= w.size {
		w.left.Wait()
	}
	w.used++
	began := time.Now()
	return func() {
		w.mu.Lock()
		defer w.mu.Unlock()
		if w.used--; time.Since(began) < quickChunk {
			w.size = min(w.size+1, w.most)
		} else {
			w.size = max(w.size-1, 1)
		}
		w.left.Broadcast()
	}
}
