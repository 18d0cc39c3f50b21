package edge

import (
	"log/slog"
	"net/http"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"

	"depotledger.example/depot/internal/engine"
	"depotledger.example/depot/internal/storage/disk/disktest"
)

type noLine struct{}

func (noLine) RoundTrip(*http.Request) (*http.Response, error) { return nil, syscall.ENETDOWN }

func TestOnlyAFewCallsReadRecordsAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		e, err := Open(Options{
			Dir: "/data", Name: "quarry", Parents: []string{"http://york"}, FS: disktest.New(), Transport: noLine{}, Logger: slog.New(slog.DiscardHandler),
			Token: func() (string, []string, error) { return "", []string{"wagon/"}, nil },
		})
		if err != nil {
			t.Fatal(err)
		}
		defer e.Close()
		if err := e.updateMeta(t.Context(), func(m *meta) { m.Parent = 1 }); err != nil {
			t.Fatal(err)
		}
		var reading atomic.Int32
		done := make(chan struct{})
		for range 40 {
			go e.view(t.Context(), engine.Session{}, func(moment) (uint64, error) {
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
