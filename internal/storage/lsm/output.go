package lsm

import (
	"context"
	"errors"
	"fmt"
	"time"

	"depotledger.example/depot/internal/budget"
	"depotledger.example/depot/internal/storage/disk"
	"depotledger.example/depot/internal/storage/sstable"
)

const (
	// lookBytes is how much work is done between looks at the time.
	lookBytes = 16 << 10
	// entryWork is what handling an entry costs, in bytes.
	entryWork = 64
)

// An output is the new tables of one flush, compaction or ingest.
type output struct {
	tree         *Tree
	ctx          context.Context
	style        sstable.Style
	words        *sstable.Vocabulary // for the tables of Worded keys, if not nil
	operator     MergeOperator
	longOperator LongOperator
	bottom       bool                          // it replaces a partition's oldest tables
	seqNum       uint64                        // of the newest that it may hold
	bytesMax     int64                         // of a table, if not zero
	rest         func(taken int) time.Duration // after a slice of work
	group        *disk.Group                   // if not nil, is left to sync the tables
	ifRoom       bool                          // it fails where it would have waited for space
	// operatorsOf, if not nil, is a Rewriter's, and sets the two operators for each key.
	operatorsOf func(key []byte) (MergeOperator, LongOperator)

	writer *sstable.Writer
	ids    []uint64
	tables []virtualTable
	work   int
	task   budget.Task
}

// foldUnder chooses the operators, by the metadata of the entries that are to be written.
func (o *output) foldUnder(metadata []byte) {
	opts := &o.tree.opts
	if o.operator = opts.MergeOperator; opts.OperatorUnder != nil {
		o.operator = opts.OperatorUnder(metadata)
	}
	if opts.Long != nil {
		o.longOperator = opts.Long.OperatorUnder(metadata)
	}
}

func (o *output) newID() uint64 {
	o.ids = append(o.ids, o.tree.lastID.Add(1))
	return o.ids[len(o.ids)-1]
}

// create begins a table at a key, unless one is being written.
func (o *output) create(key []byte) (err error) {
	if opts, style := &o.tree.opts, o.style; o.writer == nil {
		if opts.Worded.To != nil && opts.Worded.span().holds(key) {
			style.Words = o.words
		}
		if opts.StyleOf != nil {
			style = opts.StyleOf(key, style)
		}
		files := opts.FS
		if o.group != nil {
			files = o.group
		} else if o.ifRoom {
			files = disk.IfRoom(files)
		}
		o.writer, err = sstable.Create(files, opts.path(tableName(o.newID())), style)
	}
	return err
}

func (o *output) add(e sstable.Entry) error {
	if err := o.create(e.Key); err != nil {
		return err
	}
	return o.added(o.writer.Add(e))
}

// addCoded is add for an entry whose value has been coded.
func (o *output) addCoded(e sstable.Entry, by *sstable.Vocabulary) error {
	if err := o.create(e.Key); err != nil {
		return err
	}
	return o.added(o.writer.AddCoded(e, by))
}

// added follows an entry, and cuts a table that is full.
func (o *output) added(err error) error {
	if err == nil && o.bytesMax > 0 && o.writer.Size() >= o.bytesMax {
		return o.cut()
	}
	return err
}

// pace is told of each value that has been handled, whether or not it was added.
func (o *output) pace(m *merge, value []byte) error { return o.charge(m, entryWork+len(value)) }

// charge counts some work, in bytes, and rests if it is time to.
func (o *output) charge(m *merge, work int) error {
	if o.work += work; o.work < lookBytes {
		return nil
	}
	if o.work = 0; o.task.Due() {
		o.task.Rest(o.ctx, o.rest(m.taken))
	}
	if err := context.Cause(o.tree.ctx); err != nil {
		return err
	}
	return context.Cause(o.ctx)
}

// cut finishes the table being written, if there is one.
func (o *output) cut() error {
	writer := o.writer
	if o.writer = nil; writer == nil {
		return nil
	}
	if err := writer.Close(); err != nil {
		return err
	}
	return o.open(o.ids[len(o.ids)-1])
}

func (o *output) open(id uint64) error {
	f, err := o.tree.opts.openFile(id)
	if errors.Is(err, disk.ErrDamaged) {
		return fmt.Errorf("%w: %v", ErrUnwritten, err)
	} else if err != nil {
		return err
	}
	if f.Count() == 0 {
		_ = f.Close()
		return o.tree.opts.FS.Remove(o.tree.opts.path(tableName(id)))
	}
	f.seqNum = o.seqNum
	o.tables = append(o.tables, newVirtualTable(f, f.span()))
	return nil
}

// discard undoes an output that no manifest names. What it fails to remove, the next Open does.
func (o *output) discard() {
	if o.writer != nil {
		o.writer.Abandon()
	}
	for _, p := range o.tables {
		_ = p.file.Close()
	}
	for _, id := range o.ids {
		_ = o.tree.opts.FS.Remove(o.tree.opts.path(tableName(id)))
	}
}
