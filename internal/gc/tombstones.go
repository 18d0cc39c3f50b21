package gc

import (
	"sync"
	"sync/atomic"
	"time"
)

// tombstoneCount is the length of the queue. Edits change the queue without
// reading it, so it is counted when someone asks.
type tombstoneCount struct {
	changes  atomic.Uint64 // to the queue, when the last count began
	counting atomic.Bool

	mu    sync.Mutex
	n     int
	known bool
	cost  time.Duration
	at    time.Time
}

// Tombstones returns how many tombstones are still kept. Once there are hundreds,
// the answer may be some seconds old.
func (c *Collector) Tombstones() int {
	const few, quick = 300, 5 * time.Millisecond
	const restMin, restFactor = 10 * time.Second, 100
	eng, t := c.eng, &c.tombstones
	t.mu.Lock()
	known, due := t.known, time.Since(t.at) > max(restMin, restFactor*t.cost) || t.n < few && t.cost < quick
	t.mu.Unlock()
	if (!known || t.changes.Load() != eng.Garbage().Changes()) && due && t.counting.CompareAndSwap(false, true) && eng.Enter() == nil {
		counted := make(chan struct{})
		go func() {
			defer eng.Leave()
			defer close(counted)
			c.countTombstones()
		}()
		select {
		case <-counted:
		case <-time.After(20 * quick):
		}
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.n
}

func (c *Collector) countTombstones() {
	eng, t := c.eng, &c.tombstones
	defer t.counting.Store(false)
	changes := eng.Garbage().Changes()
	if eng.Barrier(eng.Context()) != nil { // an edit counts its change before it commits
		return
	}
	t.changes.Store(changes)
	began := time.Now()
	n, err := eng.Store().QueueLength()
	t.mu.Lock()
	defer t.mu.Unlock()
	t.n, t.known, t.cost, t.at = n, err == nil, time.Since(began), time.Now()
}
