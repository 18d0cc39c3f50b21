package replication

import (
	"sync/atomic"
	"time"
)

const (
	// beatMax bounds what reading on a beat adds to an edit's last hop. A longer linger ends on a beat, so nothing is added to the others.
	beatMax = 12 * time.Millisecond
	// beatFrames is how many frames a beat must bring, on average, to be worth that wait.
	beatFrames = 4
)

// A beat is the times at which a member reads its busy links, so that it wakes once for them all. See journal/work-in-beats.md.
type beat struct {
	began    time.Time    // as lingers are counted
	cycle    atomic.Int64 // nanoseconds in some whole lingers, which beats divide evenly; zero while frames are read as they come
	frames   atomic.Int64 // since the last review
	reviewed time.Time
}

// review turns the beat on or off. With a second core a writer could run ahead of the readers, and leave their edits for the next linger.
func (b *beat) review(now time.Time, linger time.Duration, cores int) {
	cycle := linger * max(1, beatMax/linger)
	if time.Duration(b.frames.Swap(0))*beatOf(cycle) <= beatFrames*now.Sub(b.reviewed) || cores > 1 {
		cycle = 0
	}
	b.reviewed = now
	b.cycle.Store(int64(cycle))
}

func beatOf(cycle time.Duration) time.Duration {
	beats := (cycle + beatMax - 1) / beatMax
	return (cycle + beats - 1) / beats
}

// next returns the time of the next beat, or zero if there is none.
func (b *beat) next(now time.Time) time.Time {
	cycle := time.Duration(b.cycle.Load())
	if cycle == 0 {
		return time.Time{}
	}
	gone, every := now.Sub(b.began)%cycle, beatOf(cycle)
	return now.Add(min(every-gone%every, cycle-gone))
}
