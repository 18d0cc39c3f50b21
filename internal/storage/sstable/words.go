package sstable

import (
	"encoding/binary"
	"slices"
)

// In a table with Style.Words, a value that begins with a small count and so many words of eight bytes is stored
// with a code in place of each word. The summary lists the table's words, and a code is a place in that list, from 1.
// Code 0 is followed by a word for which the list had no room. Any other value, unless it is empty, follows unworded.
const (
	wordBytes = 8
	unworded  = 0x80
	// wordsMax bounds the list, which stays in memory. It holds the origins and authors of a thousand members.
	wordsMax     = 1 << 12
	wordSlotBits = 13
)

// words is a table's list, end to end.
type words []byte

// A wordCoder makes a table's list of words.
type wordCoder struct {
	words words
	codes [1 << wordSlotBits]uint16 // a hash table, at most half full
}

// code returns that of a word, which it lists if there is room.
func (c *wordCoder) code(word uint64) uint16 {
	const spread = 0x9e3779b97f4a7c15
	for i := word * spread >> (64 - wordSlotBits); ; i++ {
		switch code := &c.codes[i%uint64(len(c.codes))]; {
		case *code == 0 && len(c.words) < wordsMax*wordBytes:
			c.words = binary.LittleEndian.AppendUint64(c.words, word)
			*code = uint16(len(c.words) / wordBytes)
			return *code
		case *code == 0 || c.words.at(uint64(*code)) == word:
			return *code
		}
	}
}

func (w words) at(code uint64) uint64 { return binary.LittleEndian.Uint64(w[(code-1)*wordBytes:]) }

// appendCoded appends the stored form of a value that is not empty.
func (c *wordCoder) appendCoded(b, value []byte) []byte {
	end := 1 + int(value[0])*wordBytes
	if value[0] >= unworded || end > len(value) {
		return append(append(b, unworded), value...)
	}
	b = append(b, value[0])
	for at := 1; at < end; at += wordBytes {
		code := c.code(binary.LittleEndian.Uint64(value[at:]))
		if b = binary.AppendUvarint(b, uint64(code)); code == 0 {
			b = append(b, value[at:at+wordBytes]...)
		}
	}
	return append(b, value[end:]...)
}

// appendDecoded reverses appendCoded, and reports whether the stored form is well made.
func (w words) appendDecoded(b, stored []byte) (_ []byte, ok bool) {
	count, rest := int(stored[0]), stored[1:]
	if count >= unworded {
		return append(b, rest...), count == unworded
	}
	b = slices.Grow(b, 1+count*wordBytes+len(rest))
	for b = append(b, stored[0]); count > 0; count-- {
		switch code, size := binary.Uvarint(rest); {
		case size > 0 && code > 0 && code <= uint64(len(w)/wordBytes):
			b, rest = binary.LittleEndian.AppendUint64(b, w.at(code)), rest[size:]
		case size == 1 && code == 0 && len(rest) > wordBytes:
			b, rest = append(b, rest[1:1+wordBytes]...), rest[1+wordBytes:]
		default:
			return b, false
		}
	}
	return append(b, rest...), true
}
