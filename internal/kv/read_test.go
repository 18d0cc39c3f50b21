package kv_test

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/document"
	"depotledger.example/depot/internal/engine"
	"depotledger.example/depot/internal/kv"
	. "depotledger.example/depot/internal/replica/replicatest"
	"depotledger.example/depot/internal/roster"
	"depotledger.example/depot/internal/storage/disk"
)

func holds(d *Depot, s engine.Session) bool {
	d.T.Helper()
	held, err := d.Holds(s)
	Must(d.T, err)
	return held
}

func TestACrashLosesNoSessionAndAnOldDiskHoldsNoLaterOne(t *testing.T) {
	d, peer := NewDepot(t, 1), NewDepot(t, 2)
	d.Put(Wagon, "x", causal.Context{})
	early, old := d.MustSession(), d.Files.Crash(0, 0)
	peer.Put(Wagon, "y", causal.Context{})
	d.Transfer(peer) // which is in no log, and must still count
	late := d.MustSession()
	d = d.Crash()
	nextRun := d.MustSession()

	if d = d.Crash().Crash(); !holds(d, early) || !holds(d, late) || !holds(d, nextRun) {
		t.Error("a crash lost a session")
	}
	rolledBack := d.On(old)
	for range 10 { // so that its log passes the positions that it lost
		rolledBack.Put("other", "z", causal.Context{})
	}
	if !holds(rolledBack, early) || holds(rolledBack, late) || holds(rolledBack, nextRun) {
		t.Error("an old disk misjudged a session")
	}
}

func TestAScanPagesThroughKeysThatHaveAValue(t *testing.T) {
	d := NewDepot(t, 1)
	for _, key := range []string{"a", "w/1", "w/1 ", "w/2", "w/2", "w/3", "w/4", "w0"} {
		d.Put(key, "x", causal.Context{})
	}
	d.Delete("w/3")
	Must(t, d.Membership().Declare(t.Context(), roster.Fact{Revoked: "a token"}))

	for _, c := range []struct {
		q    kv.Query
		want []string
	}{
		{kv.Query{}, []string{"a", "w/1", "w/1 ", "w/2", "w/4", "w0"}},
		{kv.Query{Prefix: "w/"}, []string{"w/1", "w/1 ", "w/2", "w/4"}},
		{kv.Query{Prefix: "w/", After: "w/1"}, []string{"w/1 ", "w/2", "w/4"}},
		{kv.Query{Prefix: "w/", After: "x"}, nil},
		{kv.Query{Prefix: "w/4", After: "a"}, []string{"w/4"}},
		{kv.Query{Prefix: roster.Prefix + "r"}, nil},
		{kv.Query{ConflictsOnly: true}, []string{"w/2"}},

		{kv.Query{Reverse: true}, []string{"w0", "w/4", "w/2", "w/1 ", "w/1", "a"}},
		{kv.Query{Reverse: true, Prefix: "w/", After: "x"}, []string{"w/4", "w/2", "w/1 ", "w/1"}},
		{kv.Query{Reverse: true, After: "w/4", Until: "w/1 "}, []string{"w/2", "w/1 "}},
		{kv.Query{Reverse: true, After: "w/1", Until: "w/4"}, nil},
		{kv.Query{Reverse: true, Prefix: roster.Prefix + "r"}, nil},
		{kv.Query{Reverse: true, ConflictsOnly: true}, []string{"w/2"}},
	} {
		q, want := c.q, c.want
		for q.Limit = 1; q.Limit < 8; q.Limit++ {
			if got, _ := d.ScanAll(q); !slices.Equal(got, want) {
				t.Errorf("%+v gave %q, want %q", q, got, want)
			}
		}
	}
}

func TestAPageIsBoundedInBytes(t *testing.T) {
	d := NewDepot(t, 1)
	for i := range 6 {
		d.MustWrite(kv.Op{Key: fmt.Sprint(i), Value: make([]byte, 1<<20)})
	}
	if keys, pages := d.ScanAll(kv.Query{Limit: 100}); len(keys) != 6 || pages != 2 {
		t.Errorf("%d keys in %d pages", len(keys), pages)
	}
}

func TestABatchIsSeenAllAtOnceHereAndElsewhere(t *testing.T) {
	d, peer := NewDepot(t, 1), NewDepot(t, 2)
	writing, done := context.WithCancel(t.Context())
	var readers sync.WaitGroup
	defer readers.Wait()
	defer done()
	for _, at := range []*Depot{d, peer} {
		readers.Go(func() {
			for writing.Err() == nil {
				page, _, err := at.Scan(t.Context(), kv.Query{Limit: 10})
				if items := page.Items; err != nil || len(items) == 1 || len(items) == 2 && items[0].Siblings[0].Value[0] != items[1].Siblings[0].Value[0] {
					t.Errorf("a scan saw %v, %v", items, err)
					return
				}
			}
		})
	}
	for n := range byte(200) {
		d.MustWrite(kv.Op{Key: "from", Value: []byte{n}, Context: d.MustGet("from").Context}, kv.Op{Key: "to", Value: []byte{n}, Context: d.MustGet("to").Context})
		peer.MustDeliver(d.Batches(d.Log().Head())...)
	}
}

// The node closes a damaged replica at once, and a read may still be on its way in.
func TestAReadAfterTheCloseIsToldOfTheDamage(t *testing.T) {
	d := NewDepot(t, 1)
	d.Fail(disk.ErrDamaged)
	d.Stop()
	_, _, err := d.Get(t.Context(), "key")
	WantError(t, "a read", err, disk.ErrDamaged)
	WantError(t, "a read", err, engine.ErrClosed)
}

func TestAWatchKeepsWhatItHasReadWhenTheNextKeyMustWait(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := NewDepot(t, 1)
		watcher, _, err := d.Watch(d.Context(), document.Prefix, engine.Session{})
		Must(t, err)
		small, large := document.Prefix+"a", document.Prefix+"b"
		d.MustWrite(kv.Op{Key: small, Value: []byte(`{"n":1}`), Blind: true}, kv.Op{Key: large, Value: fmt.Appendf(nil, `{"n":"%040000d"}`, 1), Blind: true})
		next := func(want string) {
			ctx, cancel := context.WithTimeout(d.Context(), time.Second)
			defer cancel()
			if changes, err := watcher.Next(ctx); err != nil || len(changes) != 1 || changes[0].Item.Key != want {
				t.Errorf("the watch gave %d changes, want %q: %v", len(changes), want, err)
			}
		}
		Must(t, d.KV().LargeMerges().Acquire(d.Context(), 1)) // as another's merge would
		next(small)
		d.KV().LargeMerges().Release(1)
		next(large)
	})
}
