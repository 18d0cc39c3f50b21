package lsm

import (
	"bytes"
	"context"
	"slices"
)

// A Place is one block of one table, or its summary.
type Place struct {
	Table  uint64
	Offset int64
}

func (h Hole) awaits(at Place) bool { return h.Awaits != nil && *h.Awaits == at }

// awaiting returns the keys of those of some holes that would end if a place could be read.
func awaiting(holes []Hole, at Place) (keys []span) {
	for _, h := range holes {
		if h.awaits(at) {
			keys = append(keys, h.span())
		}
	}
	return union(keys)
}

// remaining returns p's virtual tables as a manifest names them, and as they must be when a place is read again.
// They lack the keys that no hole awaits of such a place, whose old entries would undo a Mend. So a table that has been renewed
// is named only while its block is awaited.
func (d *damage) remaining(p *partition) (tables []virtualTable) {
	for _, table := range p.tables {
		f := table.file
		var gone []span
		if f.unopened {
			gone = table.without(awaiting(d.open, Place{f.id, summaryOffset}))
		}
		for offset, block := range f.blocksAt(d.lost[f.id]) {
			if keys := awaiting(d.open, Place{f.id, offset}); len(keys) > 0 || d.unopenable(table) {
				gone = append(gone, block.without(keys)...)
			}
		}
		tables = append(tables, table.less(gone)...)
	}
	return tables
}

// Reread ends the holes whose blocks or tables can be read after all, as a marginal sector's may, and reports whether there were any.
func (t *Tree) Reread(ctx context.Context) (ended bool, err error) {
	for _, h := range t.Holes() {
		if h.Awaits == nil {
			continue
		}
		if f, sound := h.Awaits.reread(t); sound {
			regained, err := t.compactor.regain(ctx, *h.Awaits, f)
			if f != nil && !regained {
				_ = f.Close() // it was only read
			}
			if ended = ended || regained; err != nil {
				return ended, err
			}
		}
	}
	return ended, nil
}

// reread reports whether a block is in use and sound, with the pages of its long value. If it has had to open the table, it returns that.
func (at Place) reread(t *Tree) (opened *file, sound bool) {
	v := t.useCurrent()
	defer v.release()
	if f := v.files[at.Table]; f != nil {
		return nil, f.Sound(at.Offset)
	}
	for _, p := range v.partitions {
		for _, table := range p.tables {
			if was := table.file; was.id == at.Table && at.Offset == summaryOffset {
				f, err := t.opts.openSaved(savedTable{Table: was.id, Stamp: was.Stamp()})
				if err != nil {
					return nil, false
				}
				f.seqNum, f.merged, f.spans, f.plain, f.mended = was.seqNum, was.merged, was.spans, was.plain, was.mended
				return f, true
			}
		}
	}
	return nil, false
}

// regain ends the holes that await a place, if its table is still under all their keys. One that has only now been opened is put there.
func (c *compactor) regain(ctx context.Context, at Place, opened *file) (bool, error) {
	t := c.tree
	if err := c.compacting.LockContext(ctx); err != nil { // one that is running may have left the block out
		return false, err
	}
	defer t.toCompact.Send()
	defer c.compacting.Unlock()
	if err := t.installing.LockContext(ctx); err != nil {
		return false, err
	}
	defer t.installing.Unlock()
	t.mu.Lock()
	defer t.mu.Unlock()
	d := t.damage.clone()
	if slices.ContainsFunc(d.open, func(h Hole) bool { return h.awaits(at) && !t.current.uses(at.Table, h.span()) }) {
		d.abandon(at)
		t.damage = d
		return false, nil
	}
	if d.open = slices.DeleteFunc(d.open, func(h Hole) bool { return h.awaits(at) }); len(d.open) == len(t.damage.open) {
		return false, nil // it has been mended meanwhile
	}
	d.renewAround(t.damage.open, at)
	d.lost[at.Table] = slices.DeleteFunc(slices.Clone(d.lost[at.Table]), func(offset int64) bool { return offset == at.Offset })
	if len(d.lost[at.Table]) == 0 {
		delete(d.lost, at.Table)
	}
	old := t.current
	t.current, t.damage = old.withRegained(t.damage, opened), d
	old.release()
	t.epoch++
	return true, nil
}

// renewAround makes new holes of those that overlap a place, since a Mend may have been worked out without its entries.
// So was the annotation of one of the tree's own.
func (d *damage) renewAround(was []Hole, at Place) {
	for i, h := range d.open {
		if slices.ContainsFunc(was, func(ended Hole) bool { return ended.awaits(at) && ended.span().overlaps(h.span()) }) {
			d.found++
			if d.open[i].serial = d.found; len(h.Note) == 0 {
				d.open[i].Annotation = nil
			}
		}
	}
}

// withRegained returns v with only what remains of each table, and with one that has been opened, if any, in the place that was kept for it.
// The next manifest has that with the end of the holes.
func (v *version) withRegained(known *damage, opened *file) *version {
	partitions := make([]partition, len(v.partitions))
	for i, p := range v.partitions {
		tables := known.remaining(&p)
		for j, table := range tables {
			if opened != nil && table.file.id == opened.id {
				tables[j] = newVirtualTable(opened, table.span)
			}
		}
		partitions[i] = partition{span: p.span}.with(tables...)
	}
	next := v.tree.newVersion(partitions, v.flushHistory)
	next.sequence = v.sequence
	return next
}

// StopRereading is for a caller that is about to rewrite all that it can read, and then to close the tree.
// No block that is lost now or later will come back, unless all its holes are among those spared. The next flush or ingest makes that durable.
func StopRereading(t *Tree, spared ...Hole) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.damage = t.damage.finalized(spared)
}

func (d *damage) finalized(spared []Hole) *damage {
	c := d.clone()
	for _, h := range d.open {
		if h.Awaits != nil && !slices.ContainsFunc(spared, func(s Hole) bool { return s.serial == h.serial }) {
			c.abandon(*h.Awaits)
		}
	}
	c.final = true
	return c
}

// abandon makes sure that a block is never read again.
func (d *damage) abandon(at Place) {
	for i := range d.open {
		if d.open[i].awaits(at) {
			d.open[i].Awaits = nil
		}
	}
}

// regained reports whether one of some holes that were known has been ended by Reread, between two keys.
func (d *damage) regained(known []Hole, s span) bool {
	return slices.ContainsFunc(known, func(k Hole) bool {
		return k.Awaits != nil && k.span().overlaps(s) && !slices.ContainsFunc(d.open, func(h Hole) bool { return h.serial == k.serial })
	})
}

// uses reports whether every partition still reads its share of some keys from a table.
func (v *version) uses(id uint64, keys span) bool {
	return !slices.ContainsFunc(v.partitions, func(p partition) bool {
		share := keys.within(p.span)
		return p.overlaps(keys) && !slices.ContainsFunc(p.tables, func(table virtualTable) bool {
			return table.file.id == id && table.holds(share.from) && bytes.Compare(share.to, table.to) <= 0
		})
	})
}
