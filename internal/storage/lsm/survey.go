package lsm

import (
	"bytes"
	"slices"
)

// The tables around a damaged one still say much of what has been removed in its hole, and of what that cannot have lost.
// The owner surveys them before a compaction folds that away.

// floor returns the Floor of a hole in f.
func (f *file) floor() uint64 {
	if !f.plain || f.under() == 0 {
		return 0
	}
	return f.under() + 1
}

// holes returns those that the loss of some of f's keys leaves. Where older entries had been put back they have no Floor.
func (f *file) holes(lost span, awaits *Place) (holes []Hole) {
	add := func(to []byte, floor uint64) {
		if bytes.Compare(lost.from, to) < 0 {
			holes, lost.from = append(holes, Hole{From: lost.from, To: to, Layer: f.seqNum + 1, Floor: floor, Awaits: awaits}), to
		}
	}
	for _, s := range f.mended {
		if f.floor() > 0 && s.overlaps(lost) {
			s = s.within(lost)
			add(s.from, f.floor())
			add(s.to, 0)
		}
	}
	add(lost.to, f.floor())
	return holes
}

// possibleHoles returns the hole that each table would leave, if nothing in it had been mended.
func possibleHoles(partitions []partition) (holes []Hole) {
	for _, p := range partitions {
		for _, table := range p.tables {
			holes = append(holes, Hole{From: table.from, To: table.to, Layer: table.file.seqNum + 1, Floor: table.file.floor()})
		}
	}
	return holes
}

// noteUnlayered is told of the damage under which m takes entries. Only a hole that is in no layer has any put back.
func (m *memtable) noteUnlayered(d *damage) {
	var unlayered []span
	for _, h := range d.open {
		if h.Layer == 0 {
			unlayered = append(unlayered, h.span())
		}
	}
	m.damage, m.mended = d, union(m.mended, unlayered...)
}

// union returns the keys of some spans, all of which have an end, as spans that do not touch, in order.
func union(spans []span, more ...span) (joined []span) {
	for _, s := range slices.SortedFunc(slices.Values(slices.Concat(spans, more)), func(a, b span) int { return bytes.Compare(a.from, b.from) }) {
		if last := len(joined) - 1; last < 0 || bytes.Compare(joined[last].to, s.from) < 0 {
			joined = append(joined, s)
		} else if bytes.Compare(joined[last].to, s.to) < 0 {
			joined[last].to = s.to
		}
	}
	return joined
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
