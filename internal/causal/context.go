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
	Mark      Mark
	// Ancestors are versions that this one replaced. A replica that has not
	// heard of Dot yet needs them to know that they are overwritten too.
	Ancestors []Ancestor
	// Truncated says that Ancestors may lack some of its parents.
	Truncated bool
	// Note is what else a document's reader saw in it. The kernel only carries it.
	Note string
	// Own says that a document's client wrote this version, and has not read since. The kernel only carries that too.
	Own bool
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

// HasHash reports whether c names a version by a hash, which only format 2 makes.
func (c Context) HasHash() bool {
	return slices.ContainsFunc(c, func(s Seen) bool {
		return s.Mark.IsHash() || slices.ContainsFunc(s.Ancestors, func(a Ancestor) bool { return a.Mark.IsHash() })
	})
}

// Memory estimates what c holds. A document's notes can be many times the size of the document.
func (c Context) Memory() (bytes int) {
	const seenBytes, ancestorBytes = 80, 48
	for _, s := range c {
		bytes += seenBytes + ancestorBytes*len(s.Ancestors) + len(s.Note)
	}
	return bytes
}

// Without returns c less the versions and ancestors that are chosen, and leaves c as it is.
func (c Context) Without(chosen func(Marked) bool) Context {
	itself := func(s Seen) bool { return chosen(Marked{s.Dot, s.Mark}) }
	c = slices.DeleteFunc(slices.Clone(c), itself)
	for i := range c {
		c[i].forget(chosen)
	}
	return c
}

// Append appends c's encoding to b.
func (c Context) Append(b []byte) []byte {
	const usualDotBytes = dotBytes + hashBytes + 5
	dots := len(c)
	for _, s := range c {
		dots += len(s.Ancestors)
	}
	b = slices.Grow(b, dots*usualDotBytes) // a hot record's has hundreds
	b = codec.AppendUint(b, len(c))
	for _, s := range c {
		flags := tombstoneFlag(s.Tombstone)
		if s.Own {
			flags |= flagOwn
		}
		if s.Truncated {
			flags |= flagTruncated
		}
		b = appendLine(appendFlags(Marked{s.Dot, s.Mark}.Append(b), flags, s.Note), s.Ancestors)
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
		m := readMarked(r)
		flags, note := readFlags(r)
		c = append(c, Seen{
			Dot: m.Dot, Mark: m.Mark, Tombstone: flags&flagTombstone != 0, Note: string(note), Own: flags&flagOwn != 0,
			Ancestors: p.readLine(r), Truncated: flags&flagTruncated != 0,
		})
	}
	return c
}
