//go:build unported

package replica

import (
	"testing"

	"depotledger.example/depot/internal/causal"
)

// The sender's damage has taken the trimming of a tombstone whose origin it has since retired. The asker never had that origin.
func TestATombstoneThatDamageUncoversIsNotQueuedForEverWhereItIsSent(t *testing.T) {
	sender, asker, writer := newDepot(t, 1, restful), newDepot(t, 2, restful), newDepot(t, 3, restful)
	writer.put(wagon, "old", nil)
	writer.delete(wagon)
	sender.transfer(writer)
	sender.stabilise()
	queued, err := sender.store.Queue(nil, sender.Watermark(), 1)
	must(t, err)
	sender.trimmer.dropTombstones(queued)
	sender.surround("spoilt")
	sender.deliver(causal.Retirement(DrawOrigin(3), 0, writer.Clock().Dots()).Append(nil))
	must(t, sender.lock.Lock(sender.ctx))
	err = sender.origins.move(*sender.origins.retiring.Load())
	sender.lock.Unlock()
	must(t, err)
	sender.rot("spoilt")

	asker.put("z", "so that it is not empty", nil)
	asker.transferWithHoles(sender)
	if n, err := asker.store.QueueLength(); n > 0 || err != nil {
		t.Errorf("it has queued %d tombstones that no watermark will reach: %v", n, err)
	}
}
