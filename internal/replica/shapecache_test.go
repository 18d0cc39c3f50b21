package replica

import (
	"fmt"
	"runtime"
	"strings"
	"testing"
	"testing/synctest"

	"depotledger.example/depot/internal/causal"
)

func liveHeap() int64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.GC() // the first only ages what pools hold
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}

func TestABatchDoesNotHoldItsRecordsOldValues(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const records, valueBytes = 64, 512 << 10
		d := newDepot(t, 1)
		var ops []Op
		for i := range records {
			key := fmt.Sprint("wagon/", i)
			ops = append(ops, Op{Key: key, Value: []byte("small"), Context: d.put(key, strings.Repeat("v", valueBytes), causal.Context{})})
		}
		must(t, d.store.Flush(d.ctx))
		must(t, d.lock.Lock(d.ctx)) // so the batch stops once it has read its records
		synctest.Wait()
		before, written := liveHeap(), make(chan error)
		go func() {
			_, _, err := d.Write(d.ctx, Request{Ops: ops})
			written <- err
		}()
		synctest.Wait()
		if held := liveHeap() - before; held > records*valueBytes/4 {
			t.Errorf("a batch over %d bytes of old values holds %d", records*valueBytes, held)
		}
		d.lock.Unlock()
		must(t, <-written)
		d.want("wagon/0", "small")
	})
}
