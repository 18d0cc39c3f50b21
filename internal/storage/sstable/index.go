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

func parseExtent(b []byte) extent {
	r := codec.NewReader(b)
	return extent{int64(r.Uint()), int64(r.Uint())}
}

func parseAge(b []byte) uint64 { return parseAfterExtent(b, 0) }
func parseLong(b []byte) int64 { return int64(parseAfterExtent(b, 1)) }

func parseAfterExtent(b []byte, skip int) uint64 {
	r := codec.NewReader(b)
	for range 2 + skip {
		r.Uint()
	}
	return r.Uint() // zero, past the end
}

// parseSpan returns where a block is, together with the pages of its long value.
func parseSpan(b []byte) extent {
	x, pages := parseExtent(b), pagedBytes(parseLong(b))
	return extent{x.offset - pages, x.length + pages}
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
		block := parseSpan(e.Value)
		if block.offset != offset || parseLong(e.Value) < 0 || parseExtent(e.Value).length <= 0 || block.length <= 0 || block.length > dataBytes-offset {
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
