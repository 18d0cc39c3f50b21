package wal

import (
	"encoding/binary"
	"hash/crc32"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/codec"
	"depotledger.example/depot/internal/format"
)

// A segment file is a run of blocks. Each is this header, a payload, and endMark:
//
//	magic   4  "DLG" and the format version
//	check   4  CRC of the segment's salt, the block's offset, and the rest of the header
//	crc     4  of the payload
//	length  4  of the payload
//	entries 4  how many it holds; 0 for the index. The top two bits say how the payload is coded
//	first   8  position of the first
//	synced  4  how much of the file had been synced when this was written
//
// So a block is good only in the place that it was written for. One that a disk
// has misdirected is not, and nor is a client's value that looks like one.
//
// A sealed segment ends with an index block, then that block's size in 4 bytes.
const (
	magic       = "DLG\x03"
	headerBytes = 32
	// endMark is not zero, so that a block whose end was never written can be told from a whole one.
	endMark = 0xff
	// blockBytes is about the most that one bad bit costs.
	blockBytes = 16 << 10
	// chunkBytes is how much is read or written at a time.
	chunkBytes = 128 << 10
	// pageBytes is what a sync writes at least. A block of paddedEntriesMin or more may be padded to the end of its
	// page, so that the next sync need not write that page again. That is allowed paddingPerEntry for each entry in
	// the write, which Reserve has covered.
	pageBytes, paddingMax, paddingPerEntry, paddedEntriesMin = 4 << 10, 3 << 10, entryBytes / 4, 8
)

// A coding is how a payload holds its entries.
type coding uint32

const (
	plainCoding  coding = 0
	packedCoding coding = 1 << 30 // packed.go
	framedCoding coding = 1 << 31 // framed.go
	codingBits          = uint32(packedCoding | framedCoding)
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// A header is a block's, once it has been checked.
type header struct {
	crc             uint32
	length, entries int
	first           uint64
	synced          int64
	coding          coding
}

// size returns the bytes of the whole block.
func (h header) size() int { return headerBytes + h.length + 1 }

// next returns the position after the block's last.
func (h header) next() uint64 { return h.first + uint64(h.entries) }

// A place is where a block belongs: in which segment, and how far into it.
type place struct {
	salt   uint32
	offset int64
}

func (p place) check(header []byte) uint32 {
	return crc32.Update(p.salt^uint32(p.offset), castagnoli, header[8:headerBytes])
}

// appendBlock appends a block whose payload is what fill appends. h's crc and length are not used.
func appendBlock(b []byte, at place, h header, fill func([]byte) []byte) []byte {
	return finishBlock(fill(append(b, make([]byte, headerBytes)...)), len(b), at, h)
}

// finishBlock ends a block that has room for its header at start, and then its payload.
func finishBlock(b []byte, start int, at place, h header) []byte {
	head, payload := b[start:], b[start+headerBytes:]
	copy(head, magic)
	binary.BigEndian.PutUint32(head[8:], crc32.Checksum(payload, castagnoli))
	binary.BigEndian.PutUint32(head[12:], uint32(len(payload)))
	binary.BigEndian.PutUint32(head[16:], uint32(h.entries)|uint32(h.coding))
	binary.BigEndian.PutUint64(head[20:], h.first)
	binary.BigEndian.PutUint32(head[28:], uint32(h.synced))
	binary.BigEndian.PutUint32(head[4:], at.check(head))
	return append(b, endMark)
}

// parseHeader reads the intact header that b starts with.
func parseHeader(b []byte, at place) (header, bool) {
	if len(b) < headerBytes || string(b[:4]) != magic || binary.BigEndian.Uint32(b[4:]) != at.check(b) {
		return header{}, false
	}
	return header{
		crc:     binary.BigEndian.Uint32(b[8:]),
		length:  int(binary.BigEndian.Uint32(b[12:])),
		entries: int(binary.BigEndian.Uint32(b[16:]) &^ codingBits),
		coding:  coding(binary.BigEndian.Uint32(b[16:]) & codingBits),
		first:   binary.BigEndian.Uint64(b[20:]),
		synced:  int64(binary.BigEndian.Uint32(b[28:])),
	}, true
}

// payload returns the payload of the block that h heads, if that is intact.
func (h header) payload(block []byte) ([]byte, bool) {
	if len(block) != h.size() || block[len(block)-1] != endMark {
		return nil, false
	}
	payload := block[headerBytes : len(block)-1]
	return payload, crc32.Checksum(payload, castagnoli) == h.crc
}

func appendEntry(b []byte, e Entry) []byte {
	return codec.AppendBytes(codec.AppendBytes(codec.AppendUint(b, e.twin), e.Batch), e.Note)
}

// parseEntries returns the entries of the block at an offset, which may alias its payload.
// A packed block is sound without its codebook, and then has none.
func (s *scanner) parseEntries(h header, offset int64, payload []byte) (entries []Entry, sound bool) {
	switch h.coding {
	case plainCoding:
		entries, sound = parsePlain(h.entries, payload)
	case framedCoding:
		entries, sound = parseFramed(h.entries, payload)
	case packedCoding:
		book, rest := s.codebook(offset, payload)
		if book == nil {
			return nil, true
		}
		entries, sound = parsePacked(book, h.entries, rest)
	}
	for i := 0; i < len(entries) && sound; i++ {
		e := &entries[i]
		if e.Position = h.first + uint64(i); len(e.Batch) > 0 && e.Edits == 0 {
			var err error
			e.First, e.Edits, err = causal.BatchSpan(e.Batch)
			sound = err == nil
		}
	}
	return entries, sound && len(entries) == h.entries
}

func parsePlain(count int, payload []byte) (entries []Entry, ok bool) {
	entries, r := make([]Entry, 0, min(count, len(payload))), codec.NewReader(payload)
	for r.More() {
		entries = append(entries, Entry{twin: r.Uint(), Batch: r.Bytes(), Note: r.Bytes()})
	}
	return entries, !r.Failed()
}

// A blockWriter makes the blocks of one file after another, each of which it must be given in order.
type blockWriter struct {
	bytesMax int  // at about which a block is cut
	codes    bool // its blocks need not be plain
	format   *format.InUse
	packer   blockPacker
}

// appendEntries appends one block, with as many of the entries as fill it, and returns how many that was.
// A block that takes them all may be padded by up to so many bytes.
func (w *blockWriter) appendEntries(b []byte, at place, h header, entries []Entry, padding int) (_ []byte, taken int) {
	start := len(b)
	b = append(b, make([]byte, headerBytes)...)
	if w.codes && w.format.Disk() >= format.Current {
		h.coding = packedCoding
		b, taken = w.packer.appendPayload(b, at, entries, w.bytesMax)
	} else if w.codes {
		h.coding = framedCoding
		b, taken = appendFramed(b, entries, w.bytesMax)
	}
	if taken == 0 {
		for h.coding = plainCoding; taken < len(entries) && len(b)-start < w.bytesMax; taken++ {
			b = appendEntry(b, entries[taken])
		}
	} else if taken == len(entries) && taken >= paddedEntriesMin {
		b = pad(b, at.offset+int64(len(b)-start)+1, padding)
	}
	h.entries = taken
	return finishBlock(b, start, at, h), taken
}

// pad lengthens a coded payload, whose block would end at some offset, to the end of that page if it is within reach.
// The padding is not zeros, which would make a damaged block look torn.
func pad(b []byte, end int64, reach int) []byte {
	n := int(-end & (pageBytes - 1))
	if n > min(reach, paddingMax) {
		return b
	}
	b = append(b, make([]byte, n)...)
	for padding := b[len(b)-n:]; len(padding) > 0; padding = padding[1:] {
		padding[0] = endMark
	}
	return b
}
