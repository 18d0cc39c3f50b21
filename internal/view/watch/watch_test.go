package watch_test

import (
	"cmp"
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

// atTheHub returns a watcher that has caught up.
func atTheHub(d *Depot, prefix string) *watch.Watcher {
	w, _, err := d.Watch(d.Context(), prefix, engine.Session{})
	Must(d.T, err)
	wantKeys(d, w)
	return w
}

// wantKeys reads a watcher until it is quiet.
func wantKeys(d *Depot, w *watch.Watcher, want ...string) {
	d.T.Helper()
	ctx, cancel := context.WithTimeout(d.Context(), 10*time.Millisecond)
	defer cancel()
	var said []string
	for changes, err := w.Next(ctx); ctx.Err() == nil; changes, err = w.Next(ctx) {
		Must(d.T, err)
		for _, c := range changes {
			said = append(said, cmp.Or(c.Item.Key, "reset"))
		}
	}
	if !slices.Equal(said, want) {
		d.T.Fatalf("the watch said %d things, %.100q, want %d, %.100q", len(said), fmt.Sprint(said), len(want), fmt.Sprint(want))
	}
}

func TestThousandsOfWatchesReadTheLogOnce(t *testing.T) {
	const watches, edits = 5000, 100
	synctest.Test(t, func(t *testing.T) {
		d := NewDepot(t, 1)
		var all []*watch.Watcher
		for i := range watches {
			all = append(all, atTheHub(d, fmt.Sprintf("w/%d/", i)))
		}
		read, head := d.EntriesRead(), d.Log().Head()
		for i := range edits {
			d.Put(fmt.Sprintf("w/%d/k", i), "v", causal.Context{})
		}
		for i, w := range all[:edits] {
			wantKeys(d, w, fmt.Sprintf("w/%d/k", i))
		}
		for _, w := range all[edits:] {
			wantKeys(d, w)
		}
		if got, want := d.EntriesRead()-read, int64(d.Log().Head()-head); got != want {
			t.Errorf("%d watches read %d entries of the log, which has had %d", watches, got, want)
		}
	})
}

func TestASlowWatchLeavesTheHubMissesNothingAndComesBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := NewDepot(t, 1)
		slow, quick := atTheHub(d, "w/"), atTheHub(d, "w/")
		var keys []string
		for i := range 100 {
			keys = append(keys, fmt.Sprintf("w/%01000d", i))
			d.Put(keys[i], "v", causal.Context{})
			wantKeys(d, quick, keys[i])
		}
		read := d.EntriesRead()
		if wantKeys(d, slow, keys...); d.EntriesRead()-read < 80 {
			t.Errorf("the hub kept all but %d of 100 kB of keys", d.EntriesRead()-read)
		}
		read = d.EntriesRead()
		d.Put("w/again", "v", causal.Context{})
		wantKeys(d, quick, "w/again")
		if wantKeys(d, slow, "w/again"); d.EntriesRead()-read != 1 {
			t.Errorf("one entry was read %d times", d.EntriesRead()-read)
		}
	})
}

func TestAStateDeltaResetsEveryWatchAtTheHub(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d, peer := NewDepot(t, 1), NewDepot(t, 2)
		both := []*watch.Watcher{atTheHub(d, "w/"), atTheHub(d, "w")}
		peer.Put("w/1", "x", causal.Context{})
		d.Transfer(peer)
		for _, w := range both {
			wantKeys(d, w, "reset")
		}
		d.Put("w/after", "x", causal.Context{})
		for _, w := range both {
			wantKeys(d, w, "w/after")
		}
	})
}

// The hub passes over the batches that lack what all its watchers' prefixes share, which changes as they come and go.
func TestTheHubMissesNothingAsPrefixesComeAndGo(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := NewDepot(t, 1)
		prefixes, open := []string{"w/a/1", "w/a/2", "w/b", "x", "w/a"}, map[string]*watch.Watcher{}
		for step, changed := range []int{0, 1, 2, 3, 0, 3, 2, 4, 1, 3, 4} {
			if prefix := prefixes[changed]; open[prefix] == nil {
				open[prefix] = atTheHub(d, prefix)
			} else {
				open[prefix].Close()
				delete(open, prefix)
			}
			var keys []string
			for _, prefix := range prefixes {
				keys = append(keys, fmt.Sprintf("%s/%d", prefix, step))
				d.Put(keys[len(keys)-1], "w/a/1 w/b x", causal.Context{})
			}
			for prefix, w := range open {
				wantKeys(d, w, slices.DeleteFunc(slices.Clone(keys), func(key string) bool { return !strings.HasPrefix(key, prefix) })...)
			}
		}
	})
}
