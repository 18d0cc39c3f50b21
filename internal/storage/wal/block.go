package wal

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"slices"

	"github.com/klauspost/compress/s2"
	"github.com/klauspost/compress/zstd"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/codec"
	"depotledger.example/depot/internal/storage/disk"
)

// A segment file is a run of blocks. Each has this header, then a payload:
//
//	magic   4  "DLG" and the format version
//	crc     4  of the rest of the header and the payload
//	length  4  of the payload
//	entries 4  how many it holds, compressed together; 0 for the index
//	first   8  position of the first
//	synced  8  how much of the file had been synced when this was written
//
// A sealed segment ends with an index block, then that block's size in 4 bytes.
const (
	magic       = "DLG\x01"
	headerBytes = 32
	// blockBytes is where compressing more entries together stops paying.
	blockBytes = 128 << 10
	// blockBytesMax is above any real block, and bounds what a bad one costs.
	blockBytesMax = 64 << 20
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

type header struct {
	length, entries int
	first           uint64
	synced          int64
}

func appendBlock(b []byte, h header, payload []byte) []byte {
	start := len(b)
	b = append(b, magic+"crc."...)
	b = binary.BigEndian.AppendUint32(b, uint32(len(payload)))
	b = binary.BigEndian.AppendUint32(b, uint32(h.entries))
	b = binary.BigEndian.AppendUint64(b, h.first)
	b = binary.BigEndian.AppendUint64(b, uint64(h.synced))
	b = append(b, payload...)
	binary.BigEndian.PutUint32(b[start+4:], crc32.Checksum(b[start+8:], castagnoli))
	return b
}

// parseHeader reads a header without checking its block's checksum.
func parseHeader(b []byte) (header, bool) {
	if len(b) < headerBytes || string(b[:4]) != magic {
		return header{}, false
	}
	h := header{
		length:  int(binary.BigEndian.Uint32(b[8:])),
		entries: int(binary.BigEndian.Uint32(b[12:])),
		first:   binary.BigEndian.Uint64(b[16:]),
		synced:  int64(binary.BigEndian.Uint64(b[24:])),
	}
	return h, h.length <= blockBytesMax
}

// parseBlock reads the whole, intact block that b starts with.
func parseBlock(b []byte) (h header, payload []byte, ok bool) {
	h, ok = parseHeader(b)
	end := headerBytes + h.length
	if !ok || end > len(b) || crc32.Checksum(b[8:end], castagnoli) != binary.BigEndian.Uint32(b[4:]) {
		return header{}, nil, false
	}
	return h, b[headerBytes:end], true
}

// intactBlocks yields every intact block in b, stepping over anything else.
func intactBlocks(b []byte) func(yield func(header, []byte) bool) {
	return func(yield func(header, []byte) bool) {
		for at := bytes.Index(b, []byte(magic)); at >= 0; at = bytes.Index(b, []byte(magic)) {
			h, payload, ok := parseBlock(b[at:])
			if !ok {
				b = b[at+1:]
				continue
			}
			if !yield(h, payload) {
				return
			}
			b = b[at+headerBytes+h.length:]
		}
	}
}

// The first byte of a payload says how it is compressed. The window is
// written once for every edit in the network, so it takes the cheaper codec. Own
// edits may be kept for days, so they take the smaller.
const (
	packedFast  = 's'  // then an S2 block
	packedSmall = 0x28 // the start of a zstd frame
)

// A packer compresses entries into payloads and back. Any number of goroutines
// may unpack, and one may pack.
type packer struct {
	encoder *zstd.Encoder // nil for packedFast
	decoder *zstd.Decoder
}

func newPacker(packing byte) (p packer) {
	// Both constructors fail only on invalid options.
	p.decoder, _ = zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxMemory(blockBytesMax))
	if packing == packedSmall {
		p.encoder, _ = zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1),
			zstd.WithWindowSize(blockBytes), zstd.WithEncoderCRC(false), zstd.WithLowerEncoderMem(true))
	}
	return p
}

// pack returns the payload for plain, in buf if that is large enough.
func (p packer) pack(buf, plain []byte) []byte {
	if p.encoder != nil {
		return p.encoder.EncodeAll(plain, buf[:0])
	}
	buf = slices.Grow(append(buf[:0], packedFast), s2.MaxEncodedLen(len(plain)))
	return buf[:1+len(s2.Encode(buf[1:cap(buf)], plain))]
}

func (p packer) decompress(payload []byte) ([]byte, error) {
	switch {
	case len(payload) == 0:
	case payload[0] == packedSmall:
		return p.decoder.DecodeAll(payload, nil)
	case payload[0] == packedFast:
		if length, err := s2.DecodedLen(payload[1:]); err == nil && length <= blockBytesMax {
			return s2.Decode(nil, payload[1:])
		}
	}
	return nil, codec.ErrMalformed
}

func appendEntry(b []byte, e Entry) []byte {
	return codec.AppendBytes(codec.AppendBytes(b, e.Batch), e.Note)
}

func (p packer) unpack(h header, payload []byte) ([]Entry, error) {
	plain, err := p.decompress(payload)
	if err != nil || h.entries > len(plain) {
		return nil, damagedAt(h.first)
	}
	r := codec.NewReader(plain)
	entries := make([]Entry, h.entries)
	for i := range entries {
		e := Entry{Position: h.first + uint64(i), Batch: r.Bytes(), Note: r.Bytes()}
		if len(e.Batch) > 0 {
			if e.First, e.Edits, err = causal.BatchSpan(e.Batch); err != nil {
				r.Fail()
			}
		}
		entries[i] = e
	}
	if r.Done() != nil {
		return nil, damagedAt(h.first)
	}
	return entries, nil
}

func damagedAt(position uint64) error {
	return fmt.Errorf("log at position %d: %w", position, disk.ErrDamaged)
}
