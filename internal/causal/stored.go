package causal

import (
	"slices"

	"depotledger.example/depot/internal/codec"
)

// This file is the stored form of a change:
//
//	change   flags and number of versions, versions, [removes], [cuts], [header]
//	version  dot, time, author, flags, [cut], value
//
// Both kinds of flags are variable in length, so a later part needs only a new bit.

const (
	changeRemoves = 1 << (headerFlagBits + iota)
	changeCuts
	changeFlagBits = headerFlagBits + iota
)

const (
	versionTombstone = 1 << iota
	versionCut
	versionFlagsEnd
)

// versionBytes is the least that an encoded version takes.
const versionBytes = dotBytes + 4

func (v *Version) append(b []byte) []byte {
	b = codec.AppendBytes(codec.AppendUint(v.Dot.Append(b), v.Time), v.Author)
	return codec.AppendBytes(v.appendState(b), v.Value)
}

// appendState appends what has been taken from v.
func (v *Version) appendState(b []byte) []byte {
	b = codec.AppendUint(b, flag(v.Tombstone, versionTombstone)|flag(v.Cut != "", versionCut))
	if v.Cut != "" {
		b = codec.AppendBytes(b, v.Cut)
	}
	return b
}

func (v *Version) readState(r *codec.Reader) {
	flags := r.Uint()
	if v.Tombstone = flags&versionTombstone != 0; flags&versionCut != 0 {
		v.Cut = Cut(r.Bytes())
	}
	if flags >= versionFlagsEnd {
		r.Fail()
	}
}

// firstTime returns the time from which a header's stamps are counted.
func firstTime(versions []Version) int64 {
	if len(versions) == 0 {
		return 0
	}
	return versions[0].Time
}

// Append appends c's encoding to b.
func (c Change) Append(b []byte) []byte {
	flags := c.flags() | flag(len(c.Removes) > 0, changeRemoves) | flag(len(c.Cuts) > 0, changeCuts)
	b = codec.AppendUint(b, uint64(len(c.Adds))<<changeFlagBits|flags)
	for i := range c.Adds {
		b = c.Adds[i].append(b)
	}
	if len(c.Removes) > 0 {
		b = appendDots(b, c.Removes)
	}
	if len(c.Cuts) > 0 {
		b = codec.AppendList(b, c.Cuts, VersionCut.append)
	}
	return c.Header.append(b, firstTime(c.Adds))
}

// A Parser reads changes into memory that it uses again. The zero value is ready.
type Parser struct {
	reader   codec.Reader // here, since one for each change would be allocated
	dots     []Dot
	gone     []Dropped
	versions []Version
	cuts     []VersionCut
}

// Reset takes back the memory of all that has been parsed.
func (p *Parser) Reset() {
	clear(p.versions)
	p.reader = codec.Reader{}
	p.dots, p.gone, p.versions, p.cuts = p.dots[:0], p.gone[:0], p.versions[:0], p.cuts[:0]
}

// Change reads what Change.Append wrote. It lasts until Reset, and its values alias data.
func (p *Parser) Change(data []byte) (c Change, err error) {
	err = p.Parse(data, &c)
	return c, err
}

// Parse is Change, without a copy of the result.
func (p *Parser) Parse(data []byte, c *Change) error {
	r := &p.reader
	*r, *c = *codec.NewReader(data), Change{}
	flags := r.Uint()
	first, count := len(p.versions), r.Fitting(flags>>changeFlagBits, versionBytes)
	p.versions = slices.Grow(p.versions, count)
	for range count {
		v := Version{Dot: ReadDot(r), Time: int64(r.Uint()), Author: readAuthor(r)}
		v.readState(r)
		v.Value = r.Bytes()
		p.versions = append(p.versions, v)
	}
	c.Adds = tail(p.versions, first)
	if flags&changeRemoves != 0 {
		first := len(p.dots)
		for range r.Count(dotBytes) {
			p.dots = append(p.dots, ReadDot(r))
		}
		c.Removes = tail(p.dots, first)
	}
	if flags&changeCuts != 0 {
		first := len(p.cuts)
		for range r.Count(dotBytes + 2) {
			p.cuts = append(p.cuts, readVersionCut(r))
		}
		c.Cuts = tail(p.cuts, first)
	}
	p.gone = c.Header.read(r, flags, firstTime(c.Adds), p.gone)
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
	r := codec.NewReader(data)
	if r.Uint() != 1<<changeFlagBits {
		return false
	}
	_, _, _ = ReadDot(r), r.Uint(), readAuthor(r)
	flags, _ := r.Uint(), r.Bytes()
	return flags == 0 && r.Done() == nil
}

// OnlyAdds reports whether an encoded change has some version, and removes and cuts none, so that it
// reads as a record as it is. It looks only at the flags, so the rest may be malformed.
func OnlyAdds(data []byte) bool {
	flags := codec.NewReader(data).Uint()
	return flags>>changeFlagBits > 0 && flags&(changeRemoves|changeCuts) == 0
}
