package index

import (
	"sync"
	"sync/atomic"
	"time"
)

// overlap calls read with each number below n, so that the reads which must wait for the disk do so together.
// It returns how long it has waited for those, after it had begun the last.
//
// One spare goroutine is always ready to go on with the rest. On one core it runs only if another blocks, so reads of cached pages cost no more than in a loop.
func overlap(n int, read func(i int)) (waited time.Duration) {
	var (
		next      atomic.Int64
		readers   sync.WaitGroup
		lastBegan time.Time
		work      func()
	)
	work = func() {
		for spare := false; ; spare = true {
			i := int(next.Add(1)) - 1
			if i >= n {
				return
			} else if i == n-1 {
				lastBegan = time.Now()
			} else if !spare {
				readers.Go(work)
			}
			read(i)
		}
	}
	if n == 0 {
		return 0
	}
	work()
	readers.Wait()
	return time.Since(lastBegan)
}
