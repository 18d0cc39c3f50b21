package index_test

import (
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"depotledger.example/depot/internal/storage/disk"
	"depotledger.example/depot/internal/storage/disk/disktest"
	"depotledger.example/depot/internal/transfer"
	"depotledger.example/depot/internal/view/index"
)

const previewsDir = indexesDir + "/previews"

// stageLargeDelta stages a state delta of thousands of documents, none of which a query would wait for.
func stageLargeDelta(d, other *depot) *transfer.IncomingDelta {
	d.indexes.ListAtMost(100)
	d.indexes.AwaitAtMost(0)
	other.fillFrom(1000, 6000)
	incoming, parts := d.Ask(other.Depot)
	for _, part := range parts {
		must(d.t, incoming.Add(part))
	}
	return incoming
}

// wantCurrent demands that the index answer at once, and rightly.
func (d *depot) wantCurrent() {
	d.t.Helper()
	d.check(byDigit)
	must(d.t, d.indexes.CompareWithDocuments(d.t.Context()))
}

func TestAnIndexIsCurrentAsSoonAsALargeStateDeltaIsInstalled(t *testing.T) {
	withChangesElsewhere(t, func(t *testing.T, d, other *depot) {
		incoming := stageLargeDelta(d, other)
		d.patch("1500", `{"digit":"before its preview"}`)
		incoming.AwaitViews(t.Context())
		d.patch("1501", `{"digit":"after its preview"}`)
		d.patch("0001", `{"digit":"not in the state delta"}`)
		d.wantCurrent() // for the old records
		must(t, incoming.Install(t.Context()))
		d.wantCurrent()
		if time.Sleep(5 * time.Second); disk.Exists(d.Files, previewsDir) {
			t.Errorf("%q are kept", d.filesIn(previewsDir, ""))
		}
		d = d.crash()
		d.indexes.AwaitAtMost(0)
		d.wantCurrent()
	})
}

func TestAnIndexIsNotFailingWhileACopyTakesItsPlace(t *testing.T) {
	withChangesElsewhere(t, func(t *testing.T, d, other *depot) {
		incoming := stageLargeDelta(d, other)
		incoming.AwaitViews(t.Context())
		var asked atomic.Bool
		d.Files.Before(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpRename && strings.Contains(op.Path, previewsDir) {
				asked.Store(true)
				if status := d.indexes.Statuses()[0]; status.Failing || status.State != index.Ready {
					t.Errorf("its status is %+v as %s is renamed", status, op.Path)
				}
			}
			return nil
		})
		must(t, incoming.Install(t.Context()))
		if d.wantCurrent(); !asked.Load() {
			t.Error("no copy took its place")
		}
	})
}

func TestAStateDeltaThatIsResumedAfterAPowerCutIsPreviewedAgain(t *testing.T) {
	withChangesElsewhere(t, func(t *testing.T, d, other *depot) {
		stageLargeDelta(d, other).AwaitViews(t.Context())
		d = d.crash()
		d.indexes.ListAtMost(100)
		d.indexes.AwaitAtMost(0)
		d.built()
		d.Transfers().Incoming().AwaitViews(t.Context())
		must(t, d.Transfers().Incoming().Install(t.Context()))
		d.wantCurrent()
	})
}

func TestAStateDeltaThatIsDiscardedLeavesTheIndexAsItWas(t *testing.T) {
	withChangesElsewhere(t, func(t *testing.T, d, other *depot) {
		incoming := stageLargeDelta(d, other)
		incoming.AwaitViews(t.Context())
		must(t, incoming.Discard())
		d.wantCurrent()
		if time.Sleep(5 * time.Second); disk.Exists(d.Files, previewsDir) {
			t.Errorf("%q are kept", d.filesIn(previewsDir, ""))
		}
	})
}

func TestAnIndexWhoseCopyCannotBeWrittenChecksTheStateDeltaAfterwards(t *testing.T) {
	withChangesElsewhere(t, func(t *testing.T, d, other *depot) {
		d.Files.Before(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpCreate && strings.Contains(op.Path, previewsDir) && strings.HasSuffix(op.Path, disk.TableSuffix) {
				return syscall.EIO
			}
			return nil
		})
		incoming := stageLargeDelta(d, other)
		incoming.AwaitViews(t.Context())
		must(t, incoming.Install(t.Context()))
		d.built()
		d.wantCurrent()
	})
}

func TestAPowerCutAsACopyTakesAnIndexsPlaceLeavesItRight(t *testing.T) {
	for writes := 1; writes < 80; writes += 2 {
		t.Run(fmt.Sprint(writes), func(t *testing.T) {
			withDepot(t, func(t *testing.T, d *depot) {
				other := newDepot(t, 2)
				d.fill(20)
				other.Replay(d.Depot)
				other.fillFrom(10, 40)
				d.declare("by-digit", "/digit")
				d.indexes.ListAtMost(0)
				incoming, parts := d.Ask(other.Depot)
				must(t, incoming.Add(parts[0]))
				incoming.AwaitViews(t.Context())
				files := cutBeforeWrite(d, writes, func() {
					must(t, incoming.Install(t.Context()))
					d.built()
				})
				if files != nil {
					d = d.restartOn(files)
					d.built()
					d.wantCurrent()
				}
			})
		})
	}
}

// cutBeforeWrite returns the disk as a power cut would have left it at the n-th write to the indexes, or nil.
func cutBeforeWrite(d *depot, n int, work func()) (files *disktest.Disk) {
	var mu sync.Mutex
	d.Files.Before(func(op errorfs.Op) error {
		mu.Lock()
		defer mu.Unlock()
		if op.Kind.ReadOrWrite() == errorfs.OpIsWrite && strings.Contains(op.Path, index.Dir) {
			if n--; n == 0 {
				files = d.Files.Crash(50, uint64(len(op.Path)))
			}
		}
		return nil
	})
	work()
	d.Files.Before(nil)
	mu.Lock()
	defer mu.Unlock()
	n = -1
	return files
}
