package tree

import (
	"context"
	"runtime"
	"time"

	"depotledger.example/depot/internal/table"
)

const (
	// A flush or a compaction works for a slice and then rests, so that on one
	// core a live edit never waits long for it.
	workSlice, restSlice = time.Millisecond, 2 * time.Millisecond
	// pressedRestSlice is a compaction's rest while live edits are queueing.
	pressedRestSlice = 12 * time.Millisecond
	// roomyCores is enough that it can have one to itself.
	roomyCores = 3
	// lookBytes is how much work is done between looks at the time.
	lookBytes = 16 << 10
	// entryWork is what handling an entry costs, in bytes.
	entryWork = 64
)

// An output is the new tables of one flush, compaction or ingest.
type output struct {
	tree     *Tree
	ctx      context.Context
	style    table.Style
	fold     Fold
	bytesMax int64                // of a table, if not zero
	rest     func() time.Duration // after a slice of work

	writer *table.Writer
	ids    []uint64
	pieces []piece
	work   int
	rested time.Time
}

func (o *output) newID() uint64 {
	o.ids = append(o.ids, o.tree.lastID.Add(1))
	return o.ids[len(o.ids)-1]
}

func (o *output) add(e table.Entry) (err error) {
	if o.writer == nil {
		if o.writer, err = table.Create(o.tree.opts.FS, o.tree.path(tableName(o.newID())), o.style); err != nil {
			return err
		}
	}
	if err := o.writer.Add(e); err != nil {
		return err
	}
	if o.bytesMax > 0 && o.writer.Size() >= o.bytesMax {
		return o.cut()
	}
	return nil
}

// pace is told of each value that has been handled, whether or not it was added.
func (o *output) pace(value []byte) error {
	if o.work += entryWork + len(value); o.work < lookBytes {
		return nil
	}
	if o.work = 0; runtime.NumCPU() < roomyCores && time.Since(o.rested) >= workSlice {
		if rest := o.rest(); rest > 0 && !o.rested.IsZero() {
			time.Sleep(rest)
		} else {
			runtime.Gosched()
		}
		o.rested = time.Now()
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
	f, err := o.tree.openFile(id)
	if err != nil {
		return err
	}
	if f.Count() == 0 {
		_ = f.Close()
		return o.tree.opts.FS.Remove(o.tree.path(tableName(id)))
	}
	o.pieces = append(o.pieces, newPiece(f, f.span()))
	return nil
}

// discard undoes an output that no manifest names. What it fails to remove, the next Open does.
func (o *output) discard() {
	if o.writer != nil {
		o.writer.Abandon()
	}
	for _, p := range o.pieces {
		_ = p.file.Close()
	}
	for _, id := range o.ids {
		_ = o.tree.opts.FS.Remove(o.tree.path(tableName(id)))
	}
}
