package dict

import (
	"encoding/binary"
	"iter"
)

// A code is a phrase's place in its dictionary.
type code uint16

const (
	codesMax = 1 << 12
	// The first codes are the single bytes, so that anything can be written.
	singles = 256
	// A phrase and its length are moved in one instruction.
	phraseBytes = 16
	lengthMax   = phraseBytes - 1
)

// A phrase is its bytes, then zeros, and last its length.
type phrase [phraseBytes]byte

// phraseOf keeps as much of b as fits.
func phraseOf(b []byte) (p phrase) {
	p[lengthMax] = byte(copy(p[:lengthMax], b))
	return p
}

func (p *phrase) length() int   { return int(p[lengthMax] % phraseBytes) }
func (p *phrase) bytes() []byte { return p[:p.length()] }

func (p *phrase) words() (low, high uint64) {
	return binary.LittleEndian.Uint64(p[:]), binary.LittleEndian.Uint64(p[8:])
}

func singleBytes() []phrase {
	phrases := make([]phrase, singles)
	for b := range phrases {
		phrases[b] = phraseOf([]byte{byte(b)})
	}
	return phrases
}

// startBytes sorts phrases into long, middling and short. Each kind is looked up
// by as many bytes as all of that kind have, so no two of a kind may start alike.
var startBytes = [...]int{longStart, middlingStart, shortStart}

const longStart, middlingStart, shortStart = 5, 3, 2

const slotBits = 15

// A matcher finds the longest phrase that a text starts with.
type matcher struct {
	phrases []phrase
	slots   [len(startBytes)][1 << slotBits]code // zero for none
}

// newMatcher takes as many of the wanted phrases as it has places for, the earliest first.
// So it gives the phrases of another matcher the same codes.
func newMatcher(wanted []phrase) *matcher {
	m := &matcher{phrases: singleBytes()}
	for i := 0; i < len(wanted) && len(m.phrases) < codesMax; i++ {
		p, kind := &wanted[i], 0
		for startBytes[kind] > p.length() {
			kind++
		}
		if slot := &m.slots[kind][slotOf(binary.LittleEndian.Uint64(p[:]), startBytes[kind])]; *slot == 0 {
			*slot, m.phrases = code(len(m.phrases)), append(m.phrases, *p)
		}
	}
	return m
}

// slotOf hashes the first bytes of a phrase.
func slotOf(start uint64, bytes int) uint64 {
	const spread = 0x9e3779b97f4a7c15
	return start << (64 - 8*bytes) * spread >> (64 - slotBits)
}

// split yields the codes of phrases that spell text.
func (m *matcher) split(text []byte) iter.Seq[code] {
	return func(yield func(code) bool) {
		for len(text) > 0 {
			c, length := m.longest(text)
			if text = text[length:]; !yield(c) {
				return
			}
		}
	}
}

// longest runs for every phrase of every value that is written, so its three lookups are spelled out, with constant shifts.
func (m *matcher) longest(text []byte) (_ code, length int) {
	start := new(phrase)
	if len(text) >= phraseBytes {
		start = (*phrase)(text)
	} else {
		copy(start[:], text)
	}
	low, high := start.words()
	matches := func(c code) bool {
		p := &m.phrases[c]
		first, second := p.words()
		length = p.length()
		return (low^first)&masks[length].low|(high^second)&masks[length].high == 0 && length <= len(text)
	}
	long, middling, short := m.slots[0][slotOf(low, longStart)], m.slots[1][slotOf(low, middlingStart)], m.slots[2][slotOf(low, shortStart)]
	switch {
	case long != 0 && matches(long):
		return long, length
	case middling != 0 && matches(middling):
		return middling, length
	case short != 0 && matches(short):
		return short, length
	}
	return code(byte(low)), 1
}

// masks has, for each length, the bits of a phrase's words that count.
var masks = func() (masks [phraseBytes]struct{ low, high uint64 }) {
	for n := range masks {
		masks[n].low, masks[n].high = 1<<(8*n)-1, 1<<(8*max(n-8, 0))-1
	}
	return masks
}()
