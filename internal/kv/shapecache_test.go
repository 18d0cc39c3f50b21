package kv_test

import (
	"fmt"
	"strings"
	"testing"
	"testing/synctest"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/kv"
	. "depotledger.example/depot/internal/replica/replicatest"
)

func TestABatchDoesNotHoldItsRecordsOldValues(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const records, valueBytes = 64, 512 << 10
		d := NewDepot(t, 1)
		var ops []kv.Op
		for i := range records {
			key := fmt.Sprint("wagon/", i)
			ops = append(ops, kv.Op{Key: key, Value: []byte("small"), Context: d.Put(key, strings.Repeat("v", valueBytes), causal.Context{})})
		}
		Must(t, d.Store().Flush(d.Context()))
		d.HoldWriters() // so the batch stops once it has read its records
		synctest.Wait()
		before, written := LiveHeap(), make(chan error)
		go func() {
			_, _, err := d.Write(d.Context(), kv.Request{Ops: ops})
			written <- err
		}()
		synctest.Wait()
		if held := LiveHeap() - before; held > records*valueBytes/4 {
			t.Errorf("a batch over %d bytes of old values holds %d", records*valueBytes, held)
		}
		d.ReleaseWriters()
		Must(t, <-written)
		d.Want("wagon/0", "small")
	})
}
