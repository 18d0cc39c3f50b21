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

// A pairs is a hash table of the shares of all a dictionary's odds. Encoding finds a share
// there in one look, where a search of the odds took half of its time.
type pairs []struct {
	key        uint32 // zero for none
	start, end uint16
}

func newPairs(after []odds) pairs {
	shares := 0
	for _, o := range after {
		shares += len(o)
	}
	p := make(pairs, 2*shares+1)
	for last, o := range after {
		for i := range o {
			start, end := o.bounds(i)
			at, key := p.place(last, o[i].code)
			p[at].key, p[at].start, p[at].end = key, uint16(start), uint16(end)
		}
	}
	return p
}

// place returns where the share of c after last is, or else an empty place.
func (p pairs) place(last int, c code) (at int, key uint32) {
	const spread = 0x9e3779b1
	key = uint32(last*codesMax) + uint32(c) + 1
	for at = int(uint64(key*spread) * uint64(len(p)) >> 32); p[at].key != key && p[at].key != 0; {
		if at++; at == len(p) {
			at = 0
		}
	}
	return at, key
}

// decode reads a code, or else an escape.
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
