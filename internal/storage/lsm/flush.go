package lsm

import (
	"context"
	"errors"

	"depotledger.example/depot/internal/budget"
	"depotledger.example/depot/internal/storage/disk"
	"depotledger.example/depot/internal/storage/sstable"
)

// hotEntries in one memtable make a key hot. It would be in every table, and a
// read would have to visit them all, so a flush writes it whole.
const hotEntries = 8

// smallFlushBytes take no longer to sync than a manifest does. So the tables of such
// a memtable are synced beside the manifest, although other installs wait for that.
const smallFlushBytes = 1 << 20

// A flush's tables each list all of its memtable's words, if that adds no more than one part in wordsShare to them.
// Smaller tables would not use them all, so their values are coded again.
const wordsShare = 12

// A Flush is a memtable on its way to the disk. The zero Flush is long done.
type Flush uint64

// Freeze begins to flush all that has been applied. The metadata becomes durable
// with it, in one step. Each call queues a memtable, so callers must bound them.
func (t *Tree) Freeze(metadata []byte) Flush {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.active.freeze(metadata)
	t.frozen, t.active = append(t.frozen, t.active), newMemtable(&t.opts, t.active)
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
	oldest, v, known := t.frozen[0], t.use(), t.damage
	t.mu.Unlock()
	out := &output{tree: t, ctx: t.ctx, style: l0Style, words: &t.flushWords, rest: t.flushRest(oldest), ifRoom: true}
	if words := oldest.words; words != nil && oldest.bytes >= int64(words.Size()*len(v.partitions)*wordsShare) {
		out.words = words
	}
	if oldest.plainBytes <= smallFlushBytes {
		out.group = disk.NewGroup(t.opts.FS)
		defer out.group.Abandon()
	}
	out.task = budget.Task{Budget: t.opts.Budget, Priority: budget.Compaction, Need: t.flushNeed}
	out.bytesMax = t.opts.diskShare() // so that a partition has places to be split
	out.foldUnder(oldest.metadata)
	out.seqNum = t.opts.seqNum(oldest.metadata)
	err = t.writeMemtable(oldest, v, known, out)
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
	t.compactor.tookIn(out.tables, oldest.filledIn)
	return true, t.install(change{
		partitions: over(out.tables), metadata: oldest.metadata, flushed: true,
		unsynced: out.group, added: out.tables, missed: holeList(t.Holes()).missedBy(out.tables),
	})
}

func (t *Tree) writeMemtable(frozen *memtable, older *version, known *damage, out *output) error {
	var m merge
	for frozen.sortRun(&t.mu) { // the runs for which there has been no spare time
		if err := out.charge(&m, lookBytes); err != nil {
			return err
		}
	}
	source := newMemSource(frozen.view(&t.mu, span{}), nil)
	if source == nil {
		return nil
	}
	w := flushWriter{tree: t, older: older, known: known, out: out}
	w.holes = known.asOf(0) // one that has been mended is still in the older tables, and a crash may leave it so
	key, _ := source.seek(nil)
	for _, p := range older.partitions {
		for ; key != nil && isBelow(key, p.to); m.taken++ {
			var err error
			if l := source.newest(); l.needsNoFold(len(p.tables) == 0) {
				if err = w.copy(key, l, frozen); err == nil {
					key, err = source.next(), out.pace(&m, l.value)
				}
			} else {
				m.key = append(m.key[:0], key...)
				m.stack.reset()
				key, _ = source.take(&m.stack)
				err = w.fold(&m, len(p.tables) == 0)
			}
			if err != nil {
				return err
			}
		}
		if err := out.cut(); err != nil {
			return err
		}
	}
	return nil
}

// needsNoFold reports whether a key's newest link is all that a flush must write of it, as it is for most keys.
// alone says that no older table will be left under it.
func (l link) needsNoFold(alone bool) bool {
	whole := l.kind&kindWhole != 0
	return l.kind&(kindLong|kindSummary) == 0 && len(l.value) > 0 && (whole || l.kind&kindLater == 0 && !alone)
}

// A flushWriter writes the keys of a memtable over the tables of an older version.
type flushWriter struct {
	tree   *Tree
	older  *version
	known  *damage
	holes  holeList
	out    *output
	cursor sstable.Cursor
}

func (w *flushWriter) copy(key []byte, l link, from *memtable) error {
	e := sstable.Entry{Key: key, Value: l.value, Whole: l.kind&kindWhole != 0}
	if l.kind&kindCoded != 0 {
		return w.out.addCoded(e, from.words)
	}
	return w.out.add(e)
}

// fold writes the merge's current key, and writes it whole if it is hot.
func (w *flushWriter) fold(m *merge, alone bool) error {
	t, s := w.tree, &m.stack
	own, whole := len(s.values), s.whole
	sound := w.holes.holding(m.key) == nil // or it must stay a change
	hot := sound && (own >= hotEntries || s.summarized) && !t.opts.Long.tooLong(s)
	if hot {
		// A long value is not worth rewriting at every flush.
		err := w.older.find(m.key, s, &w.cursor, w.known)
		if errors.As(err, new(*HoleError)) || err == nil && t.opts.Long.tooLong(s) {
			hot, s.values, s.longs, s.whole = false, s.values[:own], nil, whole
		} else if err != nil {
			return err
		}
	}
	return t.writeFolded(m, hot, sound && alone, w.out)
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
