package view

import (
	"log/slog"
	"runtime"
	"runtime/debug"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/edge/link"
	"depotledger.example/depot/internal/edge/local"
	"depotledger.example/depot/internal/engine"
	"depotledger.example/depot/internal/storage/disk/disktest"
	"depotledger.example/depot/internal/timegap"
)

func TestOnlyAFewCallsReadRecordsAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		logger := slog.New(slog.DiscardHandler)
		s, err := local.Open(t.Context(), local.Options{
			Folder: local.Folder{FS: disktest.New(), Dir: "/data"}, MemtableBytes: 4 << 20, LogLimit: 64 << 20,
			Logger: logger, Random: timegap.Draw, Gaps: timegap.New(time.Now, timegap.Devices{}),
		}, &local.Grant{})
		if err != nil {
			t.Fatal(err)
		}
		defer s.Close()
		parents := link.New(t.Context(), link.Options{Parents: []string{"http://york"}, Logger: logger})
		parents.EndHearing()
		v := NewReader(t.Context(), s, parents, 64<<20)
		if err := s.ChangeMeta(t.Context(), func(m *local.Meta) { m.Parent = 1 }); err != nil {
			t.Fatal(err)
		}
		var reading atomic.Int32
		done := make(chan struct{})
		for range 40 {
			go v.read(t.Context(), engine.Session{}, func(local.Moment) (uint64, error) {
				reading.Add(1)
				<-done
				return 0, nil
			})
		}
		synctest.Wait()
		atOnce := reading.Load()
		close(done)
		if synctest.Wait(); atOnce != 2 || reading.Load() != 40 {
			t.Errorf("%d read at once, and %d in all", atOnce, reading.Load())
		}
	})
}

func TestReadersOfLargeRecordsWaitForTheCollector(t *testing.T) {
	defer debug.SetGCPercent(debug.SetGCPercent(-1)) // as if it had no processor time
	record := causal.Record{Versions: []causal.Version{{Dot: causal.Dot{Origin: 1, Counter: 1}, Value: make([]byte, 1<<20)}}}
	v := &Reader{memory: 64 << 20}
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	for range 100 {
		v.paceGarbage(row{"photo", record}.bytes())
	}
	if runtime.ReadMemStats(&after); after.NumForcedGC-before.NumForcedGC != 3 {
		t.Errorf("reading 100 MiB took %d collections", after.NumForcedGC-before.NumForcedGC)
	}
}
