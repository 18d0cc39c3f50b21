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
	// Ancestors are versions that this one replaced. A replica that has not
	// heard of Dot yet needs them to know that they are overwritten too.
	Ancestors []Dot
}

// Append appends c's encoding to b.
func (c Context) Append(b []byte) []byte {
	const usualDotBytes = dotBytes + 4
	dots := len(c)
	for _, s := range c {
		dots += len(s.Ancestors)
	}
	b = slices.Grow(b, dots*usualDotBytes) // a hot record's has hundreds
	return codec.AppendList(b, c, func(s Seen, b []byte) []byte {
		return appendDots(codec.AppendBool(s.Dot.Append(b), s.Tombstone), s.Ancestors)
	})
}

// ParseContext reads what Context.Append wrote.
func ParseContext(b []byte) (Context, error) {
	r := codec.NewReader(b)
	c := codec.ReadList(r, dotBytes+2, func(r *codec.Reader) Seen {
		return Seen{Dot: ReadDot(r), Tombstone: r.Bool(), Ancestors: readDots(r)}
	})
	return c, r.Done()
}

// Lineage returns the ancestors of a write made with c: what c's versions
// replaced, then those versions.
func (c Context) Lineage() []Dot {
	var line lineage
	for _, s := range c {
		line.addParent(s.Dot, s.Tombstone)
		line.older = addAncestors(line.older, s.Ancestors...) // no later one could be kept
	}
	return line.kept()
}

// A lineage is all that a version replaced, from which it keeps AncestorsMax.
type lineage struct{ values, tombstones, older []Dot }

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
func (l *lineage) kept() []Dot {
	if len(l.older)+len(l.tombstones) == 0 {
		return l.values
	}
	line := addAncestors(addAncestors(nil, l.values...), l.tombstones...)
	parents := len(line)
	line = addAncestors(line, l.older...)
	return slices.Concat(line[parents:], line[:parents])
}
