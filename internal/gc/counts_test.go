package gc_test

import (
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/document"
	"depotledger.example/depot/internal/kv"
	. "depotledger.example/depot/internal/replica/replicatest"
)

func TestADeletedDocumentThatIsKeptForItsSumsIsCounted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := NewDepot(t, 1)
		want := func(n int) {
			t.Helper()
			if got, known := d.DeletedCounters(); got != n || !known {
				t.Errorf("it counts %d, want %d", got, n)
			}
		}
		for _, patch := range []string{`{"hours":{"$inc":3}}`, `{"status":"open"}`} {
			d.Patch(patch, causal.Context{})
			want(0)
			d.Delete(WorldDocument)
			d.Stabilise()
			d.Compact()
			want(1)
		}
	})
}

func TestACountOfTombstonesThatStalledIsSoonMadeAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := NewDepot(t, 1)
		d.Delete("gone")
		d.Compact()
		synctest.Wait()
		var stalled atomic.Bool
		d.Files.Before(func(op errorfs.Op) error {
			if strings.HasSuffix(op.Path, ".sst") && stalled.CompareAndSwap(false, true) {
				time.Sleep(3 * time.Second)
			}
			return nil
		})
		d.Tombstones()
		time.Sleep(4 * time.Second)
		if n := d.Tombstones(); n != 1 || !stalled.Load() {
			t.Fatalf("it counts %d tombstones, want 1; the count stalled: %t", n, stalled.Load())
		}
		d.Stabilise()
		time.Sleep(10 * time.Second)
		if n := d.Tombstones(); n != 0 {
			t.Errorf("it counts %d tombstones, 10 s after the last was trimmed", n)
		}
	})
}

// The counts of a small store and of one that is four times as large must read as much as each other, and then stop.
func TestCountsReadNoMoreFromALargerStore(t *testing.T) {
	reads := func(documents int) (total int64) {
		synctest.Test(t, func(t *testing.T) {
			d := NewDepot(t, 1, Roomy, Restful)
			fill(d, documents)
			d.Compact()
			synctest.Wait()
			var count atomic.Int64
			d.Files.Before(func(op errorfs.Op) error {
				if op.Kind == errorfs.OpFileReadAt && strings.HasSuffix(op.Path, ".sst") {
					count.Add(1)
				}
				return nil
			})
			for range 5 {
				d.Tombstones()
				d.DeletedCounters()
				time.Sleep(time.Second)
			}
			total = count.Load()
			time.Sleep(time.Minute)
			if n, known := d.DeletedCounters(); n != 0 || !known {
				t.Errorf("after a minute it counts %d of %d documents; known: %t", n, documents, known)
			}
		})
		return total
	}
	if small, large := reads(10_000), reads(40_000); small == 0 || large > small+small/4 {
		t.Errorf("five statuses made %d reads of a small store, and %d of a large one", small, large)
	}
}

func TestACountInSeveralStepsMissesNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const documents = 34_000 // more than a step of either count
		d := NewDepot(t, 1, Roomy, Restful)
		writeAll(d, documents, func(key string) kv.Op { return kv.Op{Key: key, Value: []byte(`{"n":{"$inc":1}}`)} })
		writeAll(d, documents, func(key string) kv.Op {
			return kv.Op{Key: key, Delete: true, Context: d.MustGet(key).Context}
		})
		d.Tombstones()
		d.DeletedCounters()
		time.Sleep(time.Minute)
		if n, known := d.DeletedCounters(); n != documents || !known || d.Tombstones() != documents {
			t.Errorf("it counts %d deleted counters and %d tombstones, want %d", n, d.Tombstones(), documents)
		}
	})
}

func fill(d *Depot, documents int) {
	writeAll(d, documents, func(key string) kv.Op { return kv.Op{Key: key, Value: []byte(`{"status":"open"}`)} })
}

func writeAll(d *Depot, documents int, op func(key string) kv.Op) {
	const batch = 500
	for i := 0; i < documents; i += batch {
		ops := make([]kv.Op, batch)
		for j := range ops {
			ops[j] = op(document.Prefix + Numbered(i+j))
		}
		d.MustWrite(ops...)
	}
}
