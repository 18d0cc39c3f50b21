package replication

import (
	"sync/atomic"
	"time"
)

const (
	// beatMax bounds what reading on a beat adds to an edit's last hop. A longer linger ends on a beat, so nothing is added to the others.
	beatMax = 12 * time.Millisecond
	// A beat is worth that wait only if it brings over beatFrames on average, at a member that has over beatEdits a second.
	beatFrames, beatEdits = 2, 5000
)

// A beat is the times at which a member reads its busy links, so that it wakes once for them all. See journal/work-in-beats.md.
type beat struct {
	began         time.Time    // as lingers are counted
	cycle         atomic.Int64 // nanoseconds in some whole lingers, which beats divide evenly; zero while frames are read as they come
	frames, edits atomic.Int64 // since the last review
	asked         atomic.Int64 // the longer linger that this member asks of its links, or zero
	reviewed      time.Time
	alarms
}

// count is told of each live frame.
func (b *beat) count(edits int) {
	b.frames.Add(1)
	b.edits.Add(int64(edits))
}

// review turns the beat on or off. With a second core a writer could run ahead of the readers, and leave their edits for the next linger.
func (b *beat) review(now time.Time, linger time.Duration, cores int) {
	cycle := linger * max(1, beatMax/linger)
	frames, edits, since := time.Duration(b.frames.Swap(0)), time.Duration(b.edits.Swap(0)), now.Sub(b.reviewed)
	if frames*b.of(cycle) <= beatFrames*since || edits*time.Second <= beatEdits*since || cores > 1 {
		cycle = 0
	}
	b.reviewed = now
	b.cycle.Store(int64(cycle))
}

// stretch returns a linger that is no shorter than a beat. Frames that left sooner would only wait at a peer that is as busy.
func (b *beat) stretch(linger time.Duration) time.Duration {
	return max(linger, time.Duration(b.cycle.Load()))
}

// framesApart returns the linger that this member asks for, or zero.
func (b *beat) framesApart() time.Duration { return time.Duration(b.asked.Load()) }

// of returns the time between beats. A member that has asked for fewer frames wakes more seldom too.
func (b *beat) of(cycle time.Duration) time.Duration {
	if b.framesApart() > 0 {
		return cycle
	}
	beats := (cycle + beatMax - 1) / beatMax
	return (cycle + beats - 1) / beats
}

// next returns the time of the next beat, or zero if there is none.
func (b *beat) next(now time.Time) time.Time {
	cycle := time.Duration(b.cycle.Load())
	if cycle == 0 {
		return time.Time{}
	}
	gone, every := now.Sub(b.began)%cycle, b.of(cycle)
	return now.Add(min(every-gone%every, cycle-gone))
}

// forReader returns a channel that is closed at the next beat, or nil if there is none.
func (b *beat) forReader(now time.Time) <-chan struct{} {
	if next := b.next(now); !next.IsZero() {
		return b.alarmAt(next).readers
	}
	return nil
}

// forWriter returns a channel that is closed when a linger next ends. All links' lingers end together, so that the
// process wakes once for all.
func (b *beat) forWriter(now time.Time, linger time.Duration) <-chan struct{} {
	return b.alarmAt(now.Add(linger - now.Sub(b.began)%linger)).writers
}
