package sstable

import (
	"bytes"
	"encoding/binary"
	"math"
	"sort"

	"depotledger.example/depot/internal/codec"
)

// stride is how often an index spells a key in full, so that a search can start there.
const stride = 16

// An index has an entry for each block. Its key is above all of the block's and
// no higher than the next block's first, and its value is an extent, the block's
// age, and the size of its long value. Zeros at the end are left out.
type index struct {
	encoded []byte
	starts  []uint32 // of every stride-th entry
	end     []byte   // the last key
	// Most steps of a search compare only a number: the eight bytes after what all keys share.
	shared []byte
	ranks  []uint64 // of each start
}

// An extent is where a block is in its file.
type extent struct{ offset, length int64 }

func (x extent) append(b []byte) []byte {
	return codec.AppendUint(codec.AppendUint(b, x.offset), x.length)
}

// A blockInfo is the value of an index's entry.
type blockInfo struct {
	extent
	age  uint64
	long int64
}

func parseInfo(b []byte) blockInfo {
	var numbers [4]uint64
	for i := range numbers {
		n, size := binary.Uvarint(b)
		if size <= 0 {
			break
		}
		numbers[i], b = n, b[size:]
	}
	return blockInfo{extent{int64(numbers[0]), int64(numbers[1])}, numbers[2], int64(numbers[3])}
}

// span returns where a block is, together with the pages of its long value.
func (b blockInfo) span() extent {
	pages := pagedBytes(b.long)
	return extent{b.offset - pages, b.length + pages}
}

// parseIndex checks that the blocks follow each other and fill dataBytes.
func parseIndex(encoded []byte, dataBytes int64) (x index, ok bool) {
	x.encoded = bytes.Clone(encoded)
	var e entries
	var offset int64
	e.start(encoded)
	for n := 0; len(e.rest) > 0; n++ {
		if n%stride == 0 {
			x.starts, e.Key = append(x.starts, uint32(len(encoded)-len(e.rest))), e.Key[:0]
		}
		if !e.next() {
			return index{}, false
		}
		info := parseInfo(e.Value)
		block := info.span()
		if block.offset != offset || info.long < 0 || info.length <= 0 || block.length <= 0 || block.length > dataBytes-offset {
			return index{}, false
		}
		offset += block.length
	}
	x.end = e.Key
	x.rankStarts()
	return x, offset == dataBytes
}

func (x *index) rankStarts() {
	var e entries
	x.ranks = make([]uint64, len(x.starts))
	for i, start := range x.starts {
		e.start(x.encoded[start:])
		if e.next(); i == 0 {
			x.shared = x.end[:sharedBytes(e.Key, x.end)]
		}
		x.ranks[i] = x.rank(e.Key)
	}
}

// rank never falls as keys rise.
func (x *index) rank(key []byte) uint64 {
	var next [8]byte
	if rest, ok := bytes.CutPrefix(key, x.shared); ok {
		copy(next[:], rest)
	} else if bytes.Compare(key, x.shared) > 0 {
		return math.MaxUint64
	}
	return binary.BigEndian.Uint64(next[:])
}

// seek stands e at the block that would hold key, unless key is past them all.
func (x *index) seek(e *entries, key []byte) bool {
	rank := x.rank(key)
	above := sort.Search(len(x.starts), func(i int) bool {
		if x.ranks[i] != rank {
			return x.ranks[i] > rank
		}
		e.start(x.encoded[x.starts[i]:])
		return e.next() && bytes.Compare(e.Key, key) > 0
	})
	if e.start(x.encoded); above > 0 {
		e.start(x.encoded[x.starts[above-1]:])
	}
	return e.nextFrom(key) && (!bytes.Equal(e.Key, key) || e.next())
}
