// Package watch tells clients of the keys under a prefix as they change.
package watch

import (
	"context"
	"errors"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"depotledger.example/depot/internal/budget"
	"depotledger.example/depot/internal/document"
	"depotledger.example/depot/internal/engine"
	"depotledger.example/depot/internal/fanout"
	"depotledger.example/depot/internal/files/fileref"
	"depotledger.example/depot/internal/keyset"
	"depotledger.example/depot/internal/kv"
	"depotledger.example/depot/internal/roster"
	"depotledger.example/depot/internal/seal"
	"depotledger.example/depot/internal/storage/store"
	"depotledger.example/depot/internal/system/dictionary"
)

const (
	// watchBytesMax bounds what one call to Next returns.
	watchBytesMax = 1 << 20
	// watchReadTime is how long one call to Next goes on to further keys.
	watchReadTime = 100 * time.Millisecond
	// queueBytesMax is how far a watcher may fall behind the hub, some hundreds of keys, before it reads the log for itself.
	queueBytesMax = 16 << 10
	// The first few small keys of a call to Next wait for no turn. On a full core each turn takes as long as reading every link.
	promptKeys, promptBytes = 8, 16 << 10
	// Once a key's read or a whole step has taken slowStep, up to pinnedKeys are read at once. One at a time, a disk
	// that takes 50 ms would show 20 changes a second. See journal/a-disk-that-stalls.md.
	slowStep, pinnedKeys = 20 * time.Millisecond, 128
)

// A Change is a key as it is after one or more edits, or word that some
// changes were skipped. A watch that resumes from At misses nothing later.
type Change struct {
	Item  kv.Item
	Reset bool
	At    engine.Session
	// Shown is the position whose state the Item has. That is past At while other changes of the same stretch have yet to be returned.
	Shown uint64
}

// CloseAll closes the items of some changes. Only the last can have a Rest, which counts for over watchBytesMax.
func CloseAll(changes []Change) {
	if len(changes) > 0 {
		changes[len(changes)-1].Item.Close()
	}
}

// A Watcher follows the keys with one prefix, and must be closed. While it keeps up, the hub reads the log for it.
// Otherwise it is a cursor into the log, so a slow one costs no memory: it is reset when the log has moved on.
type Watcher struct {
	// NoContexts is as in a kv.Query.
	NoContexts bool

	*Watches
	prefix string
	within keyset.Set // nil for every key with the prefix
	// Exactly one of these is nil.
	alone    *reader
	follower *fanout.Follower[edited, position]

	reset bool
	slow  bool     // the last keys were slow to read, or to sync
	keys  []string // changed, and not yet returned
	// Every change up to done has been returned, and keys has the others up to end.
	done, end uint64
}

// readersMax bounds the watchers that read the log at once, where one entry can be many MiB.
const readersMax = 4

// Watches are the watchers of one replica.
type Watches struct {
	eng         *engine.Engine
	db          *kv.DB
	hub         *fanout.Hub[edited, position]
	readers     *semaphore.Weighted
	pinning     atomic.Bool  // only one watcher may at a time, since that takes threads and memory
	entriesRead atomic.Int64 // of the log, by all the readers
}

// New returns an engine's watches, which need ServeWatches.
func New(eng *engine.Engine, db *kv.DB) *Watches {
	ws := &Watches{eng: eng, db: db, readers: semaphore.NewWeighted(readersMax)}
	open := func(_ context.Context, from position) (fanout.Reader[edited, position], error) {
		return &hubReader{reader{ws: ws, events: eng.SubscribeAfter(uint64(from)), room: make([]engine.Event, roomEvents)}}, nil
	}
	ws.hub = fanout.New(fanout.Options[edited, position]{Open: open, QueueBytes: queueBytesMax})
	return ws
}

// ServeWatches reads the log for all the watchers that have caught up, until the engine closes.
func (ws *Watches) ServeWatches() { ws.hub.Run(ws.eng.Context()) }

// Watch follows changes after from, or from now if that is zero.
func (ws *Watches) Watch(ctx context.Context, prefix string, from engine.Session) (*Watcher, engine.Session, error) {
	if keys := (store.Range{From: kv.FirstKey(prefix), To: prefix + "\xff"}); ws.eng.Store().Holes().Overlap(keys) {
		return nil, engine.Session{}, engine.ErrDamaged
	}
	events, err := ws.eng.Subscribe(ctx, engine.Position{Session: from})
	if err != nil {
		return nil, engine.Session{}, err
	}
	w := &Watcher{Watches: ws, prefix: prefix, alone: &reader{ws: ws, events: events, prefix: []byte(prefix)}}
	return w, ws.eng.SessionAt(events.Passed()), nil
}

// Confine leaves out the keys that are not within a part of the prefix, unless that is nil. It must come before any other call.
func (w *Watcher) Confine(within keyset.Set) { w.within = within }

// Rewind begins so many positions before the session that Watch was given. It must come before Await and Next.
func (w *Watcher) Rewind(positions uint64) { w.alone.events.Rewind(positions) }

// Close gives up the watcher's place at the hub.
func (w *Watcher) Close() {
	if w.follower != nil {
		w.follower.Leave()
	}
}

// Await waits until there are changes. An error from ctx loses no work.
func (w *Watcher) Await(ctx context.Context) (err error) {
	for !w.reset && len(w.keys) == 0 && err == nil {
		if w.follower != nil {
			err = w.follow(ctx)
		} else {
			err = w.catchUp(ctx)
		}
	}
	return err
}

// Next waits for changes, and reads them. It can be called again after ctx's error, or ErrOverloaded.
// But it then begins its reads again, so ctx must allow for the read of one key and a sync.
func (w *Watcher) Next(ctx context.Context) ([]Change, error) {
	if err := w.Await(ctx); err != nil {
		return nil, err
	}
	changes, err := w.take(ctx)
	if err != nil && ctx.Err() != nil {
		err = ctx.Err()
	}
	return changes, err
}

// catchUp reads a stretch of the log for this watcher alone, and joins the hub if that was the last.
func (w *Watcher) catchUp(ctx context.Context) error {
	if err := w.readers.Acquire(ctx, 1); err != nil {
		return err
	}
	defer w.readers.Release(1)
	var edits []edited
	take := func(e edited) { edits = append(edits, e) }
	w.alone.pace = w.db.Pace()
	atEnd, err := w.alone.Advance(ctx, w.wants, take)
	if w.alone.pace = (budget.Pace{}); err == nil && atEnd { // the hub waits for a reader that joins it
		if w.follower, err = w.hub.Join(ctx, w.within.InOrder(w.prefix, false), w.alone, w.wants, take); err == nil {
			w.alone = nil
		}
	}
	w.note(edits)
	if w.reset = errors.Is(err, errSkipped); w.reset {
		return nil
	}
	return err
}

// follow waits for the hub to give something.
func (w *Watcher) follow(ctx context.Context) error {
	select {
	case <-w.follower.Ready:
	case <-ctx.Done():
		return ctx.Err()
	case <-w.eng.Context().Done():
		return context.Cause(w.eng.Context())
	}
	d := w.follower.Take()
	if w.note(d.Items); d.Dropped {
		w.alone, w.follower = &reader{ws: w.Watches, events: w.eng.SubscribeAfter(uint64(d.At)), prefix: []byte(w.prefix)}, nil
	}
	return nil
}

func (w *Watcher) wants(key string) bool {
	return strings.HasPrefix(key, w.prefix) && !roster.Reserved(key) && !fileref.IsKey(key) && !seal.IsKey(key) &&
		document.IsKey(key) == document.IsKey(w.prefix) && (w.within == nil || w.within.Has(key))
}

// note is given the next edits under the prefix, in the order of the log, once all earlier changes have been returned.
func (w *Watcher) note(edits []edited) {
	seen := map[string]bool{}
	for _, e := range edits {
		if w.wants(e.key) && !seen[e.key] {
			seen[e.key], w.keys = true, append(w.keys, e.key)
		}
		w.done, w.end = edits[0].LogPosition()-1, e.LogPosition()
	}
}

// take returns what Await found.
func (w *Watcher) take(ctx context.Context) (changes []Change, err error) {
	if w.reset { // which only a watcher that is alone finds
		w.alone.events.Skip()
		w.end = w.alone.events.Passed()
	}
	end := w.end
	if err := w.eng.AwaitApplied(ctx, end); err != nil {
		return nil, err
	}
	if w.reset {
		if _, err := w.eng.View(ctx, func() (uint64, error) { return end, nil }); err != nil {
			return nil, err
		}
		w.reset, w.keys = false, nil
		return []Change{{Reset: true, At: w.eng.SessionAt(end)}}, nil
	}
	// The keys are read first, so that one sync serves for their edits and for any that have come since.
	began := time.Now()
	shown, err := w.eng.View(ctx, func() (position uint64, err error) {
		CloseAll(changes)
		changes, position, err = w.read(ctx)
		return max(position, end), err
	})
	if w.slow = time.Since(began) >= slowStep; err != nil {
		CloseAll(changes)
		return nil, err
	}
	for i := range changes {
		w.db.Issue(&changes[i].Item, shown)
		changes[i].At.Mark, changes[i].Shown = shown.Mark, shown.Position
	}
	if w.keys = w.keys[len(changes):]; len(w.keys) == 0 {
		last := &changes[len(changes)-1]
		last.At.Position = end
	}
	return changes, nil
}

// read returns the first of the changed keys, and how far the log must be synced to show them.
func (w *Watcher) read(ctx context.Context) (changes []Change, position uint64, err error) {
	began, pace, pinned := time.Now(), w.db.Pace(), false
	read := func(ctx context.Context, key string) (kv.Item, uint64, error) {
		return w.db.ReadWatched(ctx, key, !w.NoContexts)
	}
	for bytes := 0; len(changes) < len(w.keys) && bytes < watchBytesMax; {
		if keys := w.keys[len(changes):]; w.slow && !pinned && !w.pinning.Swap(true) {
			defer w.pinning.Store(false)
			w.eng.Log().BeginSync(w.end) // which so goes on beside the reads
			read = w.db.Pin(keys[:min(len(keys), pinnedKeys)], !w.NoContexts).ReadWatched
			began, pinned = time.Now(), true
		} else if len(changes) > 0 && time.Since(began) >= watchReadTime {
			break
		}
		if len(changes) >= promptKeys || bytes > promptBytes {
			pace.Yield()
		}
		asked := time.Now()
		item, touched, err := read(ctx, w.keys[len(changes)])
		w.slow = w.slow || time.Since(asked) >= slowStep
		skipped := errors.As(err, new(dictionary.Undecodable))
		if err != nil && !skipped {
			if len(changes) > 0 {
				break // the next call meets it
			}
			return nil, 0, err
		}
		changes = append(changes, Change{Item: item, Reset: skipped, At: w.eng.SessionAt(w.done)})
		position, bytes = max(position, touched), bytes+item.Memory()
	}
	return changes, position, nil
}
