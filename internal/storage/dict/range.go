package dict

// A range coder writes a series of choices as one fraction. Each choice narrows
// the range in which that may lie, by its share of certainty.
const (
	certaintyBits = 16
	certainty     = 1 << certaintyBits
	// A range is kept in 32 bits, and a byte is moved whenever it is narrower than widthMin.
	widthMin = 1 << 24
)

type rangeEncoder struct {
	out        []byte
	low, width uint32
}

func newRangeEncoder(b []byte) rangeEncoder { return rangeEncoder{out: b, width: 1<<32 - 1} }

func (e *rangeEncoder) narrow(start, end uint32) {
	unit := e.width >> certaintyBits
	e.raise(unit * start)
	for e.width = unit * (end - start); e.width < widthMin; e.width <<= 8 {
		e.out, e.low = append(e.out, byte(e.low>>24)), e.low<<8
	}
}

// raise carries into the bytes already written. The fraction stays under one, so a carry ends within them.
func (e *rangeEncoder) raise(n uint32) {
	e.low += n
	for i, carry := len(e.out)-1, e.low < n; carry; i-- {
		e.out[i]++
		carry = e.out[i] == 0
	}
}

// finish writes the one byte that, with zeros after it, lies in the range.
func (e *rangeEncoder) finish() []byte {
	e.raise(widthMin - 1)
	return append(e.out, byte(e.low>>24))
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
