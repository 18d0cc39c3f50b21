package causal

import (
	"slices"

	"depotledger.example/depot/internal/codec"
)

// A Version is what one edit left in a record.
type Version struct {
	Dot       Dot
	Time      int64  // Unix milliseconds at the origin; decides nothing
	Hash      Hash   // of its batch; zero in format 1
	Author    []byte // who made the edit; decides nothing
	Tombstone bool
	// Truncated says that Ancestors may lack some of its parents.
	Truncated bool
	Value     []byte
	Ancestors []Ancestor
	Cut       Cut // the parts of Value that have been replaced
}

// A Record is the versions of one key that nothing has replaced, in dot order.
type Record struct {
	Versions []Version
}

// Siblings returns the versions that hold a value. It may share r's memory.
func (r Record) Siblings() []Version {
	if len(r.Versions) > 0 && !slices.ContainsFunc(r.Versions, func(v Version) bool { return v.Tombstone }) {
		return slices.Clip(r.Versions)
	}
	siblings := make([]Version, 0, len(r.Versions))
	for _, v := range r.Versions {
		if !v.Tombstone {
			siblings = append(siblings, v)
		}
	}
	return siblings
}

// Context returns what a reader of r has seen.
func (r Record) Context(stable Clock) Context {
	ctx := make(Context, len(r.Versions))
	for i, v := range r.Versions {
		ctx[i] = Seen{Dot: v.Dot, Mark: v.Mark(), Tombstone: v.Tombstone, Ancestors: v.Ancestors, Truncated: v.Truncated}
		ctx[i].Trim(stable)
	}
	ctx.ShareRoom(ContextAncestorsMax)
	return ctx
}

// Holds reports whether r has a version with that dot.
func (r Record) Holds(d Dot) bool {
	_, held := findVersion(r.Versions, d)
	return held
}

// MarkOf returns the mark of the version that r holds under a dot, or zero.
func (r Record) MarkOf(d Dot) Mark {
	if i, held := findVersion(r.Versions, d); held {
		return r.Versions[i].Mark()
	}
	return 0
}

// Mistaken reports whether r holds another edit under m's dot (R15).
func (r Record) Mistaken(m Marked) bool { return m.Mark.Differs(r.MarkOf(m.Dot)) }

// Trim returns r without what stability has made useless: stable tombstones,
// and the ancestors of stable values (R10).
func (r Record) Trim(stable Clock) Record {
	var kept []Version
	for _, v := range r.Versions {
		if stable.Covers(v.Dot) {
			if v.Tombstone {
				continue
			}
			v.ForgetAncestors()
		}
		kept = append(kept, v)
	}
	return Record{kept}
}

// A Change adds versions to a record and removes others, and is made without
// reading the record. A change that only adds is a whole record.
type Change struct {
	Adds    []Version // in dot order
	Removes []Dot     // in dot order
	Cuts    []Removal // of parts only; in dot order
}

// Empty reports whether c does nothing.
func (c Change) Empty() bool { return len(c.Adds)+len(c.Removes)+len(c.Cuts) == 0 }

// Then returns the change that does c and then next. It is associative, so
// the store may fold any run of changes at any time. It reuses their memory.
func (c Change) Then(next Change) Change {
	i := 0 // both lists are in order, and in a storm both are long
	for _, d := range next.Removes {
		for i < len(c.Adds) && c.Adds[i].Dot.before(d) {
			i++
		}
		if i < len(c.Adds) && c.Adds[i].Dot == d {
			// A dot is added only once (R2), so no earlier change holds it.
			c.Adds = slices.Delete(c.Adds, i, i+1)
		} else if last := len(c.Removes) - 1; last < 0 || c.Removes[last].before(d) {
			c.Removes = append(c.Removes, d)
		} else if at, found := slices.BinarySearchFunc(c.Removes, d, Dot.Compare); !found {
			c.Removes = slices.Insert(c.Removes, at, d)
		}
		if at, found := findRemoval(c.Cuts, d); found {
			c.Cuts = slices.Delete(c.Cuts, at, at+1)
		}
	}
	for _, r := range next.Cuts {
		c.cut(r)
	}
	for _, v := range next.Adds {
		if i, found := findVersion(c.Adds, v.Dot); !found {
			c.Adds = slices.Insert(c.Adds, i, v)
		} else if v.Mark() != c.Adds[i].Mark() { // damage has taken the rename that lay between them (R15)
			c.Adds[i] = v
		}
	}
	return c
}

func findVersion(versions []Version, d Dot) (int, bool) {
	return slices.BinarySearchFunc(versions, d, func(v Version, d Dot) int { return v.Dot.Compare(d) })
}

const versionBytes = dotBytes + 5

func (v Version) append(b []byte) []byte {
	b = codec.AppendBytes(codec.AppendUint(v.Dot.Append(b), v.Time), v.Author)
	b = v.Hash.append(v.appendState(b))
	return codec.AppendBytes(appendLine(b, v.Ancestors), v.Value)
}

// appendState appends whether v is a tombstone, whether it has a hash, whether its line is truncated, and its cut.
func (v Version) appendState(b []byte) []byte {
	flags := tombstoneFlag(v.Tombstone)
	if v.Hash != 0 {
		flags |= flagHash
	}
	if v.Truncated {
		flags |= flagTruncated
	}
	return appendFlags(b, flags, v.Cut)
}

func (v *Version) readState(r *codec.Reader) (hashed bool) {
	flags, cut := readFlags(r)
	v.Tombstone, v.Truncated, v.Cut = flags&flagTombstone != 0, flags&flagTruncated != 0, cut
	return flags&flagHash != 0
}

// Append appends c's encoding to b. Only a change that has cuts mentions them.
func (c Change) Append(b []byte) []byte {
	b = codec.AppendUint(b, len(c.Removes)<<1|min(len(c.Cuts), 1))
	for _, d := range c.Removes {
		b = d.Append(b)
	}
	if len(c.Cuts) > 0 {
		b = codec.AppendList(b, c.Cuts, Removal.append)
	}
	return codec.AppendList(b, c.Adds, Version.append)
}

// A Parser reads changes into memory that it uses again. The zero value is ready.
type Parser struct {
	dots     []Dot
	lines    []Ancestor
	versions []Version
	cuts     []Removal
}

// Reset takes back the memory of all that has been parsed.
func (p *Parser) Reset() {
	clear(p.versions)
	p.dots, p.lines, p.versions, p.cuts = p.dots[:0], p.lines[:0], p.versions[:0], p.cuts[:0]
}

// Change reads what Change.Append wrote. It lasts until Reset, and its values alias data.
func (p *Parser) Change(data []byte) (Change, error) {
	r := codec.NewReader(data)
	shape, first, firstCut := r.Uint(), len(p.versions), len(p.cuts)
	removes := p.readSoMany(r, r.Fitting(shape>>1, dotBytes))
	if shape&1 != 0 {
		for range r.Count(dotBytes + 2) {
			p.cuts = append(p.cuts, readRemoval(r))
		}
	}
	count := r.Count(versionBytes)
	p.versions = slices.Grow(p.versions, count)
	for range count {
		v := Version{Dot: ReadDot(r), Time: int64(r.Uint()), Author: readAuthor(r)}
		if v.readState(r) {
			v.Hash = readHash(r)
		}
		v.Ancestors, v.Value = p.readLine(r), r.Bytes()
		p.versions = append(p.versions, v)
	}
	return Change{Removes: removes, Cuts: tail(p.cuts, firstCut), Adds: tail(p.versions, first)}, r.Done()
}

func (p *Parser) readLine(r *codec.Reader) []Ancestor {
	count := r.Count(dotBytes + markBytes)
	if count > cap(p.lines)-len(p.lines) {
		p.lines = make([]Ancestor, 0, max(count, 2*cap(p.lines))) // as below
	}
	first := len(p.lines)
	for i := range count {
		p.lines = append(p.lines, readPlace(r, readMarked(r), count-1-i))
	}
	return tail(p.lines, first)
}

func (p *Parser) readSoMany(r *codec.Reader, count int) []Dot {
	first := len(p.dots)
	if count > cap(p.dots)-first {
		// What has been read keeps the old memory, so nothing need be copied.
		p.dots, first = make([]Dot, 0, max(count, 2*cap(p.dots))), 0
	}
	for range count {
		p.dots = append(p.dots, ReadDot(r))
	}
	return tail(p.dots, first)
}

// tail returns the items from first on, with no room to grow over later ones.
func tail[T any](items []T, first int) []T {
	if first == len(items) {
		return nil
	}
	return slices.Clip(items[first:])
}

// OnlyAdds reports whether an encoded change adds one version that has no
// ancestors, and removes none. It is much cheaper than parsing.
func OnlyAdds(data []byte) bool {
	r := codec.NewReader(data)
	removes, adds := r.Uint(), r.Uint()
	_, _, _ = ReadDot(r), r.Uint(), r.Bytes()
	if flags, _ := readFlags(r); flags&flagHash != 0 {
		readHash(r)
	}
	ancestors, _ := r.Uint(), r.Bytes()
	return removes == 0 && adds == 1 && ancestors == 0 && r.Done() == nil
}
