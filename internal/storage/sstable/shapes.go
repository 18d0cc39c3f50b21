package sstable

import (
	"encoding/binary"

	"depotledger.example/depot/internal/codec"
)

// After its words, nearly every record goes on as a causal.Change with one version does:
//
//	flags 1, counter, time, author's flags 1, length, the head of an envelope 5, the rest
//
// Its count of words, both flags and the head are its shape, and a table has few. So such a value is stored as
//
//	the shape's code 1, words, counter, time less the table's, length, the rest
//
// Any bytes that can be read so come back as they were, whatever they mean. See journal/shapes-of-records.md.
const (
	// A shape's code follows unworded.
	shapesMax = 0xff - unworded
	// An envelope with this first byte goes on with a dictionary's ID. Any other has no head, which is zeros in its shape.
	headTag, headBytes = 0xfd, 5
)

// A shape is the count, both flags, and the head.
type shape [3 + headBytes]byte

// shapes are those of one table.
type shapes struct {
	list []shape
	time int64 // of the first value that has one
}

// A shaper lists the shapes of the table that is being written.
type shaper struct {
	shapes
	codes [256]uint8 // a hash table of places in the list, from 1
}

// A shaped value has been cut into the parts that follow its words.
type shaped struct {
	shape                 shape
	time                  int64
	counter, length, rest []byte
}

// cutNumber returns the number that b begins with, as it is written, and what follows. The first is empty if there is none.
func cutNumber(b []byte) (number, rest []byte) {
	for i, digit := range b {
		if digit < 0x80 {
			return b[:i+1], b[i+1:]
		}
	}
	return nil, nil
}

// cut reports whether what follows some words has a shape.
func (v *shaped) cut(words byte, b []byte) bool {
	if len(b) == 0 || b[0] >= 0x80 {
		return false
	}
	v.shape = shape{words, b[0]}
	v.counter, b = cutNumber(b[1:])
	time, size := binary.Varint(b)
	if size <= 1 || b[size-1] == 0 || size == len(b) { // one that ends in a zero would come back shorter
		return false
	}
	v.time, v.shape[2] = time, b[size]
	if v.length, v.rest = cutNumber(b[size+1:]); len(v.rest) >= headBytes && v.rest[0] == headTag && v.length[0] > 0 {
		*(*[headBytes]byte)(v.shape[3:]), v.rest = [headBytes]byte(v.rest), v.rest[headBytes:]
	}
	return len(v.length) > 0
}

// code returns the first byte of a value's stored form, or zero if its shape is not listed and cannot be.
func (s *shaper) code(v *shaped, mayList bool) byte {
	for i := byte(binary.LittleEndian.Uint64(v.shape[:]) * spreadFactor >> 56); ; i++ {
		if s.codes[i] == 0 {
			if len(s.list) == shapesMax || !mayList {
				return 0
			} else if len(s.list) == 0 {
				s.time = v.time
			}
			s.list = append(s.list, v.shape)
			s.codes[i] = uint8(len(s.list))
		}
		if s.list[s.codes[i]-1] == v.shape {
			return unworded + s.codes[i]
		}
	}
}

// appendRest appends what follows the words in a value's stored form.
func (s *shapes) appendRest(b []byte, v *shaped) []byte {
	return append(append(binary.AppendVarint(append(b, v.counter...), v.time-s.time), v.length...), v.rest...)
}

// appendRestored reverses appendRest, and reports whether the stored form is well made.
func (s *shapes) appendRestored(b []byte, of *shape, stored []byte) (_ []byte, ok bool) {
	counter, stored := cutNumber(stored)
	since, size := binary.Varint(stored)
	if size <= 0 {
		return b, false
	}
	length, rest := cutNumber(stored[size:])
	b = binary.AppendVarint(append(append(b, of[1]), counter...), s.time+since)
	if b = append(append(b, of[2]), length...); of[3] == headTag {
		b = append(b, of[3:]...)
	}
	return append(b, rest...), len(length) > 0
}

func (s *shapes) append(b []byte) []byte {
	return codec.AppendList(codec.AppendInt(b, s.time), s.list, func(one shape, b []byte) []byte { return append(b, one[:]...) })
}

func readShapes(r *codec.Reader) shapes {
	return shapes{time: r.Int(), list: codec.ReadList(r, len(shape{}), func(r *codec.Reader) (one shape) {
		copy(one[:], r.Take(uint64(len(one))))
		return one
	})}
}
