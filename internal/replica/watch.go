package replica

import (
	"bytes"
	"context"
	"errors"
	"runtime"
	"strings"
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/document"
	"depotledger.example/depot/internal/roster"
	"depotledger.example/depot/internal/signal"
	"depotledger.example/depot/internal/storage/store"
	"depotledger.example/depot/internal/storage/wal"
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
	Item  Item
	Reset bool
	At    Session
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
	// NoContexts is as in a Query.
	NoContexts bool

	r      *Replica
	prefix string
	cursor *wal.Cursor
	reset  bool
	keys   []string // changed before the cursor, and not yet returned
	done   uint64   // every change up to here has been returned
}

// Watch follows changes after from, or from now if that is zero.
func (r *Replica) Watch(ctx context.Context, prefix string, from Session) (*Watcher, Session, error) {
	if keys := (store.Range{From: firstKey(prefix), To: prefix + "\xff"}); r.store.Holes().Overlap(keys) {
		return nil, Session{}, ErrDamaged
	}
	w := &Watcher{r: r, prefix: prefix}
	_, err := r.reader.view(ctx, func() (uint64, error) {
		w.done = r.reader.end()
		return w.done, nil
	})
	if err != nil {
		return nil, Session{}, err
	}
	if from != (Session{}) {
		held, err := r.Holds(from)
		if err != nil && !errors.Is(err, ErrSessionLost) {
			return nil, Session{}, err
		}
		if w.reset = !held; held {
			w.done = from.Position
		}
	}
	w.cursor = r.log.From(w.done + 1)
	return w, r.reader.sessionAt(w.done), nil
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
	w.done = w.cursor.Position() - 1
	if w.r.applied.Load() <= w.done {
		signal.Sleep(ctx, watchPause)
	}
	if err := awaitApplied(ctx, w.r, w.done+1); err != nil {
		return err
	}
	runtime.Gosched() // links are read together, and one sync can serve for all that they brought
	until := min(w.r.applied.Load(), w.done+watchEntriesMax)
	if synced := w.r.log.Synced(); w.done < synced {
		until = min(until, synced) // what is durable need not wait for what came after it
	}
	for seen := map[string]bool{}; w.cursor.Position() <= until && !w.reset && len(w.keys) < watchKeysMax; {
		if more, err := w.step(ctx, until, seen); err != nil || !more {
			return err
		}
	}
	return nil
}

// step reads a few entries, up to a position. It reports whether there were any.
func (w *Watcher) step(ctx context.Context, until uint64, seen map[string]bool) (more bool, err error) {
	if err := w.r.reader.watching.take(ctx); err != nil {
		return false, err
	}
	defer w.r.reader.watching.give()
	from := w.cursor.Position()
	entries, err := w.cursor.Next()
	if w.reset = errors.Is(err, wal.ErrDropped); err != nil && !w.reset {
		w.keys, w.cursor = nil, w.r.log.From(w.done+1)
		return false, w.r.explain(err)
	}
	if w.cursor.Position() > until+1 {
		entries, w.cursor = entries[:until+1-from], w.r.log.From(until+1)
	}
	w.note(entries, seen)
	return len(entries) > 0, nil
}

// note adds the watched keys that entries change, unless they have been seen.
func (w *Watcher) note(entries []wal.Entry, seen map[string]bool) {
	prefix := []byte(w.prefix)
	for i := range entries {
		if w.reset = w.reset || entries[i].Hole(); !bytes.Contains(entries[i].Batch, prefix) {
			continue
		}
		b, _ := causal.ParseBatch(entries[i].Batch) // it was parsed on its way in
		for _, e := range b.Edits {
			if strings.HasPrefix(e.Key, w.prefix) && !roster.Reserved(e.Key) && document.IsKey(e.Key) == document.IsKey(w.prefix) && !seen[e.Key] {
				seen[e.Key] = true
				w.keys = append(w.keys, e.Key)
			}
		}
	}
}

func awaitApplied(ctx context.Context, r *Replica, position uint64) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	return r.progressed.Until(ctx, func() (bool, error) {
		return r.applied.Load() >= position, context.Cause(r.ctx)
	})
}

// take returns what advance found.
func (w *Watcher) take(ctx context.Context) (changes []Change, err error) {
	end := w.cursor.Position() - 1
	if w.reset {
		end = max(end, w.r.applied.Load())
	}
	if err := awaitApplied(ctx, w.r, end); err != nil {
		return nil, err
	}
	if _, err := w.r.reader.view(ctx, func() (uint64, error) { return end, nil }); err != nil {
		return nil, err
	}
	if w.reset {
		w.reset, w.keys, w.cursor = false, nil, w.r.log.From(end+1)
		return []Change{{Reset: true, At: w.r.reader.sessionAt(end)}}, nil
	}
	// They share one sync. Keys that keep changing would otherwise each wait for their own.
	shown, err := w.r.reader.view(ctx, func() (position uint64, err error) {
		CloseAll(changes)
		changes, position, err = w.read(ctx)
		return position, err
	})
	if err != nil {
		CloseAll(changes)
		return nil, err
	}
	for i := range changes {
		changes[i].Item.Context.Mark, changes[i].At.Mark = shown.Mark, shown.Mark
		changes[i].Item.Context.Epoch = w.r.Roster().Epoch()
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
		item, touched, err := w.r.reader.readItem(ctx, w.keys[len(changes)], !w.NoContexts)
		skipped := errors.As(err, new(Undecodable))
		if err != nil && !skipped {
			if len(changes) > 0 {
				break // the next call meets it
			}
			return nil, 0, err
		}
		changes = append(changes, Change{Item: item, Reset: skipped, At: w.r.reader.sessionAt(w.done)})
		position, bytes = max(position, touched), bytes+item.Memory()
	}
	return changes, position, nil
}
