package causal

import (
	"slices"

	"depotledger.example/depot/internal/codec"
)

// An Edit gives one key a value or a tombstone, in place of some versions.
type Edit struct {
	Key       string
	Value     []byte // as it is stored, which only a read looks into
	Tombstone bool
	Replaces  []Replaced
	// Contested says that the record had a conflict at the origin, before the edit or after, or that
	// the origin was behind and could not tell. It is only a hint (R26).
	Contested bool
	// Sums is what a patch's running sums stood at before it. Trails keep it for a rename, and nothing else looks at it (R15).
	Sums []byte
}

// Replaced is a version that an edit removes, or removes a part of.
type Replaced struct {
	Dot  Dot
	Mark Mark
	// Cut, unless it is empty, names the only parts that are removed (R20).
	Cut Cut
	// Unseen is set if the edit's origin had not delivered Dot, or only as a copy.
	// Nobody waits for such a dot (R4); every other one is a dependency (R3).
	Unseen bool
	// Tombstone is set if Dot is known to be one, so that it can leave the
	// trimming queue without the record being read.
	Tombstone bool
	// Inherited is set if Dot was named only as an ancestor of another.
	Inherited bool
}

// nothing describes no part of any version, to release 1.0 too.
var nothing = CutDescribed("")

// Wait returns what makes an edit depend on a dot (R3), and neither takes anything from that nor puts it in the edit's line.
func Wait(m Marked) Replaced {
	return Replaced{Dot: m.Dot, Mark: m.Mark, Cut: nothing, Inherited: true}
}

// IsWait reports whether p came from [Wait].
func (p Replaced) IsWait() bool { return p.Cut == nothing }

// A Batch is consecutive edits of one origin that travel and apply as one.
type Batch struct {
	First Dot
	Time  int64 // Unix milliseconds at the origin; decides nothing
	Edits []Edit
	// Of is set in a copy, to the dot that its first edit was made as (R12).
	Of Dot
	// Needs, unless it is zero, is the edit that declared the dictionary of these values.
	// It is a dependency (R3, R18).
	Needs  Dot
	Author []byte // who made the edits; decides nothing
	// Follows ties it to its origin's batch before (R15).
	Follows Link
	// Hash is zero in format 1. It is not encoded: Parse and Seal work it out.
	Hash Hash
}

// AuthorBytesMax bounds an author's name, which is stored with every version.
const AuthorBytesMax = 64

// IsCopy reports whether b only carries edits that were made under other dots.
func (b Batch) IsCopy() bool { return b.Of.Counter > 0 }

// Original returns the dot that the i-th edit was made as, which records and contexts know it by.
func (b Batch) Original(i int) Dot {
	if b.IsCopy() {
		return Dot{b.Of.Origin, b.Of.Counter + uint64(i)}
	}
	return b.Dot(i)
}

// Dot returns the dot of the i-th edit.
func (b Batch) Dot(i int) Dot { return Dot{b.First.Origin, b.First.Counter + uint64(i)} }

// Last returns the dot of the last edit.
func (b Batch) Last() Dot { return b.Dot(len(b.Edits) - 1) }

// Replacing returns what a local write with context ctx replaces, at a replica that has had cover, and holds the given
// record for the key. foreign, unless it is nil, reports whether a dot that was delivered came as another edit's (R15).
func Replacing(ctx Context, held Record, cover Cover, foreign func(Marked) bool) []Replaced {
	lacks := func(m Marked) bool { return !cover.Delivered(m.Dot) || foreign != nil && foreign(m) }
	var replaces []Replaced
	for _, s := range ctx {
		unseen := lacks(Marked{s.Dot, s.Mark})
		// One that has gone from here must not leave the trimming queue, where its dot may be another key's (R15).
		_, here := findVersion(held.Versions, s.Dot)
		replaces = append(replaces, Replaced{Dot: s.Dot, Mark: s.Mark, Unseen: unseen, Tombstone: s.Tombstone && (unseen || here)})
		for _, a := range s.Ancestors {
			// Delivering a version has removed its ancestors, unless it was made in format 1 or has been recovered.
			if unseen || held.Holds(a.Dot) {
				replaces = append(replaces, Replaced{Dot: a.Dot, Mark: a.Mark, Unseen: lacks(a.Marked), Inherited: true})
			}
		}
	}
	for _, v := range held.Versions {
		if v.Tombstone {
			replaces = append(replaces, Replaced{Dot: v.Dot, Mark: v.Mark(), Unseen: !cover.Delivered(v.Dot), Tombstone: true})
		}
	}
	slices.SortStableFunc(replaces, func(a, b Replaced) int {
		switch {
		case a.Dot != b.Dot || a.Inherited == b.Inherited:
			return a.Dot.Compare(b.Dot)
		case a.Inherited: // of two that name one dot, the first is kept
			return 1
		}
		return -1
	})
	return slices.CompactFunc(replaces, func(a, b Replaced) bool { return a.Dot == b.Dot })
}

const (
	flagUnseen = 1 << iota
	flagTombstone
	flagInherited
	flagCut // and a cut follows, or a context's note
	flagOwn
	flagHash      // and a version's follows
	flagTruncated // which release 1.0 passes over
)

func tombstoneFlag(tombstone bool) byte {
	if tombstone {
		return flagTombstone
	}
	return 0
}

func appendFlags[S ~string](b []byte, flags byte, cut S) []byte {
	if cut == "" {
		return append(b, flags)
	}
	return codec.AppendBytes(append(b, flags|flagCut), cut)
}

func readFlags(r *codec.Reader) (flags uint64, cut Cut) {
	if flags = r.Uint(); flags&flagCut != 0 {
		if cut = Cut(r.Bytes()); cut == "" {
			r.Fail()
		}
	}
	return flags, cut
}

func (p Replaced) append(b []byte) []byte {
	flags := tombstoneFlag(p.Tombstone)
	if p.Unseen {
		flags |= flagUnseen
	}
	if p.Inherited {
		flags |= flagInherited
	}
	return appendFlags(Marked{p.Dot, p.Mark}.Append(b), flags, p.Cut)
}

func readReplaced(r *codec.Reader) Replaced {
	m := readMarked(r)
	flags, cut := readFlags(r)
	return Replaced{Dot: m.Dot, Mark: m.Mark, Cut: cut, Unseen: flags&flagUnseen != 0, Tombstone: flags&flagTombstone != 0, Inherited: flags&flagInherited != 0}
}

const (
	editTombstone = 1 << iota
	editContested
	editSums
	editFlagsEnd
)

func (e Edit) flags() (flags byte) {
	if e.Tombstone {
		flags |= editTombstone
	}
	if e.Contested {
		flags |= editContested
	}
	if len(e.Sums) > 0 {
		flags |= editSums
	}
	return flags
}

func (e Edit) append(b []byte) []byte {
	b = codec.AppendList(b, e.Replaces, Replaced.append)
	if b = append(b, e.flags()); len(e.Sums) > 0 {
		b = codec.AppendBytes(b, e.Sums)
	}
	return codec.AppendBytes(codec.AppendBytes(b, e.Key), e.Value)
}

func (e *Edit) read(r *codec.Reader) {
	n := r.Count(dotBytes + 1)
	e.Replaces = slices.Grow(e.Replaces, n)
	for range n {
		e.Replaces = append(e.Replaces, readReplaced(r))
	}
	flags := r.Uint()
	e.Tombstone, e.Contested = flags&editTombstone != 0, flags&editContested != 0
	if flags&editSums != 0 {
		if e.Sums = r.Bytes(); len(e.Sums) == 0 {
			r.Fail()
		}
	}
	if e.Key, e.Value = string(r.Bytes()), r.Bytes(); e.Key == "" || flags >= editFlagsEnd {
		r.Fail()
	}
}

// Append appends the batch's encoding to buf.
func (b Batch) Append(buf []byte) []byte {
	buf = codec.AppendUint(codec.AppendUint(b.First.Append(buf), b.Time), uint64(b.Follows))
	buf = codec.AppendBytes(b.Needs.AppendOptional(b.Of.AppendOptional(buf)), b.Author)
	return codec.AppendList(buf, b.Edits, Edit.append)
}

// readHeader reads all of a batch that comes before its number of edits.
func readHeader(r *codec.Reader) Batch {
	return Batch{First: ReadDot(r), Time: int64(r.Uint()), Follows: Link(r.Uint()), Of: ReadOptionalDot(r), Needs: ReadOptionalDot(r), Author: readAuthor(r)}
}

func readAuthor(r *codec.Reader) []byte {
	author := r.Bytes()
	if len(author) > AuthorBytesMax {
		r.Fail()
	}
	if len(author) == 0 {
		return nil
	}
	return author
}

// editBytes is the least that an encoded edit takes.
const editBytes = 5

// ParseBatch reads what Batch.Append wrote. The values alias data.
func ParseBatch(data []byte) (b Batch, err error) {
	err = b.Parse(data)
	return b, err
}

// Parse is ParseBatch into a batch that is zero, or has been Reset.
func (b *Batch) Parse(data []byte) error {
	r, edits := codec.NewReader(data), b.Edits
	*b = readHeader(r)
	n := r.Count(editBytes)
	b.Edits = slices.Grow(edits, n)
	for range n {
		b.AddEdit().read(r)
	}
	if n == 0 || !b.Last().valid() || !b.Original(n-1).valid() { // no record could hold that dot
		r.Fail()
	}
	b.Seal()
	return r.Done()
}

// Reset empties b. It keeps the memory of a few edits for Parse and AddEdit, and none that it only aliased.
func (b *Batch) Reset() {
	const keptMax = 64
	for i := range b.Edits {
		e := &b.Edits[i]
		if *e = (Edit{Replaces: e.Replaces[:0]}); cap(e.Replaces) > keptMax {
			e.Replaces = nil
		}
	}
	if *b = (Batch{Edits: b.Edits[:0]}); cap(b.Edits) > keptMax {
		b.Edits = nil
	}
}

// AddEdit adds an empty edit to a batch that is being filled, and returns it.
func (b *Batch) AddEdit() *Edit {
	b.Edits = slices.Grow(b.Edits, 1)[:len(b.Edits)+1]
	return &b.Edits[len(b.Edits)-1]
}

// BatchSpan reads only the first dot and the number of edits of an encoded batch.
func BatchSpan(data []byte) (first Dot, edits int, err error) {
	r := codec.NewReader(data)
	first = readHeader(r).First
	if edits = r.Count(1); edits == 0 {
		return Dot{}, 0, codec.ErrMalformed
	}
	return first, edits, nil
}
