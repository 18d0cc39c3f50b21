package parent

import (
	"context"
	"runtime"
	"time"

	"depotledger.example/depot/internal/budget"
	"depotledger.example/depot/internal/fanout"
	"depotledger.example/depot/internal/signal"
)

const (
	// linger is how long changes gather. Each commit costs a flush of the compressor, a packet, and a sync at the edge.
	linger = 200 * time.Millisecond
	// queueBytesMax is how far a follower may fall behind, some seconds of a busy edge's changes, before it reads the log for itself.
	queueBytesMax = 1 << 20
	// hubSlice is how long the hub and its followers work between two rests, and the least that a rest takes.
	hubSlice = budget.Slice / 4
)

// A follower is a pull's place at the hub, which parses each edit, and decodes its value, once for all the pulls that have caught up.
type follower = fanout.Follower[*item, mark]

func (p *Parent) newHub() *fanout.Hub[*item, mark] {
	open := func(ctx context.Context, from mark) (fanout.Reader[*item, mark], error) {
		return p.tailAfter(ctx, from)
	}
	w := &waker{p: p, pace: p.budget.Scheduler().Long()}
	return fanout.New(fanout.Options[*item, mark]{Open: open, QueueBytes: queueBytesMax, Wake: w.wake})
}

// A waker chooses when the hub's followers send. It spreads their work and the hub's over each linger, in short slices.
type waker struct {
	p       *Parent
	pace    budget.Pace
	began   time.Time // the present pass over the log
	rested  time.Time
	wokeAll time.Time
}

// wake is called after each stretch. At the end of the log it wakes every follower, one at a time, and then lingers.
// Before that it wakes only those whose queues are filling, unless the others have waited too long.
func (w *waker) wake(ctx context.Context, followers []*follower, atEnd bool) {
	w.yield(ctx)
	all := atEnd || time.Since(w.wokeAll) >= heartbeat/4
	if all {
		// Followers that waited for this sync would all go on at once. If it fails, so does each one's own.
		w.pace.Wait(func() { _ = w.p.awaitDurable(ctx, w.p.r.End()) })
		w.wokeAll = time.Now()
	}
	for _, f := range followers {
		if all || f.Queued() > queueBytesMax/2 {
			f.Ready.Send()
			runtime.Gosched() // on one core it sends now, and so within this slice
			w.yield(ctx)
		}
	}
	if atEnd {
		w.rest(ctx, linger-time.Since(w.began))
		w.began = w.rested
	}
}

// yield gives way after each slice. While the pass is on time it leaves the core idle too,
// because the kernel keeps the thread that syncs a crew's save from a busy core for milliseconds.
func (w *waker) yield(ctx context.Context) {
	worked := time.Since(w.rested)
	if w.pace.Yield(); worked >= hubSlice && time.Since(w.began) < linger {
		w.rest(ctx, hubSlice)
	}
}

func (w *waker) rest(ctx context.Context, d time.Duration) {
	w.pace.Wait(func() { signal.Sleep(ctx, d) })
	w.rested = time.Now()
}
