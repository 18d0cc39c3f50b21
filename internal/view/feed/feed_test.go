package feed_test

import (
	"crypto/rand"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/engine"
	"depotledger.example/depot/internal/kv"
	"depotledger.example/depot/internal/replica"
	. "depotledger.example/depot/internal/replica/replicatest"
	"depotledger.example/depot/internal/view/feed"
	"depotledger.example/depot/internal/view/watch"
)

// withPhotos logs batches that each have one note among 2 MB of other values, and starts again, so that they must be read from the disk.
func withPhotos(t *testing.T, batches int) (_ *Depot, before engine.Session) {
	d := NewDepot(t, 1, func(o *replica.Options) { o.LogLimit, o.KeepChanges = 1<<30, time.Hour })
	d.Put("first", "", causal.Context{})
	before = d.Session()
	for i := range batches {
		req := kv.Request{Author: "fitter", Ops: []kv.Op{{Key: fmt.Sprint("note/", i), Value: []byte("worn")}}}
		for j := range 2 {
			photo := make([]byte, 1<<20)
			rand.Read(photo)
			req.Ops = append(req.Ops, kv.Op{Key: fmt.Sprint("photo/", i, "/", j), Value: photo})
		}
		_, _, err := d.Write(d.Context(), req)
		Must(t, err)
	}
	Must(t, d.Store().Flush(d.Context()))
	d.Stop()
	return d.On(d.Files), before
}

func TestAPageOfTheFeedKeepsNothingOfTheEditsThatItPassesOver(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const batches = 8
		d, _ := withPhotos(t, batches)
		page, _, err := d.Feed().Read(d.Context(), feed.Query{Prefix: "note/", Limit: 100})
		if Must(t, err); len(page.Edits) != batches {
			t.Fatalf("the page has %d edits", len(page.Edits))
		}
		synctest.Wait() // or the start would free its memory meanwhile
		before := LiveHeap()
		clear(page.Edits)
		if held := before - LiveHeap(); held > 6<<20 {
			t.Errorf("a page that says it takes %d bytes holds %d MiB", page.Memory, held>>20)
		}
	})
}

func TestOnlyAFewWatchesReadTheLogAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d, before := withPhotos(t, 1)
		var watchers []*watch.Watcher
		for range 20 {
			w, _, err := d.Watch(d.Context(), "note/", before)
			Must(t, err)
			watchers = append(watchers, w)
		}
		synctest.Wait()
		var reading atomic.Int32
		release := make(chan struct{})
		d.Files.Before(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileReadAt && strings.Contains(op.Path, engine.LogDir) {
				reading.Add(1)
				<-release
			}
			return nil
		})
		var clients sync.WaitGroup
		for _, w := range watchers {
			clients.Go(func() {
				if changes, err := w.Next(d.Context()); err != nil || len(changes) != 1 || changes[0].Item.Key != "note/0" {
					t.Errorf("a watch got %d changes, and %v", len(changes), err)
				}
			})
		}
		if synctest.Wait(); reading.Load() == 0 || reading.Load() > 8 {
			t.Errorf("%d watches are each reading a large batch", reading.Load())
		}
		close(release)
		clients.Wait()
	})
}
