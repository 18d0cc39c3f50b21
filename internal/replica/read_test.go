package replica

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/document"
	"depotledger.example/depot/internal/roster"
	"depotledger.example/depot/internal/signal"
	"depotledger.example/depot/internal/storage/disk"
	"depotledger.example/depot/internal/storage/disk/disktest"
)

func (d *depot) holds(s Session) bool {
	d.t.Helper()
	held, err := d.Holds(s)
	must(d.t, err)
	return held
}

func (d *depot) moment() Session {
	d.t.Helper()
	_, s, err := d.Get(d.ctx, wagon)
	must(d.t, err)
	return s
}

func TestACrashLosesNoSessionAndAnOldDiskHoldsNoLaterOne(t *testing.T) {
	d, peer := newDepot(t, 1), newDepot(t, 2)
	d.put(wagon, "x", causal.Context{})
	early, old := d.moment(), d.files.Crash(0, 0)
	peer.put(wagon, "y", causal.Context{})
	d.transfer(peer) // which is in no log, and must still count
	late := d.moment()
	d = d.crash()
	nextRun := d.moment()

	if d = d.crash().crash(); !d.holds(early) || !d.holds(late) || !d.holds(nextRun) {
		t.Error("a crash lost a session")
	}
	rolledBack := d.on(old)
	for range 10 { // so that its log passes the positions that it lost
		rolledBack.put("other", "z", causal.Context{})
	}
	if !rolledBack.holds(early) || rolledBack.holds(late) || rolledBack.holds(nextRun) {
		t.Error("an old disk misjudged a session")
	}
}

func (d *depot) scanAll(q Query) (keys []string, pages int) {
	d.t.Helper()
	for {
		page, _, err := d.Scan(d.ctx, q)
		must(d.t, err)
		for _, item := range page.Items {
			keys = append(keys, item.Key)
		}
		if pages, q.After = pages+1, page.Next; page.Next == "" {
			return keys, pages
		}
	}
}

func TestAScanPagesThroughKeysThatHaveAValue(t *testing.T) {
	d := newDepot(t, 1)
	for _, key := range []string{"a", "w/1", "w/1 ", "w/2", "w/2", "w/3", "w/4", "w0"} {
		d.put(key, "x", causal.Context{})
	}
	d.delete("w/3")
	must(t, d.Membership().Declare(t.Context(), roster.Fact{Revoked: "a token"}))

	for q, want := range map[Query][]string{
		{}:                            {"a", "w/1", "w/1 ", "w/2", "w/4", "w0"},
		{Prefix: "w/"}:                {"w/1", "w/1 ", "w/2", "w/4"},
		{Prefix: "w/", After: "w/1"}:  {"w/1 ", "w/2", "w/4"},
		{Prefix: "w/", After: "x"}:    nil,
		{Prefix: "w/4", After: "a"}:   {"w/4"},
		{Prefix: roster.Prefix + "r"}: nil,
		{ConflictsOnly: true}:         {"w/2"},
	} {
		for q.Limit = 1; q.Limit < 8; q.Limit++ {
			if got, _ := d.scanAll(q); !slices.Equal(got, want) {
				t.Errorf("%+v gave %q, want %q", q, got, want)
			}
		}
	}
}

func TestAPageIsBoundedInBytes(t *testing.T) {
	d := newDepot(t, 1)
	for i := range 6 {
		d.write(Op{Key: fmt.Sprint(i), Value: make([]byte, 1<<20)})
	}
	if keys, pages := d.scanAll(Query{Limit: 100}); len(keys) != 6 || pages != 2 {
		t.Errorf("%d keys in %d pages", len(keys), pages)
	}
}

func TestABatchIsSeenAllAtOnceHereAndElsewhere(t *testing.T) {
	d, peer := newDepot(t, 1), newDepot(t, 2)
	writing, done := context.WithCancel(t.Context())
	var readers sync.WaitGroup
	defer readers.Wait()
	defer done()
	for _, at := range []*depot{d, peer} {
		readers.Go(func() {
			for writing.Err() == nil {
				page, _, err := at.Scan(t.Context(), Query{Limit: 10})
				if items := page.Items; err != nil || len(items) == 1 || len(items) == 2 && items[0].Siblings[0].Value[0] != items[1].Siblings[0].Value[0] {
					t.Errorf("a scan saw %v, %v", items, err)
					return
				}
			}
		})
	}
	for n := range byte(200) {
		d.write(Op{Key: "from", Value: []byte{n}, Context: d.get("from").Context}, Op{Key: "to", Value: []byte{n}, Context: d.get("to").Context})
		peer.deliver(d.batches(d.log.Head())...)
	}
}

// watch returns what a watch from a moment says until it falls silent, and
// where it would resume after each change.
func (d *depot) watch(prefix string, from Session) (said []string, at []Session) {
	d.t.Helper()
	w, _, err := d.Watch(d.ctx, prefix, from)
	must(d.t, err)
	ctx, cancel := context.WithTimeout(d.ctx, time.Second)
	defer cancel()
	for {
		changes, err := w.Next(ctx)
		if ctx.Err() != nil {
			return said, at
		}
		must(d.t, err)
		for _, c := range changes {
			line := fmt.Sprint(c.Item.Key, "=", len(c.Item.Siblings))
			if c.Reset {
				line = "reset"
			}
			said, at = append(said, line), append(at, c.At)
		}
	}
}

func (d *depot) wantWatch(from Session, want ...string) []Session {
	d.t.Helper()
	said, at := d.watch("w/", from)
	if !slices.Equal(said, want) {
		d.t.Fatalf("the watch said %q, want %q", said, want)
	}
	return at
}

func TestAWatchResumesAcrossACrashAndMissesNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d, peer := newDepot(t, 1), newDepot(t, 2)
		d.put("w/before", "x", causal.Context{})
		from := d.moment()
		d.write(Op{Key: "w/1"}, Op{Key: "other", Value: []byte("w/")}, Op{Key: "w/2"})
		at := d.wantWatch(from, "w/1=1", "w/2=1")
		d.wantWatch(at[0], "w/1=1", "w/2=1") // the middle of a batch may repeat it

		d.delete("w/1")
		d = d.crash()
		peer.put("w/3", "x", causal.Context{})
		d.replay(peer)
		d.wantWatch(at[1], "w/1=0", "w/3=1")
		d.wantWatch(Session{})
	})
}

func TestAWatchIsResetWhenChangesWereSkipped(t *testing.T) {
	for why, skip := range map[string]func(*depot) *depot{
		"the log has moved on": func(d *depot) *depot {
			for range 40 {
				d.write(Op{Key: "w/1", Value: noise(2000)})
			}
			return d
		},
		"a transfer is installed": func(d *depot) *depot {
			peer := newDepot(d.t, 2)
			peer.put("w/1", "x", causal.Context{})
			d.transfer(peer)
			return d
		},
		"the disk was replaced": func(d *depot) *depot { return newDepot(d.t, 1) },
	} {
		t.Run(why, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				d := newDepot(t, 1, smallLog)
				from := d.moment()
				d = skip(d)
				at := d.wantWatch(from, "reset")
				d.put("w/after", "x", causal.Context{})
				d.wantWatch(at[0], "w/after=1")
			})
		})
	}
}

func TestAWatchShowsWhatIsDurableWithoutWaitingForWhatIsNot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d, peer := newDepot(t, 1), newDepot(t, 2)
		peer.put("late", "v", causal.Context{})
		w, _, err := d.Watch(t.Context(), "", Session{})
		must(t, err)
		d.put("early", "v", causal.Context{})
		d.deliver(peer.batches(1)...)
		for _, want := range []struct {
			key    string
			synced uint64
		}{{"early", d.log.Head() - 1}, {"late", d.log.Head()}} {
			changes, err := w.Next(t.Context())
			if must(t, err); len(changes) != 1 || changes[0].Item.Key != want.key || changes[0].At.Position != want.synced || d.log.Synced() != want.synced {
				t.Errorf("with %d synced it showed %+v, want %+v", d.log.Synced(), changes, want)
			}
		}
	})
}

func TestAWatchThatIsBehindCatchesUpInFewCallsAndSkipsNothing(t *testing.T) {
	const edits = 3 * watchKeysMax
	for prefix, wantCalls := range map[string]int{"w/0/": 1, "w/": 3} {
		synctest.Test(t, func(t *testing.T) {
			d := newDepot(t, 1)
			w, _, err := d.Watch(t.Context(), prefix, Session{})
			must(t, err)
			var said, want []string
			for i := range edits { // each in a block of its own, and most no longer in memory
				key := fmt.Sprintf("w/%d/%d", i%10, i)
				if d.put(key, "v", causal.Context{}); strings.HasPrefix(key, prefix) {
					want = append(want, key)
				}
			}
			for calls := 0; calls < wantCalls && len(said) < len(want); calls++ {
				changes, err := w.Next(t.Context())
				must(t, err)
				for _, c := range changes {
					said = append(said, c.Item.Key)
				}
			}
			if !slices.Equal(said, want) {
				t.Errorf("%d calls for %q gave %d keys, want all %d in order", wantCalls, prefix, len(said), len(want))
			}
		})
	}
}

// The API gives each call a second, and a call that runs out of time has to begin again.
func TestAWatchGetsThroughKeysThatNeverStopChanging(t *testing.T) {
	const keys, syncTime = 100, 20 * time.Millisecond
	synctest.Test(t, func(t *testing.T) {
		d, peer := newDepot(t, 1), newDepot(t, 2)
		w, _, err := d.Watch(t.Context(), "", Session{})
		must(t, err)
		d.files.Before(func(op errorfs.Op) error {
			if disktest.IsSync(op) && strings.Contains(op.Path, "/log/") {
				time.Sleep(syncTime)
			}
			return nil
		})
		ops := make([]Op, keys)
		for i := range ops {
			ops[i].Key = fmt.Sprint("hot/", i)
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		var editor sync.WaitGroup
		defer editor.Wait()
		editor.Go(func() {
			for signal.Sleep(ctx, syncTime/3) {
				for i, result := range peer.write(ops...) {
					ops[i].Context = result.Context
				}
				d.deliver(peer.batches(peer.log.Head())...)
			}
		})
		changes, err := w.Next(ctx)
		if err != nil || len(changes) != keys {
			t.Fatalf("it showed %d of %d keys in a second: %v", len(changes), keys, err)
		}
		for _, c := range changes {
			if edit := c.Item.Siblings[0].Dot.Counter; (edit+keys-1)/keys > d.log.Synced() { // each batch is one entry
				t.Fatalf("it showed edit %d with only %d batches on the disk", edit, d.log.Synced())
			}
		}
	})
}

// The node closes a damaged replica at once, and a read may still be on its way in.
func TestAReadAfterTheCloseIsToldOfTheDamage(t *testing.T) {
	d := newDepot(t, 1)
	d.fail(disk.ErrDamaged)
	d.stop()
	_, _, err := d.Get(t.Context(), "key")
	wantError(t, "a read", err, disk.ErrDamaged)
	wantError(t, "a read", err, ErrClosed)
}

func TestAWatchKeepsWhatItHasReadWhenTheNextKeyMustWait(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := newDepot(t, 1)
		watcher, _, err := d.Watch(d.ctx, document.Prefix, Session{})
		must(t, err)
		small, large := document.Prefix+"a", document.Prefix+"b"
		d.write(Op{Key: small, Value: []byte(`{"n":1}`), Blind: true}, Op{Key: large, Value: fmt.Appendf(nil, `{"n":"%040000d"}`, 1), Blind: true})
		next := func(want string) {
			ctx, cancel := context.WithTimeout(d.ctx, time.Second)
			defer cancel()
			if changes, err := watcher.Next(ctx); err != nil || len(changes) != 1 || changes[0].Item.Key != want {
				t.Errorf("the watch gave %d changes, want %q: %v", len(changes), want, err)
			}
		}
		d.documents.large.Lock() // as another's merge would
		next(small)
		d.documents.large.Unlock()
		next(large)
	})
}
