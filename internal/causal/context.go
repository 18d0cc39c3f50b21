package causal

import (
	"slices"

	"depotledger.example/depot/internal/codec"
)

// A Context is exactly the versions of one key that a read saw, tombstones
// included. Its size follows the siblings, never the members.
type Context []Seen

// Seen is one version in a context.
type Seen struct {
	Dot       Dot
	Tombstone bool
	// Mark tells the version from another that was made under the same dot (R15). Zero says nothing.
	Mark uint16
	// Ancestors are versions that this one replaced. A replica that has not
	// heard of Dot yet needs them to know that they are overwritten too.
	Ancestors []Dot
	// Note is what else a document's reader saw in it. The kernel only carries it.
	Note string
}

// Values counts the versions that are not tombstones.
func (c Context) Values() (n int) {
	for _, s := range c {
		if !s.Tombstone {
			n++
		}
	}
	return n
}

// MarkOf returns the mark of a version that was made at some time.
func MarkOf(time int64) uint16 { return max(1, uint16(time)) }

// Mistakes reports whether s stands for another edit than the one with its dot that has that mark.
func (s Seen) Mistakes(mark uint16) bool { return s.Mark != 0 && s.Mark != mark }

// Without returns c less what is chosen, and leaves c as it is.
func (c Context) Without(chosen func(Seen) bool) Context {
	if !slices.ContainsFunc(c, chosen) {
		return c
	}
	return slices.DeleteFunc(slices.Clone(c), chosen)
}

// Append appends c's encoding to b.
func (c Context) Append(b []byte) []byte {
	const usualDotBytes = dotBytes + 4
	dots := len(c)
	for _, s := range c {
		dots += len(s.Ancestors)
	}
	b = slices.Grow(b, dots*usualDotBytes) // a hot record's has hundreds
	b = codec.AppendUint(b, len(c))
	for _, s := range c {
		b = appendDots(appendFlags(append(s.Dot.Append(b), byte(s.Mark>>8), byte(s.Mark)), tombstoneFlag(s.Tombstone), s.Note), s.Ancestors)
	}
	return b
}

// ParseContext reads what Context.Append wrote.
func ParseContext(b []byte) (Context, error) {
	r := codec.NewReader(b)
	c := ReadContext(r)
	return c, r.Done()
}

// ReadContext is ParseContext for one that is followed by more.
func ReadContext(r *codec.Reader) (c Context) {
	const seenBytes = dotBytes + 2
	count := r.Count(seenBytes)
	var p Parser
	c = slices.Grow(c, count)
	for range count {
		dot, mark := ReadDot(r), uint16(r.Narrow(2))
		flags, note := readFlags(r)
		c = append(c, Seen{Dot: dot, Mark: mark, Tombstone: flags&flagTombstone != 0, Note: string(note), Ancestors: p.readDots(r)})
	}
	return c
}

// Lineage returns the ancestors of a write made with c: what c's versions
// replaced, then those versions.
func (c Context) Lineage() []Dot {
	var line lineage
	older := make([]Dot, 0, AncestorsMax)
	for _, s := range c {
		line.addParent(s.Dot, s.Tombstone)
		older = addAncestors(older, s.Ancestors...) // no later one could be kept
	}
	return line.kept(older)
}

// A lineage is the parents that a version replaced. Of those and older ones it keeps AncestorsMax.
type lineage struct{ values, tombstones []Dot }

// addParent takes each dot once.
func (l *lineage) addParent(d Dot, tombstone bool) {
	if tombstone {
		l.tombstones = append(l.tombstones, d)
	} else if len(l.values) < AncestorsMax {
		l.values = append(l.values, d)
	}
}

// kept returns the ancestors to keep, oldest first. The parents have the first
// claim on the room, and values before tombstones, which nobody sees linger.
func (l *lineage) kept(older []Dot) []Dot {
	if len(older)+len(l.tombstones) == 0 {
		return l.values
	}
	line := addAncestors(addAncestors(make([]Dot, 0, AncestorsMax), l.values...), l.tombstones...)
	parents := len(line)
	line = addAncestors(line, older...)
	return slices.Concat(line[parents:], line[:parents])
}
