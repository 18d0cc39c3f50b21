package causal

import "iter"

// What a change does to one dot depends only on the header, and never on another dot. So a record
// that is too large for memory can be folded, sent and joined a few dots at a time, after its header.

// First returns the least dot that c names, or the zero dot if it has a header. It must not be empty.
func (c Change) First() Dot {
	if !c.Header.Empty() {
		return Dot{}
	}
	first := LastDot
	if len(c.Adds) > 0 {
		first = c.Adds[0].Dot
	}
	if len(c.Removes) > 0 && c.Removes[0].before(first) {
		first = c.Removes[0]
	}
	if len(c.Cuts) > 0 && c.Cuts[0].Dot.before(first) {
		first = c.Cuts[0].Dot
	}
	return first
}

// LastDot is no lower than any dot.
var LastDot = Dot{^Origin(0), counterMax}

// ByDot yields c's header, and then the part of c that concerns each dot, in order. The parts share c's memory.
func (c Change) ByDot() iter.Seq[Change] {
	return func(yield func(Change) bool) {
		for !c.Empty() {
			part, dot := Change{Header: c.Header}, c.First()
			c.Header = Header{}
			part.Adds, c.Adds = splitAfter(c.Adds, dot, Version.dot)
			part.Removes, c.Removes = splitAfter(c.Removes, dot, Dot.dot)
			part.Cuts, c.Cuts = splitAfter(c.Cuts, dot, VersionCut.dot)
			if part.Empty() || !yield(part) {
				return
			}
		}
	}
}

// splitAfter parts items that are in dot order into those up to a dot and the rest.
func splitAfter[T any](items []T, last Dot, dotOf func(T) Dot) (upTo, rest []T) {
	n := 0
	for n < len(items) && !last.before(dotOf(items[n])) {
		n++
	}
	return items[:n:n], items[n:]
}

func (d Dot) dot() Dot        { return d }
func (v Version) dot() Dot    { return v.Dot }
func (c VersionCut) dot() Dot { return c.Dot }

// SplitAfter parts d into what it says of the dots up to last, and the rest.
func (d Delta) SplitAfter(last Dot) (upTo, rest Delta) {
	upTo, rest = Delta{Key: d.Key, Header: d.Header, Through: last}, d
	rest.Header = d.Header.ForLaterPiece()
	upTo.Lacked, rest.Lacked = splitAfter(d.Lacked, last, Version.dot)
	upTo.Shared, rest.Shared = splitAfter(d.Shared, last, Dot.dot)
	upTo.Cuts, rest.Cuts = splitAfter(d.Cuts, last, VersionCut.dot)
	return upTo, rest
}

// Last returns the highest dot that d speaks of.
func (d Delta) Last() Dot {
	if d.Through == (Dot{}) {
		return LastDot
	}
	return d.Through
}

// inOrder reports whether the dots of some items rise, and end no higher than last.
func inOrder[T any](items []T, last Dot, dotOf func(T) Dot) bool {
	for i := 1; i < len(items); i++ {
		if !dotOf(items[i-1]).before(dotOf(items[i])) {
			return false
		}
	}
	return len(items) == 0 || !last.before(dotOf(items[len(items)-1]))
}

// ForLaterPiece returns what each piece of a record after the first must repeat of its header.
// A piece may be stored as a change of its own, and a merge ignores the Gone of one that is settled.
func (h Header) ForLaterPiece() Header { return Header{Gone: h.Gone, Floor: h.Floor} }

// SplitLists parts h into about so many bytes of its bans, sums and offsets, with their paths spelled out, and the rest.
// The lists merge by union, so the two may be sent apart.
func (h Header) SplitLists(bytes int) (first, rest Header) {
	const entryBytes = 48
	count := func(c Count) int { return entryBytes + len(c.Path) + len(c.Author) }
	first.Bans, h.Bans = splitAt(h.Bans, &bytes, func(b Ban) int { return len(b.Path) + entryBytes*b.entries() })
	first.Sums, h.Sums = splitAt(h.Sums, &bytes, count)
	first.Offsets, h.Offsets = splitAt(h.Offsets, &bytes, count)
	return first, h
}

// splitAt takes items until they have used up the room.
func splitAt[T any](items []T, room *int, size func(T) int) (first, rest []T) {
	n := 0
	for ; n < len(items) && *room > 0; n++ {
		*room -= size(items[n])
	}
	return items[:n:n], items[n:]
}

// Last returns the dot of the last version. There must be one.
func (r Record) Last() Dot { return r.Versions[len(r.Versions)-1].Dot }
