package lsm

import (
	"bytes"
	"errors"
	"io"
	"slices"

	"depotledger.example/depot/internal/storage/sstable"
)

// A LongForm is a second encoding of changes, which can be folded as it is read. The tree
// keeps in it whatever would otherwise grow without bound, and never holds that in memory.
type LongForm struct {
	// ShortBytesMax is the most that a fold may leave in the usual encoding.
	ShortBytesMax int
	// Lengthen returns the long form of a change.
	Lengthen func(short []byte) ([]byte, error)
	// OperatorUnder is as the tree's own.
	OperatorUnder func(metadata []byte) LongOperator
}

// A LongOperator is a MergeOperator that writes a long result to out, and returns only a short one.
type LongOperator func(out io.Writer, operands []Operand, whole bool) (short []byte, err error)

// An Operand is one of a key's changes.
type Operand struct {
	Value  []byte // unless it is stored
	Long   bool
	Stored *io.SectionReader // of a long one that is in a table
}

// A longEntry says that one of a stack's values is long.
type longEntry struct {
	at     int
	stored *io.SectionReader // and file are nil for one in a memtable
	file   *file
}

// pushStored adds the entry at which a cursor in f stands.
func (s *stack) pushStored(t *Tree, f *file, c *sstable.Cursor) {
	e := c.Entry()
	if t.opts.Loose && len(e.Value) == 0 && !e.Long {
		return
	} else if e.Long {
		long := c.Long()
		s.longs = append(s.longs, longEntry{len(s.values), io.NewSectionReader(watchedRead{t, f, long}, 0, long.Size()), f})
	}
	s.copies = append(s.copies, e.Value...)
	s.push(s.copies[len(s.copies)-len(e.Value):], e.Whole && !t.opts.Loose)
}

// A watchedRead makes a hole of the damage that it meets.
type watchedRead struct {
	tree *Tree
	file *file
	from io.ReaderAt
}

func (w watchedRead) ReadAt(p []byte, at int64) (int, error) {
	n, err := w.from.ReadAt(p, at)
	if err != nil {
		err = w.tree.holeFrom(w.file, err)
	}
	return n, err
}

// tooLong reports whether a stack must be folded as it is read. The usual fold is
// quicker, so that is kept for a few short changes of the largest size.
func (f *LongForm) tooLong(s *stack) bool {
	if len(s.longs) > 0 || len(s.values) < 2 || f == nil {
		return len(s.longs) > 0
	}
	size := 0
	for _, value := range s.values {
		size += len(value)
	}
	return size > 3*f.ShortBytesMax
}

// operands returns a stack's changes, oldest first. They outlive it, but not their files.
func (s *stack) operands() []Operand {
	operands := make([]Operand, len(s.values))
	for _, l := range s.longs {
		if operands[l.at] = (Operand{Long: true, Stored: l.stored}); l.stored == nil {
			operands[l.at].Value = s.values[l.at]
		}
	}
	for i := range operands {
		if !operands[i].Long {
			operands[i].Value = bytes.Clone(s.values[i])
		}
	}
	slices.Reverse(operands)
	return operands
}

// A Long is a key's value at one moment, when that is too large to be folded in memory.
// It keeps its own tables open, and no others, until it is closed. That may be after the tree is.
type Long struct {
	Operands []Operand // oldest first
	files    []*file
}

// long needs a version that has the stack's files.
func (s *stack) long() *Long {
	l := &Long{Operands: s.operands()}
	for _, e := range s.longs {
		if e.file != nil {
			e.file.versions.Add(1)
			l.files = append(l.files, e.file)
		}
	}
	return l
}

// Close lets go of the tables.
func (l *Long) Close() {
	releaseFiles(l.files)
	l.files = nil
}

// foldLong folds the merge's current key into e, whose long value it writes as it goes.
func (o *output) foldLong(m *merge, e sstable.Entry) (_ sstable.Entry, err error) {
	e.Value, err = o.longOperator(writerFunc(func(p []byte) error {
		if err := o.create(e.Key); err != nil {
			return err
		}
		e.Long = true
		_, err := o.writer.Long(e.Key).Write(p)
		return errors.Join(err, o.pace(m, p))
	}), m.stack.operands(), e.Whole)
	return e, err
}

// foldShort folds the merge's current key into e, which becomes long if it has outgrown the usual form.
func (o *output) foldShort(m *merge, e *sstable.Entry) (err error) {
	values, rewrites := m.stack.values, o.operatorsOf != nil
	if len(values) == 1 && len(values[0]) > 0 && (rewrites || o.bottom && o.tree.opts.replicated(m.key)) {
		m.stack.whole = false // so that the operator is called
	}
	e.Value, err = m.stack.fold(o.operator, e.Whole)
	grown := len(values) > 1 || rewrites && len(values) == 1 && len(e.Value) > len(values[0])
	if form := o.tree.opts.Long; form != nil && grown && len(e.Value) > form.ShortBytesMax && err == nil {
		e.Value, err = form.Lengthen(e.Value)
		e.Long = true
	}
	return err
}

type writerFunc func([]byte) error

func (w writerFunc) Write(p []byte) (int, error) { return len(p), w(p) }
