package engine_test

import (
	"context"
	"fmt"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/engine"
	"depotledger.example/depot/internal/kv"
	. "depotledger.example/depot/internal/replica/replicatest"
	"depotledger.example/depot/internal/view/feed"
)

func TestAFailedSyncStopsWritesAndSparesReadsOfWhatIsDurable(t *testing.T) {
	d := NewDepot(t, 1)
	d.Put("safe", "x", causal.Context{})
	var failed atomic.Bool
	d.Files.Before(func(op errorfs.Op) error {
		if IsLogSync(op) && !failed.Swap(true) {
			return syscall.EIO
		}
		return nil
	})
	write := kv.Request{Ops: []kv.Op{{Key: Wagon, Value: []byte("y")}}}
	_, _, err := d.Write(t.Context(), write)
	WantError(t, "the write whose sync failed", err, engine.ErrOutcomeUnknown)

	<-d.Context().Done()
	_, _, err = d.Write(t.Context(), write)
	WantError(t, "the next write", err, engine.ErrDiskFailed)
	_, _, err = d.Get(t.Context(), Wagon)
	WantError(t, "a read of the unsynced value", err, engine.ErrDiskFailed)
	if item, _, err := d.Get(t.Context(), "safe"); (err != nil || len(item.Siblings) != 1) && d.Slot("safe") != d.Slot(Wagon) {
		t.Errorf("a read of a durable value: %v, %v", item, err)
	}
}

func TestAHungSyncHoldsUpNoReadOfAnotherKeyThatHashesAlike(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := NewDepot(t, 1)
		var alike string
		for i := 0; alike == "" || d.Slot(alike) != d.Slot(Wagon); i++ {
			alike = fmt.Sprint("alike/", i)
		}
		d.Put(alike, "x", causal.Context{})
		release := make(chan struct{})
		defer close(release)
		d.Files.Before(func(op errorfs.Op) error {
			if IsLogSync(op) {
				<-release
			}
			return nil
		})
		briefly := func() context.Context {
			ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
			t.Cleanup(cancel)
			return ctx
		}
		_, _, err := d.Write(briefly(), kv.Request{Ops: []kv.Op{{Key: Wagon, Value: []byte("y")}}})
		WantError(t, "the write", err, engine.ErrOutcomeUnknown)
		if item, _, err := d.Get(briefly(), alike); err != nil || len(item.Siblings) != 1 {
			t.Errorf("a read of a durable value: %v, %v", item, err)
		}
		_, _, err = d.Get(briefly(), Wagon)
		WantError(t, "a read of the unsynced value", err, context.DeadlineExceeded)
		_, _, err = d.Scan(briefly(), kv.Query{Limit: 10})
		WantError(t, "a scan that passes it", err, context.DeadlineExceeded)
	})
}

func TestTheLastPageOfTheFeedHasAnEditThatAReadHasJustShown(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := NewDepot(t, 1)
		defer d.Stop()
		d.Put("wagon/7", "stopped", causal.Context{})
		position := d.Applied()
		d.SetApplied(position - 1) // as if its writer were held up just after changing the store
		d.Want("wagon/7", "stopped")
		pages := make(chan feed.Page, 1)
		go func() {
			page, _, _ := d.Feed().Read(t.Context(), feed.Query{Limit: 10})
			pages <- page
		}()
		synctest.Wait()
		d.SetApplied(position)
		if page := <-pages; len(page.Edits) != 1 {
			t.Errorf("the page is %+v", page)
		}
	})
}

func TestAFailureIsTheCauseThoughTheReplicaIsClosedBeforeThatHasStoppedIt(t *testing.T) {
	d := NewDepot(t, 1)
	d.NoteFailure(engine.ErrDiskFailed)
	_ = d.Close()
	WantError(t, "the call that failed", d.Explain(syscall.EIO), engine.ErrDiskFailed)
}
