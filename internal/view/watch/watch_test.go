package watch_test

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
	"depotledger.example/depot/internal/engine"
	"depotledger.example/depot/internal/kv"
	. "depotledger.example/depot/internal/replica/replicatest"
	"depotledger.example/depot/internal/signal"
	"depotledger.example/depot/internal/storage/disk/disktest"
	"depotledger.example/depot/internal/view/watch"
)

func wantWatch(d *Depot, from engine.Session, want ...string) []engine.Session {
	d.T.Helper()
	said, at := d.MustWatch("w/", from)
	if !slices.Equal(said, want) {
		d.T.Fatalf("the watch said %q, want %q", said, want)
	}
	return at
}

func TestAWatchResumesAcrossACrashAndMissesNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d, peer := NewDepot(t, 1), NewDepot(t, 2)
		d.Put("w/before", "x", causal.Context{})
		from := d.MustSession()
		d.MustWrite(kv.Op{Key: "w/1"}, kv.Op{Key: "other", Value: []byte("w/")}, kv.Op{Key: "w/2"})
		at := wantWatch(d, from, "w/1=1", "w/2=1")
		wantWatch(d, at[0], "w/1=1", "w/2=1") // the middle of a batch may repeat it

		d.Delete("w/1")
		d = d.Crash()
		peer.Put("w/3", "x", causal.Context{})
		d.Replay(peer)
		wantWatch(d, at[1], "w/1=0", "w/3=1")
		wantWatch(d, engine.Session{})
	})
}

func TestAWatchIsResetWhenChangesWereSkipped(t *testing.T) {
	for why, skip := range map[string]func(*Depot) *Depot{
		"the log has moved on": func(d *Depot) *Depot {
			for range 40 {
				d.MustWrite(kv.Op{Key: "w/1", Value: Noise(2000)})
			}
			return d
		},
		"a transfer is installed": func(d *Depot) *Depot {
			peer := NewDepot(d.T, 2)
			peer.Put("w/1", "x", causal.Context{})
			d.Transfer(peer)
			return d
		},
		"the disk was replaced": func(d *Depot) *Depot { return NewDepot(d.T, 1) },
	} {
		t.Run(why, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				d := NewDepot(t, 1, SmallLog)
				from := d.MustSession()
				d = skip(d)
				at := wantWatch(d, from, "reset")
				d.Put("w/after", "x", causal.Context{})
				wantWatch(d, at[0], "w/after=1")
			})
		})
	}
}

func TestAWatchShowsWhatIsDurableWithoutWaitingForWhatIsNot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d, peer := NewDepot(t, 1), NewDepot(t, 2)
		peer.Put("late", "v", causal.Context{})
		w, _, err := d.Watch(t.Context(), "", engine.Session{})
		Must(t, err)
		d.Put("early", "v", causal.Context{})
		d.MustDeliver(peer.Batches(1)...)
		for _, want := range []struct {
			key    string
			synced uint64
		}{{"early", d.Log().Head() - 1}, {"late", d.Log().Head()}} {
			changes, err := w.Next(t.Context())
			if Must(t, err); len(changes) != 1 || changes[0].Item.Key != want.key || changes[0].At.Position != want.synced || d.Log().Synced() != want.synced {
				t.Errorf("with %d synced it showed %+v, want %+v", d.Log().Synced(), changes, want)
			}
		}
	})
}

func TestAWatchThatIsBehindCatchesUpInFewCallsAndSkipsNothing(t *testing.T) {
	const edits = 3 * watch.KeysMax
	for prefix, wantCalls := range map[string]int{"w/0/": 1, "w/": 3} {
		synctest.Test(t, func(t *testing.T) {
			d := NewDepot(t, 1)
			w, _, err := d.Watch(t.Context(), prefix, engine.Session{})
			Must(t, err)
			var said, want []string
			for i := range edits { // each in a block of its own, and most no longer in memory
				key := fmt.Sprintf("w/%d/%d", i%10, i)
				if d.Put(key, "v", causal.Context{}); strings.HasPrefix(key, prefix) {
					want = append(want, key)
				}
			}
			for calls := 0; calls < wantCalls && len(said) < len(want); calls++ {
				changes, err := w.Next(t.Context())
				Must(t, err)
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
		d, peer := NewDepot(t, 1), NewDepot(t, 2)
		w, _, err := d.Watch(t.Context(), "", engine.Session{})
		Must(t, err)
		d.Files.Before(func(op errorfs.Op) error {
			if disktest.IsSync(op) && strings.Contains(op.Path, "/log/") {
				time.Sleep(syncTime)
			}
			return nil
		})
		ops := make([]kv.Op, keys)
		for i := range ops {
			ops[i].Key = fmt.Sprint("hot/", i)
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		var editor sync.WaitGroup
		defer editor.Wait()
		editor.Go(func() {
			for signal.Sleep(ctx, syncTime/3) {
				for i, result := range peer.MustWrite(ops...) {
					ops[i].Context = result.Context
				}
				d.MustDeliver(peer.Batches(peer.Log().Head())...)
			}
		})
		changes, err := w.Next(ctx)
		if err != nil || len(changes) != keys {
			t.Fatalf("it showed %d of %d keys in a second: %v", len(changes), keys, err)
		}
		for _, c := range changes {
			if edit := c.Item.Siblings[0].Dot.Counter; (edit+keys-1)/keys > d.Log().Synced() { // each batch is one entry
				t.Fatalf("it showed edit %d with only %d batches on the disk", edit, d.Log().Synced())
			}
		}
	})
}
