// Package pacer sends bulk bytes so that they fill an idle line, and leave only a short queue before other traffic.
//
// The receiver acknowledges each chunk. A round trip that is above the least seen shows a queue, wherever on the way
// that is, and each acknowledgement moves the window towards what would hold the queue at its target. This is
// LEDBAT's aim, by the rule of FAST TCP. See journal/files.md.
package pacer

import (
	"cmp"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// target is the queue that is kept. Less would let the line fall idle whenever an end is late by a few milliseconds.
	target = 5 * time.Millisecond
	// gain is the share of its error that the window makes up in a round trip. An error is seen a round trip late,
	// so more would overshoot.
	gain = 0.5
	// The present delay is the least of the last one or two recentLife, since a busy core delays only some chunks.
	// The bare line's is the least of the last one or two baseLife, since a route may become longer.
	recentLife, baseLife = 10 * time.Millisecond, 5 * time.Minute

	// A line that is first measured behind another's queue would take that for the bare line, and add its own to it.
	// So lines that share an Uplink pause together, for drainTime in each drainEvery, and the queue empties.
	drainTime, drainEvery = 3 * target, time.Second

	// A radio, or a starved core, delays chunks at random, which no smaller window cures. Jitter is the mean step
	// between round trips that are jitterGap apart. Beyond jitterFree, which a queue may cause, it raises the target.
	jitterGap, jitterFree = 20 * time.Millisecond, 3 * time.Millisecond
	jitterMax             = 40 * time.Millisecond
	jitterGain            = 4

	// A chunk is chunkTime of the line. The least fits one packet, even through most tunnels.
	chunkTime          = 2 * time.Millisecond
	ChunkMin, ChunkMax = 1200, 64 << 10

	// rateMin, in bytes a second, is what is sent even on a line that others keep full.
	rateMin = 8 << 10
	// windowMax fills 1 Gbit/s over 130 ms. delayFirst stands for a round trip that has yet to be measured.
	windowFirst, windowMax = 2 * ChunkMin, 16 << 20
	delayFirst             = 50 * time.Millisecond
	// A chunk that has taken stalledDelays round trips is waiting for its reader, and is in no queue.
	stalledDelays = 8
	// headroom is how much faster than a window each round trip the chunks may leave, and burst how far they may catch
	// up after a late timer.
	headroom, burst = 1.25, 2 * time.Millisecond
)

// An Uplink is what the lines of one site have in common. The zero value is ready.
type Uplink struct {
	busyLines atomic.Int32
}

// draining returns how much is left of a pause.
func (u *Uplink) draining(now time.Time) time.Duration {
	if u.busyLines.Load() < 2 {
		return 0
	}
	return drainTime - now.Sub(now.Truncate(drainEvery))
}

// A Line is the way to one peer. Its flows share one window. It is safe for concurrent use.
type Line struct {
	Uplink *Uplink // must be set

	mu           sync.Mutex
	window       float64
	flows        map[*Flow]bool
	recent, base lowest
	jitter       jitter
	// starting says that no queue has been seen yet, so the window grows quickly.
	starting bool
	nextAt   time.Time // when the next chunk may leave
}

// A lowest is the least of the times that were noted in the present period, and the one before. It is zero for none.
type lowest struct {
	now, before time.Duration
	began       time.Time
}

func (l *lowest) note(at time.Time, d, period time.Duration) {
	if age := at.Sub(l.began); age >= 2*period {
		*l = lowest{d, d, at}
	} else if age >= period {
		*l = lowest{d, l.now, at}
	}
	l.now = min(l.now, d)
}

func (l *lowest) get() time.Duration { return min(l.now, l.before) }

type jitter struct {
	mean, last time.Duration
	at         time.Time
}

func (j *jitter) note(at time.Time, took time.Duration) {
	if at.Sub(j.at) >= jitterGap {
		j.mean += (min((took-cmp.Or(j.last, took)).Abs(), jitterMax) - j.mean) / 32
		j.last, j.at = took, at
	}
}

// excuses returns how much of a delay is taken for no queue.
func (j *jitter) excuses() time.Duration { return jitterGain * max(j.mean-jitterFree, 0) }

// A Flow is one connection's use of a line. Its methods may be called from two goroutines.
type Flow struct {
	line     *Line
	inFlight []chunk // guarded by the line's mu
	bytes    int
}

type chunk struct {
	sentAt time.Time
	bytes  int
}

// Begin adds a flow, which must End once. A line that has long been idle is measured afresh.
func (l *Line) Begin(now time.Time) *Flow {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.flows) == 0 && now.Sub(l.nextAt) > baseLife {
		l.flows = map[*Flow]bool{}
		l.window, l.recent, l.base, l.starting, l.nextAt = windowFirst, lowest{}, lowest{}, true, now
	}
	f := &Flow{line: l}
	if l.flows[f] = true; len(l.flows) == 1 {
		l.Uplink.busyLines.Add(1)
	}
	return f
}

// Rate returns about how many bytes a second the line takes. One that has yet to be measured is taken for a thin one.
func (l *Line) Rate() float64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	return cmp.Or(l.window, windowFirst) / cmp.Or(l.recent.get(), delayFirst).Seconds()
}

// End gives the flow's share of the window to the others.
func (f *Flow) End() {
	f.line.mu.Lock()
	defer f.line.mu.Unlock()
	if delete(f.line.flows, f); len(f.line.flows) == 0 {
		f.line.Uplink.busyLines.Add(-1)
	}
}

// share needs the line's mu. A flow whose reader has stopped holds only its own.
func (f *Flow) share() float64 { return f.line.window / float64(max(len(f.line.flows), 1)) }

// inFlight returns the bytes that have been sent since some time, by the flows that have none older. It needs mu.
func (l *Line) inFlight(since time.Time) (bytes int) {
	for f := range l.flows {
		if f.bytes > 0 && f.inFlight[0].sentAt.After(since) {
			bytes += f.bytes
		}
	}
	return bytes
}

// Take returns the size of a chunk that must be sent now, which has up to most bytes. If that is zero, the flow must ask
// again after the wait, or if that is zero too, after its next acknowledgement.
func (f *Flow) Take(now time.Time, most int) (bytes int, wait time.Duration) {
	l := f.line
	l.mu.Lock()
	defer l.mu.Unlock()
	if float64(f.bytes) >= f.share() {
		return 0, 0
	} else if wait := max(l.nextAt.Sub(now), l.Uplink.draining(now)); wait > 0 {
		return 0, wait
	}
	delay := cmp.Or(l.recent.get(), delayFirst)
	rate := l.window / delay.Seconds()
	if float64(l.inFlight(now.Add(-stalledDelays*delay))) >= l.window { // since each flow may pass its share by a chunk
		return 0, max(time.Duration(ChunkMin/rate/4*float64(time.Second)), chunkTime/2)
	}
	bytes = min(max(int(min(rate*chunkTime.Seconds(), f.share()/4)), ChunkMin), ChunkMax, most)
	f.inFlight, f.bytes = append(f.inFlight, chunk{now, bytes}), f.bytes+bytes
	if earliest := now.Add(-burst); l.nextAt.Before(earliest) {
		l.nextAt = earliest
	}
	l.nextAt = l.nextAt.Add(time.Duration(float64(bytes) / (headroom * rate) * float64(time.Second)))
	return bytes, 0
}

// Acknowledged is told that the oldest chunk has arrived.
func (f *Flow) Acknowledged(now time.Time) {
	l := f.line
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(f.inFlight) == 0 {
		return
	}
	c, used := f.inFlight[0], float64(f.bytes) >= f.share()/2
	f.inFlight, f.bytes = f.inFlight[1:], f.bytes-c.bytes
	took := max(now.Sub(c.sentAt), time.Microsecond)
	if l.recent.note(now, took, recentLife); c.bytes >= ChunkMin { // on a slow line a short chunk is quicker than any other can be
		l.base.note(now, took, baseLife)
		l.jitter.note(c.sentAt, took)
	}
	delay := l.recent.get()
	if growth := l.growth(delay, delay-cmp.Or(l.base.get(), delay)-l.jitter.excuses()); growth < 0 || used {
		l.window += growth * min(float64(c.bytes), l.window)
	}
	l.window = min(max(l.window, rateMin*delay.Seconds()), windowMax)
}

// growth returns the share by which the window is to change in a round trip.
func (l *Line) growth(delay, queue time.Duration) float64 {
	lack, most := target-queue, 1.0
	switch l.starting = l.starting && queue < target; {
	case l.starting: // the last step overshoots once, by about half of this
		lack = min(12*target, delay/2)
	case l.window < 16*ChunkMin: // one chunk is so much of the queue that the measure is coarse
		most = 0.1
	case queue < target/2: // the line may be far from full
		lack = 3 * target
	}
	return gain * min(max(float64(lack)/float64(delay), -1), most)
}
