package lsm

import "slices"

// The tables around a damaged one still say much of what has been removed in its hole, and of what that cannot have lost.
// The owner surveys them before a compaction folds that away.

// floor returns the Floor of a hole in f.
func (f *file) floor() uint64 {
	if !f.plain || f.under() == 0 {
		return 0
	}
	return f.under() + 1
}

// Unfolded makes a new walk give every key's entries as they are, by Long. With over, it leaves out
// the tables that are not known to lie over that hole's damage.
func (w *Walk) Unfolded(over *Hole) {
	w.Above(0)
	w.unfolded, w.over = true, over
}

// tablesOver returns those of p's that came after the damaged one. Some may have its sequence number.
func (p *partition) tablesOver(h Hole, lost map[uint64][]int64) (over []virtualTable) {
	if h.Layer == 0 {
		return nil
	}
	last := len(p.tables) // that may be the damaged one
	for i, table := range p.tables {
		if _, worn := lost[table.file.id]; worn && table.file.seqNum == h.Layer-1 && table.overlaps(h.span()) {
			last = i
		}
	}
	for i, table := range p.tables { // those of two partitions that have been joined are not in one order
		if i > last || table.file.under() >= h.Layer-1 {
			over = append(over, table)
		}
	}
	return over
}

// awaitsSurvey reports whether p's tables must stay apart until the owner has looked at them. They never do for so long that writes stall.
func (c *compactor) awaitsSurvey(p *partition) bool {
	unsurveyed := c.tree.opts.Unsurveyed
	return unsurveyed != nil && len(p.tables) <= sparedDepthMax && slices.ContainsFunc(c.tree.Holes(), func(h Hole) bool {
		return h.Layer > 0 && h.span().overlaps(p.span) && unsurveyed(h)
	})
}
