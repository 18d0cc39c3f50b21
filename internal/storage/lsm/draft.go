package lsm

import (
	"context"
	"errors"
	"time"

	"depotledger.example/depot/internal/signal"
	"depotledger.example/depot/internal/storage/sstable"
)

// draftMemtableBytes is how much a draft takes in before it writes a table.
const draftMemtableBytes = 4 << 20

// newView returns a tree with no manifest, no goroutine and no owner to tell of damage. It still needs a version.
func newView(like Options, dir string) *Tree {
	t := &Tree{
		opts:  Options{FS: like.FS, Dir: dir, MergeOperator: like.MergeOperator, Long: like.Long},
		epoch: 1, damage: new(damage), ctx: context.Background(), toCompact: signal.NewNudge(),
	}
	t.active = newMemtable(&t.opts, nil)
	return t
}

// A Draft is the new contents of some ranges, as they are put together for Replace: a stack of tables outside the
// tree, each of which lies over those before it. One goroutine at a time may use it.
type Draft struct {
	view     *Tree
	paths    []string
	metadata []byte // the tree's
}

// NewDraft returns an empty draft, which writes its own tables in dir. The caller makes and removes that folder.
func (t *Tree) NewDraft(dir string) *Draft {
	view := newView(t.opts, dir)
	view.current = view.newVersion([]partition{{}}, nil, flushHistory{})
	view.opts.OperatorUnder = t.opts.OperatorUnder
	return &Draft{view: view, metadata: t.Metadata()}
}

// AddTable lays the table at path over the draft.
func (d *Draft) AddTable(path string) error {
	if err := d.Spill(); err != nil {
		return err
	}
	opened, err := sstable.Open(d.view.opts.FS, path)
	if err != nil {
		return err
	} else if opened.Count() == 0 {
		return opened.Close()
	}
	f := &file{Table: opened, id: d.view.lastID.Add(1)}
	d.add(path, newVirtualTable(f, f.span()))
	return nil
}

func (d *Draft) add(path string, table virtualTable) {
	old := d.view.current
	d.view.current = d.view.newVersion([]partition{old.partitions[0].with(table)}, nil, flushHistory{})
	old.release()
	d.paths = append(d.paths, path)
}

// Apply lays entries over the draft.
func (d *Draft) Apply(entries []sstable.Entry) error {
	if d.view.Apply(entries) < draftMemtableBytes {
		return nil
	}
	return d.Spill()
}

// Spill writes out the entries that are only in memory.
func (d *Draft) Spill() error {
	t := d.view
	if t.active.keys == 0 {
		return nil
	}
	out := &output{tree: t, ctx: t.ctx, style: l0Style, rest: func(int) time.Duration { return 0 }}
	out.foldUnder(d.metadata)
	var m merge
	var err error
	for m.start(nil, []*memView{t.active.view(&t.mu, span{})}, nil); err == nil && m.next(nil); {
		err = t.writeFolded(&m, false, false, out)
	}
	if err == nil {
		err = errors.Join(out.cut(), t.damage.holes.refuse(span{}))
	}
	if err != nil {
		out.discard()
		return err
	}
	for _, table := range out.tables {
		d.add(t.opts.path(tableName(table.file.id)), table)
	}
	t.active = newMemtable(&t.opts, nil)
	return nil
}

// Walk returns a walk of the draft as it is now.
func (d *Draft) Walk() *Walk { return d.view.Walk() }

// Paths returns the draft's tables, oldest first. They are all of it after Spill.
func (d *Draft) Paths() []string { return d.paths }

// Close lets go of the tables, and leaves them on the disk.
func (d *Draft) Close() {
	d.view.current.release()
	d.view.closers.Wait()
}
