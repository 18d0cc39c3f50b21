package dict

import (
	"depotledger.example/depot/internal/codec"
)

// odds share out certainty among some codes, in their order. What is left after the last is the escape's.
type odds []share

// A share runs from the end of the one before it.
type share struct {
	code code
	end  uint16
	// The i-th of n guides is the first share that can hold a point in the i-th n-th of certainty.
	guide uint16
}

// A weight is how likely a code is, against the others in its odds.
type weight struct {
	code code
	n    uint32
}

// appendOdds needs weights in the order of their codes.
func appendOdds(b []byte, weights []weight, escape uint32) []byte {
	b = codec.AppendUint(codec.AppendUint(b, len(weights)), escape)
	next := code(0)
	for _, w := range weights {
		b, next = codec.AppendUint(codec.AppendUint(b, int(w.code-next)), w.n), w.code+1
	}
	return b
}

// readOdds gives each code, and the escape, a share of at least one.
func readOdds(r *codec.Reader, codes int) odds {
	weights, next := make([]weight, min(r.Count(2), codes)), uint64(0)
	total := uint64(uint32(r.Uint())) + 1
	for i := range weights {
		c := next + uint64(uint32(r.Uint()))
		if c >= uint64(codes) {
			r.Fail()
		}
		weights[i], next = weight{code(c), uint32(r.Uint())}, c+1
		total += uint64(weights[i].n)
	}
	o, spare, end := make(odds, len(weights)), uint64(certainty-1-len(weights)), uint64(0)
	for i, w := range weights {
		end += 1 + uint64(w.n)*spare/total
		o[i] = share{code: w.code, end: uint16(end)}
	}
	first := 0
	for i := range o {
		for first < len(o) && int(o[first].end) <= i*certainty/len(o) {
			first++
		}
		o[i].guide = uint16(first)
	}
	return o
}

// bounds returns the i-th share, or after the last the escape's.
func (o odds) bounds(i int) (start, end uint32) {
	if end = certainty; i < len(o) {
		end = uint32(o[i].end)
	}
	if i > 0 {
		start = uint32(o[i-1].end)
	}
	return start, end
}

// encode writes c, or else an escape.
func (o odds) encode(e *rangeEncoder, c code) (found bool) {
	i := 0
	for left := len(o); left > 0; left /= 2 { // the processor could not guess a branch, and this compiles to none
		i += (left - left/2) & ((int(o[i+(left-1)/2].code) - int(c)) >> 31)
	}
	if found = i < len(o) && o[i].code == c; !found {
		i = len(o)
	}
	e.narrow(o.bounds(i))
	return found
}

// decode reads what encode wrote.
func (o odds) decode(d *rangeDecoder) (_ code, found bool) {
	point, i := d.point(), 0
	if len(o) > 0 {
		i = int(o[int(point)*len(o)>>certaintyBits].guide)
	}
	for i < len(o) && uint32(o[i].end) <= point {
		i++
	}
	if d.narrow(o.bounds(i)); i == len(o) {
		return 0, false
	}
	return o[i].code, true
}
