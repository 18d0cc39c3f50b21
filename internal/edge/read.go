package edge

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"runtime"
	"strings"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/document"
	"depotledger.example/depot/internal/edge/db"
	"depotledger.example/depot/internal/edge/wire"
	"depotledger.example/depot/internal/engine"
	"depotledger.example/depot/internal/kv"
	"depotledger.example/depot/internal/storage/envelope"
	"depotledger.example/depot/internal/storage/lsm"
	"depotledger.example/depot/internal/system/declared"
)

// touchedKeys has, for each slot of keys, the last position that changed one. A read waits for the log only that far.
type touchedKeys [4096]atomic.Uint64

func (t *touchedKeys) slot(key string) *atomic.Uint64 {
	return &t[xxhash.Sum64String(key)%uint64(len(t))]
}

// A moment is the state and the tree at one position.
type moment struct {
	*state
	tree db.Snapshot
}

// pin returns the present moment, whose tree must be closed. It waits while the overlays are being rebuilt.
func (e *Edge) pin(ctx context.Context) (m moment, _ error) {
	err := e.committed.Until(ctx, func() (pinned bool, _ error) {
		err := e.db.View(ctx, func() error {
			if m.state = e.state.Load(); !m.Rebuilding {
				m.tree, pinned = e.db.Snapshot(), true
			}
			return nil
		})
		return pinned, err
	})
	return m, err
}

// view calls read with one moment, then waits until the position that it returns is durable.
// So no crash can take back what a client is shown, and the session covers it.
func (e *Edge) view(ctx context.Context, after engine.Session, read func(moment) (position uint64, err error)) (engine.Session, error) {
	if err := e.awaitGreeting(ctx, false); err != nil {
		return engine.Session{}, e.explain(err)
	}
	st, err := e.pin(ctx)
	if err != nil {
		return engine.Session{}, e.explain(err)
	}
	var position uint64
	if err = st.admit(st.tree, after); err == nil {
		if err = e.reading.Acquire(ctx, 1); err == nil {
			position, err = read(st)
			e.reading.Release(1)
		}
	}
	st.tree.Close()
	if e.heed(ctx, after, err); err == nil {
		err = e.db.Sync(ctx, max(position, st.floor))
	}
	if err != nil {
		return engine.Session{}, e.explain(err)
	}
	return st.sessionAt(min(st.position, e.db.Synced())), nil
}

// admit passes a client whose last answer came at the moment after, if the edge has records to show it.
func (st *state) admit(tree reader, after engine.Session) error {
	if err := st.unready(); err != nil {
		return err
	}
	return st.checkSession(tree, after)
}

// explain turns an error of the storage, or of a wait, into one for a client.
func (e *Edge) explain(err error) error {
	switch gaveUp := errors.Is(err, context.DeadlineExceeded) || errors.Is(err, context.Canceled); {
	case errors.Is(err, ErrNotHeld), errors.Is(err, ErrFilling), errors.Is(err, engine.ErrSessionLost), err == kv.ErrTooManyBytes:
		return err
	case errors.Is(err, db.ErrClosed):
		return engine.ErrClosed
	case errors.As(err, new(*lsm.HoleError)):
		return engine.ErrDamaged // which must not name the range: a token may not see those keys
	case errors.Is(err, db.ErrFull), gaveUp && e.db.Volume.Full():
		return engine.ErrDiskFull
	case gaveUp:
		return fmt.Errorf("%w: %w", engine.ErrOverloaded, err)
	}
	return fmt.Errorf("%w: %w", engine.ErrDiskFailed, err)
}

// A row is a key, and the record that it shows.
type row struct {
	key    string
	record causal.Record
}

// readRow needs the tree and the state to be of one moment.
func (st *state) readRow(tree reader, key string) (row, error) {
	l, err := readLayers(tree, st.outbox, key)
	return row{key, l.shown}, err
}

// bytes returns about how much memory the row holds.
func (r row) bytes() int {
	const versionBytes = 100
	bytes := len(r.key) + r.record.Header.Memory()
	for v := range r.record.All() {
		bytes += versionBytes + len(v.Author) + len(v.Value)
	}
	return bytes
}

// readRows reads keys until their records pass some size, and returns how far the log must be synced to show them.
func (e *Edge) readRows(st moment, keys []string, bytesMax int) (rows []row, position uint64, err error) {
	for bytes := 0; len(rows) < len(keys) && bytes <= bytesMax; {
		key := keys[len(rows)]
		r, err := st.readRow(st.tree, key)
		if err != nil {
			return nil, 0, err
		}
		rows, position = append(rows, r), max(position, e.touched.slot(key).Load())
		size := r.bytes()
		e.paceGarbage(size)
		bytes += size
	}
	return rows, position, nil
}

// paceGarbage has a reader wait for a collection, once large records have been read to half of the memory.
// Otherwise readers outrun a collector that is short of processor time, and all that they allocate meanwhile counts as live.
func (e *Edge) paceGarbage(readBytes int) {
	const pacedBytesMin, garbageBytesMin = 1 << 20, 32 << 20
	if readBytes >= pacedBytesMin && e.garbage.Add(int64(readBytes)) >= max(e.opts.Memory/2, garbageBytesMin) {
		runtime.GC()
		e.garbage.Store(0)
	}
}

// item returns a row as a client reads it. Documents are merged here, where they hold up no writer.
func (e *Edge) item(ctx context.Context, r row, at engine.Session) (kv.Item, error) {
	if wire.HasMarker(r.record.Versions) {
		return kv.Item{}, fmt.Errorf("%q: %w until the members have been salvaged", strings.TrimPrefix(r.key, document.Prefix), envelope.ErrUndecodable)
	}
	done, err := e.admitMerge(ctx, r)
	if err != nil {
		return kv.Item{}, err
	}
	defer done()
	item, err := kv.DetachedItem(ctx, r.key, r.record)
	item.Context.Mark = markOf(at)
	return item, err
}

// admitMerge waits until there is memory to merge a row's document.
func (e *Edge) admitMerge(ctx context.Context, r row) (done func(), err error) {
	if !kv.LargeDocument(r.key, r.record) {
		return func() {}, nil
	} else if err := e.merging.LockContext(ctx); err != nil {
		return nil, e.explain(err)
	}
	return e.merging.Unlock, nil
}

// Get returns every value of key that has not been overwritten, or its document.
func (e *Edge) Get(ctx context.Context, after engine.Session, key string) (kv.Item, engine.Session, error) {
	page, at, err := e.GetMany(ctx, after, []string{key})
	if err != nil {
		return kv.Item{}, at, err
	}
	return page.Items[0], at, nil
}

// GetMany returns several keys at one moment.
func (e *Edge) GetMany(ctx context.Context, after engine.Session, keys []string) (kv.Page, engine.Session, error) {
	var rows []row
	at, err := e.view(ctx, after, func(st moment) (position uint64, err error) {
		for _, key := range keys {
			if err := e.grant.Load().checkHeld(st.state, key); err != nil {
				return 0, err
			}
		}
		if rows, position, err = e.readRows(st, keys, kv.ManyBytesMax); err == nil && len(rows) < len(keys) {
			err = kv.ErrTooManyBytes
		}
		return position, err
	})
	page := kv.Page{Items: make([]kv.Item, len(keys))}
	for i := 0; i < len(rows) && err == nil; i++ {
		page.Items[i], err = e.item(ctx, rows[i], at)
	}
	if err != nil {
		return kv.Page{}, engine.Session{}, err
	}
	return page, at, nil
}

// WrittenAt names the edge or the member that accepted a version from its client.
func (e *Edge) WrittenAt(v *causal.Version) string {
	if by := causal.ParseByline(v.Author); by.Edge != "" {
		return by.Edge
	}
	return e.state.Load().memberName(v.Dot.Origin.Member())
}

func (m *meta) memberName(id causal.MemberID) string {
	if name, known := m.Members[id]; known {
		return name
	}
	return fmt.Sprint("member-", id)
}

// Revoked reports whether a parent has said that a token is revoked.
func (e *Edge) Revoked(tokenID string) bool { return e.link.policy.Load().revoked[tokenID] }

// Ready reports whether the edge has a view to answer from.
func (e *Edge) Ready() bool { return e.state.Load().unready() == nil }

// Declared is LastDeclared, once the edge has heard from a parent.
func (e *Edge) Declared(context.Context) (*declared.Snapshot, error) {
	if len(e.state.Load().Members) == 0 {
		return declared.None, ErrFilling
	}
	return e.LastDeclared(), nil
}

// LastDeclared returns the roles, issuers and schemas that a parent last sent.
func (e *Edge) LastDeclared() *declared.Snapshot {
	return cmp.Or(e.link.policy.Load().declared, declared.None)
}
