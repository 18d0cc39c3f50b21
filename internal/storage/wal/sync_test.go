package wal

import (
	"maps"
	"testing"
	"testing/synctest"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/storage/disk/disktest"
)

func TestAClockCanBeLoweredToWhatIsSynced(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, err := Open(Options{FS: disktest.New(), Dir: "/log", Limit: 1 << 30, First: 1})
		if err != nil {
			t.Fatal(err)
		}
		defer l.Close()
		a, b := causal.NewOrigin(1, 1), causal.NewOrigin(2, 1)
		add := func(o causal.Origin, counter uint64, bytes int) uint64 {
			return l.Append(Entry{First: causal.Dot{Origin: o, Counter: counter}, Edits: 1, Batch: make([]byte, bytes)})
		}
		if err := l.Sync(t.Context(), add(a, 1, 10)); err != nil {
			t.Fatal(err)
		}
		add(a, 2, 2*chunkBytes) // which is written at once, and not synced
		synctest.Wait()
		add(b, 1, 10)
		clock := causal.Clock{a: 2, b: 1}
		if l.LeaveOutUnsynced(clock); !maps.Equal(clock, causal.Clock{a: 1}) {
			t.Errorf("the synced clock is %v", clock)
		}
	})
}
