package replica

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
)

func TestTheLastPageOfTheFeedHasAnEditThatAReadHasJustShown(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := newDepot(t, 1)
		defer d.stop()
		d.put("wagon/7", "stopped", causal.Context{})
		position := d.applied.Add(^uint64(0)) + 1 // as if its writer were held up just after changing the store
		d.want("wagon/7", "stopped")
		pages := make(chan FeedPage, 1)
		go func() {
			page, _, _ := d.Feed().Read(t.Context(), FeedQuery{Limit: 10})
			pages <- page
		}()
		synctest.Wait()
		d.applied.Store(position)
		d.progressed.Send()
		if page := <-pages; len(page.Edits) != 1 {
			t.Errorf("the page is %+v", page)
		}
	})
}

// withPhotos logs batches that each have one note among 2 MB of other values, and starts again, so that they must be read from the disk.
func withPhotos(t *testing.T, batches int) (_ *depot, before Session) {
	d := newDepot(t, 1, func(o *Options) { o.LogLimit, o.KeepChanges = 1<<30, time.Hour })
	d.put("first", "", causal.Context{})
	before = d.reader.session()
	for i := range batches {
		req := Request{Author: "fitter", Ops: []Op{{Key: fmt.Sprint("note/", i), Value: []byte("worn")}}}
		for j := range 2 {
			photo := make([]byte, 1<<20)
			rand.Read(photo)
			req.Ops = append(req.Ops, Op{Key: fmt.Sprint("photo/", i, "/", j), Value: photo})
		}
		_, _, err := d.Write(d.ctx, req)
		must(t, err)
	}
	must(t, d.store.Flush(d.ctx))
	d.stop()
	return d.on(d.files), before
}

func TestAPageOfTheFeedKeepsNothingOfTheEditsThatItPassesOver(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const batches = 8
		d, _ := withPhotos(t, batches)
		page, _, err := d.Feed().Read(d.ctx, FeedQuery{Prefix: "note/", Limit: 100})
		if must(t, err); len(page.Edits) != batches {
			t.Fatalf("the page has %d edits", len(page.Edits))
		}
		synctest.Wait() // or the start would free its memory meanwhile
		before := liveHeap()
		clear(page.Edits)
		if held := before - liveHeap(); held > 6<<20 {
			t.Errorf("a page that says it takes %d bytes holds %d MiB", page.Memory, held>>20)
		}
	})
}

func TestOnlyAFewWatchesReadTheLogAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d, before := withPhotos(t, 1)
		var watchers []*Watcher
		for range 20 {
			w, _, err := d.Watch(d.ctx, "note/", before)
			must(t, err)
			watchers = append(watchers, w)
		}
		synctest.Wait()
		var reading atomic.Int32
		release := make(chan struct{})
		d.files.Before(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileReadAt && strings.Contains(op.Path, LogDir) {
				reading.Add(1)
				<-release
			}
			return nil
		})
		var clients sync.WaitGroup
		for _, w := range watchers {
			clients.Go(func() {
				if changes, err := w.Next(d.ctx); err != nil || len(changes) != 1 || changes[0].Item.Key != "note/0" {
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
