package bulk

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestTheChunksInFlightAreAsManyAsTheLineCarriesInTime(t *testing.T) {
	const pieces = 50
	for alone, wantMost := range map[time.Duration]int32{100 * time.Millisecond: 8, 2 * time.Second: 2, 8 * time.Second: 1, 25 * time.Second: 1} {
		synctest.Test(t, func(t *testing.T) {
			var chunks sync.WaitGroup
			var crossing atomic.Int32
			w, most := newWindow(), int32(0)
			for range 40 {
				leave, began := w.enter(chunkBytes), time.Now()
				most = max(most, crossing.Add(1))
				chunks.Go(func() {
					for range pieces { // the line is shared equally
						time.Sleep(alone / pieces * time.Duration(crossing.Load()))
					}
					if crossing.Add(-1); time.Since(began) > 30*time.Second {
						t.Errorf("a chunk that takes %v alone has taken %v", alone, time.Since(began))
					}
					leave(time.Since(began))
				})
			}
			if chunks.Wait(); most < wantMost {
				t.Errorf("with %v for a chunk, at most %d were in flight", alone, most)
			}
		})
	}
}
