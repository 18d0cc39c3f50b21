package dict

import (
	"encoding/binary"
	"math/bits"
	"slices"
)

// A range coder writes a series of choices as one fraction. Each choice narrows
// the range in which that may lie, by its share of certainty.
const (
	certaintyBits = 16
	certainty     = 1 << certaintyBits
	// A range is kept in 32 bits, and a byte is moved whenever it is narrower than widthMin.
	widthMin = 1 << 24
	// choicesMax is how many choices an encoder is given at once.
	choicesMax = 256
)

type rangeEncoder struct {
	out        []byte
	low, width uint32
}

func newRangeEncoder(b []byte) rangeEncoder { return rangeEncoder{out: b, width: 1<<32 - 1} }

// narrow makes some choices. It keeps the last bytes that it has written in the top of low,
// where a carry reaches them with no branch, and writes them again each time.
func (e *rangeEncoder) narrow(choices []span) {
	const keptBytes = 2
	var ahead [keptBytes + 2*choicesMax + 8]byte // out's new bytes, after room for what is carried into the old ones
	low, width, at := uint64(e.low), e.width, 0
	for _, choice := range choices {
		unit := width >> certaintyBits
		if low += uint64(unit * uint32(choice%certainty)); low>>48 != 0 {
			carry(ahead[:at])
		}
		binary.BigEndian.PutUint64(ahead[at:], low<<16)
		width = unit * uint32(choice>>certaintyBits+1)
		moved := bits.LeadingZeros32(width) & 24
		low, width, at = low<<moved&(1<<48-1), width<<moved, at+moved/8
	}
	if ahead[keptBytes-1] != 0 {
		carry(e.out)
	}
	e.out, e.low, e.width = append(e.out, ahead[keptBytes:][:at]...), uint32(low), width
}

// carry adds one to a number. The fraction stays under one, so a carry ends within its bytes.
func carry(number []byte) {
	for i := range slices.Backward(number) {
		if number[i]++; number[i] != 0 {
			return
		}
	}
}

// finish writes the one byte that, with zeros after it, lies in the range.
func (e *rangeEncoder) finish() []byte {
	low, carried := bits.Add32(e.low, widthMin-1, 0)
	if carried != 0 {
		carry(e.out)
	}
	return append(e.out, byte(low>>24))
}

type rangeDecoder struct {
	in            []byte
	offset, width uint32 // of the fraction in the range, and of the range
}

func newRangeDecoder(in []byte) rangeDecoder {
	d := rangeDecoder{in: in, width: 1<<32 - 1}
	for range 4 {
		d.shift()
	}
	return d
}

func (d *rangeDecoder) shift() {
	if d.offset <<= 8; len(d.in) > 0 {
		d.offset, d.in = d.offset|uint32(d.in[0]), d.in[1:]
	}
}

// point returns a number in the share that was chosen next.
func (d *rangeDecoder) point() uint32 { return min(d.offset/(d.width>>certaintyBits), certainty-1) }

func (d *rangeDecoder) narrow(start, end uint32) {
	unit := d.width >> certaintyBits
	d.offset -= unit * start
	for d.width = unit * (end - start); d.width < widthMin; d.width <<= 8 {
		d.shift()
	}
}
