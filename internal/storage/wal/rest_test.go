package wal

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"depotledger.example/depot/internal/storage/disk/disktest"
)

// usedLog returns a log that has just made many syncs of that length, and their count from now on.
func usedLog(t *testing.T, syncTime time.Duration) (*Log, *atomic.Int32) {
	files, syncs := disktest.New(), new(atomic.Int32)
	l := open(t, options(files, 1<<20))
	files.Before(func(op errorfs.Op) error {
		if disktest.IsSync(op) {
			syncs.Add(1)
			time.Sleep(syncTime)
		}
		return nil
	})
	add(t, l, own, 1, 40)
	syncs.Store(0)
	return l, syncs
}

func TestOnlyASlowDiskIsRestedAndNotForLong(t *testing.T) {
	for syncTime, want := range map[time.Duration]time.Duration{syncQuick: syncQuick, restMax / 3: restMax} {
		synctest.Test(t, func(t *testing.T) {
			l, _ := usedLog(t, syncTime)
			began, position := time.Now(), l.Append(entry(other, 1))
			must(t, l.SyncSoon(t.Context(), position, 0))
			if took := time.Since(began); took != want || l.Synced() != position {
				t.Errorf("with syncs of %s it took %s, want %s, and synced %d of %d", syncTime, took, want, l.Synced(), position)
			}
		})
	}
}

func TestAWriterCutsARestShortAndSharesItsSync(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const syncTime = restMax / 3
		l, syncs := usedLog(t, syncTime)
		began, position, soon := time.Now(), l.Append(entry(other, 1)), make(chan error)
		go func() { soon <- l.SyncSoon(t.Context(), position, 0) }()
		synctest.Wait()
		add(t, l, own, 41, 41)
		if must(t, <-soon); time.Since(began) != syncTime || syncs.Load() != 1 {
			t.Errorf("both took %s and %d syncs, want %s and one", time.Since(began), syncs.Load(), syncTime)
		}
	})
}

func TestAGapIsKeptEvenOnAQuickDisk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, _ := usedLog(t, 0)
		began := time.Now()
		if must(t, l.SyncSoon(t.Context(), l.Append(entry(other, 1)), time.Second)); time.Since(began) != time.Second {
			t.Errorf("it synced %s after the last sync, want a second", time.Since(began))
		}
	})
}
