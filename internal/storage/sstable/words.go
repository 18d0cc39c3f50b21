package sstable

import (
	"encoding/binary"
	"slices"

	"depotledger.example/depot/internal/codec"
)

// In a table that is written with a Vocabulary, a value that begins with a small count and so many words of eight bytes is
// stored with a code in place of each word. The summary lists the words, and a code is a place in that list, from 1.
// Code 0 is followed by a word for which the list had no room. Any other value, unless it is empty, follows unworded.
// Most values also have a shape (shapes.go), whose code then takes the place of the count.
const (
	wordBytes = 8
	unworded  = 0x80
	// wordsMax bounds the list, which stays in memory. It holds the origins and authors of a thousand members.
	wordsMax     = 1 << 12
	wordSlotBits = 13
	spreadFactor = 0x9e3779b97f4a7c15
)

// A Vocabulary gives codes to the words of one table after another. It keeps its list for as long as that
// suits them, and open tables with equal lists share one, which then stays in the processor's cache.
// The zero value is ready. One Writer at a time may use it.
type Vocabulary struct {
	words  []uint64
	used   []bool                     // of each word, by the latest table
	codes  *[1 << wordSlotBits]uint16 // a hash table, at most half full
	shaper shaper                     // of the latest table
}

// beginTable starts a new list, unless the last table used three quarters of this one.
func (v *Vocabulary) beginTable() {
	unused := 0
	for _, used := range v.used {
		if !used {
			unused++
		}
	}
	if clear(v.used); v.codes == nil || unused > len(v.words)/4 {
		*v = Vocabulary{codes: new([1 << wordSlotBits]uint16)}
	}
	v.shaper = shaper{}
}

// code returns that of a word, which it lists if there is room.
func (v *Vocabulary) code(word uint64) uint16 {
	for i := word * spreadFactor >> (64 - wordSlotBits); ; i++ {
		code := &v.codes[i%uint64(len(v.codes))]
		if *code == 0 && len(v.words) == wordsMax {
			return 0
		} else if *code == 0 {
			v.words, v.used, *code = append(v.words, word), append(v.used, false), uint16(len(v.words)+1)
		}
		if v.words[*code-1] == word {
			v.used[*code-1] = true
			return *code
		}
	}
}

func (v *Vocabulary) appendList(b []byte) []byte {
	b = codec.AppendUint(b, len(v.words)*wordBytes)
	for _, word := range v.words {
		b = binary.LittleEndian.AppendUint64(b, word)
	}
	return v.shaper.append(b)
}

// appendCoded appends the stored form of a value that is not empty.
func (v *Vocabulary) appendCoded(b, value []byte) []byte {
	end := 1 + int(value[0])*wordBytes
	if value[0] >= unworded || end > len(value) {
		return append(append(b, unworded), value...)
	}
	var parts shaped
	var shapeCode byte
	if parts.cut(value[0], value[end:]) {
		shapeCode = v.shaper.code(&parts)
	}
	b = append(b, max(shapeCode, value[0]))
	for at := 1; at < end; at += wordBytes {
		code := v.code(binary.LittleEndian.Uint64(value[at:]))
		if b = binary.AppendUvarint(b, uint64(code)); code == 0 {
			b = append(b, value[at:at+wordBytes]...)
		}
	}
	if shapeCode > 0 {
		return v.shaper.appendRest(b, &parts)
	}
	return append(b, value[end:]...)
}

// appendDecoded reverses appendCoded, and reports whether the stored form is well made.
func appendDecoded(b, stored []byte, list string, known *shapes) (_ []byte, ok bool) {
	count, rest := int(stored[0]), stored[1:]
	var of *shape
	if count == unworded || count > unworded+len(known.list) {
		return append(b, rest...), count == unworded
	} else if count > unworded {
		of = &known.list[count-unworded-1]
		count = int(of[0])
	}
	b = slices.Grow(b, len(shape{})+binary.MaxVarintLen64+count*wordBytes+len(rest))
	for b = append(b, byte(count)); count > 0; count-- {
		switch code, size := binary.Uvarint(rest); {
		case size > 0 && code > 0 && code <= uint64(len(list)/wordBytes):
			word := binary.LittleEndian.Uint64([]byte(list[(code-1)*wordBytes:][:wordBytes]))
			b, rest = binary.LittleEndian.AppendUint64(b, word), rest[size:]
		case size == 1 && code == 0 && len(rest) > wordBytes:
			b, rest = append(b, rest[1:1+wordBytes]...), rest[1+wordBytes:]
		default:
			return b, false
		}
	}
	if of != nil {
		return known.appendRestored(b, of, rest)
	}
	return append(b, rest...), true
}
