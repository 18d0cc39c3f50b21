// Package sstable writes and reads SSTables: files of sorted entries, which never change
// once written.
//
// A file is a run of data blocks, a summary block, and four bytes each of the
// table's Stamp, the summary's size and magic. The summary holds the first key, the number of
// entries, an index of the blocks, a filter of the keys, and perhaps lists of words and shapes.
// It stays in memory, so finding a key takes one read, and not finding one
// usually takes none. Blocks are not compressed, since the values in them already are.
package sstable

import (
	"bytes"
	"encoding/binary"
	"math"
	"math/bits"
)

// The last byte of magic is the format's version.
const magic, footerBytes = "DST\x04", 12

// An Entry is a key's value, or a change to whatever older tables hold for it.
type Entry struct {
	Key, Value []byte
	Whole      bool
	// Long marks a value that is kept in pages. A cursor gives it through Long, and not here.
	Long bool
	// Age is how much older the entry is than its table, by any measure. A block keeps
	// only the least of its entries' ages, so one may read younger than it was written.
	Age uint64
}

// An entry is three numbers, the rest of its key, and its value. The numbers are how many bytes the key shares with the start
// of the one before, how many follow those, and twice the value's length plus one if it is whole.
//
// Keys such as wagon/17/part/4 often differ from the one before in two short places. Such a key is stored as a patch: the
// second number is zero, which it otherwise never is, and the rest is a byte with two lengths, a head that follows
// the shared bytes, and a tail. The key is as long as the one before, and has the same bytes between head and tail.
const patchBits = 4

// appendEntry needs a key that is above previous.
func appendEntry(b, previous []byte, e *Entry) []byte {
	key, shared, sized := e.Key, sharedBytes(previous, e.Key), uint64(len(e.Value))<<1
	if e.Whole {
		sized |= 1
	}
	b = binary.AppendUvarint(b, uint64(shared))
	if head, tail, ok := patchOf(previous[shared:], key[shared:]); ok {
		b = append(binary.AppendUvarint(append(b, 0), sized), byte(head<<patchBits|tail))
		b = append(append(b, key[shared:][:head]...), key[len(key)-tail:]...)
	} else {
		b = append(binary.AppendUvarint(binary.AppendUvarint(b, uint64(len(key)-shared)), sized), key[shared:]...)
	}
	return append(b, e.Value...)
}

// patchOf returns how many bytes at each end of key must replace those of previous, if that saves any.
// It only looks for equal bytes around their middle.
func patchOf(previous, key []byte) (head, tail int, ok bool) {
	const savedMin = 2
	if len(key) != len(previous) || len(key) <= savedMin {
		return 0, 0, false
	}
	head = len(key) / 2
	end := head + sharedBytes(previous[head:], key[head:])
	for head > 0 && key[head-1] == previous[head-1] {
		head--
	}
	tail = len(key) - end
	return head, tail, end-head >= savedMin && max(head, tail) < 1<<patchBits
}

func sharedBytes(a, b []byte) (n int) {
	end := min(len(a), len(b))
	for ; n+8 <= end; n += 8 {
		if differ := binary.LittleEndian.Uint64(a[n:]) ^ binary.LittleEndian.Uint64(b[n:]); differ != 0 {
			return n + bits.TrailingZeros64(differ)/8
		}
	}
	for n < end && a[n] == b[n] {
		n++
	}
	return n
}

// entries steps through what appendEntry wrote.
type entries struct {
	Entry
	rest []byte
	bad  bool
}

func (e *entries) start(b []byte) { e.Key, e.rest, e.bad = e.Key[:0], b, false }

func (e *entries) number() uint64 {
	n, size := binary.Uvarint(e.rest)
	e.rest, e.bad = e.rest[max(size, 0):], e.bad || size <= 0
	return n
}

func (e *entries) next() bool {
	_, ok := e.step()
	return ok
}

// step is next, and also returns how many bytes the key shares with the one before.
func (e *entries) step() (shared uint64, ok bool) {
	var unshared, sized uint64
	if b := e.rest; len(b) >= 4 && b[0]|b[1]|b[2]&b[3] < 0x80 { // as for nearly every entry
		two := uint64(b[2] >> 7) // whether the third number has a second byte, which a branch would often guess wrong
		shared, unshared, sized, e.rest = uint64(b[0]), uint64(b[1]), uint64(b[2]&0x7f)|two*uint64(b[3])<<7, b[3+two:]
	} else if len(b) == 0 {
		return 0, false
	} else {
		shared, unshared, sized = e.number(), e.number(), e.number()
	}
	rest, patched := e.rest, unshared == 0 && len(e.rest) > 0
	var head, tail uint64
	if patched {
		head, tail, rest = uint64(rest[0]>>patchBits), uint64(rest[0]%(1<<patchBits)), rest[1:]
		unshared = head + tail
	}
	if left := uint64(len(rest)); e.bad || max(shared, shared+head+tail) > uint64(len(e.Key)) || unshared == 0 || unshared > left || sized>>1 > left-unshared {
		e.rest, e.bad = nil, true
		return 0, false
	} else if patched {
		copy(e.Key[shared:], rest[:head])
		copy(e.Key[uint64(len(e.Key))-tail:], rest[head:unshared])
	} else {
		e.Key = append(e.Key[:shared], rest[:unshared]...)
	}
	end := unshared + sized>>1
	e.Value, e.Whole, e.rest = rest[unshared:end:end], sized&1 == 1, rest[end:]
	return shared, true
}

// nextFrom moves on to the first entry at or after key.
func (e *entries) nextFrom(key []byte) bool {
	// The last key was below key at this byte. One that shares that byte with it is below too, and needs no comparing.
	differsAt := uint64(math.MaxUint64)
	for {
		if shared, ok := e.step(); !ok {
			return false
		} else if shared > differsAt {
			continue
		} else if bytes.Compare(e.Key, key) >= 0 {
			return true
		}
		differsAt = uint64(sharedBytes(e.Key, key))
	}
}
