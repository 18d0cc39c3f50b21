package dict

import (
	"math/bits"
	"slices"

	"depotledger.example/depot/internal/codec"
)

// A decoder is all of a dictionary's odds in one table. Each phrase depends on the one before, so decoding is a chain of cache misses
// and mispredicted branches. Here the tables are small, and an escape is a step like any other.
type decoder struct {
	steps   []step
	phrases []phrase // and then three empty ones: the start of a text, an escape, and a second escape
	spans   []span   // of the odds that follow each code
}

// A span is the steps of one odds, the escape's last. The zero span follows an escape from the odds that have every phrase.
type span struct {
	at uint32
	n  uint16
}

// A step is a share of certainty, from start through last.
type step struct {
	start, last uint16
	// The i-th of a span's n guides is its first step that can hold a point in the i-th n-th of certainty.
	guide uint16
	code  code
}

func (d *Dictionary) newDecoder() *decoder {
	all := append(slices.Clip(d.after), d.anywhere)
	spans, total := make([]span, len(all)+1), 0
	for i, o := range all {
		spans[i], total = span{uint32(total), uint16(len(o) + 1)}, total+len(o)+1
	}
	escape := len(d.after)
	dec := &decoder{steps: make([]step, total), phrases: slices.Concat(d.phrases, make([]phrase, 3)), spans: spans}
	for i, o := range all {
		steps := dec.steps[spans[i].at:][:spans[i].n]
		for j := range steps {
			start, end := o.bounds(j)
			if steps[j] = (step{start: uint16(start), last: uint16(end - 1), code: code(max(escape, i+1))}); j < len(o) {
				steps[j].code = o[j].code
			}
		}
		for j, first := 0, 0; j < len(steps); j++ {
			for int(steps[first].last) < j*certainty/len(steps) {
				first++
			}
			steps[j].guide = uint16(first)
		}
	}
	return dec
}

// Decode returns the text of that length whose codes Encode appended. Most wrong
// codes decode to something, but none to more than length.
func (d *Dictionary) Decode(encoded []byte, length int) ([]byte, error) {
	dec, text, n := d.decoding(), make([]byte, length+phraseBytes), 0
	// The offset of the fraction in the range, and the width of the range.
	offset, width, read := twoBytes(encoded, 0)<<16|twoBytes(encoded, 2), uint32(1<<32-1), 4
	for odds := dec.spans[len(d.phrases)]; n < length; {
		if odds.n == 0 {
			return nil, codec.ErrMalformed
		}
		unit := width >> certaintyBits
		point := min(offset/unit, certainty-1)
		i := odds.at + uint32(dec.steps[odds.at+point*uint32(odds.n)>>certaintyBits].guide)
		i += (uint32(dec.steps[i].last) - point) >> 31 // the first move needs no branch
		for uint32(dec.steps[i].last) < point {
			i++
		}
		s := &dec.steps[i]
		offset, width = offset-unit*uint32(s.start), unit*(uint32(s.last-s.start)+1)
		shift := uint(bits.LeadingZeros32(width)) & 24 // which brings it back to widthMin, and is 16 at most
		offset, width, read = offset<<shift|twoBytes(encoded, read)<<shift>>16, width<<shift, read+int(shift/8)
		p := &dec.phrases[s.code]
		*(*phrase)(text[n:]) = *p // what is too much is overwritten
		n, odds = n+p.length(), dec.spans[s.code]
	}
	if n > length {
		return nil, codec.ErrMalformed
	}
	return text[:n:n], nil
}

// twoBytes reads a big-endian number, as if zeros followed b.
func twoBytes(b []byte, at int) uint32 {
	if at+1 < len(b) {
		return uint32(b[at])<<8 | uint32(b[at+1])
	} else if at < len(b) {
		return uint32(b[at]) << 8
	}
	return 0
}
