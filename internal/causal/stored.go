package causal

import (
	"encoding/binary"
	"slices"

	"depotledger.example/depot/internal/codec"
)

// This file is the stored form of a change:
//
//	change   number of words, words, flags and number of versions, versions, [removes], [cuts], gone, [the rest of the header]
//	version  counter, time, flags and length of the author, [cut], value
//
// Origins and authors repeat from one record to the next, so they stand apart as words of eight bytes, which a
// table replaces by short codes (sstable.Vocabulary). The parts take the words in turn, and Gone takes all that are left.

const wordBytes = 8

const (
	changeRemoves = 1 << (headerFlagBits + iota)
	changeCuts
	changeRemovesGone // it removes just the dots in its Gone, as nearly every edit does
	changeFlagBits    = headerFlagBits + iota
	// oneVersion is flipped in the stored flags, which then take one byte for a change with one version.
	oneVersion = 1 << changeFlagBits
)

const (
	versionTombstone = 1 << iota
	versionCut
	versionFlagBits = iota
)

// versionBytes is the least that an encoded version takes, beside its words.
const versionBytes = 4

func (v *Version) flags() uint64 {
	return flag(v.Tombstone, versionTombstone) | flag(v.Cut != "", versionCut)
}

// appendState appends what has been taken from v.
func (v *Version) appendState(b []byte) []byte { return v.appendStateAnd(b, 0) }

// appendStateAnd also appends a number, which takes no room if it is small.
func (v *Version) appendStateAnd(b []byte, n int) []byte {
	b = codec.AppendUint(b, uint64(n)<<versionFlagBits|v.flags())
	if v.Cut != "" {
		b = codec.AppendBytes(b, v.Cut)
	}
	return b
}

func (v *Version) readState(r *codec.Reader) {
	if v.readStateAnd(r) != 0 {
		r.Fail()
	}
}

func (v *Version) readStateAnd(r *codec.Reader) (n uint64) {
	flags := r.Uint()
	if v.Tombstone = flags&versionTombstone != 0; flags&versionCut != 0 {
		v.Cut = Cut(r.Bytes())
	}
	return flags >> versionFlagBits
}

func wordsFor(bytes int) int { return (bytes + wordBytes - 1) / wordBytes }

// appendDot puts d's origin in the word of b at an offset, which it moves on, and appends d's counter.
func appendDot(b []byte, word *int, d Dot) []byte {
	binary.BigEndian.PutUint64(b[*word:], uint64(d.Origin))
	*word += wordBytes
	return codec.AppendUint(b, d.Counter)
}

// Append appends c's encoding to b.
func (c Change) Append(b []byte) []byte {
	gone, removes := c.Gone, c.Removes
	removesGone := len(gone) > 0 && slices.EqualFunc(removes, gone, func(d Dot, g Dropped) bool { return d == g.Dot })
	if c.Gone = nil; removesGone {
		removes = nil
	}
	words := len(c.Adds) + len(removes) + len(c.Cuts) + len(gone)
	for i := range c.Adds {
		words += wordsFor(len(c.Adds[i].Author))
	}
	b = codec.AppendUint(b, words)
	word := len(b)
	b = append(b, make([]byte, words*wordBytes)...)

	flags := c.flags() | flag(len(removes) > 0, changeRemoves) | flag(len(c.Cuts) > 0, changeCuts) | flag(removesGone, changeRemovesGone)
	b = codec.AppendUint(b, (uint64(len(c.Adds))<<changeFlagBits|flags)^oneVersion)
	var time int64
	for i := range c.Adds {
		v := &c.Adds[i]
		b, time = codec.AppendInt(appendDot(b, &word, v.Dot), v.Time-time), v.Time
		word += wordsFor(copy(b[word:], v.Author)) * wordBytes
		b = codec.AppendBytes(v.appendStateAnd(b, len(v.Author)), v.Value)
	}
	if len(removes) > 0 {
		b = codec.AppendUint(b, len(removes))
		for _, d := range removes {
			b = appendDot(b, &word, d)
		}
	}
	if len(c.Cuts) > 0 {
		b = codec.AppendUint(b, len(c.Cuts))
		for _, cut := range c.Cuts {
			b = codec.AppendBytes(appendDot(b, &word, cut.Dot), cut.Cut)
		}
	}
	for _, d := range gone {
		b = codec.AppendInt(appendDot(b, &word, d.Dot), time-d.Stamp)
	}
	return c.Header.append(b, time)
}

// A changeReader reads a change's parts, and its words beside them.
type changeReader struct {
	codec.Reader
	words []byte
}

// start returns the change's flags.
func (r *changeReader) start(data []byte) uint64 {
	r.Reader = *codec.NewReader(data)
	r.words = r.Take(uint64(r.Count(wordBytes)) * wordBytes)
	return r.Uint() ^ oneVersion
}

func (r *changeReader) dot() (d Dot) {
	if len(r.words) >= wordBytes {
		d, r.words = Dot{Origin(binary.BigEndian.Uint64(r.words)), r.Uint()}, r.words[wordBytes:]
	}
	if !d.Valid() {
		r.Fail()
	}
	return d
}

// version sets v, whose time is counted from that of the version before.
func (r *changeReader) version(v *Version, time int64) {
	v.Dot, v.Time, v.Author, v.Cut = r.dot(), time+r.Int(), nil, ""
	if n := v.readStateAnd(&r.Reader); n > uint64(min(len(r.words), AuthorBytesMax)) {
		r.Fail()
	} else if n > 0 {
		v.Author, r.words = r.words[:n:n], r.words[wordsFor(int(n))*wordBytes:]
	}
	v.Value = r.Bytes()
}

// A Parser reads changes into memory that it uses again. The zero value is ready.
type Parser struct {
	dots     []Dot
	gone     []Dropped
	versions []Version
	cuts     []VersionCut
}

// Reset takes back the memory of all that has been parsed.
func (p *Parser) Reset() {
	clear(p.versions)
	p.dots, p.gone, p.versions, p.cuts = p.dots[:0], p.gone[:0], p.versions[:0], p.cuts[:0]
}

// Change reads what Change.Append wrote. It lasts until Reset, and its values alias data.
func (p *Parser) Change(data []byte) (c Change, err error) {
	c.Adds, c.Removes, c.Cuts, c.Gone = p.versions, p.dots, p.cuts, p.gone
	err = c.read(data)
	c.Adds, c.Removes = added(&p.versions, c.Adds), added(&p.dots, c.Removes)
	c.Cuts, c.Gone = added(&p.cuts, c.Cuts), added(&p.gone, c.Gone)
	return c, err
}

// added replaces an arena by what it has grown to, and returns the new items.
func added[T any](arena *[]T, grown []T) []T {
	first := len(*arena)
	*arena = grown
	return tail(grown, first)
}

// Parse sets c to what Change.Append wrote, in the memory of c's lists. Its values alias data.
func (c *Change) Parse(data []byte) error {
	c.Reset()
	return c.read(data)
}

// Reset empties c, and keeps the memory of its lists.
func (c *Change) Reset() {
	c.Adds, c.Removes, c.Cuts, c.Gone = c.Adds[:0], c.Removes[:0], c.Cuts[:0], c.Gone[:0]
	c.Floor, c.Bans, c.Sums, c.Offsets = 0, nil, nil, nil
}

// read appends an encoded change's versions, removals, cuts and Gone to c's, and sets the rest of c's header.
func (c *Change) read(data []byte) error {
	var r changeReader
	var time int64
	flags := r.start(data)
	first, count := len(c.Adds), r.Fitting(flags>>changeFlagBits, versionBytes)
	c.Adds = slices.Grow(c.Adds, count)[:first+count]
	for i := first; i < len(c.Adds); i++ {
		r.version(&c.Adds[i], time)
		time = c.Adds[i].Time
	}
	if flags&changeRemoves != 0 {
		for range r.Count(1) {
			c.Removes = append(c.Removes, r.dot())
		}
	}
	if flags&changeCuts != 0 {
		for range r.Count(2) {
			c.Cuts = append(c.Cuts, VersionCut{r.dot(), Cut(r.Bytes())})
		}
	}
	for first := len(c.Gone); len(r.words) > 0; {
		d := Dropped{r.dot(), time - r.Int()}
		if len(c.Gone) > first && c.Gone[len(c.Gone)-1].Dot.Origin >= d.Dot.Origin {
			r.Fail()
		}
		if c.Gone = append(c.Gone, d); flags&changeRemovesGone != 0 {
			c.Removes = append(c.Removes, d.Dot)
		}
	}
	if flags&headerGone != 0 {
		r.Fail()
	}
	if flags&headerFloor != 0 {
		c.Floor = time - r.Int()
	}
	if lists := flags & (headerBans | headerCounts); lists != 0 {
		rest := r.Reader // which reading a list moves to the heap
		c.Header.read(&rest, lists, time, nil)
		return rest.Done()
	}
	return r.Done()
}

// tail returns the items from first on, with no room to grow over later ones.
func tail[T any](items []T, first int) []T {
	if first == len(items) {
		return nil
	}
	return slices.Clip(items[first:])
}

// OneValue reports whether an encoded change adds one whole value and does nothing else, so that no merge
// could make it smaller. It is much cheaper than parsing.
func OneValue(data []byte) bool {
	var r changeReader
	var v Version
	if r.start(data) != oneVersion {
		return false
	}
	r.version(&v, 0)
	return v.flags() == 0 && len(r.words) == 0 && r.Done() == nil
}

// OnlyAdds reports whether an encoded change has some version, and removes and cuts none, so that it
// reads as a record as it is. It looks only at the flags, so the rest may be malformed.
func OnlyAdds(data []byte) bool {
	var r changeReader
	flags := r.start(data)
	return !r.Failed() && flags>>changeFlagBits > 0 && flags&(changeRemoves|changeRemovesGone|changeCuts) == 0
}
