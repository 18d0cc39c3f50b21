package lsm

import "slices"

// A hole that one table's damage has made lies in a layer: the flushes above that table are whole,
// and still say what they have changed, until a compaction folds them into it. So the caller can
// fill the hole from a copy that lacks those changes.

// Doubt returns the tally at or below which lies all that is in doubt between two keys,
// unless some hole there is in no layer.
func (w *Walk) Doubt(from, to []byte) (tally uint64, layered bool) {
	for _, h := range w.merge.holes {
		if !h.span().overlaps(span{from, to}) {
			continue
		} else if h.Layer == 0 {
			return 0, false
		}
		tally = max(tally, h.Layer-1)
	}
	for _, p := range w.version.partitions {
		tally = max(tally, p.mergedUpTo(span{from, to}))
	}
	return tally, true
}

// mergedUpTo returns the highest tally of the compactions' tables that overlap s.
func (p *partition) mergedUpTo(s span) (tally uint64) {
	for _, piece := range p.pieces {
		if piece.file.merged && piece.overlaps(s) {
			tally = max(tally, piece.file.tally)
		}
	}
	return tally
}

// Above makes a new walk one of the changes above a tally that is no lower than Doubt's.
// Each Value is then a change, unless Whole says otherwise.
func (w *Walk) Above(tally uint64) { w.above, w.Lenient = &tally, true }

// Whole reports whether the current value replaces all that is older.
func (w *Walk) Whole() bool { return w.above == nil || w.merge.stack.whole }

func (w *Walk) pieces() []piece {
	if w.above == nil {
		return w.partition.pieces
	}
	return slices.DeleteFunc(slices.Clone(w.partition.pieces), func(p piece) bool { return p.file.tally <= *w.above })
}

// spares reports whether p's compaction should wait, so as to keep the layers above a hole.
// It waits only while the tree can afford that, and not for a table that could not be opened again.
func (c *compactor) spares(p *partition) bool {
	v, known := c.tree.useKnown()
	defer v.release()
	layered := slices.ContainsFunc(known.open, func(h Hole) bool {
		return h.span().overlaps(p.span) && h.Layer > p.mergedUpTo(h.span())
	})
	return layered && c.behind(v) < 0.5 && !slices.ContainsFunc(p.pieces, func(piece piece) bool {
		return slices.Contains(known.lost[piece.file.id], summaryOffset)
	})
}
