package parent

import (
	"context"
	"runtime"
	"sync"
	"time"

	"depotledger.example/depot/internal/signal"
)

const (
	// linger is how long changes gather. Each commit costs a flush of the compressor, a packet, and a sync at the edge.
	linger = 250 * time.Millisecond
	// queueBytesMax is how far a follower may fall behind, some seconds of a busy edge's changes, before it reads the log for itself.
	queueBytesMax = 1 << 20
)

// A hub is the one reader of the log for all the pulls that have caught up. It parses each edit, and decodes its value, once.
type hub struct {
	p      *Parent
	joined signal.Nudge

	lock      signal.Mutex // guards the rest, and is held for a whole stretch
	tail      *tail        // nil while there is no follower
	followers map[*follower]bool
	index     index
}

// A follower is a pull's place at the hub.
type follower struct {
	prefixes []string // of records' keys
	from     uint64   // the position through which the pull had read when it joined
	ready    signal.Nudge
	stretch  []*item // of the stretch in hand; only the hub touches it

	mu    sync.Mutex
	queue delivery
}

// A delivery has all of a follower's items up to a mark, that it has not taken before.
type delivery struct {
	items []*item
	bytes int
	at    mark
	// dropped says that the hub gives no more, so the pull must go on from the mark by itself.
	dropped bool
}

// join has the hub serve a pull from a mark. It returns nil if the hub has passed that.
func (h *hub) join(ctx context.Context, prefixes []string, from mark) (_ *follower, err error) {
	if err := h.lock.LockContext(ctx); err != nil {
		return nil, err
	}
	defer h.lock.Unlock()
	if h.tail == nil {
		first, err := h.p.tail(ctx, from)
		if err != nil {
			return nil, err
		}
		h.tail, h.followers, h.index = first, map[*follower]bool{}, index{}
		h.joined.Send()
	} else if h.tail.at.position() > from.position() {
		return nil, nil
	}
	f := &follower{prefixes: prefixes, from: from.position(), ready: signal.NewNudge(), queue: delivery{at: from}}
	h.followers[f] = true
	h.index.add(f)
	return f, nil
}

func (f *follower) take() delivery {
	f.mu.Lock()
	defer f.mu.Unlock()
	taken := f.queue
	f.queue.items, f.queue.bytes = nil, 0
	return taken
}

// leave has the hub forget f at its next stretch.
func (f *follower) leave() {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.queue.dropped = true
}

// publish queues the stretch in hand, unless that failed or f is too far behind. It reports whether f still follows.
func (f *follower) publish(at mark, failed bool) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	q := &f.queue
	if q.dropped = q.dropped || failed || q.bytes > queueBytesMax; !q.dropped && at.position() >= f.from {
		q.items, q.at = append(q.items, f.stretch...), at
		for _, it := range f.stretch {
			q.bytes += memoryOf(&it.change)
		}
	}
	clear(f.stretch)
	if f.stretch = f.stretch[:0]; q.dropped || q.bytes > queueBytesMax/2 {
		f.ready.Send()
	}
	return !q.dropped
}

func (h *hub) run() {
	for {
		select {
		case <-h.p.ctx.Done():
			return
		case <-h.joined:
		}
		for following, atEnd := true, true; following && (!atEnd || signal.Sleep(h.p.ctx, linger)); runtime.Gosched() {
			following, atEnd = h.step()
		}
	}
}

// step reads a stretch for all the followers. After an error each finds the cause for itself.
func (h *hub) step() (following, atEnd bool) {
	h.lock.Lock()
	defer h.lock.Unlock()
	var found []*follower
	atEnd, err := h.tail.advance(h.p.ctx, func(key string) bool {
		found = h.index.find(found[:0], key)
		return len(found) > 0
	}, func(it *item) {
		for _, f := range found {
			if it.position > f.from {
				f.stretch = append(f.stretch, it)
			}
		}
	})
	for f := range h.followers {
		if !f.publish(h.tail.at, err != nil) {
			h.index.remove(f)
			delete(h.followers, f)
		} else if atEnd {
			f.ready.Send()
		}
	}
	if len(h.followers) == 0 {
		h.tail = nil
	}
	return h.tail != nil, atEnd
}
