package store

import (
	"runtime"
	"testing"
	"testing/synctest"
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/storage/vfs/vfstest"
)

func TestHashesAreDroppedByAgeAndThenTheOldestBySize(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, err := Open(Options{FS: vfstest.NewMem(), Dir: "/", Memory: 4 << 20})
		must(t, err)
		defer s.Close()
		const days, editsADay = 6, hashBytesMin / slotBytes / 4 // so that four days of them are just over the size
		var firsts []causal.Head
		for day := range uint64(days) {
			b, origin := s.NewBatch(), causal.NewOrigin(1, 100-day)
			for n := uint64(64); n <= editsADay; n += 64 {
				b.RaiseClock(causal.Head{Dot: causal.Dot{Origin: origin, Counter: n}, Digest: causal.Hash(n)}, 64, causal.Life{})
			}
			b.Commit(day + 1)
			must(t, s.Flush(t.Context()))
			firsts = append(firsts, causal.Head{Dot: causal.Dot{Origin: origin, Counter: 64}, Digest: 64})
			time.Sleep(24 * time.Hour)
		}
		prune := func(life time.Duration) (known string) {
			must(t, s.HashHistory.Prune(t.Context(), time.Now().Add(-life), func(b *Batch) error { b.Commit(0); return nil }))
			for _, head := range firsts {
				known += map[causal.Finding]string{causal.Same: "+", causal.Unknown: "-"}[s.HashHistory.Judge(head)]
			}
			return known
		}
		if !s.HashHistory.Overgrown() {
			t.Error("no pass is due")
		}
		if known := prune(7 * 24 * time.Hour); known != "---+++" || s.HashHistory.Overgrown() {
			t.Errorf("over its size it keeps the days %s", known)
		}
		if known := prune(2 * 24 * time.Hour); known != "----++" {
			t.Errorf("of two days it keeps %s", known)
		}
	})
}

// withHashes returns a store whose table has so many times its size, all saved at about one time.
func withHashes(t testing.TB, times int) (s *Store, last causal.Head) {
	s, err := Open(Options{FS: vfstest.NewMem(), Dir: "/", Memory: 1 << 30})
	if err != nil {
		t.Fatal(err)
	}
	for n := range uint64(times * hashBytesMin / slotBytes / pageEdits) {
		b := s.NewBatch()
		last = causal.Head{Dot: causal.Dot{Origin: causal.NewOrigin(1, 1), Counter: (n + 1) * pageEdits}, Digest: 64}
		b.RaiseClock(last, pageEdits, causal.Life{})
		b.Commit(n + 1)
	}
	if err := s.Flush(t.Context()); err != nil {
		t.Fatal(err)
	}
	return s, last
}

func TestHashesOfOneSecondAreDroppedInSmallBatchesUntilTheRestFit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, last := withHashes(t, 2)
		defer s.Close()
		prune := func() (dropped int) {
			must(t, s.HashHistory.Prune(t.Context(), time.Time{}, func(b *Batch) error {
				if dropped += len(b.entries); len(b.entries) > pruneBatch {
					t.Errorf("one batch drops %d runs", len(b.entries))
				}
				b.Commit(0)
				return nil
			}))
			return dropped
		}
		const half = hashBytesMin / slotBytes / pageEdits // their keys and times take a few more
		if first, second := prune(), prune(); first < half || first > half+half/16 || second != 0 {
			t.Errorf("of %d runs it dropped %d, and then %d", 2*half, first, second)
		}
		if last.Counter -= 2 * cachedPagesMax * pageEdits; s.HashHistory.Judge(last) != causal.Same {
			t.Error("it dropped one of the newer half")
		}
	})
}

// BenchmarkPrune reports the longest wait of a timer beside a Prune. Run it with -cpu 1.
func BenchmarkPrune(b *testing.B) {
	var longest time.Duration
	for b.Loop() {
		b.StopTimer()
		s, _ := withHashes(b, 16)
		runtime.GC()
		b.StartTimer()
		pruned := make(chan error, 1)
		go func() {
			pruned <- s.HashHistory.Prune(b.Context(), time.Time{}, func(b *Batch) error { b.Commit(0); return nil })
		}()
		for len(pruned) == 0 {
			began := time.Now()
			time.Sleep(time.Microsecond)
			longest = max(longest, time.Since(began))
		}
		s.Close()
		if err := <-pruned; err != nil {
			b.Fatal(err)
		}
	}
	b.ReportMetric(longest.Seconds()*1000, "ms-held")
}
