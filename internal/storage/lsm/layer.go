package lsm

import (
	"maps"
	"slices"
)

// A hole that one table's damage has made lies in a layer: the flushes above that table are whole,
// and still say what they have changed, until a compaction folds them into it. So the caller can
// fill the hole from a copy that lacks those changes.

// Doubt returns the sequence number at or below which lies all that some holes leave in doubt between two keys,
// unless one there is in no layer.
func Doubt(holes []Hole, from, to []byte) (seqNum uint64, layered bool) {
	for _, h := range holes {
		if !h.span().overlaps(span{from, to}) {
			continue
		} else if h.Layer == 0 {
			return 0, false
		}
		seqNum = max(seqNum, h.Layer-1)
	}
	return seqNum, true
}

// FoldedAcross reports whether a compaction has folded changes from both sides of a sequence number, between two keys.
func (w *Walk) FoldedAcross(from, to []byte, seqNum uint64) bool {
	return slices.ContainsFunc(w.version.partitions, func(p partition) bool { return p.foldedAcross(span{from, to}, seqNum) })
}

func (p *partition) foldedAcross(s span, seqNum uint64) bool {
	return slices.ContainsFunc(p.tables, func(table virtualTable) bool {
		f := table.file
		return f.merged && seqNum < f.seqNum && (f.under() == 0 || f.under() < seqNum) && table.overlaps(s)
	})
}

// seqNumUnder returns a sequence number below that of every flush in some virtual tables, or zero.
func seqNumUnder(tables []virtualTable) uint64 {
	under := newestSeqNum(tables)
	for _, p := range tables {
		under = min(under, p.file.under())
	}
	return under
}

// under is seqNumUnder for one table.
func (f *file) under() uint64 {
	switch {
	case !f.merged:
		return less(f.seqNum, 1)
	case f.spans == 0:
		return 0
	}
	return less(f.seqNum, f.spans)
}

// Above makes a new walk one of the changes above a sequence number that is no lower than Doubt's, and that nothing is FoldedAcross.
// Each Value is then a change, unless Whole says otherwise.
func (w *Walk) Above(seqNum uint64) { w.above, w.Lenient = &seqNum, true }

// Whole reports whether the current value replaces all that is older.
func (w *Walk) Whole() bool { return w.above == nil || w.merge.stack.whole }

func (w *Walk) tables() []virtualTable {
	if w.above == nil {
		return w.partition.tables
	} else if w.over != nil {
		return w.partition.tablesOver(*w.over, w.merge.lost)
	}
	return slices.DeleteFunc(slices.Clone(w.partition.tables), func(p virtualTable) bool { return p.file.seqNum <= *w.above })
}

// sparedShare bounds a partition's flushes while they are kept apart: as a multiple of its base, or of a memtable.
const sparedShare = 4

// sparedDepthMax bounds their number, well before writes stall.
const sparedDepthMax = depthMax * 3 / 2

// spares reports whether p's older tables should be left alone, so as to keep the layers above a hole.
// Unless the disk may yet read a block there, they are only while the tree can afford that, and each could be opened again.
func (c *compactor) spares(p *partition) bool {
	return c.sparedLayer(p) > 0
}

// sparedLayer returns the highest Layer of the holes for whose sake p is spared, or zero.
func (c *compactor) sparedLayer(p *partition) (layer uint64) {
	known := c.known()
	awaited := c.awaitsSurvey(p)
	for _, h := range known.open {
		if h.Layer > 0 && h.span().overlaps(p.span) && (awaited || !p.foldedAcross(h.span(), h.Layer-1)) {
			layer = max(layer, h.Layer)
		}
	}
	costly := slices.ContainsFunc(p.tables, known.unopenable) || p.l0Bytes > sparedShare*max(p.baseBytes, c.tree.opts.MemtableBytes)
	if layer == 0 || len(p.tables) > sparedDepthMax || costly && !awaited && !p.awaitsBlock(known.open) {
		return 0
	}
	return layer
}

// unopenable reports whether a table that is open has lost its summary, so that a start would lose all of it.
func (d *damage) unopenable(table virtualTable) bool {
	return slices.Contains(d.lost[table.file.id], summaryOffset)
}

// readable returns the keys of a virtual table that are in none of its lost blocks.
func (d *damage) readable(table virtualTable) []span {
	return table.without(slices.Collect(maps.Values(table.file.blocksAt(d.lost[table.file.id]))))
}

// renews reports whether what can be read of an unopenable table must be written again by itself, so that a block keeps its place.
func (p *partition) renews(table virtualTable, known *damage) bool {
	return known.unopenable(table) && p.awaitsBlock(known.open) && len(known.readable(table)) > 0
}

// toRenew returns the first such table of p's, or -1.
func (c *compactor) toRenew(p *partition) int {
	known := c.known()
	return slices.IndexFunc(p.tables, func(table virtualTable) bool { return p.renews(table, known) })
}

// awaitsBlock reports whether one of some holes is in p, and would end if the disk read its block after all.
func (p *partition) awaitsBlock(holes []Hole) bool {
	return slices.ContainsFunc(holes, func(h Hole) bool { return h.Awaits != nil && h.span().overlaps(p.span) })
}

// topJob returns the compaction that keeps a spared partition from growing too deep, or too large, if one is due. It merges only tables above a layer.
func (p *partition) topJob(layer uint64, memtableBytes int64) job {
	first, newer := len(p.tables), int64(0)
	for ; first > 1 && p.above(first-1, layer); first-- {
		newer += p.tables[first-1].bytes
	}
	if top := len(p.tables) - depthMax/4; len(p.tables) > depthMax && top >= first {
		first = top
	} else if len(p.tables)-first < 2 || newer <= max(2*p.tables[first].bytes, sparedShare*max(p.baseBytes, memtableBytes)) {
		return job{}
	}
	return job{partition: p, first: first, asked: true}
}

// above reports whether p's tables from one on all came after a layer.
func (p *partition) above(first int, layer uint64) bool {
	return seqNumUnder(p.tables[first:])+1 >= layer
}
