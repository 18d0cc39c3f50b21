// Package fanout serves many followers of key prefixes from one reader of a log.
//
// A follower reads the log for itself until it has caught up, and then joins a Hub. One that falls behind is dropped,
// and goes on by itself from where it was. So none misses anything, and none holds up another.
package fanout

import (
	"context"
	"maps"
	"runtime"
	"slices"
	"sync"
	"time"

	"depotledger.example/depot/internal/signal"
)

// A Mark is a place in the log.
type Mark interface{ LogPosition() uint64 }

// An Item is what followers need of one edit. All that want it share it.
type Item interface {
	Mark
	Memory() int
}

// A Reader is a cursor into the log.
type Reader[T Item, M Mark] interface {
	// Advance reads a stretch of some milliseconds' work, and gives take each edit whose key is wanted.
	// It reports whether it has reached the end. After an error, nothing that it gave is shown.
	Advance(ctx context.Context, wanted func(key string) bool, take func(T)) (atEnd bool, _ error)
	// At returns the end of the last stretch.
	At() M
	// Await is called at the end of the log, and waits until it is time to look again.
	Await(context.Context)
}

// Options configure a Hub.
type Options[T Item, M Mark] struct {
	// Open returns a reader of what follows a mark.
	Open func(context.Context, M) (Reader[T, M], error)
	// QueueBytes is how far a follower may fall behind before it is dropped.
	QueueBytes int
	// Wake, if set, is given all the followers after each stretch, and nudges those that it chooses.
	// Otherwise each is nudged as soon as it has items. One that is dropped always is.
	Wake func(ctx context.Context, followers []*Follower[T, M], atEnd bool)
}

// A Hub is the one reader for all the followers that have caught up. Without Wake, its work grows with the edits
// and with the items that it hands out, and not with the followers.
type Hub[T Item, M Mark] struct {
	opts   Options[T, M]
	joined signal.Nudge

	lock      signal.Mutex // guards the next three, and is held for a whole stretch
	reader    Reader[T, M] // nil once a stretch has ended with no follower
	followers map[*Follower[T, M]]bool
	index     index[*Follower[T, M]]

	mu      sync.Mutex // guards the rest, and each follower's queue
	at      M          // every queue has all its items up to here; changed under both locks
	levelAt time.Time
	left    []*Follower[T, M] // dropped, and still in the index
}

// New returns a hub, which must be Run.
func New[T Item, M Mark](opts Options[T, M]) *Hub[T, M] {
	return &Hub[T, M]{opts: opts, joined: signal.NewNudge(), lock: signal.NewMutex(), followers: map[*Follower[T, M]]bool{}}
}

// A Follower is a place at a hub.
type Follower[T Item, M Mark] struct {
	// Ready is nudged when there may be something to Take.
	Ready signal.Nudge

	hub      *Hub[T, M]
	prefixes []string
	from     uint64 // the position through which it had read when it joined
	stretch  []T    // of the stretch in hand; only the hub touches it
	queue    Delivery[T, M]
}

// A Delivery has all of a follower's items up to a mark, that it has not taken before.
type Delivery[T Item, M Mark] struct {
	Items []T
	At    M
	// LevelAt is when the hub was last at the end of the log.
	LevelAt time.Time
	// Dropped says that the hub gives no more, so the follower must go on from the mark by itself.
	Dropped bool

	bytes int
}

// Join has the hub take over some prefixes, none of them within another, from a follower's own reader, which has just been
// at the end of the log. The hub waits while that draws level, with wanted and take as in Advance.
func (h *Hub[T, M]) Join(ctx context.Context, prefixes []string, own Reader[T, M], wanted func(string) bool, take func(T)) (*Follower[T, M], error) {
	if err := h.lock.LockContext(ctx); err != nil {
		return nil, err
	}
	defer h.lock.Unlock()
	if h.forgetLeft(); h.reader == nil {
		reader, err := h.opts.Open(ctx, own.At())
		if err != nil {
			return nil, err
		}
		h.mu.Lock()
		h.reader, h.at, h.index = reader, own.At(), index[*Follower[T, M]]{}
		h.mu.Unlock()
		h.joined.Send()
	}
	for own.At().LogPosition() < h.at.LogPosition() {
		if _, err := own.Advance(ctx, wanted, take); err != nil {
			return nil, err
		}
	}
	from := own.At()
	f := &Follower[T, M]{Ready: signal.NewNudge(), hub: h, prefixes: prefixes, from: from.LogPosition(), queue: Delivery[T, M]{At: from, LevelAt: time.Now()}}
	h.followers[f] = true
	h.index.add(f, prefixes)
	return f, nil
}

// SharedPrefix returns one of every key that any follower wants. Only the hub's own reader may call it, as it advances.
func (h *Hub[T, M]) SharedPrefix() string { return h.index.shared }

// Take empties the follower's queue.
func (f *Follower[T, M]) Take() Delivery[T, M] {
	f.hub.mu.Lock()
	defer f.hub.mu.Unlock()
	f.raiseMark()
	taken := f.queue
	f.queue.Items, f.queue.bytes = nil, 0
	return taken
}

// Queued returns the memory of the items that Take would give.
func (f *Follower[T, M]) Queued() (bytes int) {
	f.hub.mu.Lock()
	defer f.hub.mu.Unlock()
	return f.queue.bytes
}

// Leave gives up the place. It never waits for a stretch.
func (f *Follower[T, M]) Leave() {
	f.hub.mu.Lock()
	defer f.hub.mu.Unlock()
	f.drop()
}

// raiseMark brings the queue's mark up to the hub's, which a stretch does not do for each follower. It needs mu.
func (f *Follower[T, M]) raiseMark() {
	if !f.queue.Dropped && f.hub.at.LogPosition() >= f.from {
		if f.queue.At = f.hub.at; f.hub.levelAt.After(f.queue.LevelAt) {
			f.queue.LevelAt = f.hub.levelAt
		}
	}
}

// drop ends the queue at the hub's mark. It needs mu.
func (f *Follower[T, M]) drop() {
	if f.raiseMark(); !f.queue.Dropped {
		f.queue.Dropped, f.hub.left = true, append(f.hub.left, f)
		f.Ready.Send()
	}
}

// forgetLeft needs the lock.
func (h *Hub[T, M]) forgetLeft() {
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, f := range h.left {
		h.index.remove(f, f.prefixes)
		delete(h.followers, f)
	}
	h.left = nil
}

// Run reads the log whenever there are followers, until ctx ends.
func (h *Hub[T, M]) Run(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-h.joined:
		}
		for reader, all, atEnd := h.step(ctx); reader != nil && ctx.Err() == nil; reader, all, atEnd = h.step(ctx) {
			if h.opts.Wake != nil {
				h.opts.Wake(ctx, all, atEnd)
			}
			if atEnd {
				reader.Await(ctx)
			}
			runtime.Gosched() // links are read together, and one stretch can serve for all that they brought
		}
	}
}

// step reads a stretch, and returns the reader unless no follower remains. An error drops them all, and each finds the cause for itself.
func (h *Hub[T, M]) step(ctx context.Context) (_ Reader[T, M], toWake []*Follower[T, M], atEnd bool) {
	h.lock.Lock()
	defer h.lock.Unlock()
	var found, given []*Follower[T, M]
	atEnd, err := h.reader.Advance(ctx, func(key string) bool {
		found = h.index.find(found[:0], key)
		return len(found) > 0
	}, func(it T) {
		for _, f := range found {
			if it.LogPosition() <= f.from {
				continue
			} else if f.stretch = append(f.stretch, it); len(f.stretch) == 1 {
				given = append(given, f)
			}
		}
	})
	if err == nil {
		h.publish(given, atEnd)
	} else {
		for f := range h.followers {
			f.Leave()
		}
	}
	if h.forgetLeft(); len(h.followers) == 0 {
		h.reader = nil
	} else if h.opts.Wake != nil {
		toWake = slices.Collect(maps.Keys(h.followers))
	}
	return h.reader, toWake, atEnd
}

// publish queues the stretch in hand. A follower that is too far behind is dropped at the mark before it.
func (h *Hub[T, M]) publish(given []*Follower[T, M], atEnd bool) {
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, f := range given {
		if q := &f.queue; q.Dropped || q.bytes > h.opts.QueueBytes {
			f.drop()
		} else {
			for _, it := range f.stretch {
				q.Items, q.bytes = append(q.Items, it), q.bytes+it.Memory()
			}
			if h.opts.Wake == nil {
				f.Ready.Send()
			}
		}
		f.stretch = nil
	}
	if h.at = h.reader.At(); atEnd {
		h.levelAt = time.Now()
	}
}
