package wide

import (
	"container/heap"
	"io"
	"runtime"
	"slices"

	"depotledger.example/depot/internal/causal"
)

// yieldEvery is some tens of microseconds' worth of elements. Go would otherwise
// let each reader keep a member's one core from other work for ten milliseconds.
const yieldEvery = 128

// An Operand is one of the changes that are folded.
type Operand struct {
	Value  []byte            // unless it is stored
	Long   bool              // it is wide
	Stored *io.SectionReader // of a wide one that is not in memory
}

// Size returns the bytes in some operands, and about how much memory they and a Reader of them hold.
func Size(operands []Operand) (bytes, memory int64) {
	for _, o := range operands {
		bytes, memory = bytes+int64(len(o.Value)), memory+int64(len(o.Value))+streamBytes
		if o.Stored != nil {
			bytes, memory = bytes+o.Stored.Size(), memory+windowBytes
		} else if !o.Long {
			memory += int64(len(o.Value)) // its wide form
		}
	}
	return bytes, memory
}

// A Reader folds changes as it steps through their dots. It holds one element of each.
type Reader struct {
	waiting streams
	taken   []*stream // which stand at the current dot
	header  causal.Header
	change  causal.Change
	adder   *stream // which has the current value
	steps   int
	err     error
}

// NewReader returns a reader that stands before the first dot. The operands are oldest first.
func NewReader(operands []Operand) *Reader {
	r := &Reader{}
	var parser causal.Parser
	for age, o := range operands {
		s := &stream{age: age, window: o.Value, stored: o.Stored}
		if !o.Long && len(o.Value) > 0 {
			parser.Reset()
			c, err := parser.Change(o.Value)
			if err != nil {
				return &Reader{err: err}
			}
			s.window = Append(nil, c)
		}
		if s.size = int64(len(s.window)); s.stored != nil {
			s.size = s.stored.Size()
		}
		r.taken = append(r.taken, s)
	}
	return r
}

// Next moves to the next dot that any operand names, and reports whether there is one.
func (r *Reader) Next() bool {
	for _, s := range r.taken {
		if r.steps++; r.steps%yieldEvery == 0 {
			runtime.Gosched()
		}
		if more, err := s.next(); err != nil {
			r.err = err
		} else if more {
			heap.Push(&r.waiting, s)
		}
	}
	r.taken, r.change, r.adder = r.taken[:0], causal.Change{}, nil
	var lists causal.Pile
	for r.err == nil && len(r.waiting) > 0 && (len(r.taken) == 0 || r.waiting[0].dot == r.taken[0].dot) {
		s := heap.Pop(&r.waiting).(*stream)
		if lists.Take(&s.head.Header); len(r.change.Adds) == 0 || len(s.head.Removes) > 0 {
			r.adder = s // as Then will take its version, if it has one
		}
		if r.taken = append(r.taken, s); len(r.taken) == 1 {
			r.change = s.head
		} else {
			r.change = r.change.Then(s.head)
		}
	}
	if len(r.taken) > 0 && r.Dot() == (causal.Dot{}) {
		lists.Into(&r.change)
		r.header = r.change.Header.Clone()
		return r.Next()
	}
	r.change.ApplyBans(r.header.Bans)
	return len(r.taken) > 0
}

// Header returns that of all the operands together, once Next has been called.
func (r *Reader) Header() causal.Header { return r.header }

// Dot returns the current dot.
func (r *Reader) Dot() causal.Dot { return r.taken[0].dot }

// Change returns what the operands do to the current dot, which may be nothing.
// It has no value, and lasts until the reader moves.
func (r *Reader) Change() causal.Change { return r.change }

// Length returns how long the current version's value is once it is decoded.
func (r *Reader) Length() int {
	if r.change.Adds[0].Tombstone {
		return 0
	}
	return r.adder.length
}

// Head returns a copy of Change.
func (r *Reader) Head() causal.Change {
	c := r.change.Clone()
	for i := range c.Adds {
		c.Adds[i].Author, c.Adds[i].Value = slices.Clone(c.Adds[i].Author), nil
	}
	return c
}

// Load is Head with the value. If that cannot be read it returns nothing, and the reader ends.
func (r *Reader) Load() causal.Change {
	c := r.Head()
	if len(c.Adds) > 0 && !c.Adds[0].Tombstone && r.err == nil {
		c.Adds[0].Value, r.err = r.adder.value()
	}
	if r.err != nil {
		return causal.Change{}
	}
	return c
}

// Err returns the error that ended the reader early, if one did.
func (r *Reader) Err() error { return r.err }
