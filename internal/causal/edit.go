package causal

import (
	"slices"

	"depotledger.example/depot/internal/codec"
)

// An Edit changes one key. It adds a version, unless it only increments, and takes from others.
type Edit struct {
	Key   string
	Value []byte // as it is stored, which only a read looks into
	// Tombstone says that its version has no part. A patch that only removes keeps its Value, for the feed.
	Tombstone bool
	// Versionless says that it only increments. It adds no version, and waits for nothing.
	Versionless bool
	// Contested says that the record had a conflict at the origin, before the edit or after, or that
	// the origin was behind and could not tell. It is only a hint for the conflict index.
	Contested bool
	// Making is seldom set. The label of a first making or of a remaking is in the batch's author.
	Making Making
	// Awaits has the versions that it cuts or drops, and the record's other unstable ones, in dot order.
	// Its origin had them all, so waits form no cycle.
	Awaits []Awaited
	Bans   Bans
	// Sums are its origin's new running sums, without their dots. Offsets are the counts that it replaces.
	Sums, Offsets Counts
	// Carried are running sums that have dots of their own: those of an edge's stream, or of other edits that a salvage has found in a folder.
	Carried Counts
	// Author, unless it is empty, stands in for the batch's. A salvage sets it, whose batch has the writes of many,
	// and so does an edit with ancestors or citations.
	Author string
	// Terms say what the edit does to the indexes. Only package index looks inside them, and no record keeps them.
	// They are made at level 4 alone, and hold for no other edit than the one that they were made for.
	Terms []byte
}

// An Effect is what an edit does to a version that it waits for.
type Effect uint8

const (
	// Leaves takes nothing. The wait still matters: that version's edit may have removed one that this edit would have.
	Leaves Effect = iota
	// Cuts takes some parts.
	Cuts
	// Drops removes the version, and notes it as gone.
	Drops
	// DropsTombstone is Drops, and lets the version leave the trimming queue without a read.
	DropsTombstone

	// EffectBits is how many bits an Effect takes.
	EffectBits = 2
)

// Awaited is a version that must be delivered before an edit is.
type Awaited struct {
	Dot    Dot
	Effect Effect
	Cut    Cut   // if the effect is Cuts
	Stamp  int64 // the version's, if it is dropped
}

// AwaitedBytes is about what an Awaited takes in a batch, apart from its cut.
const AwaitedBytes = 20

// Dropped reports whether the edit removes the version whole.
func (a Awaited) Dropped() bool { return a.Effect >= Drops }

// AppendDetail appends what a's effect needs, in an edit that was made at some time.
func (a Awaited) AppendDetail(b []byte, time int64) []byte {
	if a.Effect == Cuts {
		return codec.AppendBytes(b, a.Cut)
	} else if a.Dropped() {
		return codec.AppendInt(b, time-a.Stamp)
	}
	return b
}

// ReadDetail reads what AppendDetail wrote, for an Awaited whose effect is set.
func (a *Awaited) ReadDetail(r *codec.Reader, time int64, cuts *codec.Texts) {
	if a.Effect == Cuts {
		a.Cut = Cut(cuts.Of(r.Bytes()))
	} else if a.Dropped() {
		a.Stamp = time - r.Int()
	}
}

// An edit's flags say what kind it is, and which of its rarer parts follow.
const (
	editTombstone = 1 << iota
	editContested
	editSums
	editVersionless
	editOffsets
	editBans
	editCarried
	editMaking // and the next bit
	_
	editAuthor
	editTerms
	editFlagsEnd
)

// AppendExtras appends e's flags and the parts that most edits lack. It is one byte for those.
func (e *Edit) AppendExtras(b []byte) []byte {
	b = codec.AppendUint(b, flag(e.Tombstone, editTombstone)|flag(e.Contested, editContested)|flag(e.Versionless, editVersionless)|
		flag(len(e.Sums) > 0, editSums)|flag(len(e.Offsets) > 0, editOffsets)|flag(len(e.Bans) > 0, editBans)|
		flag(len(e.Carried) > 0, editCarried)|uint64(e.Making)*editMaking|flag(e.Author != "", editAuthor)|
		flag(len(e.Terms) > 0, editTerms))
	if len(e.Terms) > 0 {
		b = codec.AppendBytes(b, e.Terms)
	}
	if len(e.Sums) > 0 {
		b = e.Sums.Append(b)
	}
	if len(e.Offsets) > 0 {
		b = e.Offsets.Append(b)
	}
	if len(e.Bans) > 0 {
		b = e.Bans.Append(b)
	}
	if len(e.Carried) > 0 {
		b = e.Carried.Append(b)
	}
	if e.Author != "" {
		b = codec.AppendBytes(b, e.Author)
	}
	return b
}

// ReadExtras reads what AppendExtras wrote.
func (e *Edit) ReadExtras(r *codec.Reader) {
	flags := r.Uint()
	e.Tombstone, e.Contested, e.Versionless = flags&editTombstone != 0, flags&editContested != 0, flags&editVersionless != 0
	e.Making = Making(flags % editAuthor / editMaking)
	if flags&editTerms != 0 {
		if e.Terms = r.Bytes(); len(e.Terms) == 0 {
			r.Fail()
		}
	}
	if flags&^(editTombstone|editContested|editVersionless|editTerms) != 0 {
		moved := *r // to the heap, which would cost every edit an allocation if r itself went there
		e.readLists(&moved, flags)
		*r = moved
	}
}

func (e *Edit) readLists(r *codec.Reader, flags uint64) {
	if flags&editSums != 0 {
		e.Sums = ReadCounts(r)
	}
	if flags&editOffsets != 0 {
		e.Offsets = ReadCounts(r)
	}
	if flags&editBans != 0 {
		e.Bans = ReadBans(r)
	}
	if flags&editCarried != 0 {
		e.Carried = ReadCounts(r)
	}
	if flags&editAuthor != 0 {
		e.Author = string(readAuthor(r))
	}
	// The sums all get the edit's dot, so two of one path would leave the stored table out of order.
	if flags >= editFlagsEnd || slices.ContainsFunc(e.Sums, func(c Count) bool { return c.Dot != Dot{} }) {
		r.Fail()
	}
}

// SkipExtras returns what AppendExtras wrote. It passes over terms and sums without making or checking them.
func SkipExtras(r *codec.Reader) []byte {
	rest, start := r.Rest(), *r
	flags := r.Uint()
	if flags&^(editTombstone|editContested|editVersionless|editTerms|editSums) != 0 {
		*r = start
		new(Edit).ReadExtras(r)
		flags = 0
	}
	if flags&editTerms != 0 {
		r.Bytes()
	}
	if flags&editSums != 0 {
		skipCounts(r)
	}
	return rest[:len(rest)-len(r.Rest())]
}

// OnlyTerms reports whether what AppendExtras wrote has terms, and no flag or other part.
func OnlyTerms(extras []byte) bool { return codec.NewReader(extras).Uint() == editTerms }

// editBytes is the least that an encoded edit takes.
const editBytes = 5

func (e *Edit) append(b []byte, time int64) []byte {
	b = codec.AppendUint(b, len(e.Awaits))
	for _, a := range e.Awaits {
		b = a.AppendDetail(append(a.Dot.Append(b), byte(a.Effect)), time)
	}
	return codec.AppendBytes(codec.AppendBytes(e.AppendExtras(b), e.Key), e.Value)
}

func (e *Edit) read(r *codec.Reader, time int64, keys *codec.Texts) {
	n := r.Count(dotBytes + 1)
	e.Awaits = slices.Grow(e.Awaits, n)
	for i := range n {
		a := Awaited{Dot: ReadDot(r), Effect: Effect(r.Narrow(1))}
		if a.ReadDetail(r, time, keys); a.Effect > DropsTombstone || i > 0 && !e.Awaits[i-1].Dot.before(a.Dot) {
			r.Fail()
		}
		e.Awaits = append(e.Awaits, a)
	}
	e.ReadExtras(r)
	if e.Key, e.Value = keys.Of(r.Bytes()), r.Bytes(); e.Key == "" {
		r.Fail()
	}
}

// Change returns the merge operand of the batch's i-th edit. It depends on nothing that a replica holds.
func (b *Batch) Change(i int) (c Change) {
	b.ChangeInto(&c, i)
	return c
}

// ChangeInto is Change for a caller that has done with the last change, whose memory it uses again.
func (b *Batch) ChangeInto(c *Change, i int) {
	e, dot := &b.Edits[i], b.Dot(i)
	c.Adds, c.Removes, c.Cuts, c.Gone, c.Floor = c.Adds[:0], c.Removes[:0], c.Cuts[:0], c.Gone[:0], 0
	if c.Bans, c.Sums, c.Offsets = e.Bans, nil, e.Offsets; len(e.Sums)+len(e.Carried) > 0 {
		c.Sums = e.Sums.at(dot, b.Time, b.Author).Join(e.Carried)
	}
	if e.Making == FirstMaking {
		if label, _ := making(b.Author); label.Counter > 0 {
			c.Bans = c.Bans.Union(First{label, dot}.Bans())
		}
	}
	for _, a := range e.Awaits {
		if a.Dropped() {
			c.Removes = append(c.Removes, a.Dot)
			c.noteDropped(Dropped{a.Dot, a.Stamp})
		} else if a.Effect == Cuts {
			c.Cuts = append(c.Cuts, VersionCut{a.Dot, a.Cut})
		}
	}
	if e.Tombstone {
		c.Adds = append(c.Adds, Version{Dot: dot, Time: b.Time, Author: b.AuthorOf(i), Tombstone: true})
	} else if !e.Versionless {
		c.Adds = append(c.Adds, Version{Dot: dot, Time: b.Time, Author: b.AuthorOf(i), Value: e.Value})
	}
}
