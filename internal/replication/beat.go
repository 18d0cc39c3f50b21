package replication

import (
	"runtime"
	"sync/atomic"
	"time"
)

// beatMax bounds what reading in beats adds to an edit's last hop. It adds nothing to the others, since each linger ends on a beat.
const beatMax = 7 * time.Millisecond

// A beat is the times at which a member reads its busy links, so that it wakes once for them all.
type beat struct {
	began    time.Time
	every    atomic.Int64 // nanoseconds; zero while frames are read as they come
	linger   atomic.Int64
	frames   atomic.Int64 // since the last review
	reviewed time.Time
}

// review turns the beat on if it would at least halve the wake-ups. With a second core a writer could run ahead of the readers,
// and leave their edits for the next linger.
func (b *beat) review(linger time.Duration) {
	beats := (linger + beatMax - 1) / beatMax
	every := (linger + beats - 1) / beats
	if time.Duration(b.frames.Swap(0))*every < 2*time.Since(b.reviewed) || runtime.GOMAXPROCS(0) > 1 {
		every = 0
	}
	b.reviewed = time.Now()
	b.linger.Store(int64(linger))
	b.every.Store(int64(every))
}

// next returns the time of the next beat, or zero if there is none.
func (b *beat) next(now time.Time) time.Time {
	every, linger := time.Duration(b.every.Load()), time.Duration(b.linger.Load())
	if every == 0 {
		return time.Time{}
	}
	gone := now.Sub(b.began) % linger
	return now.Add(min(every-gone%every, linger-gone))
}
