package index_test

import (
	"fmt"
	"strings"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"depotledger.example/depot/internal/kv"
	"depotledger.example/depot/internal/storage/disk/disktest"
)

// Each train has 1,024 entries, so one batch makes several memtables of them.
func TestAnIndexFlushesWithinALargeBatchAndSurvivesACrashThere(t *testing.T) {
	withDepot(t, func(t *testing.T, d *depot) {
		d.declare("by-wagons", "/wagons", "/stops")
		d.flushIndexes()
		var mu sync.Mutex
		var crashes []*disktest.Disk
		d.Files.Before(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpCreate && strings.Contains(op.Path, "by-wagons") {
				mu.Lock()
				defer mu.Unlock()
				crashes = append(crashes, d.Files.Crash(0, 0))
			}
			return nil
		})
		d.indexes.Paused(func() {
			for _, patch := range []string{`{"wagons":` + numbers(32) + `,"stops":` + numbers(32) + `}`, `{"stops":null}`} {
				var ops []kv.Op
				for n := range 12 {
					ops = append(ops, d.op(fmt.Sprint(n, strings.Repeat("k", 400)), patch))
				}
				d.MustWrite(ops...)
			}
			if held, limit := d.indexes.FollowOneStep(); held > 2*limit {
				t.Errorf("a memtable whose limit is %d bytes holds %d", limit, held)
			}
		})
		want, err := d.indexes.Digests(t.Context(), true)
		must(t, err)
		d.stop()
		for i := 0; i < len(crashes); i += 1 + len(crashes)/6 {
			d = d.restartOn(crashes[i])
			d.built()
			if got, err := d.indexes.Digests(t.Context(), false); err != nil || got["by-wagons"] != want["by-wagons"] {
				t.Errorf("after crash %d of %d the index has other entries (%v)", i, len(crashes), err)
			}
		}
	})
}
