package bulk

import (
	"sync"
	"time"
)

// quickChunk is how long a chunk may take for the window to grow. One twice as wide then stays well within a call's timeout.
const quickChunk = 5 * time.Second

// A window bounds the bytes in flight, since chunks share one line, and each must cross it before its call times out.
// It begins with room for one full chunk, grows by each quick one, and shrinks by each slow one.
type window struct {
	mu               sync.Mutex
	left             sync.Cond
	used, size, most int // bytes; most is the greatest that has been used
}

func newWindow() *window {
	w := &window{size: chunkBytes}
	w.left.L = &w.mu
	return w
}

// enter waits until there is room for some bytes, or nothing else is in flight.
func (w *window) enter(bytes int) (leave func(took time.Duration)) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for w.used > 0 && w.used+bytes > w.size {
		w.left.Wait()
	}
	w.used += bytes
	w.most = max(w.most, w.used)
	return func(took time.Duration) {
		w.mu.Lock()
		defer w.mu.Unlock()
		if w.used -= bytes; took < quickChunk {
			w.size = max(min(w.size+bytes, 2*w.most+chunkBytes/2), chunkBytes)
		} else {
			w.size = max(min(w.size, w.most)-bytes, chunkBytes)
		}
		w.left.Broadcast()
	}
}

func bytesIn(chunk []line) (bytes int) {
	for _, l := range chunk {
		bytes += l.bytes()
	}
	return bytes
}
