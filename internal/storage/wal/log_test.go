package wal

import (
	"bytes"
	"errors"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"depotledger.example/depot/internal/budget"
	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/storage/disk/disktest"
	"depotledger.example/depot/internal/storage/vfs"
	"depotledger.example/depot/internal/storage/vfs/vfstest"
)

const logDir = "/log"

var streams = [...]string{windowDir, ownDir}

var own, other = causal.NewOrigin(1, 1), causal.NewOrigin(2, 1)

func options(files vfs.FS, limit int64) Options {
	return Options{
		FS: files, Dir: logDir, Member: own.Member(), Limit: limit, First: 1,
		Stored: func(bool) (uint64, error) { return math.MaxUint64, nil }, OnFailure: func(error) {},
	}
}

func open(t testing.TB, opts Options) *Log {
	t.Helper()
	l, err := Open(opts)
	must(t, err)
	t.Cleanup(func() { _ = l.Close() })
	return l
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// entry returns an edit of 200 bytes that follow from its dot and do not compress.
func entry(origin causal.Origin, counter uint64) Entry {
	random, value := rand.New(rand.NewPCG(uint64(origin), counter)), make([]byte, 200)
	for i := range value {
		value[i] = byte(random.Uint32())
	}
	b := causal.Batch{First: causal.Dot{Origin: origin, Counter: counter}, Edits: []causal.Edit{{Key: "k", Value: value}}}
	return Entry{First: b.First, Edits: 1, Batch: b.Append(nil)}
}

// valueOf returns the value of such an edit, which every coding of a block keeps as it is.
func valueOf(e Entry) []byte { return e.Batch[len(e.Batch)-200+5:] }

// add makes an origin's edits from first to last durable, one by one.
func add(t testing.TB, l *Log, origin causal.Origin, first, last uint64) {
	t.Helper()
	for counter := first; counter <= last; counter++ {
		e := entry(origin, counter)
		must(t, l.Reserve(t.Context(), len(e.Batch)))
		must(t, l.Sync(t.Context(), l.Append(e)))
	}
}

// counters reads to the end, checking every entry's bytes, and returns each
// origin's counters.
func counters(t testing.TB, c *Cursor) map[causal.Origin][]uint64 {
	t.Helper()
	read := map[causal.Origin][]uint64{}
	for {
		entries, err := c.Next()
		if must(t, err); len(entries) == 0 {
			return read
		}
		for _, e := range entries {
			if !e.Hole() && !bytes.Equal(e.Batch, entry(e.First.Origin, e.First.Counter).Batch) {
				t.Fatalf("%s reads back changed", e.First)
			}
			read[e.First.Origin] = append(read[e.First.Origin], e.First.Counter)
		}
	}
}

func span1(last uint64) (counters []uint64) {
	for n := range last {
		counters = append(counters, n+1)
	}
	return counters
}

func TestEntriesComeBackInOrderFromMemoryAndFromDisk(t *testing.T) {
	for _, memory := range []int64{0, 3000, 1 << 20} {
		opts := options(disktest.New(), 1<<20)
		opts.Memory = memory
		l := open(t, opts)
		add(t, l, own, 1, 500)
		l.Append(entry(own, 501)) // not yet written
		for _, from := range []uint64{1, 250, 499, 501} {
			if got := counters(t, l.From(from))[own]; !slices.Equal(got, span1(501)[from-1:]) {
				t.Errorf("with %d bytes of memory, from %d: %v", memory, from, got)
			}
		}
	}
}

func TestANoteAndAHoleOutliveARestart(t *testing.T) {
	files := disktest.New()
	l, noted := open(t, options(files, 1<<20)), entry(own, 1)
	noted.Note = []byte("receipt")
	must(t, l.Sync(t.Context(), l.Append(noted, Entry{})))

	entries, err := open(t, options(files.Crash(0, 0), 1<<20)).From(1).Next()
	if err != nil || len(entries) != 2 || string(entries[0].Note) != "receipt" || !entries[1].Hole() {
		t.Errorf("read %v, %v", entries, err)
	}
}

func TestSeekCostsTheGapAndNotTheLog(t *testing.T) {
	const limit = 2 << 20
	l := open(t, options(disktest.New(), limit))
	add(t, l, other, 1, 5000)
	stranger, unmade := causal.Dot{Origin: causal.NewOrigin(3, 1), Counter: 1}, causal.Dot{Origin: own, Counter: 1}

	c, missing := l.Seek([]causal.Dot{{Origin: other, Counter: 4900}, stranger, unmade}, 0)
	slices.SortFunc(missing, causal.Dot.Compare)
	if !slices.Equal(missing, []causal.Dot{unmade, stranger}) {
		t.Errorf("missing %v", missing)
	}
	const segmentEntries = limit / 16 / 200
	if got := counters(t, c)[other]; got[0] > 4900 || len(got) > 100+segmentEntries {
		t.Errorf("read %d entries from %d, for a gap of 101", len(got), got[0])
	}
	if _, missing := l.Seek([]causal.Dot{{Origin: other, Counter: 1}}, 1000); len(missing) != 1 {
		t.Error("a seek looked back further than it was allowed to")
	}
}

func TestWritersWhoWaitTogetherShareASync(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		files := disktest.New()
		l := open(t, options(files, 1<<20))
		var syncs atomic.Int32
		slow := make(chan struct{})
		files.Before(func(op errorfs.Op) error {
			if disktest.IsSync(op) {
				syncs.Add(1)
				<-slow
			}
			return nil
		})
		var writers sync.WaitGroup
		for counter := range uint64(50) {
			position := l.Append(entry(own, counter+1))
			writers.Go(func() { _ = l.Sync(t.Context(), position) })
			synctest.Wait()
		}
		if l.Synced() != 0 {
			t.Errorf("position %d counts as synced while the disk is still busy", l.Synced())
		}
		close(slow)
		if writers.Wait(); syncs.Load() != int32(2*len(streams)) || l.Synced() != 50 {
			t.Errorf("%d syncs made %d entries durable, want 2 of each stream and 50", syncs.Load(), l.Synced())
		}
	})
}

func TestAFailedSyncIsNeverTriedAgain(t *testing.T) {
	for _, stream := range streams {
		failASync(t, stream)
	}
}

func failASync(t *testing.T, failing string) {
	synctest.Test(t, func(t *testing.T) {
		files := disktest.New()
		opts := options(files, 1<<20)
		var failures, syncs atomic.Int32
		opts.OnFailure = func(error) { failures.Add(1) }
		l := open(t, opts)
		add(t, l, own, 1, 3)
		files.Before(func(op errorfs.Op) error {
			if disktest.IsSync(op) && strings.Contains(op.Path, failing) && syncs.Add(1) == 1 {
				return syscall.EIO // and the next would claim success
			}
			return nil
		})

		for counter := uint64(4); counter <= 5; counter++ {
			if err := l.Sync(t.Context(), l.Append(entry(own, counter))); !errors.Is(err, syscall.EIO) {
				t.Errorf("sync of entry %d: %v", counter, err)
			}
		}
		l.Trim(causal.Clock{own: 5}, true) // sealing a segment would sync it too
		synctest.Wait()
		if err := l.Reserve(t.Context(), 1); !errors.Is(err, syscall.EIO) {
			t.Errorf("reserve: %v", err)
		}
		if syncs.Load() != 1 || failures.Load() != 1 || l.Synced() != 3 {
			t.Errorf("%d syncs, %d failures told, synced up to %d", syncs.Load(), failures.Load(), l.Synced())
		}
		must(t, l.Sync(t.Context(), 3))
	})
}

func TestMembersThatLogTheSameEditsRollAtDifferentOnes(t *testing.T) {
	const members = 5
	rolledAt := map[uint64]bool{}
	for member := range causal.MemberID(members) {
		opts := options(vfstest.NewMem(), 256<<10)
		opts.Member = member + 1
		l := open(t, opts)
		add(t, l, other, 1, 100)
		rolledAt[l.window.last().first] = true
	}
	if len(rolledAt) < members {
		t.Errorf("they rolled at %v", rolledAt)
	}
}

func TestASyncThatCanWaitKeepsItsGapOrSharesAWritersSync(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := open(t, options(disktest.New(), 1<<20))
		add(t, l, own, 1, 1)
		began := time.Now()
		if must(t, l.SyncSoon(t.Context(), l.Append(entry(other, 1)), time.Second)); time.Since(began) != time.Second {
			t.Errorf("it synced %s after the last sync, want a second", time.Since(began))
		}
		position, soon := l.Append(entry(other, 2)), make(chan error)
		go func() { soon <- l.SyncSoon(t.Context(), position, time.Second) }()
		synctest.Wait()
		add(t, l, own, 2, 2)
		if must(t, <-soon); time.Since(began) != time.Second {
			t.Error("it waited although a writer had synced")
		}
	})
}

func TestSyncsAreSpacedOutOnlyWhenOthersEditsFillTheCore(t *testing.T) {
	for _, c := range []struct {
		story  string
		idle   float64
		others uint64
		spaced bool
	}{
		{"a full core, and a stream of edits", 0, 50, true},
		{"a stream of edits, with time to spare", 0.6, 50, false},
		{"a core that one writer fills", 0, 0, false},
	} {
		synctest.Test(t, func(t *testing.T) {
			opts := options(disktest.New(), 1<<30)
			opts.Budget = new(budget.Budget)
			opts.Budget.Review(c.idle, time.Second)
			l, began := open(t, opts), time.Now()
			for i := range uint64(10) {
				for j := range c.others {
					l.Append(entry(other, i*c.others+j+1))
				}
				add(t, l, own, i+1, i+1)
			}
			if took := time.Since(began); (took > 0) != c.spaced {
				t.Errorf("%s: ten syncs took %v", c.story, took)
			}
		})
	}
}
