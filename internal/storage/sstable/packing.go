package sstable

import (
	"encoding/binary"
	"hash/crc32"
	"slices"

	"github.com/klauspost/compress/s2"
	"github.com/klauspost/compress/zstd"

	"depotledger.example/depot/internal/storage/dict"
)

// A Packing is how a block is compressed. A block is its packing, its payload,
// and a checksum of both, of its place in the file, and of the table's stamp.
type Packing byte

const (
	unpacked Packing = 'u'
	Quick    Packing = 's' // S2
	Dense    Packing = 'z' // zstd: a quarter smaller, for three times the work
	phrased  Packing = 'p' // by the table's book: about as quick as S2, and at best denser than zstd
)

const (
	checksumBytes = 4
	// denseWindowBytes is more than a usual block.
	denseWindowBytes = 64 << 10
	// blockBytesMax is above any real block, and bounds what a bad one costs.
	blockBytesMax = 1 << 30
	// A longer block holds a large value, which gains more from its own repeats than from a book.
	phrasedBytesMax = 64 << 10
	// About every trialBlocks a block is packed both ways.
	trialBlocks = 32
	// phrasedPercent is how large a phrased block may be, against the other packing.
	phrasedPercent = 105
)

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
	style   Style
	dense   *zstd.Encoder
	chooser *dict.Chooser // nil without a learner
	usual   []byte
}

func newPacker(style Style) packer {
	p := packer{style: style}
	if style.Learner != nil {
		// The first trial is of the second block: a table of one would not repay the space of a book.
		p.chooser = dict.NewChooser(style.Learner, dict.Terms{
			Percent: phrasedPercent, FirstBytes: style.BlockBytes * 3 / 2, TrialBytes: style.BlockBytes * trialBlocks, OneBook: true,
		})
	}
	return p
}

// book returns the one that the blocks need, or nil.
func (p *packer) book() *dict.Encoder {
	if p.chooser == nil {
		return nil
	}
	return p.chooser.Used()
}

// append appends plain's packing and payload.
func (p *packer) append(b, plain []byte) []byte {
	if p.chooser == nil || len(plain) > phrasedBytesMax {
		return p.appendUsual(b, plain)
	}
	p.style.Learner.Show(plain)
	b, won := p.chooser.Pack(append(b, byte(phrased)), plain, func() int {
		p.usual = p.appendUsual(p.usual[:0], plain)
		return len(p.usual)
	})
	if !won {
		b = append(b[:len(b)-1], p.usual...)
	}
	return b
}

func (p *packer) appendUsual(b, plain []byte) []byte {
	if p.style.Packing != Dense {
		b = slices.Grow(append(b, byte(Quick)), s2.MaxEncodedLen(len(plain)))
		return b[:len(b)+len(s2.Encode(b[len(b):cap(b)], plain))]
	}
	if p.dense == nil {
		p.dense, _ = zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1),
			zstd.WithWindowSize(denseWindowBytes), zstd.WithEncoderCRC(false))
	}
	return p.dense.EncodeAll(plain, append(b, byte(Dense)))
}

// unpack returns what the block at offset holds, in buf if that is large enough.
func (t *Table) unpack(buf, block []byte, offset int64) (plain []byte, ok bool) {
	end := len(block) - checksumBytes
	if end < 1 || t.stamp.checksum(block[:end], offset) != binary.BigEndian.Uint32(block[end:]) {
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
	case phrased:
		if t.book == (dict.Book{}) || len(payload) > 2*phrasedBytesMax {
			return nil, false
		}
		plain = t.book.Decode(buf[:0], payload)
	default:
		return nil, false
	}
	return plain, err == nil
}
