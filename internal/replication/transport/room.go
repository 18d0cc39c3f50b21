package transport

import (
	"sync"
	"time"
)

// A member takes in hugeMax frames of over hugeBytes at a time. The rest wait in their senders' sockets.
const hugeBytes, hugeMax = 2 << 20, 2

// A room keeps down the memory that one member's huge frames take, since each is held whole, and twice while it is decoded.
type room struct {
	once   sync.Once
	places chan struct{}
}

// enter waits for a place. That is given up by leave, or else after stay, so that no slow peer keeps the others out.
func (r *room) enter(stay time.Duration) (leave func()) {
	r.once.Do(func() { r.places = make(chan struct{}, hugeMax) })
	r.places <- struct{}{}
	lapse := time.AfterFunc(stay, func() { <-r.places })
	return func() {
		if lapse.Stop() {
			<-r.places
		}
	}
}
