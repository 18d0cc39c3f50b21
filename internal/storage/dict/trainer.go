package dict

import (
	"bytes"
	"cmp"
	"math/bits"
	"slices"

	"depotledger.example/depot/internal/codec"
)

const (
	// A draft's phrases are at most twice as long as the last one's, and then some rounds settle which to keep.
	rounds = 10
	// usesMin tells two phrases that are worth joining from chance, and oddsUsesMin two that are worth odds.
	usesMin, oddsUsesMin = 8, 2
)

// Train returns the encoding of a dictionary for texts like these. The same texts give
// the same dictionary. It takes about 0.2 s for a megabyte, and calls yield between steps.
//
// Each draft has those of the last one's phrases, and of their pairs, that covered the most bytes.
func Train(texts [][]byte, yield func()) []byte {
	m := newMatcher(nil)
	var c census
	for range rounds {
		c.take(m, texts, yield)
		m = newMatcher(c.wanted(m.phrases, yield))
	}
	c.take(m, texts, yield)
	b := codec.AppendUint(codec.AppendUint(nil, format), len(m.phrases)-singles)
	for i := singles; i < len(m.phrases); i++ {
		b = codec.AppendBytes(b, m.phrases[i].bytes())
	}
	return c.appendOdds(b, yield)
}

// A census is the codes that followed each phrase in some texts, and last those that began one.
type census [][]code

func (c *census) take(m *matcher, texts [][]byte, yield func()) {
	*c = make(census, len(m.phrases)+1)
	for _, text := range texts {
		last := len(m.phrases)
		for next := range m.split(text) {
			(*c)[last], last = append((*c)[last], next), int(next)
		}
		yield()
	}
}

// count returns how often each code followed a phrase, in their order.
func (c census) count(first int, counts []weight) []weight {
	var uses [codesMax]uint32
	var used [codesMax / 64]uint64 // a bit for each code
	for _, next := range c[first] {
		uses[next]++
		used[next/64] |= 1 << (next % 64)
	}
	for i, word := range used {
		for ; word != 0; word &= word - 1 {
			next := code(64*i + bits.TrailingZeros64(word))
			counts = append(counts, weight{next, uses[next]})
		}
	}
	return counts
}

// wanted returns the phrases for the next draft, the most useful first.
func (c census) wanted(phrases []phrase, yield func()) []phrase {
	type candidate struct {
		phrase  phrase
		covered int
	}
	var candidates []candidate
	var counts []weight
	alone := make([]int, len(phrases))
	for first := range c {
		counts = c.count(first, counts[:0])
		for _, next := range counts {
			alone[next.code] += int(next.n)
			if first < len(phrases) && next.n >= usesMin && phrases[first].length() < lengthMax {
				var both [2 * lengthMax]byte
				p := phraseOf(append(append(both[:0], phrases[first].bytes()...), phrases[next.code].bytes()...))
				candidates = append(candidates, candidate{p, int(next.n) * p.length()})
			}
		}
		yield()
	}
	for i := singles; i < len(phrases); i++ {
		if alone[i] > 0 {
			candidates = append(candidates, candidate{phrases[i], alone[i] * phrases[i].length()})
		}
	}
	slices.SortFunc(candidates, func(a, b candidate) int {
		if a.covered != b.covered {
			return cmp.Compare(b.covered, a.covered)
		}
		return bytes.Compare(a.phrase[:], b.phrase[:])
	})
	wanted := make([]phrase, len(candidates))
	for i, c := range candidates {
		wanted[i] = c.phrase
	}
	return wanted
}

// appendOdds weighs in half uses. Each pair gives one to the escape, for those that the texts happened to lack.
func (c census) appendOdds(b []byte, yield func()) []byte {
	anywhere := make([]weight, len(c)-1)
	for i := range anywhere {
		anywhere[i] = weight{code(i), 1}
	}
	var counts []weight
	for first := range c {
		counts = c.count(first, counts[:0])
		kept, escape := counts[:0], uint32(0)
		for _, w := range counts {
			escaped := 2 * w.n
			if w.n >= oddsUsesMin {
				kept, escaped = append(kept, weight{w.code, 2*w.n - 1}), 1
			}
			escape, anywhere[w.code].n = escape+escaped, anywhere[w.code].n+escaped
		}
		b = appendOdds(b, kept, escape)
		yield()
	}
	return appendOdds(b, anywhere, 0)
}
