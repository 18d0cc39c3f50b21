package signal

import (
	"sync"
	"sync/atomic"
	"time"
)

// Overlap calls read with each number below n, so that the reads which must wait for the disk do so together.
// It returns how long it has waited for those, after it had begun the last.
//
// One spare goroutine is always ready to go on with the rest. On one core it runs only if another blocks, so reads of cached pages cost no more than in a loop.
// It does not wait for a spare that has taken no read, since the collector and all else that is ready would have the core first.
func Overlap(n int, read func(i int)) (waited time.Duration) {
	var (
		next      atomic.Int64
		reads     sync.WaitGroup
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
				go work()
			}
			read(i)
			reads.Done()
		}
	}
	if n == 0 {
		return 0
	}
	reads.Add(n)
	work()
	reads.Wait()
	return time.Since(lastBegan)
}
