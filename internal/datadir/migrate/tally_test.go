package migrate

import (
	"testing"

	"depotledger.example/depot/internal/causal"
)

func TestAPlanCountsAWideRecordsCountersOnce(t *testing.T) {
	const counters = 1500
	var size tally
	piece := causal.Change{Header: causal.Header{Sums: make(causal.Counts, counters)}, Adds: make([]causal.Version, 1)}
	for i := range counters {
		_ = size.put("stock", piece, false, i+1 < counters)
	}
	if size.bytes > 100*counters {
		t.Errorf("it counts %d bytes for %d counters", size.bytes, counters)
	}
}
