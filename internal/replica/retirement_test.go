package replica

import (
	"errors"
	"testing"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/storage/store"
)

// whole returns the clock, with the origins that have left it.
func (d *depot) whole() causal.Clock {
	d.t.Helper()
	whole, err := d.origins.Whole(d.Clock())
	must(d.t, err)
	return whole
}

// Release 1.0 left such entries.
func TestAStartDropsTheQueuedTombstonesOfRetiredOrigins(t *testing.T) {
	d, gone := newDepot(t, 1, restful), newDepot(t, 2, restful)
	gone.put(wagon, "x", causal.Context{})
	d.replay(gone)
	d.deliver(causal.Retirement(DrawOrigin(2), 0, gone.Clock().Dots()).Append(nil))
	must(t, d.lock.Lock(d.ctx))
	err := d.origins.move(*d.origins.retiring.Load())
	b := d.store.NewBatch()
	b.Enqueue(gone.Clock().Dots()[0], "deleted")
	b.Commit(0)
	d.lock.Unlock()
	must(t, errors.Join(err, d.store.Flush(d.ctx)))
	if n, err := d.crash().store.QueueLength(); n != 1 || err != nil {
		t.Errorf("it has queued %d tombstones, and should have only the retirement's: %v", n, err)
	}
}

func TestAStateDeltaThatBeganBeforeTheRetiredOriginsWereLostCompletesThemOnlyIfItsSenderCan(t *testing.T) {
	asker, sender := diverged(t)
	incoming, parts := asker.ask(sender)
	for _, part := range parts {
		must(t, incoming.Add(part))
	}
	asker.store.Retired().Rebuild(causal.Clock{}, store.LostPages{}, asker.Clock())
	must(t, asker.store.Flush(asker.ctx))
	wantError(t, "the install", incoming.Install(asker.ctx), errSenderBehind)
	if !asker.crash().Origins().Rebuilt() {
		t.Error("the table passes for whole")
	}
}
