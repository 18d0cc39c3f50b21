package wal

import (
	"encoding/binary"
	"hash/crc32"
	"slices"

	"github.com/klauspost/compress/s2"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/codec"
)

// A segment file is a run of blocks. Each is this header, a payload, and endMark:
//
//	magic   4  "DLG" and the format version
//	check   4  CRC of the segment's salt, the block's offset, and the rest of the header
//	crc     4  of the payload
//	length  4  of the payload
//	entries 4  how many it holds; 0 for the index. The top bit says that the payload is compressed with S2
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

	compressedBit = 1 << 31
	// Values are compressed already. Headers and keys repeat from one entry to the next, and are a third of a small edit.
	compressedEntriesMin = 8
	// compressedBytesMax bounds a compressed payload once it is expanded.
	compressedBytesMax = 4 * blockBytes
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// A header is a block's, once it has been checked.
type header struct {
	crc             uint32
	length, entries int
	first           uint64
	synced          int64
	compressed      bool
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
	entries := uint32(h.entries)
	if h.compressed {
		entries |= compressedBit
	}
	binary.BigEndian.PutUint32(head[16:], entries)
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
		crc:        binary.BigEndian.Uint32(b[8:]),
		length:     int(binary.BigEndian.Uint32(b[12:])),
		entries:    int(binary.BigEndian.Uint32(b[16:]) &^ compressedBit),
		compressed: binary.BigEndian.Uint32(b[16:])&compressedBit != 0,
		first:      binary.BigEndian.Uint64(b[20:]),
		synced:     int64(binary.BigEndian.Uint32(b[28:])),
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

// parseEntries returns a block's entries, which may alias its payload.
func parseEntries(h header, payload []byte) (entries []Entry, ok bool) {
	if h.compressed {
		length, err := s2.DecodedLen(payload)
		if err != nil || length > compressedBytesMax {
			return nil, false
		} else if payload, err = s2.Decode(nil, payload); err != nil {
			return nil, false
		}
	}
	entries = make([]Entry, 0, min(h.entries, len(payload)))
	for r := codec.NewReader(payload); r.More(); {
		e := Entry{Position: h.first + uint64(len(entries)), twin: r.Uint(), Batch: r.Bytes(), Note: r.Bytes()}
		var err error
		if len(e.Batch) > 0 {
			e.First, e.Edits, err = causal.BatchSpan(e.Batch)
		}
		if err != nil || r.Failed() {
			return nil, false
		}
		entries = append(entries, e)
	}
	return entries, len(entries) == h.entries
}

// appendEntries appends one block, with as many of the entries as fill it, and returns how many that was.
func (s *stream) appendEntries(b []byte, at place, h header, entries []Entry) (_ []byte, taken int) {
	for limit := s.blockBytes(); taken < len(entries) && limit > 0; taken++ {
		limit -= int64(len(entries[taken].Batch) + len(entries[taken].Note))
	}
	h.entries = taken
	start := len(b) + headerBytes
	b = append(b, make([]byte, headerBytes)...)
	for _, e := range entries[:taken] {
		b = appendEntry(b, e)
	}
	if length := len(b) - start; s.compresses && taken >= compressedEntriesMin && length <= compressedBytesMax {
		b = slices.Grow(b, s2.MaxEncodedLen(length))
		if compressed := s2.Encode(b[len(b):cap(b)], b[start:]); len(compressed) < length {
			b, h.compressed = append(b[:start], compressed...), true
		}
	}
	return finishBlock(b, start-headerBytes, at, h), taken
}
