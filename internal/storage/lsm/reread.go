package lsm

import (
	"bytes"
	"context"
	"slices"
)

// A Place is one block of one table.
type Place struct {
	Table  uint64
	Offset int64
}

func (h Hole) awaits(at Place) bool { return h.Awaits != nil && *h.Awaits == at }

// Reread ends the holes whose blocks can be read after all, as a marginal sector's may, and reports whether there were any.
func (t *Tree) Reread(ctx context.Context) (ended bool, err error) {
	for _, h := range t.Holes() {
		if h.Awaits == nil || !h.Awaits.soundIn(t) {
			continue
		}
		if err := t.compactor.compacting.LockContext(ctx); err != nil { // one that is running may have left the block out
			return ended, err
		}
		ended = t.compactor.regain(*h.Awaits) || ended
		t.compactor.compacting.Unlock()
		t.toCompact.Send()
	}
	return ended, nil
}

// soundIn reports whether a block is in use and sound, with the pages of its long value.
func (at Place) soundIn(t *Tree) bool {
	v := t.useCurrent()
	defer v.release()
	f := v.files[at.Table]
	return f != nil && f.Sound(at.Offset)
}

// regain ends the holes that await a block, if it is still in its place under all their keys. It needs c.compacting.
func (c *compactor) regain(at Place) bool {
	t := c.tree
	t.mu.Lock()
	defer t.mu.Unlock()
	d := t.damage.clone()
	if slices.ContainsFunc(d.open, func(h Hole) bool { return h.awaits(at) && !t.current.uses(at.Table, h.span()) }) {
		d.abandon(at)
		t.damage = d
		return false
	}
	if d.open = slices.DeleteFunc(d.open, func(h Hole) bool { return h.awaits(at) }); len(d.open) == len(t.damage.open) {
		return false // it has been mended meanwhile
	}
	d.lost[at.Table] = slices.DeleteFunc(slices.Clone(d.lost[at.Table]), func(offset int64) bool { return offset == at.Offset })
	if len(d.lost[at.Table]) == 0 {
		delete(d.lost, at.Table)
	}
	t.damage = d
	t.epoch++
	return true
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
