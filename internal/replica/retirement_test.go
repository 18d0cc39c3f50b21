package replica

import (
	"testing"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/causal/causaltest"
)

// whole returns the clock, with the origins that have left it.
func (d *depot) whole() causal.Clock {
	d.t.Helper()
	whole, err := d.origins.Whole(d.Clock())
	must(d.t, err)
	return whole
}

// Damage to the queue can uncover such entries.
func TestAStartDropsTheQueuedTombstonesOfRetiredOrigins(t *testing.T) {
	d, gone := newDepot(t, 1, restful), newDepot(t, 2, restful)
	gone.put(wagon, "x", causal.Context{})
	d.replay(gone)
	d.deliver(causaltest.Retirement(DrawOrigin(2), gone.Clock().Dots()...).Append(nil))
	must(t, d.lock.Lock(d.ctx))
	d.origins.move(d.store.Retiring())
	b := d.store.NewBatch()
	b.Enqueue(gone.Clock().Dots()[0], "deleted")
	b.Commit(0)
	d.lock.Unlock()
	must(t, d.store.Flush(d.ctx))
	if n, err := d.crash().store.QueueLength(); n != 0 || err != nil {
		t.Errorf("it has queued %d tombstones: %v", n, err)
	}
}
