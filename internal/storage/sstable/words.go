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
// The zero value is ready. One Writer at a time may use it, until it is sealed.
//
// It can also code values ahead of their tables, so that they take less memory, and writing them is only a copy.
// Next begins that, and Seal ends it.
type Vocabulary struct {
	list   []byte                     // the words, as a table has them
	sealed bool                       // it changes no more
	used   []bool                     // of each word, by the latest table
	codes  *[1 << wordSlotBits]uint16 // a hash table, at most half full
	shaper shaper                     // of the latest table
}

// Next returns a vocabulary for AppendCoded, which has v's words if they still suit. v may be nil.
func (v *Vocabulary) Next() *Vocabulary {
	next := new(Vocabulary)
	if v != nil && v.suits() {
		next.list, next.used, next.codes = slices.Clone(v.list), make([]bool, len(v.used)), new(*v.codes)
	}
	return next
}

// Seal stops v from changing, so that any number of readers and tables can use it. It spells out what it lacks.
func (v *Vocabulary) Seal() { v.sealed = true }

// Size returns about how many bytes v adds to each table.
func (v *Vocabulary) Size() int { return len(v.list) + len(v.shaper.list)*len(shape{}) }

// suits reports whether three quarters of the list have been used, since the latest table began.
func (v *Vocabulary) suits() bool {
	unused := 0
	for _, used := range v.used {
		if !used {
			unused++
		}
	}
	return v.codes != nil && unused <= len(v.used)/4
}

// beginTable starts a new list, unless this one suits.
func (v *Vocabulary) beginTable() {
	if v.sealed {
		return
	} else if !v.suits() {
		*v = Vocabulary{}
	}
	clear(v.used)
	v.shaper = shaper{}
}

// code returns that of a word, which it lists if there is room.
func (v *Vocabulary) code(word uint64) uint16 {
	for i := word * spreadFactor >> (64 - wordSlotBits); ; i++ {
		code := &v.codes[i%uint64(len(v.codes))]
		if *code == 0 && (len(v.used) == wordsMax || v.sealed) {
			return 0
		} else if *code == 0 {
			v.list, v.used = binary.LittleEndian.AppendUint64(v.list, word), append(v.used, true)
			*code = uint16(len(v.used))
		}
		if binary.LittleEndian.Uint64(v.list[int(*code-1)*wordBytes:]) == word {
			if !v.sealed {
				v.used[*code-1] = true
			}
			return *code
		}
	}
}

func (v *Vocabulary) appendList(b []byte) []byte {
	return v.shaper.append(codec.AppendBytes(b, v.list))
}

// AppendCoded appends the stored form of a value that is not empty.
func (v *Vocabulary) AppendCoded(b, value []byte) []byte {
	end := 1 + int(value[0])*wordBytes
	if value[0] >= unworded || end > len(value) || v.sealed && v.codes == nil {
		return append(append(b, unworded), value...)
	} else if v.codes == nil {
		v.codes = new([1 << wordSlotBits]uint16)
	}
	var parts shaped
	var shapeCode byte
	if parts.cut(value[0], value[end:]) {
		shapeCode = v.shaper.code(&parts, !v.sealed)
	}
	b = slices.Grow(b, len(value)+int(value[0])+2*binary.MaxVarintLen64)
	b = append(b, max(shapeCode, value[0]))
	for words := value[1:end]; len(words) >= wordBytes; words = words[wordBytes:] {
		code := v.code(binary.LittleEndian.Uint64(words))
		long := (code + 0x3f80) >> 14 // whether it takes two bytes, which a branch would often guess wrong
		b = append(b, byte(code&0x7f|long<<7), byte(code>>7))[:len(b)+1+int(long)]
		if code == 0 {
			b = append(b, words[:wordBytes]...)
		}
	}
	if shapeCode > 0 {
		return v.shaper.appendRest(b, &parts)
	}
	return append(b, value[end:]...)
}

// AppendDecoded reverses AppendCoded.
func (v *Vocabulary) AppendDecoded(b, coded []byte) []byte {
	b, _ = appendDecoded(b, coded, v.list, &v.shaper.shapes) // which has not left memory
	return b
}

// appendDecoded reverses AppendCoded, and reports whether the stored form is well made.
func appendDecoded[List string | []byte](b, stored []byte, list List, known *shapes) (_ []byte, ok bool) {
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
		if len(rest) == 0 {
			return b, false
		}
		long := int(rest[0] >> 7) // whether its code has a second byte, which a branch would often guess wrong
		if len(rest) <= long {
			return b, false
		}
		switch code := int(rest[0]&0x7f) | long*int(rest[long])<<7; {
		case code > 0 && code <= min(len(list)/wordBytes, wordsMax):
			b, rest = append(b, list[(code-1)*wordBytes:][:wordBytes]...), rest[1+long:]
		case rest[0] == 0 && len(rest) > wordBytes:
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
