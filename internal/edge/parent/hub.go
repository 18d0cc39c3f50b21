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
	// sliceRest follows each budget.Slice of the hub's work, until those rests have used up the linger.
	sliceRest = 3 * budget.Slice
)

// A follower is a pull's place at the hub, which parses each edit, and decodes its value, once for all the pulls that have caught up.
type follower = fanout.Follower[*item, mark]

func (p *Parent) newHub() *fanout.Hub[*item, mark] {
	open := func(ctx context.Context, from mark) (fanout.Reader[*item, mark], error) {
		return p.tailAfter(ctx, from)
	}
	w := &waker{p: p, pace: p.budget.Scheduler().Long(), resumed: time.Now()}
	return fanout.New(fanout.Options[*item, mark]{Open: open, QueueBytes: queueBytesMax, Wake: w.wake})
}

// A waker chooses when the hub's followers send. It cuts their work and the hub's into slices, between which crews are served.
type waker struct {
	p       *Parent
	pace    budget.Pace
	wokeAll time.Time
	resumed time.Time     // when the slice began
	rested  time.Duration // since the last linger
}

// wake is called after each stretch. At the end of the log it wakes every follower, one at a time, and then lingers.
// Before that it wakes only those whose queues are filling, unless the others have waited too long.
func (w *waker) wake(ctx context.Context, followers []*follower, atEnd bool) {
	w.yield(ctx)
	all := atEnd || time.Since(w.wokeAll) >= heartbeat/4
	if all {
		// Followers that waited for this sync would all go on at once. If it fails, so does each one's own.
		w.wait(func() { _ = w.p.awaitDurable(ctx, w.p.r.End()) })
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
		w.wait(func() { signal.Sleep(ctx, linger-w.rested) })
		w.rested = 0
	}
}

// yield spends the next linger in pieces, between the slices. In one burst the work of fifty edges
// would fill the core for a tenth of a second, and on a full core each of a crew's syncs takes several times as long.
// Once the linger is spent, the hub has all the time that is spare.
func (w *waker) yield(ctx context.Context) {
	if w.rested >= linger {
		w.pace.Yield()
	} else if began := time.Now(); began.Sub(w.resumed) >= budget.Slice {
		w.wait(func() { signal.Sleep(ctx, sliceRest) })
		w.rested += w.resumed.Sub(began)
	}
}

// wait calls wait, and then begins a slice.
func (w *waker) wait(wait func()) {
	wait()
	w.pace, w.resumed = w.p.budget.Scheduler().Long(), time.Now()
}
