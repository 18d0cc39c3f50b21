package replica_test

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/kv"
	"depotledger.example/depot/internal/replica"
	. "depotledger.example/depot/internal/replica/replicatest"
	"depotledger.example/depot/internal/storage/disk/disktest"
	"depotledger.example/depot/internal/view/watch"
)

// withMemoryToStall gives the log's tail 10 MiB.
func withMemoryToStall(o *replica.Options) { o.Memory, o.LogLimit = 256<<20, 256<<20 }

// stall keeps every call to a depot's disk waiting for some time, and returns when that ends.
func stall(d *Depot, lasts time.Duration) (end time.Time) {
	end = time.Now().Add(lasts)
	d.Files.Before(func(op errorfs.Op) error {
		if op.Kind != errorfs.OpGetDiskUsage { // which a local file system answers from memory
			time.Sleep(time.Until(end))
		}
		return nil
	})
	return end
}

// A stream is another member's edits, in frames of 24 kB.
type stream struct {
	age   time.Duration
	edits uint64
}

func streamKey(n uint64) string { return fmt.Sprintf("wagon/%06d", n) }

// deliver gives a depot the next frame, and returns how long that has taken.
func (s *stream) deliver(d *Depot) time.Duration {
	var batches [][]byte
	for range 6 {
		s.edits++
		dot := causal.Dot{Origin: causal.NewOrigin(2, 1), Counter: s.edits}
		edit := causal.Edit{Key: streamKey(s.edits), Value: ValueOf(dot, 4000)}
		batches = append(batches, causal.Batch{First: dot, Time: time.Now().Add(-s.age).UnixMilli(), Edits: []causal.Edit{edit}}.Append(nil))
	}
	began := time.Now()
	if tally := d.MustDeliver(batches...); tally.Delivered != len(batches) {
		d.T.Fatalf("of %d batches: %+v", len(batches), tally)
	}
	return time.Since(began)
}

const frameGap = 10 * time.Millisecond

func TestLiveEditsAreAppliedWhileTheDiskStallsAndShownOnceItHasSynced(t *testing.T) {
	for _, framesBefore := range []int{20, 330} { // the second stall finds the log about to roll
		synctest.Test(t, func(t *testing.T) {
			d, s := NewDepot(t, 1, withMemoryToStall), new(stream)
			for range framesBefore {
				s.deliver(d)
				time.Sleep(frameGap)
			}
			end, waited := stall(d, 3*time.Second), time.Duration(0)
			var others sync.WaitGroup
			answeredAtEnd := func(what string, call func() error) {
				others.Go(func() {
					if err := call(); err != nil || time.Since(end) < 0 || time.Since(end) > 100*time.Millisecond {
						t.Errorf("%s ended %s after the stall: %v", what, time.Since(end), err)
					}
				})
			}
			others.Go(func() { _ = d.Store().Flush(t.Context()) })
			for frame := 1; time.Now().Before(end); frame++ {
				waited += s.deliver(d)
				if key := streamKey(s.edits); frame%50 == 0 {
					answeredAtEnd("a read", func() error {
						_, _, err := d.Get(t.Context(), key)
						return err
					})
					answeredAtEnd("a save", func() error {
						_, _, err := d.Write(t.Context(), kv.Request{Ops: []kv.Op{{Key: "own/" + key, Value: []byte("saved")}}})
						return err
					})
				}
				time.Sleep(frameGap)
			}
			if others.Wait(); waited > 100*time.Millisecond {
				t.Errorf("deliveries waited for %s of the stall", waited)
			}
			shown := d.MustGet(streamKey(s.edits))
			d = d.Crash()
			d.Want(streamKey(s.edits), string(shown.Siblings[0].Value))
			d.Want("own/"+streamKey(6*uint64(framesBefore+250)), "saved")
		})
	}
}

func TestWhatWaitsForAStalledDiskIsBounded(t *testing.T) {
	for _, c := range []struct {
		story       string
		age         time.Duration
		least, most int64
	}{
		{"live edits fill the tail's memory", 0, 9 << 20, 11 << 20},
		{"a backlog has only the room that is set aside", time.Minute, 0, 2 << 20},
	} {
		synctest.Test(t, func(t *testing.T) {
			d, s := NewDepot(t, 1, withMemoryToStall), &stream{age: c.age}
			s.deliver(d)
			Must(t, d.Log().Sync(t.Context(), d.Log().Head()))
			end, held := stall(d, time.Minute), int64(0)
			for s.deliver(d); time.Now().Before(end); s.deliver(d) {
				held = d.Log().Unwritten()
			}
			if held < c.least || held > c.most {
				t.Errorf("%s: %d bytes waited", c.story, held)
			}
		})
	}
}

func TestAWatchReadsManyRecordsAtOnceFromASlowDisk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const keys, readTime = 120, 200 * time.Millisecond
		d, s := NewDepot(t, 1, withMemoryToStall), new(stream)
		for s.edits < keys {
			s.deliver(d)
		}
		Must(t, d.Store().Flush(t.Context()))
		w, _, err := d.Watch(t.Context(), "wagon/", d.MustSession())
		Must(t, err)
		defer w.Close()
		var edits []causal.Edit
		for n := range uint64(keys) {
			edits = append(edits, causal.Edit{Key: streamKey(n + 1), Value: []byte("beside")})
		}
		d.MustDeliver(causal.Batch{First: causal.Dot{Origin: causal.NewOrigin(3, 1), Counter: 1}, Edits: edits}.Append(nil))
		var cached sync.Map
		d.Files.Before(func(op errorfs.Op) error {
			block := fmt.Sprint(op.Path, op.Offset)
			if _, found := cached.Load(block); !found && op.Kind == errorfs.OpFileReadAt && strings.Contains(op.Path, "store") {
				time.Sleep(readTime)
				cached.Store(block, true)
			}
			return nil
		})
		ctx, cancel := context.WithTimeout(t.Context(), 4*readTime)
		defer cancel()
		for shown := uint64(0); shown < keys; {
			changes, err := w.Next(ctx)
			if err != nil {
				t.Fatalf("after %d changes: %v", shown, err)
			}
			for _, c := range changes {
				if shown++; c.Item.Key != streamKey(shown) || len(c.Item.Siblings) != 2 {
					t.Fatalf("change %d is of %s, with %d siblings", shown, c.Item.Key, len(c.Item.Siblings))
				}
			}
		}
	})
}

// A record's read takes as long as a sync, and its key is edited again meanwhile.
func TestAWatchOnASlowDiskShowsAnEditWithinThreeSyncsAndNothingThatACrashTakes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const keys, diskTime = 60, 500 * time.Millisecond
		d, s := NewDepot(t, 1, withMemoryToStall), new(stream)
		for s.edits < keys {
			s.deliver(d)
		}
		Must(t, d.Store().Flush(t.Context()))
		w, _, err := d.Watch(t.Context(), "wagon/", d.MustSession())
		Must(t, err)
		defer w.Close()
		d.Files.Before(func(op errorfs.Op) error {
			if disktest.IsSync(op) || op.Kind == errorfs.OpFileReadAt && strings.Contains(op.Path, "store") {
				time.Sleep(diskTime)
			}
			return nil
		})
		began, edits := time.Now(), uint64(400)
		var writer sync.WaitGroup
		defer writer.Wait()
		writer.Go(func() { // the n-th edit comes after n gaps, and is one more sibling of key n%keys
			for n := range edits {
				dot, edit := causal.Dot{Origin: causal.NewOrigin(3, 1), Counter: n + 1}, causal.Edit{Key: streamKey(n%keys + 1), Value: []byte("beside")}
				d.MustDeliver(causal.Batch{First: dot, Time: time.Now().UnixMilli(), Edits: []causal.Edit{edit}}.Append(nil))
				time.Sleep(frameGap)
			}
		})
		shown, crashed := map[uint64]bool{}, (*disktest.Disk)(nil)
		var beforeCrash []watch.Change
		for len(shown) < int(edits) {
			changes, err := w.Next(t.Context())
			Must(t, err)
			for _, c := range changes {
				for _, v := range c.Item.Siblings {
					n := v.Dot.Counter - 1
					if v.Dot.Origin.Member() != 3 || shown[n] {
						continue
					}
					// The first step finds that the disk is slow.
					if late := time.Since(began) - time.Duration(n)*frameGap; n > 200 && late > 3*diskTime {
						t.Fatalf("edit %d was shown after %s", n, late)
					}
					shown[n] = true
				}
			}
			if crashed == nil && len(shown) > 250 {
				crashed, beforeCrash = d.Files.Crash(0, 0), changes
			}
		}
		after := d.On(crashed)
		for _, c := range beforeCrash {
			if kept := after.MustGet(c.Item.Key).Siblings; len(kept) < len(c.Item.Siblings) {
				t.Fatalf("%s was shown with %d siblings, and a crash has left %d", c.Item.Key, len(c.Item.Siblings), len(kept))
			}
		}
	})
}
