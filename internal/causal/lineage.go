package causal

import "slices"

// Lineage returns the ancestors of a write made with c: what c's versions
// replaced, then those versions.
func (c Context) Lineage() []Marked {
	var line lineage
	for _, s := range c {
		line.addParent(Marked{s.Dot, s.Mark}, s.Tombstone)
	}
	return line.kept(c)
}

// Share divides room for so many ancestors among c's versions, a generation
// at a time, so that one long line does not crowd out the others' parents.
func (c Context) Share(room int) (shares []int) {
	shares = make([]int, len(c))
	for before := -1; room > 0 && room != before; {
		before = room
		for i, s := range c {
			if room > 0 && shares[i] < len(s.Ancestors) {
				shares[i]++
				room--
			}
		}
	}
	return shares
}

// latest returns the end of a line, where the parents are.
func latest(line []Marked, n int) []Marked { return line[len(line)-n:] }

// A lineage is the parents that a version replaced. Of those and older ones it keeps AncestorsMax.
type lineage struct{ values, tombstones []Marked }

// addParent takes each dot once.
func (l *lineage) addParent(d Marked, tombstone bool) {
	if tombstone {
		l.tombstones = append(l.tombstones, d)
	} else if len(l.values) < AncestorsMax {
		l.values = append(l.values, d)
	}
}

// kept returns the ancestors to keep, oldest first, of the parents and the lines in older. The parents
// have the first claim on the room, and values before tombstones, which nobody sees linger.
func (l *lineage) kept(older Context) []Marked {
	if len(l.tombstones) == 0 && !slices.ContainsFunc(older, func(s Seen) bool { return len(s.Ancestors) > 0 }) {
		return l.values
	}
	return older.lengthen(addAncestors(slices.Clip(l.values), l.tombstones...), recentMax)
}

// lengthen returns a line with ancestors of c's versions before it, in their order. It chooses those that another
// depot is likeliest to hold still: so many of the latest, the first of all, the last of each origin, and then the oldest.
func (c Context) lengthen(line []Marked, recent int) []Marked {
	chosen := append(make([]Marked, 0, AncestorsMax), line...)
	for i, n := range c.Share(min(recent, AncestorsMax-len(line))) {
		chosen = addAncestors(chosen, latest(c[i].Ancestors, n)...)
	}
	var older []Marked
	for _, s := range c {
		older = append(older, s.Ancestors...)
	}
	chosen = addAncestors(chosen, older[:min(1, len(older))]...)
	for _, a := range slices.Backward(older) {
		if !slices.ContainsFunc(chosen, func(m Marked) bool { return m.Dot.Origin == a.Dot.Origin && m.Dot.Counter >= a.Dot.Counter }) {
			chosen = addAncestors(chosen, a)
		}
	}
	chosen = addAncestors(chosen, older...)[len(line):]
	older = slices.DeleteFunc(older, func(a Marked) bool { return !slices.Contains(chosen, a) })
	return append(addAncestors(make([]Marked, 0, len(chosen)+len(line)), older...), line...)
}

func addAncestors(line []Marked, dots ...Marked) []Marked {
	for _, d := range dots {
		if len(line) >= AncestorsMax {
			break
		}
		if !slices.Contains(line, d) {
			line = append(line, d)
		}
	}
	return line
}
