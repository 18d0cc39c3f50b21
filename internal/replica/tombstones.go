package replica

import (
	"sync"
	"sync/atomic"
	"time"
)

// tombstoneCount is the length of the queue. Edits change the queue without
// reading it, so it is counted when someone asks.
type tombstoneCount struct {
	stale    atomic.Bool
	counting atomic.Bool

	mu    sync.Mutex
	n     int
	known bool
	cost  time.Duration
	at    time.Time
}

// Tombstones returns how many tombstones are still kept. Once there are hundreds,
// the answer may be some seconds old.
func (r *Replica) Tombstones() int {
	const few, quick = 300, 5 * time.Millisecond
	const restMin, restFactor = 10 * time.Second, 100
	c := &r.tombstones
	c.mu.Lock()
	known, due := c.known, time.Since(c.at) > max(restMin, restFactor*c.cost) || c.n < few && c.cost < quick
	c.mu.Unlock()
	if (!known || c.stale.Load()) && due && c.counting.CompareAndSwap(false, true) && r.enter() == nil {
		counted := make(chan struct{})
		go func() {
			defer r.leave()
			defer close(counted)
			r.countTombstones()
		}()
		select {
		case <-counted:
		case <-time.After(20 * quick):
		}
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.n
}

func (r *Replica) countTombstones() {
	c := &r.tombstones
	defer c.counting.Store(false)
	// An edit marks the count stale before it commits, so let that one finish.
	if r.lock.Lock(r.ctx) != nil {
		return
	}
	c.stale.Store(false)
	r.lock.Unlock()
	began := time.Now()
	n, err := r.store.QueueLength()
	c.mu.Lock()
	defer c.mu.Unlock()
	c.n, c.known, c.cost, c.at = n, err == nil, time.Since(began), time.Now()
}
