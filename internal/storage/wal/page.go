package wal

import (
	"math"
	"slices"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/codec"
	"depotledger.example/depot/internal/packed"
)

// A spot is a place in the order of all that the log holds. A position in the window is its own spot.
// The own edits that have left the window are older than all of those, so theirs are below zero. Zero is no spot.
type spot int64

func ownSpot(position uint64) spot { return math.MinInt64 + spot(position) }

func (p spot) ownPosition() uint64 { return uint64(p - math.MinInt64) }

// A page is consecutive entries, with their origins apart, so that passing over one costs about a nanosecond.
type page struct {
	first   spot
	origins []causal.Origin // zero for a hole
	entries []Entry         // unless it is packed
	// damaged says that some of its holes are Lost.
	damaged bool

	// A packed page is part of a file, and unpacks only the entries that are asked for.
	book    *packed.Codebook
	chunk   []byte
	chunkAt int64    // in the file
	starts  []uint32 // of each entry in the chunk
}

func (p *page) end() spot { return p.first + spot(len(p.origins)) }

func (p *page) has(at spot) bool { return p.first <= at && at < p.end() }

// span returns the counters of an entry that is no hole, and its position in the window, which an inherited one lacks.
func (p *page) span(i int) (first, last, position uint64) {
	if p.book == nil {
		e := &p.entries[i]
		return e.First.Counter, e.Last().Counter, e.Position
	}
	dot, edits, _ := p.book.Span(p.packedEntry(i).batch[followsBytes:]) // a malformed one then shows as a gap
	return dot.Counter, dot.Counter + uint64(edits) - 1, uint64(p.first) + uint64(i)
}

// pageOf returns the page of entries that have been read from a stream's files.
func pageOf(first spot, entries []Entry) page {
	p := page{first: first, entries: entries, origins: make([]causal.Origin, len(entries))}
	for i := range entries {
		p.origins[i], p.damaged = entries[i].First.Origin, p.damaged || entries[i].Lost
	}
	return p
}

// recentPage returns entries from a position on, if they are still in memory. At the end of the log it is empty.
func (l *Log) recentPage(position uint64) (p page, inMemory bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if p.first = spot(position); position > l.head {
		return p, true
	}
	c := l.tail.chunkFrom(position)
	p.entries, p.origins = c.entries, c.origins
	return p, len(p.entries) > 0
}

func (p *page) packedEntry(i int) packedEntry {
	return readPackedEntry(codec.NewReader(p.chunk[p.starts[i]:]))
}

// entry returns the i-th, unless that is malformed. It may append the entry's batch to plain.
func (p *page) entry(i int, plain *[]byte) (e Entry, ok bool) {
	if p.book == nil {
		return p.entries[i], true
	}
	stored := p.packedEntry(i)
	if e, ok = stored.unpack(p.book, plain); ok && !e.Hole() { // the chunk is used again, so the packed form is copied
		at := len(*plain)
		*plain = append(*plain, stored.batch[followsBytes:]...)
		e.Packed, e.Book = slices.Clip((*plain)[at:]), p.book
	}
	e.Position = uint64(p.first) + uint64(i)
	return e, ok
}

// readPage returns a page that has a position in the window. It may use the memory of a spent one.
func (r *reader) readPage(position uint64, spent page) (page, error) {
	if seg, err := r.stream.containing(position); err == nil && position < seg.next {
		if p := r.readPackedPage(&seg, position, spent); p.has(spot(position)) {
			return p, nil
		}
	}
	entries, err := r.read(position)
	return pageOf(spot(position), entries), err
}

// readPackedPage reads one chunk, and takes its blocks while they are intact, consecutive and of one codebook.
// It leaves all else to read, and then returns a page that lacks the position.
func (r *reader) readPackedPage(seg *segment, position uint64, spent page) (p page) {
	file := r.open(seg, position)
	defer file.close() // an error leaves bytes that fail their checksum, and read meets it again
	h, ok := file.skipBlocksBefore(position, spent.chunk)
	if !ok || h.coding != packedCoding || h.first > position || h.size() > chunkBytes {
		return page{}
	}
	r.stream.noteBookmark(seg.salt, bookmark{h.first, file.offset})
	p = page{first: spot(h.first), origins: spent.origins[:0], starts: spent.starts[:0]}
	p.chunk, p.chunkAt = file.chunk, file.chunkAt
	for ok && h.coding == packedCoding && spot(h.first) == p.end() && h.next() <= seg.next {
		at := int(file.offset - file.chunkAt)
		payload, intact := h.payload(p.chunk[at:min(at+h.size(), len(p.chunk))])
		if !intact {
			break
		}
		book, rest := file.codebook(file.offset, payload)
		if book == nil || p.book != nil && p.book != book {
			break
		}
		end := at + h.size() - 1
		if p.book = book; !p.addPacked(end-len(rest), end, h.entries) {
			return page{}
		}
		file.offset += int64(h.size())
		r.position, r.at, r.book = h.next(), file.place, file.book
		h, ok = parseHeader(p.chunk[end+1:], file.place)
	}
	return p
}

// addPacked adds so many entries, which lie between two offsets in the chunk, and reports whether they do.
func (p *page) addPacked(at, end, count int) bool {
	block := p.chunk[:end]
	for range count {
		var batch []byte
		p.starts = append(p.starts, uint32(at))
		if sized, n := shortNumber(block[at:]); sized&1 == 0 && sized>>1 > followsBytes && at+n+sized>>1 <= end {
			batch = block[at+n:][:sized>>1] // as for nearly every entry
			at += n + len(batch)
		} else {
			r := codec.NewReader(block[at:])
			if batch = readPackedEntry(r).batch; r.Failed() {
				return false
			}
			at = end - len(r.Rest())
		}
		var origin causal.Origin
		if len(batch) > 0 {
			origin = p.book.Origin(batch[followsBytes:])
		}
		p.origins = append(p.origins, origin)
	}
	return true
}

// shortNumber reads a varint of one or two bytes, with no branch on which. It returns zeros for any other.
func shortNumber(b []byte) (number, bytes int) {
	if len(b) < 2 || b[0]&b[1] >= 0x80 {
		return 0, 0
	}
	long := int(b[0] >> 7)
	return int(b[0]&0x7f) | long*int(b[1])<<7, 1 + long
}
