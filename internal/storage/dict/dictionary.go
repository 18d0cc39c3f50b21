// Package dict compresses small values, one at a time, with a dictionary that
// was trained on others like them.
//
// A general compressor would learn the names and words of such records afresh in
// each. A dictionary has learned them once. It is up to 4,096 phrases, as in FSST
// (Boncz, Neumann and Leis, 2020), and for each the odds of the phrase that comes
// next, which a range coder turns into a fraction of a bit where the text has no
// choice. It enlarges noise, so callers compare. journal/encode-once.md has the figures.
//
// Dictionaries are kept for good, so neither their encoding nor what Decode makes of them may change.
package dict

import (
	"sync"

	"depotledger.example/depot/internal/codec"
)

const format = 1

// A Dictionary never changes, and is safe for concurrent use.
type Dictionary struct {
	phrases []phrase
	// after has the odds that follow each phrase, and last those at the start of a text.
	// A phrase that they leave out is an escape, and is then coded by anywhere.
	after    []odds
	anywhere odds
	encoding func() (*matcher, pairs) // which a dictionary that only decodes does without
	machine  func() *machine          // for DecodeAll alone
}

// Parse reads what Train returned.
func Parse(data []byte) (*Dictionary, error) {
	r := codec.NewReader(data)
	version, learned := r.Uint(), r.Count(1)
	if version != format || singles+learned > codesMax {
		return nil, codec.ErrMalformed
	}
	d := &Dictionary{phrases: singleBytes()}
	for range learned {
		b := r.Bytes()
		if len(b) < 2 || len(b) > lengthMax {
			r.Fail()
		}
		d.phrases = append(d.phrases, phraseOf(b))
	}
	d.after = make([]odds, len(d.phrases)+1)
	for i := range d.after {
		d.after[i] = readOdds(r, len(d.phrases))
	}
	if d.anywhere = readOdds(r, len(d.phrases)); len(d.anywhere) != len(d.phrases) {
		r.Fail()
	}
	d.encoding = sync.OnceValues(func() (*matcher, pairs) { return newMatcher(d.phrases[singles:]), newPairs(d.after) })
	d.machine = sync.OnceValue(func() *machine { return newMachine(d) })
	return d, r.Done()
}

// Encode appends text's codes to b.
func (d *Dictionary) Encode(b, text []byte) []byte {
	e, last := newRangeEncoder(b), len(d.phrases)
	matcher, pairs := d.encoding()
	for c := range matcher.split(text) {
		if at, _ := pairs.place(last, c); pairs[at].key != 0 {
			e.narrow(uint32(pairs[at].start), uint32(pairs[at].end))
		} else {
			e.narrow(d.after[last].bounds(len(d.after[last])))
			e.narrow(d.anywhere.bounds(int(c)))
		}
		last = int(c)
	}
	return e.finish()
}

// Decode returns the text of that length whose codes Encode appended. Most wrong
// codes decode to something, but none to more than length.
func (d *Dictionary) Decode(encoded []byte, length int) ([]byte, error) {
	text, n := make([]byte, length+phraseBytes), 0
	r, last := newRangeDecoder(encoded), len(d.phrases)
	for n < length {
		c, found := d.after[last].decode(&r)
		if !found {
			if c, found = d.anywhere.decode(&r); !found {
				return nil, codec.ErrMalformed
			}
		}
		p := &d.phrases[c]
		*(*phrase)(text[n:]) = *p // what is too much is overwritten
		n, last = n+p.length(), int(c)
	}
	if n > length {
		return nil, codec.ErrMalformed
	}
	return text[:n:n], nil
}
