package parent

import (
	"context"
	"sync"
	"time"

	"depotledger.example/depot/internal/signal"
)

const (
	// linger is how long changes gather. Each commit costs a flush of the compressor, a packet, and a sync at the edge.
	linger = 200 * time.Millisecond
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
	items   []*item
	bytes   int
	at      mark
	levelAt time.Time // when the hub was last at the end of the log
	// dropped says that the hub gives no more, so the pull must go on from the mark by itself.
	dropped bool
}

// join has the hub take over from a pull's own tail, which has just been at the end of the log. The hub waits while that draws level.
func (h *hub) join(ctx context.Context, s *pull, own *tail) (*follower, error) {
	if err := h.lock.LockContext(ctx); err != nil {
		return nil, err
	}
	defer h.lock.Unlock()
	if h.tail == nil {
		first, err := h.p.tail(ctx, own.at)
		if err != nil {
			return nil, err
		}
		h.tail, h.followers, h.index = first, map[*follower]bool{}, index{}
		h.joined.Send()
	}
	for own.at.position() < h.tail.at.position() {
		if _, err := own.advance(ctx, s.wants, s.add); err != nil {
			return nil, err
		}
	}
	f := &follower{prefixes: s.prefixes, from: own.at.position(), ready: signal.NewNudge(), queue: delivery{at: own.at, levelAt: time.Now()}}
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
	if f.stretch = f.stretch[:0]; q.dropped || q.bytes > queueBytesMax/2 || time.Since(q.levelAt) > heartbeat/2 {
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
		for following, pause := true, linger; following && signal.Sleep(h.p.ctx, pause); {
			var level []*follower
			if following, level = h.step(); level == nil {
				pause = breath
			} else {
				pause = linger
				h.wake(level)
			}
		}
	}
}

// wake has some followers send what they have, a few at a time.
func (h *hub) wake(followers []*follower) {
	bytes := 0
	for _, f := range followers {
		f.mu.Lock()
		bytes, f.queue.levelAt = bytes+f.queue.bytes, time.Now()
		f.mu.Unlock()
		if f.ready.Send(); bytes >= stretchBytes/2 {
			bytes = 0
			signal.Sleep(h.p.ctx, breath)
		}
	}
}

// step reads a stretch for all the followers. After an error each finds the cause for itself.
// It reports whether any still follows, and returns them if it has reached the end of the log.
func (h *hub) step() (following bool, level []*follower) {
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
			level = append(level, f)
		}
	}
	if len(h.followers) == 0 {
		h.tail = nil
	}
	return h.tail != nil, level
}
