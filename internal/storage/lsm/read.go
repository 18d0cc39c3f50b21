package lsm

import (
	"bytes"
	"errors"
	"slices"
	"sync"

	"depotledger.example/depot/internal/storage/disk"
	"depotledger.example/depot/internal/storage/sstable"
)

// A search is what one Get works in.
type search struct {
	stack  stack
	cursor sstable.Cursor
}

var searches = sync.Pool{New: func() any { return new(search) }}

// reusedBytesMax keeps the buffers of a few large values from being held for all.
const reusedBytesMax = 1 << 20

func (s *search) release() {
	if s.stack.reset(); cap(s.stack.copies)+cap(s.stack.folded) <= reusedBytesMax {
		searches.Put(s)
	}
}

// A Mark is the moment of a Reading. The zero Mark is before everything.
type Mark struct {
	epoch uint64
	upTo  place // in the active memtable
}

// A Reading is a copy of a key's value or, unless it is whole, of the change to it since some Mark.
type Reading struct {
	Value   []byte // nil for none
	Long    *Long  // in place of Value, and always whole; it must be closed
	Whole   bool
	Entries int // that were folded into it
	At      Mark
}

// Get returns a copy of key's value, or nil. It must be one that is only ever set whole.
func (t *Tree) Get(key []byte) ([]byte, error) {
	r, err := t.GetSince(key, Mark{})
	return r.Value, err
}

// GetSince reads only what has been applied to key since an earlier Reading of it,
// if that is all that has happened to the tree. Otherwise it reads the whole value.
func (t *Tree) GetSince(key []byte, since Mark) (r Reading, err error) {
	s := searches.Get().(*search)
	defer s.release()
	t.mu.RLock()
	known := t.damage
	if h := known.holes.holding(key); h != nil {
		t.mu.RUnlock()
		return Reading{}, &HoleError{*h}
	}
	r.At = Mark{t.epoch, t.active.arena.last}
	if since.epoch == t.epoch {
		t.active.find(key, since.upTo, everywhere, &s.stack)
	}
	if since.epoch == t.epoch && !s.stack.summarized && len(s.stack.longs) == 0 {
		t.mu.RUnlock()
		r.Whole = s.stack.whole
	} else {
		s.stack.reset()
		t.active.find(key, nowhere, everywhere, &s.stack)
		for _, m := range slices.Backward(t.frozen) {
			m.find(key, nowhere, everywhere, &s.stack)
		}
		v := t.use()
		t.mu.RUnlock()
		defer v.release()
		if err := v.find(key, &s.stack, &s.cursor, known); err != nil {
			return Reading{}, err
		}
		if r.Whole = true; t.opts.Long.tooLong(&s.stack) {
			r.Long, r.Entries = s.stack.long(), len(s.stack.values)
			return r, nil
		}
	}
	return t.foldFound(key, s, r)
}

// foldFound completes a reading with the value of the entries that a search has found.
func (t *Tree) foldFound(key []byte, s *search, r Reading) (Reading, error) {
	value, err := s.stack.fold(t.opts.MergeOperator, r.Whole)
	if errors.Is(err, disk.ErrDamaged) {
		err = t.Spoil(key, err)
	} else if err == nil && len(value) > 0 {
		r.Value, r.Entries = bytes.Clone(value), len(s.stack.values)
	}
	return r, err
}

// A Walk goes through the keys that have a value, as they were when it
// was made. It ends with a HoleError when it comes to a hole. It must be closed.
// The zero Walk has ended, and may not be moved.
type Walk struct {
	// Lenient makes it go on through holes. It skips the keys of those that
	// have left the tree, and gives what is left of the keys of the others.
	Lenient bool
	// Deleted makes it stop at the keys that have entries and no value too, so that each step's work is bounded.
	Deleted bool

	operator    MergeOperator
	version     *version
	memtables   []*memtable // oldest first
	upTo        place       // in the last of those
	views       []*memView  // of the memtables' keys in some regions
	regions     regions
	partition   *partition // that merge reads
	merge       merge
	window      *window // if it goes backward
	to, value   []byte
	passed      []byte // where it last began to look
	valid, long bool
	err         error
}

// Walk returns a walk that stands nowhere until Seek or SeekBack.
func (t *Tree) Walk() *Walk {
	now := t.Snapshot()
	defer now.Close()
	return now.Walk()
}

// Seek moves to the first key at or after from, which must be above every key
// that the walk has stood at or passed. The walk then ends before to, unless that is nil.
func (w *Walk) Seek(from, to []byte) bool {
	w.to, w.passed = to, append(w.passed[:0], from...)
	if w.partition != nil && isBelow(from, w.partition.to) && w.hasViewsOf(w.ahead(from)) {
		w.merge.seek(from)
	} else {
		w.enter(from)
	}
	return w.next()
}

// ahead returns the keys from one on that the walk may come to, before it must enter another partition.
func (w *Walk) ahead(from []byte) span { return span{from, w.to}.within(w.partition.span) }

func (w *Walk) enter(from []byte) {
	w.partition, w.merge.lenient = w.version.partitionOf(from), w.Lenient
	w.merge.start(from, w.viewsOf(w.ahead(from)), w.partition.tables)
}

// Next moves to the next key, and reports whether there is one.
func (w *Walk) Next() bool {
	if w.window != nil {
		return w.previous()
	}
	return w.next()
}

func (w *Walk) next() bool {
	for w.valid = false; !w.valid && w.Err() == nil; {
		end := w.partition.to
		switch last := end == nil || !isBelow(end, w.to); {
		case last && w.merge.next(w.to), !last && w.merge.next(end):
			if w.Lenient && w.merge.hasLeft() {
				w.merge.seek(w.merge.holes.holding(w.merge.key).To)
				continue
			} else if w.long = w.merge.tree.opts.Long.tooLong(&w.merge.stack); w.long {
				w.value, w.valid = nil, true
				continue
			}
			w.value, w.err = w.merge.stack.fold(w.operator, true)
			spoilt := errors.Is(w.err, disk.ErrDamaged)
			if spoilt {
				w.Spoil(w.err)
			}
			w.valid = (len(w.value) > 0 || spoilt || w.Deleted) && w.err == nil && !(w.Lenient && w.merge.hasLeft())
		case last:
			w.checkHoles(w.to)
			return false
		default:
			w.enter(end)
		}
	}
	if w.valid && len(w.merge.holes) > 0 {
		w.checkHoles(only(w.merge.key).to)
	}
	return w.valid
}

// checkHoles ends the walk if it has met a hole on its way to a key.
func (w *Walk) checkHoles(to []byte) {
	if !w.Lenient && w.Err() == nil {
		w.err = w.merge.holes.refuse(span{w.passed, to})
		w.valid = w.valid && w.err == nil
	}
}

// Spoil is Tree.Spoil for the current key. It ends the walk, unless that is lenient.
func (w *Walk) Spoil(cause error) {
	hole := w.merge.tree.Spoil(w.merge.key, cause)
	if w.merge.holes, w.err = w.merge.holes.with(hole.Hole), nil; !w.Lenient {
		w.valid, w.err = false, hole
	}
}

// Holes returns those that the tree had when the walk was made, and those that it has found, in key order.
func (w *Walk) Holes() []Hole { return w.merge.holes }

// End returns the key before which the walk ends, as Seek was last given it.
func (w *Walk) End() []byte { return w.to }

// Valid reports whether the walk stands at a key.
func (w *Walk) Valid() bool { return w.valid }

// Key returns the current key, which lasts until the walk moves.
func (w *Walk) Key() []byte { return w.merge.key }

// Value returns the current value, which lasts until the walk moves.
func (w *Walk) Value() []byte { return w.value }

// IsDeleted reports whether the current key has no value. Only a walk that has Deleted set stops at one.
func (w *Walk) IsDeleted() bool { return !w.long && len(w.value) == 0 }

// Long returns the current value in place of Value, if it is long. It may then fold to nothing.
func (w *Walk) Long() *Long {
	if !w.long {
		return nil
	}
	return w.merge.stack.long()
}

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
	w.merge.close()
	w.version, w.valid = nil, false
	return w.Err()
}
