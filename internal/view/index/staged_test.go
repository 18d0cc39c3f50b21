package index_test

import (
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/engine"
)

// previewAndInstall takes a state delta, for which the indexes are copied however small it is.
// They begin on it only after staged has been called.
func (d *depot) previewAndInstall(other *depot, staged, previewed func()) {
	d.t.Helper()
	d.indexes.ListAtMost(0)
	d.indexes.AwaitAtMost(0)
	incoming, parts := d.Ask(other.Depot)
	d.indexes.Paused(func() {
		for _, part := range parts {
			must(d.t, incoming.Add(part))
		}
		staged()
	})
	if incoming.AwaitViews(d.t.Context()); d.indexes.Copies() == 0 {
		d.t.Fatal("no index was copied")
	}
	previewed()
	must(d.t, incoming.Install(d.t.Context()))
	d.wantCurrent()
}

func TestAPreviewReadsOnlyTheRecordsThatItCannotFollow(t *testing.T) {
	for name, conflict := range map[string]bool{"no conflict": false, "a conflict": true} {
		t.Run(name, func(t *testing.T) {
			withChangesElsewhere(t, func(t *testing.T, d, other *depot) {
				other.fillFrom(1000, 1500)
				other.patch("1200", `{"n":0}`)
				other.patch("1201", `{"digit":"twice"}`)
				if conflict {
					d.patch("1300", `{"digit":"concurrent"}`)
				}
				must(t, d.Store().Flush(t.Context()))
				var reads atomic.Int64
				d.previewAndInstall(other, func() {
					d.Files.Before(func(op errorfs.Op) error {
						if op.Kind == errorfs.OpFileReadAt && strings.Contains(op.Path, "/"+engine.StoreDir+"/") {
							reads.Add(1)
						}
						return nil
					})
				}, func() { d.Files.Before(nil) })
				if read := reads.Load() > 0; read != conflict {
					t.Errorf("the preview read the store %d times", reads.Load())
				}
			})
		})
	}
}

func TestAPreviewHeedsABanOfAValueThatItsSenderNeverHad(t *testing.T) {
	withChangesElsewhere(t, func(t *testing.T, d, other *depot) {
		d.patch("0005", `{"digit":"only here","n":1}`)
		other.MustWrite(d.op("0005", `{"digit":null}`))
		d.previewAndInstall(other, func() {}, func() {})
	})
}

func TestAPreviewIsRightForARecordThatGainsARemaking(t *testing.T) {
	withChangesElsewhere(t, func(t *testing.T, d, other *depot) {
		other.makeEdgeWrite(causal.Remaking)
		d.previewAndInstall(other, func() {}, func() {})
	})
}

func TestAPreviewedRowTakesTheEditsThatCameAfterItsChangeWasStaged(t *testing.T) {
	withChangesElsewhere(t, func(t *testing.T, d, other *depot) {
		other.fillFrom(1, 9)
		d.previewAndInstall(other, func() {
			d.MustWrite(d.op("0001", `{"digit":"beside"}`), d.op("0002", `{"digit":null}`), d.op("0003", ""))
		}, func() {
			d.MustWrite(d.op("0001", `{"digit":null}`), d.op("0004", `{"digit":"beside"}`), d.op("0005", ""))
		})
	})
}

func TestAnIndexIsNotCopiedBeforeAnEditThatTheStateDeltaRemoves(t *testing.T) {
	withChangesElsewhere(t, func(t *testing.T, d, other *depot) {
		d.indexes.ListAtMost(0)
		d.indexes.AwaitAtMost(0)
		must(t, d.indexes.PreviewLate(t.Context(), func() {
			d.patch("0009", `{"digit":"removed elsewhere"}`)
			other.Replay(d.Depot)
			other.patch("0009", `{"digit":null}`)
			incoming, parts := d.Ask(other.Depot)
			for _, part := range parts {
				must(t, incoming.Add(part))
			}
		}))
		incoming := d.Transfers().Incoming()
		if incoming.AwaitViews(t.Context()); d.indexes.Copies() == 0 {
			t.Fatal("no index was copied")
		}
		must(t, incoming.Install(t.Context()))
		d.wantCurrent()
	})
}
