package kv_test

import (
	"sync"
	"testing"
	"testing/synctest"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/kv"
	. "depotledger.example/depot/internal/replica/replicatest"
)

// A write of a wide record is drafted before it has its dot, and its answer covers every dot
// of its origin since the last in the record. So no salvaged value may come between the two.
func TestAnAnswerDoesNotCoverAValueThatWasSalvagedWhileItsWriteWaited(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := NewDepot(t, 1, Restful)
		seen := d.Put(Wagon, WideValue(), causal.Context{})
		for range kv.TurnsMax { // so the write waits to look for its retry, which it does once it has been drafted
			Must(t, d.KV().RetryLookups().Acquire(d.Context(), 1))
		}
		var calls sync.WaitGroup
		calls.Go(func() {
			request := kv.Request{Ops: []kv.Op{{Key: Wagon, Value: []byte("first"), Context: seen}}, IdempotencyKey: "first"}
			results, _, err := d.Write(d.Context(), request)
			Must(t, err)
			seen = results[0].Context
		})
		synctest.Wait()
		calls.Go(func() {
			Must(t, d.Salvager().Amend(d.Context(), []causal.Edit{{Key: Wagon, Value: []byte("salvaged")}}, func() error { return nil }))
		})
		synctest.Wait()
		d.KV().RetryLookups().Release(1)
		calls.Wait()

		d.Put(Wagon, "second", seen)
		d.Want(Wagon, "salvaged", "second")
	})
}
