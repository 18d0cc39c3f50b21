package wal

import (
	"hash/crc32"
	"math"
	"slices"
	"sort"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/codec"
	"depotledger.example/depot/internal/packed"
	"depotledger.example/depot/internal/signal"
)

// Credit is by origin, so under load a link's cursors drift apart, and no scan serves more than one of them.
// A sealed segment therefore has a directory by origin. It is made by one pass, and is shared by all selections.
// A cursor then reads its own entries and no others. See journal/log-by-origin.md.

// Making a directory costs about as much as directoryScans of its segment. So it waits until scans have cost that,
// and a segment that is read only once, as by a lone replay, never has one.
const directoryScans = 3

// A listing is one origin's entries in a sealed segment.
type listing struct {
	salt  uint32
	known bool
	refs  []entryRef
	books []*packed.Codebook
}

// An entryRef says where an entry is. Its block was intact when the directory was made.
type entryRef struct {
	last     uint64 // its batch's last counter
	position uint32 // from the segment's first
	// These are zero unless it is packed. check is its CRC, which stands in for its block's.
	offset, check uint32
	length, book  uint16
}

const entryRefBytes = 24

// A directory is the listings of one sealed segment.
type directory struct {
	salt    uint32
	refs    causal.Table[[]entryRef]
	books   []*packed.Codebook
	bytes   int64
	damaged bool // some of the segment's entries are Lost
}

// directories keeps those that were last used, within a bound. A cursor keeps its own listing after that.
type directories struct {
	mu     signal.Mutex // is held while one is made, so that no two readers make the same
	recent []*directory // the latest last
	// scanned counts, by salt, the entries that have been read from each segment that has none.
	scanned map[uint32]uint64
}

// directory returns that of a sealed segment, or nil if that is not yet worth making.
// It also returns how many entries it has read to make it.
func (l *Log) directory(seg *segment) (d *directory, read uint64, err error) {
	all := &l.directories
	all.mu.Lock()
	defer all.mu.Unlock()
	if i := slices.IndexFunc(all.recent, func(d *directory) bool { return d.salt == seg.salt }); i >= 0 {
		d = all.recent[i]
		all.recent = slices.Delete(all.recent, i, i+1)
	} else if all.scanned[seg.salt] < directoryScans*(seg.next-seg.first) {
		return nil, 0, nil
	} else {
		delete(all.scanned, seg.salt)
		if d, err = l.makeDirectory(seg); err != nil {
			return nil, 0, err
		}
		read = seg.next - seg.first
	}
	all.recent = append(all.recent, d)
	kept, room := len(all.recent)-1, max(2*l.opts.Memory, 2*d.bytes)-d.bytes
	for ; kept > 0 && all.recent[kept-1].bytes <= room; kept-- {
		room -= all.recent[kept-1].bytes
	}
	all.recent = slices.Delete(all.recent, 0, kept)
	return d, read, nil
}

// noteScanned is told of the entries that a selection has read from a sealed segment, as a whole page.
func (l *Log) noteScanned(salt uint32, entries int) {
	all := &l.directories
	all.mu.Lock()
	defer all.mu.Unlock()
	if !slices.ContainsFunc(all.recent, func(d *directory) bool { return d.salt == salt }) {
		all.scanned[salt] += uint64(entries)
	}
}

// forgetDirectory follows the drop of a segment.
func (l *Log) forgetDirectory(salt uint32) {
	all := &l.directories
	all.mu.Lock()
	defer all.mu.Unlock()
	all.recent = slices.DeleteFunc(all.recent, func(d *directory) bool { return d.salt == salt })
	delete(all.scanned, salt)
}

func (l *Log) makeDirectory(seg *segment) (*directory, error) {
	d, r := &directory{salt: seg.salt}, reader{stream: l.window}
	var edits uint64
	for _, span := range seg.spans {
		edits += span.high - span.low + 1
	}
	for _, span := range seg.spans { // room for each one's share of the entries
		refs := d.refs.At(span.origin)
		share := float64(span.high-span.low+1) / float64(edits) * float64(seg.next-seg.first)
		*refs = make([]entryRef, 0, cap(*refs)+int(share)+1)
	}
	var p page
	for position := seg.first; position < seg.next; position = uint64(p.end()) {
		var err error
		if p, err = r.readPage(position, p); err != nil {
			return nil, err
		} else if !p.has(spot(position)) {
			return nil, ErrDropped
		}
		d.add(&p, int(spot(position)-p.first), seg.first)
	}
	for _, refs := range d.refs.All {
		d.bytes += int64(cap(refs)+2) * entryRefBytes
	}
	return d, nil
}

// add lists a page's entries from one on, in a segment that begins at first.
func (d *directory) add(p *page, from int, first uint64) {
	d.damaged = d.damaged || p.damaged
	if p.book != nil && !slices.Contains(d.books, p.book) {
		d.books = append(d.books, p.book)
	}
	book := slices.Index(d.books, p.book)
	for i := from; i < len(p.origins); i++ {
		if p.origins[i] == 0 {
			continue
		}
		ref := entryRef{position: uint32(uint64(p.first) + uint64(i) - first)}
		if _, ref.last, _ = p.span(i); p.book != nil {
			stored := p.chunk[p.starts[i]:]
			r := codec.NewReader(stored)
			readPackedEntry(r)
			stored = stored[:len(stored)-len(r.Rest())]
			offset := p.chunkAt + int64(p.starts[i])
			if max(len(stored), book) <= math.MaxUint16 && offset <= math.MaxUint32 {
				ref.offset, ref.check = uint32(offset), crc32.Checksum(stored, castagnoli)
				ref.length, ref.book = uint16(len(stored)), uint16(book)
			}
		}
		refs := d.refs.At(p.origins[i])
		*refs = append(*refs, ref)
	}
}

// A page of denseSpan entries costs about as much as denseMin reads of one, so it is read whole if so many are wanted.
const denseSpan, denseMin = 2048, 32

// A sealedReading is a Selection's state while it is in a sealed segment.
type sealedReading struct {
	seg       segment
	path      string
	sparseTo  spot     // up to which entries are read one by one
	file      *scanner // is open only during a call to Next
	entryPage page     // memory for a page of one entry
}

func (r *sealedReading) has(at spot) bool { return spot(r.seg.first) <= at && at < spot(r.seg.next) }

func (r *sealedReading) closeFile() {
	if r.file != nil {
		_, r.file = r.file.close(), nil // an error has left bytes that failed their check
	}
}

// upcoming returns a scanning cursor's next entries in the sealed segment that the scan is in, if they are listed.
func (s *Selection) upcoming(c *originCursor) (refs []entryRef, listed bool, err error) {
	seg := &s.sealed.seg
	if c.listing.salt != seg.salt || !c.listing.known {
		if c.listing = (listing{salt: seg.salt, known: true}); seg.highest(c.origin) > c.given {
			d, read, err := s.log.directory(seg)
			if d == nil {
				c.listing = listing{}
				return nil, false, err
			}
			s.read, s.sawDamage = s.read+read, s.sawDamage || d.damaged
			c.listing.refs, c.listing.books = d.refs.Get(c.origin), d.books
		}
	}
	refs, from := c.listing.refs, uint32(uint64(s.at)-seg.first)
	if len(refs) > 0 && (refs[0].last <= c.given || refs[0].position < from) {
		isAhead := func(i int) bool { return refs[i].last > c.given && refs[i].position >= from }
		refs = refs[sort.Search(len(refs), isAhead):]
		c.listing.refs = refs
	}
	return refs, true, nil
}

// turnSealedPage moves the scan to the next entry that is wanted in the sealed segment, or else to that segment's end.
// It reads that entry alone, as a page of one, unless a whole page should be read from there.
func (s *Selection) turnSealedPage() (wholePage bool, err error) {
	r := &s.sealed
	var next *originCursor
	for i := range s.cursors {
		c := &s.cursors[i]
		if !c.scanning || c.from >= spot(r.seg.next) {
			continue
		} else if refs, listed, err := s.upcoming(c); !listed {
			return err == nil, err
		} else if len(refs) > 0 && (next == nil || refs[0].position < next.listing.refs[0].position) {
			next = c
		}
	}
	if next == nil {
		s.at = spot(r.seg.next)
		return false, nil
	}
	ref := next.listing.refs[0]
	if s.at = spot(r.seg.first) + spot(ref.position); s.at >= r.sparseTo || s.at < r.sparseTo-denseSpan {
		if s.wantedBefore(ref.position+denseSpan) >= denseMin {
			return true, nil
		}
		r.sparseTo = s.at + denseSpan
	}
	if ref.length == 0 {
		return true, nil
	} else if r.file == nil {
		r.file = scan(s.log.window.files, r.path, place{salt: r.seg.salt})
	}
	p := &r.entryPage
	p.chunk = r.file.readAt(p.chunk, int64(ref.offset), int(ref.length))
	if crc32.Checksum(p.chunk, castagnoli) != ref.check {
		return true, nil // which finds out whether the file is damaged or gone
	}
	p.first, p.book = s.at, next.listing.books[ref.book]
	p.origins, p.starts = append(p.origins[:0], next.origin), append(p.starts[:0], 0)
	s.page, s.read = *p, s.read+1
	return false, nil
}

// wantedBefore counts, up to denseMin, the entries of the sealed segment that have credit and lie before a position.
func (s *Selection) wantedBefore(position uint32) (wanted int) {
	for i := 0; i < len(s.cursors) && wanted < denseMin; i++ {
		c := &s.cursors[i]
		if !c.scanning || c.from >= spot(s.sealed.seg.next) {
			continue
		}
		for _, ref := range c.listing.refs {
			if ref.position >= position || ref.last > c.until || wanted == denseMin {
				break
			}
			wanted++
		}
	}
	return wanted
}

// enterSealed readies the reading of the segment that has the scan's spot, and reports whether that is sealed.
// Its spans name its origins, so the new ones are found with no read.
func (s *Selection) enterSealed() bool {
	r := &s.sealed
	if !r.has(s.at) {
		r.closeFile()
		if r.seg, r.path = s.log.window.sealedAt(uint64(s.at)); !r.has(s.at) {
			return false
		}
	}
	if end := spot(r.seg.next); s.unseen < end && s.unseen >= spot(r.seg.first) {
		for _, span := range r.seg.spans {
			if s.members.mayHave(span.origin.Member()) && s.cursor(span.origin) == nil {
				s.adopt(span.origin)
			}
		}
		s.unseen = end
	}
	return true
}
