package gc_test

import (
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"depotledger.example/depot/internal/causal"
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
