package gc

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/document"
	"depotledger.example/depot/internal/engine"
	"depotledger.example/depot/internal/signal"
	"depotledger.example/depot/internal/storage/store"
)

// Tombstones returns how many tombstones are still kept. Once there are hundreds,
// the answer may be some seconds old.
func (c *Collector) Tombstones() int {
	// A count that took longer than this for each entry has met a pause or a stalled disk, which says nothing of the next.
	const entryCostMax = time.Microsecond
	work := func(n int, took time.Duration) time.Duration { return min(took, time.Duration(n)*entryCostMax) }
	n, _ := c.tombstones.get(c.eng, c.eng.Garbage().Changes(), work, c.eng.Store().QueueLength)
	return n
}

// DeletedCounters returns how many deleted documents are kept for good for their running sums, once that is known.
// It takes a pass over all the documents, so in a large store the answer may be a day old.
func (c *Collector) DeletedCounters() (_ int, known bool) {
	work := func(_ int, took time.Duration) time.Duration { return took } // and a pass itself mostly rests
	return c.deletedCounters.get(c.eng, c.eng.Log().Head()+c.eng.Installs(), work, c.countDeletedCounters)
}

func (c *Collector) countDeletedCounters() (n int, _ error) {
	const pageRecords = 4096
	for from := document.Prefix; ; {
		began, records := time.Now(), c.eng.Store().SoundRecords(from)
		more := func() bool { return records.Valid() && document.IsKey(records.Key()) }
		for passed := 0; passed < pageRecords && more(); passed++ {
			if hasOnlySpentSums(records.Peek()) {
				n++
			}
			records.Next()
		}
		if !more() {
			return n, records.Close()
		}
		from = records.Key()
		if err := records.Close(); err != nil || !signal.Sleep(c.eng.Context(), trimRest*time.Since(began)) {
			return 0, cmp.Or(err, context.Cause(c.eng.Context()))
		}
	}
}

func hasOnlySpentSums(record store.Record) bool {
	heads := record.Cursor()
	h := &heads.Header
	if len(h.Offsets) == 0 || slices.ContainsFunc(h.Sums, func(sum causal.Count) bool { return !h.Offsets.Covers(sum) }) {
		return false
	}
	for heads.Valid() && heads.Head().Tombstone {
		heads.Next()
	}
	return !heads.Valid()
}

// A lazyCount is of something that edits change without reading it, so it is counted when someone asks.
type lazyCount struct {
	changes  atomic.Uint64 // when the last count began
	counting atomic.Bool

	mu    sync.Mutex
	n     int
	known bool
	cost  time.Duration
	at    time.Time
}

// get returns the latest count. If there have been changes since, and it has rested, it begins another, and waits briefly for that.
// It rests in proportion to the part of the last count's time that work returns.
func (t *lazyCount) get(eng *engine.Engine, changes uint64, work func(n int, took time.Duration) time.Duration, count func() (int, error)) (_ int, known bool) {
	const few, quick, restMin, restFactor = 300, 5 * time.Millisecond, 10 * time.Second, 100
	t.mu.Lock()
	known, due := t.known, time.Since(t.at) > max(restMin, restFactor*work(t.n, t.cost)) || t.n < few && t.cost < quick
	t.mu.Unlock()
	if (!known || t.changes.Load() != changes) && due && t.counting.CompareAndSwap(false, true) && eng.Enter() == nil {
		counted := make(chan struct{})
		go func() {
			defer eng.Leave()
			defer close(counted)
			t.recount(eng, changes, count)
		}()
		select {
		case <-counted:
		case <-time.After(20 * quick):
		}
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.n, t.known
}

func (t *lazyCount) recount(eng *engine.Engine, changes uint64, count func() (int, error)) {
	defer t.counting.Store(false)
	if eng.Barrier(eng.Context()) != nil { // an edit counts its change before it commits
		return
	}
	t.changes.Store(changes)
	began := time.Now()
	n, err := count()
	t.mu.Lock()
	defer t.mu.Unlock()
	t.n, t.known, t.cost, t.at = n, err == nil, time.Since(began), time.Now()
}
