package api

import (
	"bytes"
	"context"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/sim"
)

// A slowWatcher is a client that counts its changes, and takes some time over each write after the first.
type slowWatcher struct {
	*httptest.ResponseRecorder
	ctx     context.Context
	pause   time.Duration
	changes *atomic.Int32
}

func (w slowWatcher) Write(p []byte) (int, error) {
	if w.changes.Add(int32(bytes.Count(p, []byte("event: change")))); !bytes.HasPrefix(p, []byte("event: ready")) {
		select {
		case <-time.After(w.pause):
		case <-w.ctx.Done():
		}
	}
	return len(p), nil
}

// withCrowds gives a story a member with the least memory, and a way to open many watches that returns the count of their changes.
func withCrowds(t *testing.T, story func(c *sim.Cluster, open func(watches int, prefix string, pause time.Duration) *atomic.Int32)) {
	d := found(t)
	d.opts.Memory = 128 << 20
	sim.Run(t, sim.Config{Members: 1}, func(c *sim.Cluster) {
		server := New(c.Member("a").Node(), d.id, d.opts)
		ctx, hangUp := context.WithCancel(c.T.Context())
		var clients sync.WaitGroup
		defer clients.Wait()
		defer hangUp()
		story(c, func(watches int, prefix string, pause time.Duration) *atomic.Int32 {
			changes := new(atomic.Int32)
			for range watches {
				request := httptest.NewRequestWithContext(ctx, http.MethodGet, "/v1/watch?prefix="+prefix, nil)
				request.Header.Set("Authorization", "Bearer "+d.token)
				clients.Go(func() { server.ServeHTTP(slowWatcher{httptest.NewRecorder(), ctx, pause, changes}, request) })
			}
			c.Sleep(time.Second)
			return changes
		})
	})
}

var largeValue = bytes.Repeat([]byte("x"), 256<<10)

func TestEveryWatchGetsAChangeThatWouldNotFitInMemoryForAllAtOnce(t *testing.T) {
	withCrowds(t, func(c *sim.Cluster, open func(int, string, time.Duration) *atomic.Int32) {
		changes := open(300, "w/", time.Millisecond)
		c.Member("a").Put("w/1", string(largeValue), causal.Context{})
		if c.Sleep(10 * time.Second); changes.Load() != 300 {
			c.T.Errorf("%d of 300 watches got the change", changes.Load())
		}
	})
}

func TestWatchesThatHaveStoppedReadingHardlyDelayAnother(t *testing.T) {
	withCrowds(t, func(c *sim.Cluster, open func(int, string, time.Duration) *atomic.Int32) {
		open(300, "w/", time.Hour)
		changes := open(1, "other/", 0)
		c.Member("a").Put("w/1", string(largeValue), causal.Context{})
		c.Sleep(100 * time.Millisecond)
		c.Member("a").Put("other/1", "v", causal.Context{})
		if c.Sleep(time.Second); changes.Load() != 1 {
			c.T.Errorf("the other watch got %d changes", changes.Load())
		}
	})
}
