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

// A waker chooses when the hub's followers send. It cuts their work and the hub's into slices, between which crews are served.
type waker struct {
	p       *Parent
	pace    budget.Pace
	wokeAll time.Time
}

// wake is called after each stretch. At the end of the log it wakes every follower, one at a time, and then lingers.
// Before that it wakes only those whose queues are filling, unless the others have waited too long.
func (w *waker) wake(ctx context.Context, followers []*follower, atEnd bool) {
	w.pace.Yield()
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
			w.pace.Yield()
		}
	}
	if atEnd {
		w.pace.Wait(func() { signal.Sleep(ctx, linger) })
	}
}
