package store

import (
	"fmt"
	"runtime"
	"testing"

	"depotledger.example/depot/internal/causal"
)

func TestALargeBatchHoldsItsValuesAboutOnce(t *testing.T) {
	heapBytes := func() int {
		var stats runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return int(stats.HeapAlloc)
	}
	const values, each = 8, 1 << 20
	record := causal.Record{Versions: []causal.Version{{Dot: causal.Dot{Origin: causal.NewOrigin(1, 1), Counter: 1}, Value: make([]byte, each)}}}
	b, before := new(Batch), heapBytes()
	for i := range values {
		b.Put(fmt.Sprint(i), record)
	}
	if held := heapBytes() - before; held > 2*values*each {
		t.Errorf("it holds %d bytes", held)
	}
	runtime.KeepAlive(b)
}
