package dict

import (
	"encoding/binary"
	"runtime"
	"slices"
	"sync"

	"depotledger.example/depot/internal/codec"
)

const (
	// Phrases are short, middling or long, and each kind is looked up by as many
	// bytes as all of that kind have. So no two of a kind may start alike.
	middlingBytes, longBytes = 3, 5
	slotBits                 = 14
	// lanes is how many parts of a text are parsed by turns. Each step waits for
	// the one before it in its lane, and meanwhile the processor gets on with the others.
	lanes = 4
)

// A match is a phrase's length and then its code, so the longer is the greater. Zero is none.
type match uint16

func newMatch(length, code int) match { return match(length<<codeBits | code) }

func (m match) length() int  { return int(m >> codeBits) }
func (m match) code() uint32 { return uint32(m) % codes }

// An Encoder is a book, arranged for finding phrases. It is safe for concurrent use.
type Encoder struct {
	phrases        [codes]phrase
	short          [1 << 16]match
	middling, long [1 << slotBits]match
}

// newEncoder takes as many of the phrases as it has places for, the earliest first.
func newEncoder(wanted []phrase) *Encoder {
	e := new(Encoder)
	for code := range singles {
		e.phrases[code] = phraseOf([]byte{byte(code)})
	}
	for start := range e.short {
		e.short[start] = newMatch(1, start%singles)
	}
	for code := singles; code < codes && len(wanted) > 0; wanted = wanted[1:] {
		if p := &wanted[0]; e.place(p).length() <= 1 {
			*e.place(p), e.phrases[code] = newMatch(p.length(), code), *p
			code++
		}
	}
	return e
}

func (e *Encoder) place(p *phrase) *match {
	switch start, _ := p.words(); {
	case p.length() >= longBytes:
		return &e.long[slot(start, longBytes)]
	case p.length() >= middlingBytes:
		return &e.middling[slot(start, middlingBytes)]
	default:
		return &e.short[uint16(start)]
	}
}

// slot hashes the first bytes of a word.
func slot(word uint64, bytes int) uint64 {
	const spread = 0x9e3779b97f4a7c15
	return word << (64 - 8*bytes) * spread >> (64 - slotBits)
}

func (p *phrase) words() (low, high uint64) {
	return binary.LittleEndian.Uint64(p[:]), binary.LittleEndian.Uint64(p[8:])
}

// masks has, for each length, the bits of a phrase's words that count.
var masks = func() (masks [phraseBytes]struct{ low, high uint64 }) {
	for n := range masks {
		masks[n].low, masks[n].high = 1<<(8*n)-1, 1<<(8*max(n-8, 0))-1
	}
	return masks
}()

// A parser splits texts into phrases, and keeps its buffers.
type parser struct {
	padded []byte
	found  []match
}

var parsers = sync.Pool{New: func() any { return new(parser) }}

// A lane is a part of a text. Its matches go where its bytes start, as they cannot be more.
type lane struct{ at, end, next int }

// parse returns e's phrases that spell text. They last until the next call.
func (p *parser) parse(e *Encoder, text []byte) []match {
	p.padded = append(append(p.padded[:0], text...), make([]byte, phraseBytes)...)
	p.found = slices.Grow(p.found[:0], len(text))[:len(text)]
	var parts [lanes]lane
	for i := range parts {
		start := len(text) * i / lanes
		parts[i] = lane{start, len(text) * (i + 1) / lanes, start}
	}
	for e.advance(&parts, p.padded, p.found) {
	}
	all, start := p.found[:0], 0
	for _, l := range parts {
		all, start = append(all, p.found[start:l.next]...), l.end
		if l.at > l.end { // the last phrase ran over, so its start is spelt out
			last := len(all) - 1
			rest := text[l.at-all[last].length() : l.end]
			all = all[:last]
			for _, b := range rest {
				all = append(all, newMatch(1, int(b)))
			}
		}
	}
	return all
}

// advance takes the longest phrase in each lane, and reports whether any had text left.
// Choosing compiles to no branch, since the processor could not guess one.
func (e *Encoder) advance(parts *[lanes]lane, text []byte, found []match) (moved bool) {
	for i := range parts {
		l := &parts[i]
		if l.at >= l.end {
			continue
		}
		low, high := (*phrase)(text[l.at : l.at+phraseBytes]).words()
		middling, long := e.middling[slot(low, middlingBytes)], e.long[slot(low, longBytes)]
		if word, _ := e.phrases[middling.code()].words(); low&masks[middling.length()].low != word {
			middling = 0
		}
		mask := &masks[long.length()]
		if first, second := e.phrases[long.code()].words(); (low^first)&mask.low|(high^second)&mask.high != 0 {
			long = 0
		}
		longest := max(e.short[uint16(low)], middling, long)
		found[l.next] = longest
		l.at, l.next, moved = l.at+longest.length(), l.next+1, true
	}
	return moved
}

// Encode appends the codes of text to b.
func (e *Encoder) Encode(b, text []byte) []byte {
	p := parsers.Get().(*parser)
	defer parsers.Put(p)
	if len(text) >= warmFromBytes {
		e.warm()
	}
	found := p.parse(e, text)
	for ; len(found) >= 2; found = found[2:] {
		two := found[0].code() | found[1].code()<<codeBits
		b = append(b, byte(two), byte(two>>8), byte(two>>16))
	}
	if len(found) == 1 {
		b = binary.LittleEndian.AppendUint16(b, uint16(found[0].code()))
	}
	return b
}

// warm leaves out the short phrases, since a text uses few of their places.
func (e *Encoder) warm() {
	var sum match
	for i := 0; i < len(e.phrases); i += lineBytes / phraseBytes {
		sum += match(e.phrases[i][0])
	}
	for i := 0; i < len(e.long); i += lineBytes / 2 {
		sum += e.middling[i] + e.long[i]
	}
	runtime.KeepAlive(sum)
}

// AppendBook appends what is needed to decode, which is about 30 KiB.
func (e *Encoder) AppendBook(b []byte) []byte {
	for i := range e.phrases {
		b = codec.AppendBytes(b, e.phrases[i].bytes())
	}
	return b
}
