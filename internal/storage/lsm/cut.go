package lsm

import "slices"

// A cut deletes a range from all the tables that the tree had when Replace gave that range new contents.
// It is forgotten once compactions have rewritten them.
type cut struct {
	Range
	LastTable uint64 // tables are numbered in the order in which they are begun
}

func (c cut) hides(table virtualTable) bool {
	return table.file.id <= c.LastTable && table.overlaps(c.span())
}

// cutFrom returns the keys that are cut from a table, in order.
func cutFrom(id uint64, cuts []cut) (spans []span) {
	for _, c := range cuts {
		if id <= c.LastTable {
			spans = append(spans, c.span())
		}
	}
	return union(spans)
}

// lastCutAt returns the highest table whose entry for key is cut, or zero.
func lastCutAt(key []byte, cuts []cut) (id uint64) {
	for _, c := range cuts {
		if c.span().holds(key) {
			id = max(id, c.LastTable)
		}
	}
	return id
}

// live returns the keys of s that the tree reads from a virtual table.
func (table virtualTable) live(s span, cuts []cut) []span {
	if !table.overlaps(s) {
		return nil
	}
	return table.within(s).without(cutFrom(table.file.id, cuts))
}

// cutsInUse returns those of cuts that still hide something.
func cutsInUse(cuts []cut, partitions []partition) []cut {
	return slices.DeleteFunc(slices.Clone(cuts), func(c cut) bool {
		return !slices.ContainsFunc(partitions, func(p partition) bool { return p.isCutBy(c) })
	})
}

func (p *partition) isCutBy(c cut) bool {
	return p.overlaps(c.span()) && slices.ContainsFunc(p.tables, c.hides)
}
