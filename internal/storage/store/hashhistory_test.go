package store

import (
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
