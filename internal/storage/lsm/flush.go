package lsm

import (
	"context"
	"errors"
	"time"

	"depotledger.example/depot/internal/storage/disk"
	"depotledger.example/depot/internal/storage/sstable"
)

// hotEntries in one memtable make a key hot. It would be in every table, and a
// read would have to visit them all, so a flush writes it whole.
const hotEntries = 8

// smallFlushBytes take no longer to sync than a manifest does. So the tables of such
// a memtable are synced beside the manifest, although other installs wait for that.
const smallFlushBytes = 1 << 20

// A Flush is a memtable on its way to the disk. The zero Flush is long done.
type Flush uint64

// Freeze begins to flush all that has been applied. The metadata becomes durable
// with it, in one step. Each call queues a memtable, so callers must bound them.
func (t *Tree) Freeze(metadata []byte) Flush {
	t.mu.Lock()
	defer t.mu.Unlock()
	keys := t.active.keys.count // the next will probably take as many
	t.active.filledIn = time.Since(t.active.began)
	t.active.metadata, t.frozen = metadata, append(t.frozen, t.active)
	t.active = newMemtable(&t.opts, keys+keys/16)
	t.epoch++
	t.toFlush.Send()
	return t.flushed + Flush(len(t.frozen))
}

// Await waits until f is durable. Flushes hurry meanwhile.
func (t *Tree) Await(ctx context.Context, f Flush) error {
	t.awaited.Add(1)
	defer t.awaited.Add(-1)
	return t.installed.Until(ctx, func() (bool, error) {
		t.mu.RLock()
		defer t.mu.RUnlock()
		if t.flushed >= f {
			return true, nil
		}
		return false, context.Cause(t.ctx)
	})
}

// flushOldest writes a table for each partition that the oldest frozen memtable touches.
func (t *Tree) flushOldest() (flushed bool, err error) {
	t.mu.Lock()
	if len(t.frozen) == 0 {
		t.mu.Unlock()
		return false, nil
	}
	view, v, known := t.frozen[0].view(&t.mu), t.use(), t.damage
	t.mu.Unlock()
	out := &output{tree: t, ctx: t.ctx, style: l0Style, words: &t.flushWords, rest: t.flushRest(view.memtable), ifRoom: true}
	if view.memtable.contentBytes() <= smallFlushBytes {
		out.group = disk.NewGroup(t.opts.FS)
		defer out.group.Abandon()
	}
	out.task.Budget, out.bytesMax = t.opts.Budget, t.opts.diskShare() // so that a partition has places to be split
	out.foldUnder(view.memtable.metadata)
	out.seqNum = t.opts.seqNum(view.memtable.metadata)
	err = t.writeMemtable(view, v, known, out)
	if v.release(); err != nil {
		if out.discard(); disk.NoSpace(err) {
			return false, disk.ErrNoRoom
		}
		return false, err
	}
	if t.opts.BeforeFlushed != nil {
		if err := t.opts.BeforeFlushed(); err != nil {
			out.discard()
			return false, err
		}
	}
	t.compactor.tookIn(out.tables, view.memtable.filledIn)
	return true, t.install(change{
		partitions: over(out.tables), metadata: view.memtable.metadata, flushed: true,
		unsynced: out.group, added: out.tables, missed: holeList(t.Holes()).missedBy(out.tables),
	})
}

func (t *Tree) writeMemtable(view *memView, older *version, known *damage, out *output) error {
	var m merge
	var cursor sstable.Cursor
	holes := known.asOf(0) // one that has been mended is still in the older tables, and a crash may leave it so
	m.start(nil, []*memView{view}, nil)
	for _, p := range older.partitions {
		for m.next(p.to) {
			own := len(m.stack.values)
			sound := holes.holding(m.key) == nil // or it must stay a change
			hot := sound && (own >= hotEntries || m.stack.summarized) && !t.opts.Long.tooLong(&m.stack)
			if whole := m.stack.whole; hot {
				// A long value is not worth rewriting at every flush.
				if err := older.find(m.key, &m.stack, &cursor, known); errors.As(err, new(*HoleError)) || err == nil && t.opts.Long.tooLong(&m.stack) {
					hot, m.stack.values, m.stack.longs, m.stack.whole = false, m.stack.values[:own], nil, whole
				} else if err != nil {
					return err
				}
			}
			if err := t.writeFolded(&m, hot, sound && len(p.tables) == 0, out); err != nil {
				return err
			}
		}
		if err := out.cut(); err != nil {
			return err
		}
	}
	return nil
}

// writeFolded writes the merge's current key. It is complete if the stack has
// all of the key's entries, and alone if no older table will be left under it.
func (t *Tree) writeFolded(m *merge, complete, alone bool, out *output) error {
	e := sstable.Entry{Key: m.key, Whole: m.stack.whole || complete || alone, Age: less(out.seqNum, m.stack.seqNum)}
	if out.operatorsOf != nil {
		out.operator, out.longOperator = out.operatorsOf(m.key)
	}
	var err error
	if t.opts.Long.tooLong(&m.stack) {
		e, err = out.foldLong(m, e)
	} else {
		err = out.foldShort(m, &e)
	}
	if errors.Is(err, disk.ErrDamaged) {
		_ = t.Spoil(m.key, err)
	} else if err != nil {
		return err
	}
	if e.Long || len(e.Value) > 0 || e.Whole && !alone { // an empty one hides what is older
		if err := out.add(e); err != nil {
			return err
		}
	}
	return out.pace(m, e.Value)
}
