package tree

import (
	"bytes"
	"slices"
	"sync"

	"depotledger.example/depot/internal/table"
)

// A search is what one Get works in.
type search struct {
	stack  stack
	cursor table.Cursor
}

var searches = sync.Pool{New: func() any { return new(search) }}

// reusedBytesMax keeps the buffers of a few large values from being held for all.
const reusedBytesMax = 1 << 20

// Get returns a copy of key's value, or nil, and how many entries were folded into it.
func (t *Tree) Get(key []byte) (value []byte, entries int, err error) {
	s := searches.Get().(*search)
	defer func() {
		if s.stack.reset(); cap(s.stack.copies)+cap(s.stack.folded) <= reusedBytesMax {
			searches.Put(s)
		}
	}()
	t.mu.RLock()
	t.active.find(key, &s.stack)
	for _, m := range slices.Backward(t.frozen) {
		m.find(key, &s.stack)
	}
	v := t.use()
	t.mu.RUnlock()
	defer v.release()
	if err := v.find(key, &s.stack, &s.cursor); err != nil {
		return nil, 0, err
	}
	if value, err = s.stack.fold(t.opts.Fold, true); err != nil || len(value) == 0 {
		return nil, 0, err
	}
	return bytes.Clone(value), len(s.stack.values), nil
}

// A Walk goes forward through the keys that have a value, as they were when it
// was made. It must be closed.
type Walk struct {
	fold      Fold
	version   *version
	memtables []*memView
	partition *partition // that merge reads
	merge     merge
	to, value []byte
	valid     bool
	err       error
}

// Walk returns a walk that stands nowhere until Seek.
func (t *Tree) Walk() *Walk {
	t.mu.Lock()
	defer t.mu.Unlock()
	w := &Walk{fold: t.opts.Fold, version: t.use()}
	for _, m := range t.frozen {
		w.memtables = append(w.memtables, m.view(&t.mu))
	}
	w.memtables = append(w.memtables, t.active.view(&t.mu))
	return w
}

// Seek moves to the first key at or after from, which must be above every key
// that the walk has stood at or passed. The walk then ends before to, unless that is nil.
func (w *Walk) Seek(from, to []byte) bool {
	if w.to = to; w.partition != nil && isBelow(from, w.partition.to) {
		w.merge.seek(from)
	} else {
		w.enter(from)
	}
	return w.Next()
}

func (w *Walk) enter(from []byte) {
	w.partition = w.version.partitionOf(from)
	w.merge.start(from, w.memtables, w.partition.pieces)
}

// Next moves to the next key, and reports whether there is one.
func (w *Walk) Next() bool {
	for w.valid = false; !w.valid && w.Err() == nil; {
		end := w.partition.to
		switch last := end == nil || !isBelow(end, w.to); {
		case last && w.merge.next(w.to), !last && w.merge.next(end):
			w.value, w.err = w.merge.stack.fold(w.fold, true)
			w.valid = len(w.value) > 0 && w.err == nil
		case last:
			return false
		default:
			w.enter(end)
		}
	}
	return w.valid
}

// Valid reports whether the walk stands at a key.
func (w *Walk) Valid() bool { return w.valid }

// Key returns the current key, which lasts until the walk moves.
func (w *Walk) Key() []byte { return w.merge.key }

// Value returns the current value, which lasts until the walk moves.
func (w *Walk) Value() []byte { return w.value }

// Err returns the error that ended the walk early, if one did.
func (w *Walk) Err() error {
	if w.err != nil {
		return w.err
	}
	return w.merge.err
}

// Close ends the walk, and returns Err.
func (w *Walk) Close() error {
	if w.version != nil {
		w.version.release()
	}
	w.version, w.valid = nil, false
	return w.Err()
}
