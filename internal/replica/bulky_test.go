package replica

import (
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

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
					return causal.Record{Versions: []causal.Version{{Value: make([]byte, bytes/2)}, {Value: make([]byte, bytes/2)}}}, nil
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

func TestScansTakeTurnsUnderASmallBudget(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := newDepot(t, 1)
		defer d.stop()
		d.put(wagon, "worn", nil)
		must(t, d.store.Flush(t.Context()))
		synctest.Wait()
		var reading atomic.Int32
		finish := make(chan struct{})
		d.files.Before(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileReadAt {
				reading.Add(1)
				<-finish
			}
			return nil
		})
		for range 3 {
			go d.Scan(t.Context(), Query{Limit: 1})
		}
		synctest.Wait()
		atOnce := reading.Load()
		close(finish)
		if synctest.Wait(); atOnce != 1 || reading.Load() != 3 {
			t.Errorf("%d scans read at once, and %d in all", atOnce, reading.Load())
		}
	})
}
