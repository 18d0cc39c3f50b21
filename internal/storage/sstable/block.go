// Package sstable writes and reads SSTables: files of sorted entries, which never change
// once written.
//
// A file is a run of data blocks, a summary block, and four bytes each of the
// table's Stamp, the summary's size and magic. The summary holds the first key, the number of
// entries, an index of the blocks and a filter of the keys.
// It stays in memory, so finding a key takes one read, and not finding one
// usually takes none. Blocks are not compressed, since the values in them already are.
package sstable

import (
	"bytes"
	"encoding/binary"
	"math"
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

// appendEntry leaves out the start of the key, as far as it is the previous one's.
func appendEntry(b, previous []byte, e Entry) []byte {
	shared, sized := sharedBytes(previous, e.Key), uint64(len(e.Value))<<1
	if e.Whole {
		sized |= 1
	}
	b = binary.AppendUvarint(binary.AppendUvarint(b, uint64(shared)), uint64(len(e.Key)-shared))
	return append(append(binary.AppendUvarint(b, sized), e.Key[shared:]...), e.Value...)
}

func sharedBytes(a, b []byte) (n int) {
	for n < len(a) && n < len(b) && a[n] == b[n] {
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
	if b := e.rest; len(b) >= 3 && b[0]|b[1]|b[2] < 0x80 { // as for every short entry
		shared, unshared, sized, e.rest = uint64(b[0]), uint64(b[1]), uint64(b[2]), b[3:]
	} else if len(b) == 0 {
		return 0, false
	} else {
		shared, unshared, sized = e.number(), e.number(), e.number()
	}
	if left := uint64(len(e.rest)); e.bad || shared > uint64(len(e.Key)) || unshared > left || sized>>1 > left-unshared {
		e.rest, e.bad = nil, true
		return 0, false
	}
	end := unshared + sized>>1
	e.Key = append(e.Key[:shared], e.rest[:unshared]...)
	e.Value, e.Whole, e.rest = e.rest[unshared:end:end], sized&1 == 1, e.rest[end:]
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
