package replica

import (
	"sync/atomic"
	"testing"
	"testing/synctest"

	"depotledger.example/depot/internal/causal"
)

func TestOnlyTheReadsOfABulkyRecordTakeTurns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		reads := newBulkyReads()
		atOnce := func(key string, bytes int) int32 {
			var reading atomic.Int32
			finish := make(chan struct{})
			for range 3 {
				go reads.read(key, func(string) (causal.Record, error) {
					reading.Add(1)
					<-finish
					return causal.Record{Versions: []causal.Version{{Value: make([]byte, bytes)}}}, nil
				})
			}
			synctest.Wait()
			defer synctest.Wait()
			defer close(finish)
			return reading.Load()
		}
		atOnce("hot", bulkyBytes)
		if n := atOnce("other", 100); n != 3 {
			t.Errorf("%d of 3 reads of a small record ran at once", n)
		}
		if n := atOnce("hot", 100); n != 1 {
			t.Errorf("%d reads of a record that was bulky ran at once", n)
		}
		if n := atOnce("hot", 100); n != 3 {
			t.Errorf("%d of 3 reads ran at once after it was resolved", n)
		}
	})
}
