// Package watch tells clients of the keys under a prefix as they change.
package watch

import (
	"bytes"
	"context"
	"errors"
	"runtime"
	"strings"
	"time"

	"golang.org/x/sync/semaphore"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/document"
	"depotledger.example/depot/internal/engine"
	"depotledger.example/depot/internal/kv"
	"depotledger.example/depot/internal/roster"
	"depotledger.example/depot/internal/signal"
	"depotledger.example/depot/internal/storage/store"
	"depotledger.example/depot/internal/system/dictionary"
)

const (
	// watchPause keeps a watcher of a quiet prefix from waking for every edit.
	watchPause = 2 * time.Millisecond
	// watchBytesMax bounds what one call to Next returns.
	watchBytesMax = 1 << 20
	// watchReadTime is how long one call to Next goes on to further keys.
	watchReadTime = 100 * time.Millisecond
	// A watcher that is behind looks this far ahead at a time: some milliseconds' work.
	watchEntriesMax, watchKeysMax = 16 << 10, 1 << 10
)

// A Change is a key as it is after one or more edits, or word that some
// changes were skipped. A watch that resumes from At misses nothing later.
type Change struct {
	Item  kv.Item
	Reset bool
	At    engine.Session
}

// CloseAll closes the items of some changes. Only the last can have a Rest, which counts for over watchBytesMax.
func CloseAll(changes []Change) {
	if len(changes) > 0 {
		changes[len(changes)-1].Item.Close()
	}
}

// A Watcher follows the keys with one prefix. It is a cursor into the log, so
// a slow one costs no memory: it is reset when the log has moved on.
type Watcher struct {
	// NoContexts is as in a kv.Query.
	NoContexts bool

	*Watches
	prefix string
	events *engine.Subscription
	reset  bool
	keys   []string // changed before the cursor, and not yet returned
	done   uint64   // every change up to here has been returned
}

// readersMax bounds the watchers that read the log at once, where one entry can be many MiB.
const readersMax = 4

// Watches are the watchers of one replica.
type Watches struct {
	eng     *engine.Engine
	db      *kv.DB
	readers *semaphore.Weighted
}

// New returns an engine's watches.
func New(eng *engine.Engine, db *kv.DB) *Watches {
	return &Watches{eng, db, semaphore.NewWeighted(readersMax)}
}

// Watch follows changes after from, or from now if that is zero.
func (ws *Watches) Watch(ctx context.Context, prefix string, from engine.Session) (*Watcher, engine.Session, error) {
	if keys := (store.Range{From: kv.FirstKey(prefix), To: prefix + "\xff"}); ws.eng.Store().Holes().Overlap(keys) {
		return nil, engine.Session{}, engine.ErrDamaged
	}
	events, err := ws.eng.Subscribe(ctx, engine.Position{Session: from})
	if err != nil {
		return nil, engine.Session{}, err
	}
	w := &Watcher{Watches: ws, prefix: prefix, events: events, done: events.Passed()}
	return w, ws.eng.SessionAt(w.done), nil
}

// Await waits until there are changes. An error from ctx loses no work.
func (w *Watcher) Await(ctx context.Context) error {
	for !w.reset && len(w.keys) == 0 {
		if err := w.advance(ctx); err != nil {
			return err
		}
	}
	return nil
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

// advance reads more of the log, waiting if there is none. It takes all that it
// is behind by: on a busy core each call waits its turn, and then for a sync.
func (w *Watcher) advance(ctx context.Context) error {
	w.done = w.events.Passed()
	if w.eng.Applied() <= w.done {
		signal.Sleep(ctx, watchPause)
	}
	if err := w.events.Await(ctx); err != nil {
		return err
	}
	runtime.Gosched() // links are read together, and one sync can serve for all that they brought
	until := min(w.eng.Applied(), w.done+watchEntriesMax)
	if synced := w.eng.Log().Synced(); w.done < synced {
		until = min(until, synced) // what is durable need not wait for what came after it
	}
	for seen := map[string]bool{}; !w.reset && len(w.keys) < watchKeysMax; {
		if more, err := w.step(ctx, until, seen); err != nil || !more {
			return err
		}
	}
	return nil
}

// step reads a few events, up to a position. It reports whether there were any.
func (w *Watcher) step(ctx context.Context, until uint64, seen map[string]bool) (more bool, err error) {
	if err := w.readers.Acquire(ctx, 1); err != nil {
		return false, err
	}
	defer w.readers.Release(1)
	events, err := w.events.NextUntil(until)
	w.note(events, seen)
	return len(events) > 0, err
}

// note adds the watched keys that events change, unless they have been seen.
func (w *Watcher) note(events []engine.Event, seen map[string]bool) {
	prefix := []byte(w.prefix)
	for i := range events {
		if w.reset = w.reset || events[i].Reset != nil && !events[i].Repaired; !bytes.Contains(events[i].Batch, prefix) {
			continue
		}
		b, _ := causal.ParseBatch(events[i].Batch) // it was parsed on its way in
		for _, e := range b.Edits {
			if strings.HasPrefix(e.Key, w.prefix) && !roster.Reserved(e.Key) && document.IsKey(e.Key) == document.IsKey(w.prefix) && !seen[e.Key] {
				seen[e.Key] = true
				w.keys = append(w.keys, e.Key)
			}
		}
	}
}

// take returns what advance found.
func (w *Watcher) take(ctx context.Context) (changes []Change, err error) {
	if w.reset {
		w.events.Skip()
	}
	end := w.events.Passed()
	if err := w.eng.AwaitApplied(ctx, end); err != nil {
		return nil, err
	}
	if _, err := w.eng.View(ctx, func() (uint64, error) { return end, nil }); err != nil {
		return nil, err
	}
	if w.reset {
		w.reset, w.keys = false, nil
		return []Change{{Reset: true, At: w.eng.SessionAt(end)}}, nil
	}
	// They share one sync. Keys that keep changing would otherwise each wait for their own.
	shown, err := w.eng.View(ctx, func() (position uint64, err error) {
		CloseAll(changes)
		changes, position, err = w.read(ctx)
		return position, err
	})
	if err != nil {
		CloseAll(changes)
		return nil, err
	}
	for i := range changes {
		w.db.Issue(&changes[i].Item, shown)
		changes[i].At.Mark = shown.Mark
	}
	if w.keys = w.keys[len(changes):]; len(w.keys) == 0 {
		last := &changes[len(changes)-1]
		last.At.Position = end
	}
	return changes, nil
}

// read returns the first of the changed keys, and how far the log must be synced to show them.
func (w *Watcher) read(ctx context.Context) (changes []Change, position uint64, err error) {
	began := time.Now()
	for bytes := 0; len(changes) < len(w.keys) && bytes < watchBytesMax && (len(changes) == 0 || time.Since(began) < watchReadTime); {
		item, touched, err := w.db.ReadItem(ctx, w.keys[len(changes)], !w.NoContexts)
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
