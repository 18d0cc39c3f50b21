package replication

import (
	"sync/atomic"
	"time"
)

// ticks line up all the links' lingers, so that the process wakes once for all.
type ticks struct {
	began  time.Time
	linger atomic.Int64 // a duration
}

// untilNext returns how long it is to the next tick.
func (t *ticks) untilNext() time.Duration {
	linger := time.Duration(t.linger.Load())
	return linger - time.Since(t.began)%linger
}
