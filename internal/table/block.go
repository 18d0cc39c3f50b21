// Package table writes and reads files of sorted entries, which never change
// once written.
//
// A file is a run of data blocks, a summary block, and four bytes each of the
// table's Stamp, the summary's size and magic. The summary holds the first key, the number of
// entries, an index of the blocks and a filter of the keys. It stays in memory,
// so finding a key takes one read, and not finding one usually takes none.
package table

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"slices"

	"github.com/klauspost/compress/s2"
	"github.com/klauspost/compress/zstd"
)

const (
	magic       = "DST\x02" // the last byte is the format's version
	footerBytes = 12
	// The first format had no stamp. It is read as if that were zero.
	unstampedMagic, stampBytes = "DST\x01", 4
	// denseWindowBytes is more than a usual block.
	denseWindowBytes = 64 << 10
	// blockBytesMax is above any real block, and bounds what a bad one costs.
	blockBytesMax = 1 << 30
)

// A Packing is how a block is compressed. A block is its packing, its payload,
// and a checksum of both, of its place in the file, and of the table's stamp.
type Packing byte

const (
	unpacked Packing = 'u'
	Quick    Packing = 's' // S2
	Dense    Packing = 'z' // zstd: a quarter smaller, for three times the work
)

const checksumBytes = 4

var (
	castagnoli = crc32.MakeTable(crc32.Castagnoli)
	// The constructor fails only on invalid options.
	denseDecoder, _ = zstd.NewReader(nil, zstd.WithDecoderConcurrency(4), zstd.WithDecoderMaxMemory(blockBytesMax))
)

// A Stamp is drawn at random for each table, so that no other's bytes can pass for its own.
type Stamp uint32

func (s Stamp) checksum(b []byte, offset int64) uint32 {
	return crc32.Update(uint32(offset)^uint32(s), castagnoli, b)
}

// A packer makes one table's blocks.
type packer struct {
	stamp Stamp
	dense *zstd.Encoder
}

// append appends the block that holds plain, and will be at offset in its file.
func (p *packer) append(b []byte, packing Packing, plain []byte, offset int64) []byte {
	start := len(b)
	switch b = append(b, byte(packing)); packing {
	case Quick:
		b = slices.Grow(b, s2.MaxEncodedLen(len(plain)))
		b = b[:len(b)+len(s2.Encode(b[len(b):cap(b)], plain))]
	case Dense:
		if p.dense == nil {
			p.dense, _ = zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1),
				zstd.WithWindowSize(denseWindowBytes), zstd.WithEncoderCRC(false))
		}
		b = p.dense.EncodeAll(plain, b)
	default:
		b = append(b, plain...)
	}
	return binary.BigEndian.AppendUint32(b, p.stamp.checksum(b[start:], offset))
}

// unpack returns what the block at offset holds, in buf if that is large enough.
func (s Stamp) unpack(buf, block []byte, offset int64) (plain []byte, ok bool) {
	end := len(block) - checksumBytes
	if end < 1 || s.checksum(block[:end], offset) != binary.BigEndian.Uint32(block[end:]) {
		return nil, false
	}
	var err error
	switch payload := block[1:end]; Packing(block[0]) {
	case unpacked:
		return append(buf[:0], payload...), true
	case Quick:
		if length, err := s2.DecodedLen(payload); err != nil || length > blockBytesMax {
			return nil, false
		}
		plain, err = s2.Decode(buf[:cap(buf)], payload)
	case Dense:
		plain, err = denseDecoder.DecodeAll(payload, buf[:0])
	default:
		return nil, false
	}
	return plain, err == nil
}

// An Entry is a key's value, or a change to whatever older tables hold for it.
type Entry struct {
	Key, Value []byte
	Whole      bool
}

// appendEntry leaves out the start of the key, as far as it is the previous one's.
func appendEntry(b, previous []byte, e Entry) []byte {
	shared, sized := sharedBytes(previous, e.Key), uint64(len(e.Value))<<1
	if e.Whole {
		sized |= 1
	}
	b = binary.AppendUvarint(binary.AppendUvarint(b, uint64(shared)), uint64(len(e.Key)-shared))
	return append(append(binary.AppendUvarint(b, sized), e.Key[shared:]...), e.Value...)
}

func sharedBytes(a, b []byte) (n int) {
	for n < len(a) && n < len(b) && a[n] == b[n] {
		n++
	}
	return n
}

// entries steps through what appendEntry wrote.
type entries struct {
	Entry
	rest []byte
	bad  bool
}

func (e *entries) start(b []byte) { e.Key, e.rest, e.bad = e.Key[:0], b, false }

func (e *entries) number() uint64 {
	n, size := binary.Uvarint(e.rest)
	e.rest, e.bad = e.rest[max(size, 0):], e.bad || size <= 0
	return n
}

func (e *entries) next() bool {
	if len(e.rest) == 0 {
		return false
	}
	shared, unshared, sized := e.number(), e.number(), e.number()
	if left := uint64(len(e.rest)); e.bad || shared > uint64(len(e.Key)) || unshared > left || sized>>1 > left-unshared {
		e.rest, e.bad = nil, true
		return false
	}
	end := unshared + sized>>1
	e.Key = append(e.Key[:shared], e.rest[:unshared]...)
	e.Value, e.Whole, e.rest = e.rest[unshared:end:end], sized&1 == 1, e.rest[end:]
	return true
}

// nextFrom moves on to the first entry at or after key.
func (e *entries) nextFrom(key []byte) bool {
	for e.next() {
		if bytes.Compare(e.Key, key) >= 0 {
			return true
		}
	}
	return false
}
