package causal

import (
	"bytes"
	"encoding/binary"
	"slices"

	"depotledger.example/depot/internal/codec"
)

// A Splicer merges changes in their stored form (stored.go), from bytes to bytes. It gives the very bytes that Parse,
// Merge and Append would, in a fraction of their time: it makes no string, and its lists hold no pointer.
// It declines what is unusual, such as a ban or a malformed change, and leaves that to them.
// The zero value is ready, and it keeps its memory from one merge to the next.
type Splicer struct {
	// text has a copy of every change, and then the paths of their counts. Cuts are changed in it.
	text         []byte
	merged, next splicedChange
	ends         []int // of each change in text
}

// A piece is part of a Splicer's text.
type piece struct{ from, to uint32 }

func (p piece) empty() bool { return p.from == p.to }

func (s *Splicer) bytes(p piece) []byte { return s.text[p.from:p.to] }

// A splicedChange is a Change whose strings are pieces. Its header has only Gone and the floor.
type splicedChange struct {
	Header
	adds          []splicedVersion
	removes       []Dot
	cuts          []splicedCut
	sums, offsets []splicedCount
}

type splicedVersion struct {
	dot                Dot
	time               int64
	author, cut, value piece
	tombstone          bool
}

type splicedCut struct {
	dot Dot
	cut piece
}

// SpliceRules say what a merge may drop, as merge.Operator's fields do.
type SpliceRules struct {
	Stable  func(Dot) bool
	GoneMax int
	// Whole says that the changes are all of their record's, and Trim that the result is then trimmed.
	Whole, Trim bool
	// Ended, unless it is nil, has a record that is to be trimmed declined if it may have a spent sum to drop.
	Ended *Frontier
}

// spliceBytesMax keeps a Splicer's memory small. Above it the usual merge's fixed costs no longer matter.
const spliceBytesMax = 256 << 10

// Merge appends to b the merge of some changes, which are oldest first, unless it declines them.
func (s *Splicer) Merge(b []byte, changes [][]byte, rules SpliceRules) (_ []byte, merged bool) {
	if s.text, s.ends = s.text[:0], s.ends[:0]; len(changes) == 0 {
		return b, true
	}
	for _, change := range changes {
		if len(s.text)+len(change) > spliceBytesMax {
			return b, false
		}
		s.text = append(s.text, change...)
		s.ends = append(s.ends, len(s.text))
	}
	s.text = append(s.text, make([]byte, readerSlack)...)
	c, from := &s.merged, 0
	for i, end := range s.ends {
		next := &s.next
		if i == 0 {
			next = c
		}
		if !s.read(next, from, end) {
			return b, false
		} else if from = end; (len(next.Gone) > 0 || next.Floor != 0) && next.settled(rules.Stable) {
			next.ForgetGone()
		}
		if i > 0 && !s.merge(next, rules.Whole) {
			return b, false
		}
	}
	if rules.Whole {
		c.removes, c.cuts = c.removes[:0], c.cuts[:0]
	}
	if rules.Whole && rules.Ended != nil && len(c.offsets) > 0 && c.settled(rules.Stable) &&
		slices.ContainsFunc(c.offsets, func(o splicedCount) bool { return rules.Ended.HasEnded(o.dot.Origin) }) {
		return b, false
	}
	if rules.Whole && rules.Trim && c.hasRemains() && c.settled(rules.Stable) {
		c.ForgetGone()
		c.adds = slices.DeleteFunc(c.adds, func(v splicedVersion) bool { return v.tombstone })
	}
	if c.CapGone(rules.GoneMax); c.empty() {
		return b, true
	}
	return s.append(b, c), true
}

func (c *splicedChange) empty() bool {
	return len(c.adds)+len(c.removes)+len(c.cuts)+len(c.sums)+len(c.offsets)+len(c.Gone) == 0 && c.Floor == 0
}

// hasRemains reports whether c has anything that Change.Trim drops from a settled record.
func (c *splicedChange) hasRemains() bool {
	for i := range c.adds {
		if c.adds[i].tombstone {
			return true
		}
	}
	return len(c.Gone) > 0 || c.Floor != 0
}

func (c *splicedChange) settled(stable func(Dot) bool) bool {
	for i := range c.adds {
		if !stable(c.adds[i].dot) {
			return false
		}
	}
	return true
}

// version returns the place of a dot among c's versions. A few are quicker to pass than to search.
func (c *splicedChange) version(d Dot) (i int, found bool) {
	const passedMax = 8
	for n := len(c.adds); n > passedMax; n /= 2 {
		if half := n - n/2; c.adds[i+half-1].dot.before(d) {
			i += half
		}
	}
	for i < len(c.adds) && c.adds[i].dot.before(d) {
		i++
	}
	return i, i < len(c.adds) && c.adds[i].dot == d
}

func (c *splicedChange) cut(d Dot) (int, bool) {
	return slices.BinarySearchFunc(c.cuts, d, func(c splicedCut, d Dot) int { return c.dot.Compare(d) })
}

// merge is Change.Merge. What a whole record has not got, no removal or cut need remember.
func (s *Splicer) merge(next *splicedChange, whole bool) bool {
	c := &s.merged
	for _, d := range next.removes {
		if i, held := c.version(d); held {
			c.adds = append(c.adds[:i], c.adds[i+1:]...)
		} else if whole {
			continue
		} else if i, found := slices.BinarySearchFunc(c.removes, d, Dot.Compare); !found {
			c.removes = insert(c.removes, i, &d)
		}
		if i, found := c.cut(d); found {
			c.cuts = append(c.cuts[:i], c.cuts[i+1:]...)
		}
	}
	for n := range next.cuts {
		cut := &next.cuts[n]
		if i, held := c.version(cut.dot); held {
			s.apply(&c.adds[i], cut.cut)
		} else if whole {
			continue
		} else if i, found := c.cut(cut.dot); found {
			c.cuts[i].cut = s.with(c.cuts[i].cut, cut.cut)
		} else if _, removed := slices.BinarySearchFunc(c.removes, cut.dot, Dot.Compare); !removed {
			c.cuts = insert(c.cuts, i, cut)
		}
	}
	for n := range next.adds {
		if i, found := c.version(next.adds[n].dot); !found {
			c.adds = insert(c.adds, i, &next.adds[n])
		}
	}
	c.Header.merge(&next.Header)
	return s.join(&c.sums, next.sums) && s.join(&c.offsets, next.offsets)
}

// apply is Version.Apply.
func (s *Splicer) apply(v *splicedVersion, cut piece) {
	if v.cut = s.with(v.cut, cut); Cut(s.bytes(v.cut)) == CutAll || v.tombstone {
		v.tombstone, v.value, v.cut = true, piece{}, piece{}
	}
}

// with is Cut.With. It writes over the first cut.
func (s *Splicer) with(a, b piece) piece {
	stay, other := s.bytes(a), s.bytes(b)
	if a.empty() {
		return b
	} else if b.empty() || bytes.Equal(stay, other) {
		return a
	}
	stay = stay[:min(len(stay), len(other))]
	for i := range stay {
		stay[i] &= other[i]
	}
	for len(stay) > 1 && stay[len(stay)-1] == 0 {
		stay = stay[:len(stay)-1]
	}
	return piece{a.from, a.from + uint32(len(stay))}
}

// read is Change.Parse for part of the text. It also fails if a list is out of order, or the change has a ban.
func (s *Splicer) read(c *splicedChange, from, end int) bool {
	r := pieceReader{text: s.text, at: from, end: end}
	r.words = r.take(min(r.number(), spliceBytesMax) * wordBytes)
	flags, time := r.number()^oneVersion, int64(0)
	if flags&(headerGone|headerBans) != 0 || flags>>changeFlagBits > spliceBytesMax {
		return false
	}
	c.adds, c.removes, c.cuts, c.Gone, c.Floor = c.adds[:0], c.removes[:0], c.cuts[:0], c.Gone[:0], 0
	var last Dot
	for n := flags >> changeFlagBits; n > 0 && r.sound(); n-- {
		c.adds = append(c.adds, splicedVersion{})
		v := &c.adds[len(c.adds)-1]
		v.dot = r.dotAfter(&last)
		time += r.signed()
		state := r.number()
		if v.time, v.tombstone = time, state&versionTombstone != 0; state&versionCut != 0 {
			v.cut = r.take(r.number())
		}
		v.author, v.value = r.author(state>>versionFlagBits), r.take(r.number())
	}
	if last = (Dot{}); flags&changeRemoves != 0 {
		for n := r.number(); n > 0 && r.sound(); n-- {
			c.removes = append(c.removes, r.dotAfter(&last))
		}
	}
	if last := (Dot{}); flags&changeCuts != 0 {
		for n := r.number(); n > 0 && r.sound(); n-- {
			c.cuts = append(c.cuts, splicedCut{r.dotAfter(&last), r.take(r.number())})
		}
	}
	if flags&changeRemovesGone == 0 { // or else they go on from the removals
		last = Dot{}
	}
	for !r.words.empty() && r.sound() {
		d := Dropped{r.dotAfter(&last), time - r.signed()}
		if len(c.Gone) > 0 && c.Gone[len(c.Gone)-1].Dot.Origin == d.Dot.Origin {
			return false
		}
		if c.Gone = append(c.Gone, d); flags&changeRemovesGone != 0 {
			c.removes = append(c.removes, d.Dot)
		}
	}
	if flags&headerFloor != 0 {
		c.Floor = time - r.signed()
	}
	if c.sums, c.offsets = c.sums[:0], c.offsets[:0]; flags&headerCounts != 0 {
		c.sums, c.offsets = s.readCounts(&r, c.sums), s.readCounts(&r, c.offsets)
	}
	return r.sound() && r.at == end
}

// append is Change.Append.
func (s *Splicer) append(b []byte, c *splicedChange) []byte {
	removes := c.removes
	same := func(d Dot, g Dropped) bool { return d == g.Dot }
	removesGone := len(c.Gone) > 0 && slices.EqualFunc(removes, c.Gone, same)
	if removesGone {
		removes = nil
	}
	words := len(c.adds) + len(removes) + len(c.cuts) + len(c.Gone)
	for i := range c.adds {
		words += wordsFor(len(s.bytes(c.adds[i].author)))
	}
	b = codec.AppendUint(b, words)
	word := len(b)
	b = append(b, make([]byte, words*wordBytes)...)
	flags := flag(c.Floor != 0, headerFloor) | flag(len(c.sums)+len(c.offsets) > 0, headerCounts) |
		flag(len(removes) > 0, changeRemoves) | flag(len(c.cuts) > 0, changeCuts) | flag(removesGone, changeRemovesGone)
	b = codec.AppendUint(b, (uint64(len(c.adds))<<changeFlagBits|flags)^oneVersion)
	var time int64
	for i := range c.adds {
		v := &c.adds[i]
		b, time = codec.AppendInt(appendDot(b, &word, v.dot), v.time-time), v.time
		author := copy(b[word:], s.bytes(v.author))
		word += wordsFor(author) * wordBytes
		state := flag(v.tombstone, versionTombstone) | flag(!v.cut.empty(), versionCut)
		if b = codec.AppendUint(b, uint64(author)<<versionFlagBits|state); !v.cut.empty() {
			b = codec.AppendBytes(b, s.bytes(v.cut))
		}
		b = codec.AppendBytes(b, s.bytes(v.value))
	}
	if len(removes) > 0 {
		b = codec.AppendUint(b, len(removes))
		for _, d := range removes {
			b = appendDot(b, &word, d)
		}
	}
	if len(c.cuts) > 0 {
		b = codec.AppendUint(b, len(c.cuts))
		for _, cut := range c.cuts {
			b = codec.AppendBytes(appendDot(b, &word, cut.dot), s.bytes(cut.cut))
		}
	}
	for _, d := range c.Gone {
		b = codec.AppendInt(appendDot(b, &word, d.Dot), time-d.Stamp)
	}
	if c.Floor != 0 {
		b = codec.AppendInt(b, time-c.Floor)
	}
	if flags&headerCounts != 0 {
		b = s.appendCounts(s.appendCounts(b, c.sums), c.offsets)
	}
	return b
}

// readerSlack follows the last change in a Splicer's text. A pieceReader is asked whether it is sound after each
// item, and reads less than this beyond its end meanwhile.
const readerSlack = 128

// A pieceReader is a changeReader that checks its end only now and then. Once it has failed, at is past end.
type pieceReader struct {
	text    []byte
	at, end int
	words   piece
}

func (r *pieceReader) sound() bool { return r.at <= r.end }

func (r *pieceReader) fail() { r.at, r.end = 0, -1 }

// number fails on one of over eight bytes, which only a large amount takes.
func (r *pieceReader) number() uint64 {
	n, size := codec.ShortUint(binary.LittleEndian.Uint64(r.text[r.at:]))
	if r.at += size; size > wordBytes {
		r.end = -1
	}
	return n
}

func (r *pieceReader) signed() int64 {
	n := r.number()
	return int64(n>>1) ^ -int64(n&1)
}

func (r *pieceReader) take(n uint64) piece {
	if int(n) > r.end-r.at {
		r.fail()
		return piece{}
	}
	r.at += int(n)
	return piece{uint32(r.at - int(n)), uint32(r.at)}
}

// dotAfter reads a dot whose origin is the next word. It must be above last, which it then replaces.
func (r *pieceReader) dotAfter(last *Dot) Dot {
	d := Dot{Origin(binary.BigEndian.Uint64(r.text[r.words.from:])), r.number()}
	if r.words.empty() || d.Counter == 0 || !last.before(d) {
		r.fail()
		return d
	}
	r.words.from, *last = r.words.from+wordBytes, d
	return d
}

// author takes so many bytes of the next words.
func (r *pieceReader) author(n uint64) piece {
	if n > uint64(min(r.words.to-r.words.from, AuthorBytesMax)) {
		r.fail()
		return piece{}
	}
	author := piece{r.words.from, r.words.from + uint32(n)}
	r.words.from += uint32(wordsFor(int(n)) * wordBytes)
	return author
}
