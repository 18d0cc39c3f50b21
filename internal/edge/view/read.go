// Package view is the records that an edge shows. A [Puller] keeps them level with a parent, by pulls and comparisons,
// and a [Reader] answers clients from them, with the pending writes laid over by package overlay.
package view

import (
	"context"
	"fmt"
	"runtime"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/edge/link"
	"depotledger.example/depot/internal/edge/local"
	"depotledger.example/depot/internal/edge/view/overlay"
	"depotledger.example/depot/internal/edge/wire"
	"depotledger.example/depot/internal/engine"
	"depotledger.example/depot/internal/kv"
	"depotledger.example/depot/internal/signal"
	"depotledger.example/depot/internal/storage/envelope"
)

// A Reader answers reads, scans and watches. It is safe for concurrent use.
type Reader struct {
	ctx    context.Context // ends when the edge closes
	store  *local.Store
	link   *link.Link
	memory int64

	reading *semaphore.Weighted // held to read records, each of which is whole in memory before its size is known
	merging signal.Mutex        // held while a large document is merged
	garbage atomic.Int64        // the bytes of large records that have been read since the last collection
	census  atomic.Pointer[census]
}

// NewReader returns one that keeps within some memory.
func NewReader(ctx context.Context, store *local.Store, parents *link.Link, memory int64) *Reader {
	const readerBytes = 32 << 20 // allows for the copies that are made of a large record as it is read
	v := &Reader{ctx: ctx, store: store, link: parents, memory: memory, merging: signal.NewMutex()}
	v.reading = semaphore.NewWeighted(max(2, memory/readerBytes))
	v.census.Store(&census{began: time.Now()})
	return v
}

// read calls visit with one moment, then waits until the position that it returns is durable.
// So no crash can take back what a client is shown, and the session covers it.
func (v *Reader) read(
	ctx context.Context, after engine.Session, visit func(local.Moment) (position uint64, err error),
) (engine.Session, error) {
	if err := v.link.AwaitGreeting(ctx, false); err != nil {
		return engine.Session{}, v.store.Explain(err)
	}
	st, err := v.store.Pin(ctx)
	if err != nil {
		return engine.Session{}, v.store.Explain(err)
	}
	var position uint64
	if err = st.Admit(st.Tables, after); err == nil {
		if err = v.reading.Acquire(ctx, 1); err == nil {
			position, err = visit(st)
			v.reading.Release(1)
		}
	}
	st.Close()
	if v.store.Heed(ctx, after, err); err == nil {
		err = v.store.DB.Sync(ctx, max(position, st.Floor))
	}
	if err != nil {
		return engine.Session{}, v.store.Explain(err)
	}
	return st.SessionAt(min(st.Position, v.store.DB.Synced())), nil
}

// A row is a key, and the record that it shows.
type row struct {
	key    string
	record causal.Record
}

// bytes returns about how much memory the row holds.
func (r row) bytes() int { return len(r.key) + overlay.Bytes(r.record) }

// readRows reads keys until their records pass some size, and returns how far the log must be synced to show them.
func (v *Reader) readRows(st local.Moment, keys []string, bytesMax int) (rows []row, position uint64, err error) {
	for bytes := 0; len(rows) < len(keys) && bytes <= bytesMax; {
		key := keys[len(rows)]
		l, err := st.Tables.Layers(st.Outbox.Streams, key)
		if err != nil {
			return nil, 0, err
		}
		r := row{key, l.Shown}
		rows, position = append(rows, r), max(position, v.store.Touched(key))
		size := r.bytes()
		v.paceGarbage(size)
		bytes += size
	}
	return rows, position, nil
}

// paceGarbage has a reader wait for a collection, once large records have been read to half of the memory.
// Otherwise readers outrun a collector that is short of processor time, and all that they allocate meanwhile counts as
// live.
func (v *Reader) paceGarbage(readBytes int) {
	const pacedBytesMin, garbageBytesMin = 1 << 20, 32 << 20
	if readBytes >= pacedBytesMin && v.garbage.Add(int64(readBytes)) >= max(v.memory/2, garbageBytesMin) {
		runtime.GC()
		v.garbage.Store(0)
	}
}

// item returns a row as a client reads it. Documents are merged here, where they hold up no writer.
func (v *Reader) item(ctx context.Context, r row, at engine.Session) (kv.Item, error) {
	if wire.HasMarker(r.record.Versions) {
		return kv.Item{}, fmt.Errorf("%q: %w until the members have been salvaged",
			wire.ClientKey(r.key), envelope.ErrUndecodable)
	}
	done, err := v.AdmitMerge(ctx, r.key, r.record)
	if err != nil {
		return kv.Item{}, err
	}
	defer done()
	item, err := kv.DetachedItem(ctx, r.key, r.record)
	item.Context.Mark = local.MarkOf(at)
	return item, err
}

// AdmitMerge waits until there is memory to merge a record's document.
func (v *Reader) AdmitMerge(ctx context.Context, key string, r causal.Record) (done func(), err error) {
	if !kv.LargeDocument(key, r) {
		return func() {}, nil
	} else if err := v.merging.LockContext(ctx); err != nil {
		return nil, v.store.Explain(err)
	}
	return v.merging.Unlock, nil
}

// Get returns every value of key that has not been overwritten, or its document.
func (v *Reader) Get(ctx context.Context, after engine.Session, key string) (kv.Item, engine.Session, error) {
	page, at, err := v.GetMany(ctx, after, []string{key})
	if err != nil {
		return kv.Item{}, at, err
	}
	return page.Items[0], at, nil
}

// GetMany returns several keys at one moment.
func (v *Reader) GetMany(ctx context.Context, after engine.Session, keys []string) (kv.Page, engine.Session, error) {
	var rows []row
	at, err := v.read(ctx, after, func(st local.Moment) (position uint64, err error) {
		for _, key := range keys {
			if err := v.store.Grant().CheckHeld(st.State, key); err != nil {
				return 0, err
			}
		}
		if rows, position, err = v.readRows(st, keys, kv.ManyBytesMax); err == nil && len(rows) < len(keys) {
			err = kv.ErrTooManyBytes
		}
		return position, err
	})
	page := kv.Page{Items: make([]kv.Item, len(keys))}
	for i := 0; i < len(rows) && err == nil; i++ {
		page.Items[i], err = v.item(ctx, rows[i], at)
	}
	if err != nil {
		return kv.Page{}, engine.Session{}, err
	}
	return page, at, nil
}

// CheckSession returns the error that a call would get from a client whose last answer came at the moment after.
func (v *Reader) CheckSession(after engine.Session) error {
	_, err := v.RenewSession(after)
	return err
}

// RenewSession is CheckSession, and returns the present moment.
func (v *Reader) RenewSession(after engine.Session) (engine.Session, error) {
	return v.read(v.ctx, after, func(local.Moment) (uint64, error) { return 0, nil })
}

// Current returns what a key shows now, with no session and no wait for the disk. It needs Update.
func (v *Reader) Current(ctx context.Context, key string) (kv.Item, error) {
	l, err := v.store.Tables.Layers(v.store.State().Outbox.Streams, key)
	if err != nil {
		return kv.Item{}, v.store.Explain(err)
	}
	return v.item(ctx, row{key, l.Shown}, engine.Session{})
}
