package wal

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/storage/disk/disktest"
)

func bytesOnDisk(t *testing.T, files *disktest.Disk) (bytes int64) {
	for _, stream := range []string{windowDir, ownDir} {
		names, err := files.List(files.PathJoin(logDir, stream))
		must(t, err)
		for _, name := range names {
			if info, err := files.Stat(files.PathJoin(logDir, stream, name)); err == nil {
				bytes += info.Size()
			}
		}
	}
	return bytes
}

func holds(l *Log, origin causal.Origin, counter uint64) bool {
	_, missing := l.Seek([]causal.Dot{{Origin: origin, Counter: counter}}, 0)
	return len(missing) == 0
}

func TestTheLimitHoldsAndOwnEditsYieldToItLast(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const limit = 64 << 10
		files := disktest.New()
		l := open(t, options(files, limit))
		fill := func(first, last uint64) {
			for n := first; n <= last; n++ {
				add(t, l, own, n, n)
				add(t, l, other, 10*n-9, 10*n)
				if used := bytesOnDisk(t, files); used > limit {
					t.Fatalf("the log takes %d bytes", used)
				}
			}
			synctest.Wait()
		}

		fill(1, 120) // four times the limit, and own edits are 40% of it
		c, _ := l.Seek([]causal.Dot{{Origin: own, Counter: 1}}, 0)
		if got := counters(t, c)[own]; !slices.Equal(got, span1(120)) || holds(l, other, 1) {
			t.Fatalf("own edits held: %v; the other's first: %v", got, holds(l, other, 1))
		}
		if _, err := l.From(1).Next(); !errors.Is(err, ErrDropped) {
			t.Errorf("a cursor behind the window read on: %v", err)
		}

		fill(121, 400)
		if holds(l, own, 1) || !holds(l, own, 280) {
			t.Error("own edits did not give way oldest first")
		}
	})
}

func TestOwnEditsLeaveTheSmallestLogAWindow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := open(t, options(disktest.New(), LimitMin))
		for n := uint64(1); n <= 300; n++ {
			add(t, l, own, n, n)
			add(t, l, other, n, n)
			if synctest.Wait(); n > 100 && l.window.size() < LimitMin/4 {
				t.Fatalf("the window has %d bytes, and own edits %d", l.window.size(), l.own.size())
			}
		}
	})
}

func TestStableEntriesGoOnceTheStoreHoldsThem(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		files := disktest.New()
		opts := options(files, 128<<10)
		var stored atomic.Uint64
		opts.Stored = func(flush bool) (uint64, error) {
			if flush {
				stored.Store(100)
			}
			return stored.Load(), nil
		}
		l := open(t, opts)
		add(t, l, own, 1, 100)
		trim := func(stable uint64, flush bool) {
			l.Trim(causal.Clock{own: stable}, flush)
			synctest.Wait()
		}

		if trim(60, false); !holds(l, own, 1) {
			t.Fatal("entries went that the store would lose in a crash")
		}
		if trim(60, true); holds(l, own, 1) || !holds(l, own, 61) {
			t.Fatal("trimming did not stop at the watermark")
		}
		if trim(100, true); l.Size() != 0 || bytesOnDisk(t, files) != 0 {
			t.Fatalf("a log that is all stable takes %d bytes", bytesOnDisk(t, files))
		}
		if head := open(t, options(files.Crash(0, 0), 128<<10)).Head(); head != 100 {
			t.Errorf("an emptied log restarts at position %d", head)
		}
	})
}

// Time in the bubble moves only when every goroutine is blocked, so a writer
// that spins never reaches its deadline.
func TestAWriterSleepsWhileTheStoreIsSlowToMakeRoom(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		opts := options(disktest.New(), LimitMin)
		flushed, stored := make(chan struct{}), opts.Stored
		opts.Stored = func(flush bool) (uint64, error) { <-flushed; return stored(flush) }
		l := open(t, opts)
		add(t, l, other, 1, 40)

		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		if err := l.Reserve(ctx, LimitMin/2); !errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("reserve in a full log: %v", err)
		}
		close(flushed)
		must(t, l.Reserve(t.Context(), LimitMin/2))
	})
}

func TestAnEntryLargerThanTheLimitGetsTheLogToItself(t *testing.T) {
	l := open(t, options(disktest.New(), LimitMin))
	add(t, l, own, 1, 20)
	must(t, l.Reserve(t.Context(), 4*LimitMin))
	if l.Size() != 0 {
		t.Errorf("%d bytes are left beside it", l.Size())
	}
}

func TestRelievingTheLogWakesWhoeverWaitsForRoom(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var short atomic.Bool
		opts := options(disktest.New(), LimitMin)
		opts.Spare = func(causal.Clock) bool { return !short.Load() }
		l := open(t, opts)
		add(t, l, own, 1, 400)
		synctest.Wait()
		short.Store(true)
		progressed := l.Progressed()
		must(t, l.Relieve())
		select {
		case <-progressed:
		default:
			t.Error("a Reserve would go on waiting")
		}
		if l.Size() > LimitMin {
			t.Errorf("the log still takes %d bytes", l.Size())
		}
	})
}

func TestAWriterNeedsNoReadInOrderToGetRoom(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		files := disktest.New()
		l := open(t, options(files, LimitMin))
		files.Before(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileReadAt || op.Kind == errorfs.OpFileRead {
				return syscall.EIO
			}
			return nil
		})
		add(t, l, own, 1, LimitMin/100)
	})
}

func TestOwnEditsThatAreSparedStayThoughTheyAreStable(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var sent atomic.Bool
		opts := options(disktest.New(), 64<<10)
		opts.Spare = func(causal.Clock) bool { return !sent.Load() }
		l := open(t, opts)
		add(t, l, own, 1, 50)
		for _, elsewhere := range []bool{false, true} {
			sent.Store(elsewhere)
			l.Trim(causal.Clock{own: 50}, true)
			if synctest.Wait(); holds(l, own, 1) == elsewhere || l.window.size() > 0 {
				t.Errorf("another disk has them: %t, and the log takes %d bytes", elsewhere, l.Size())
			}
		}
	})
}

func TestAPassMissesNoOwnEditThoughTheWindowIsDroppedAheadOfIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const limit, edits = 64 << 10, 40
		l := open(t, options(disktest.New(), limit))
		for n := range uint64(edits) {
			add(t, l, own, n+1, n+1)
			add(t, l, other, 10*n+1, 10*n+10)
		}
		synctest.Wait()
		var read []uint64
		for entries, err := range l.Pass(l.Oldest) {
			if must(t, err); len(read) == 0 {
				add(t, l, other, 10*edits+1, 20*edits)
				synctest.Wait()
			}
			for _, e := range entries {
				if e.First.Origin == own && !slices.Contains(read, e.First.Counter) {
					read = append(read, e.First.Counter)
				}
			}
		}
		if !slices.Equal(read, span1(edits)) {
			t.Errorf("it read %v", read)
		}
	})
}

// The time is fake, and passes only in removals and rests.
func TestAWriterWaitsForRemovalsAndNotForTheRestsBetweenThem(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const removalTime = 2 * time.Millisecond
		var removals atomic.Int64
		files := disktest.New()
		l := open(t, options(files, LimitMin))
		files.Before(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpRemoveAll {
				removals.Add(1)
				time.Sleep(removalTime)
			}
			return nil
		})
		began := time.Now()
		add(t, l, other, 1, 2000)
		if took, needed := time.Since(began), time.Duration(removals.Load())*removalTime; needed == 0 || took > needed*3/2 {
			t.Errorf("the writes took %s, and their removals %s", took, needed)
		}
	})
}
