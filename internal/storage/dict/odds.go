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

// A span is where a share starts, and in its high half one less than how wide it is.
type span uint32

func spanOf(start, end uint32) span { return span(start | (end-start-1)<<certaintyBits) }

// A pairs has the shares of all a dictionary's odds. Encoding finds a share
// there in one look, where a search of the odds took half of its time.
type pairs struct {
	table    []pair // by hash
	escapes  []span // after each phrase
	anywhere []span
}

type pair struct {
	key  uint32 // zero for none
	span span
}

func newPairs(after []odds, anywhere odds) pairs {
	shares := 0
	for _, o := range after {
		shares += len(o)
	}
	p := pairs{table: make([]pair, 4*shares+1)}
	for last, o := range after {
		for i := range o {
			at, key := p.place(last, o[i].code)
			*at = pair{key, spanOf(o.bounds(i))}
		}
		p.escapes = append(p.escapes, spanOf(o.bounds(len(o))))
	}
	for i := range anywhere {
		p.anywhere = append(p.anywhere, spanOf(anywhere.bounds(i)))
	}
	return p
}

// place returns where the share of c after last is, or else an empty place.
func (p *pairs) place(last int, c code) (_ *pair, key uint32) {
	const spread = 0x9e3779b1
	key = uint32(last*codesMax) + uint32(c) + 1
	at := int(uint64(key*spread) * uint64(len(p.table)) >> 32)
	for min(p.table[at].key^key, p.table[at].key) != 0 {
		if at++; at == len(p.table) {
			at = 0
		}
	}
	return &p.table[at], key
}

// choose fills choices with the one or two that spell each code, and returns how many those are.
// Whether a code needs an escape cannot be predicted, so it does not branch on that.
func (p *pairs) choose(choices []span, last int, codes []code) (n int) {
	for _, c := range codes {
		found, _ := p.place(last, c)
		first, escape, count := found.span, p.escapes[last], 1
		if found.key == 0 {
			first = escape
		}
		count += int((found.key - 1) >> 31)
		choices[n], choices[n+1] = first, p.anywhere[c]
		n, last = n+count, int(c)
	}
	return n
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
