package replica

import (
	"sync"
	"testing"
	"testing/synctest"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/storage/store"
)

// A write of a wide record is drafted before it has its dot, and its answer covers every dot
// of its origin since the last in the record. So no salvaged value may come between the two.
func TestAnAnswerDoesNotCoverAValueThatWasSalvagedWhileItsWriteWaited(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := newDepot(t, 1, restful)
		seen := d.put(wagon, wideValue(), causal.Context{})
		for range turnsMax { // so the write waits to look for its retry, which it does once it has been drafted
			must(t, d.writer.retryLookups.take(d.ctx))
		}
		var calls sync.WaitGroup
		calls.Go(func() {
			request := Request{Ops: []Op{{Key: wagon, Value: []byte("first"), Context: seen}}, IdempotencyKey: "first"}
			results, _, err := d.Write(d.ctx, request)
			must(t, err)
			seen = results[0].Context
		})
		synctest.Wait()
		calls.Go(func() {
			must(t, d.Salvager().Amend(d.ctx, wagon, func(store.Record, *causal.Frontier, causal.Origin) (*causal.Batch, error) {
				return &causal.Batch{Edits: []causal.Edit{{Key: wagon, Value: []byte("salvaged")}}}, nil
			}))
		})
		synctest.Wait()
		d.writer.retryLookups.give()
		calls.Wait()

		d.put(wagon, "second", seen)
		d.want(wagon, "salvaged", "second")
	})
}
