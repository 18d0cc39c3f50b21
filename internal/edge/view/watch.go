package view

import (
	"context"
	"slices"
	"strings"

	"depotledger.example/depot/internal/document"
	"depotledger.example/depot/internal/edge/db"
	"depotledger.example/depot/internal/edge/local"
	"depotledger.example/depot/internal/edge/wire"
	"depotledger.example/depot/internal/engine"
	"depotledger.example/depot/internal/files/fileref"
	"depotledger.example/depot/internal/keyset"
	"depotledger.example/depot/internal/view/watch"
)

// A watcher that is behind looks for this many keys at a time, and returns about this many bytes of them.
const watchKeysMax, watchBytesMax = 1 << 10, 256 << 10

// A Watcher follows the keys with one prefix. Its methods are as those of a member's.
type Watcher = interface {
	Confine(keyset.Set)
	Rewind(positions uint64)
	Await(context.Context) error
	Next(context.Context) ([]watch.Change, error)
	Close()
}

type watcher struct {
	r      *Reader
	prefix string
	within keyset.Set // nil for every key with the prefix
	feed   *db.Feed
	reset  bool
	keys   []string // changed before the feed's position, and not yet returned
	done   uint64   // every change up to here has been returned
}

// Follow watches the keys with a prefix, from the moment from or else from now.
func (v *Reader) Follow(
	ctx context.Context, after engine.Session, prefix string, from engine.Session, _ bool,
) (Watcher, engine.Session, error) {
	w := &watcher{r: v, prefix: prefix}
	at, err := v.read(ctx, after, func(st local.Moment) (uint64, error) {
		if parts, err := v.store.Grant().Narrow(prefix); err != nil {
			return 0, err
		} else if !slices.ContainsFunc(parts, st.Installed.Hold) { // the install of any other part is a reset
			return 0, local.ErrFilling
		}
		w.done, w.reset = st.Position, st.CheckSession(st.Tables, from) != nil
		if !w.reset && from != (engine.Session{}) {
			w.done = from.Position
		}
		w.feed = v.store.DB.FeedAfter(w.done)
		return w.done, nil
	})
	if err != nil {
		return nil, at, err
	}
	at.Position = w.done
	return w, at, nil
}

// Confine leaves out the keys that are not within a set, unless that is nil.
func (w *watcher) Confine(within keyset.Set) { w.within = within }

// Rewind begins so many positions earlier, unless the watcher must begin with a reset.
func (w *watcher) Rewind(positions uint64) {
	if !w.reset {
		w.feed = w.r.store.DB.FeedAfter(w.done - positions)
	}
}

// Close does nothing, since a feed holds nothing.
func (w *watcher) Close() {}

// Await waits until there are changes. An error from ctx loses no work.
func (w *watcher) Await(ctx context.Context) error {
	return w.r.store.Committed.Until(ctx, func() (bool, error) {
		if w.reset || len(w.keys) > 0 {
			return true, nil
		}
		w.done = w.feed.Position()
		err := w.advance(ctx, w.r.store.State().Position)
		return w.reset || len(w.keys) > 0, err
	})
}

// advance notes the watched keys that have changed, up to a position.
func (w *watcher) advance(ctx context.Context, until uint64) (err error) {
	seen := map[string]bool{}
	for err == nil && w.feed.Position() < until && !w.reset && len(w.keys) < watchKeysMax {
		err = w.r.store.DB.View(ctx, func() (err error) {
			var changed []string
			changed, w.reset, err = w.feed.Next()
			for _, key := range changed {
				if strings.HasPrefix(key, w.prefix) && document.IsKey(key) == document.IsKey(w.prefix) &&
					fileref.IsKey(key) == fileref.IsKey(w.prefix) && (w.within == nil || w.within.Has(key)) && !seen[key] {
					seen[key], w.keys = true, append(w.keys, key)
				}
			}
			return err
		})
	}
	return err
}

// Next waits for changes, and reads them.
func (w *watcher) Next(ctx context.Context) ([]watch.Change, error) {
	if err := w.Await(ctx); err != nil {
		return nil, err
	}
	var rows []row
	end := w.feed.Position()
	at, err := w.r.read(ctx, engine.Session{}, func(st local.Moment) (position uint64, err error) {
		// A key that is no longer held has not been deleted, and must not be shown so.
		g := w.r.store.Grant()
		if w.reset = w.reset || slices.ContainsFunc(w.keys, func(key string) bool { return g.CheckHeld(st.State, key) != nil }); w.reset {
			end = st.Position
			return end, nil
		}
		rows, position, err = w.r.readRows(st, w.keys, watchBytesMax)
		return max(position, end), err
	})
	if err != nil {
		return nil, err
	} else if w.reset {
		w.reset, w.keys, w.feed, at.Position = false, nil, w.r.store.DB.FeedAfter(end), end
		return []watch.Change{{Reset: true, At: at}}, nil
	}
	changes := make([]watch.Change, len(rows))
	for i, r := range rows {
		if wire.HasMarker(r.record.Versions) {
			changes[i].Reset = true
		} else if changes[i].Item, err = w.r.item(ctx, r, at); err != nil {
			return nil, err
		}
		changes[i].At, changes[i].At.Position, changes[i].Shown = at, w.done, at.Position
	}
	if w.keys = w.keys[len(rows):]; len(w.keys) == 0 {
		changes[len(changes)-1].At.Position = end
	}
	return changes, nil
}
