package lsm

import (
	"bytes"
	"encoding/binary"
	"math"
	"slices"

	"depotledger.example/depot/internal/prefetch"
)

// Chunks grow by chunkBytesMin each, so that a memtable with little in it takes little.
const chunkBytesMin, chunkBytesMax = 4 << 10, 256 << 10

// An arena holds a memtable's records and links, which never move. A key's record is its chain, and the key after
// its length. The keys in a copy of an arena can be read while the arena grows.
type arena struct {
	chunks [][]byte
	used   int   // of the last chunk
	last   place // that has been reserved
}

// A place is a chunk's number, from 1, and an offset. Later places are greater. A key is known by its record's.
type place uint32

const (
	nowhere, everywhere place = 0, math.MaxUint32
	placeBytes                = 4
)

// reserve returns room for up to n bytes, which the caller appends to and gives to keep.
func (a *arena) reserve(n int) (place, []byte) {
	if len(a.chunks) == 0 || a.used+n > len(a.chunks[len(a.chunks)-1]) || a.used >= chunkBytesMax {
		if len(a.chunks)+2 > math.MaxUint32/chunkBytesMax {
			panic("a memtable has gigabytes of entries, and has not been frozen")
		}
		size := min(chunkBytesMin*(1+len(a.chunks)), chunkBytesMax)
		a.chunks, a.used = append(a.chunks, make([]byte, max(size, n))), 0
	}
	a.last = place(len(a.chunks)*chunkBytesMax + a.used)
	return a.last, a.chunks[len(a.chunks)-1][a.used : a.used : a.used+n]
}

func (a *arena) keep(filled []byte) { a.used += len(filled) }

// from returns the bytes at and after a place.
func (a *arena) from(p place) []byte { return a.chunks[p/chunkBytesMax-1][p%chunkBytesMax:] }

func (a *arena) addKey(key []byte) place {
	id, b := a.reserve(chainBytes + binary.MaxVarintLen32 + len(key))
	a.keep(append(binary.AppendUvarint(b[:chainBytes], uint64(len(key))), key...))
	return id
}

func (a *arena) key(id place) []byte {
	key, _ := cutSized(a.from(id)[chainBytes:])
	return key
}

// cutSized returns the bytes that follow their length at the start of b, and what follows them.
func cutSized(b []byte) (sized, rest []byte) {
	length, n := uint64(b[0]), 1
	if length >= 0x80 {
		length, n = binary.Uvarint(b)
	}
	end := n + int(length)
	return b[n:end:end], b[end:]
}

func (a *arena) chain(id place) chain {
	b := a.from(id)
	return chain{place(binary.LittleEndian.Uint32(b)), binary.LittleEndian.Uint32(b[placeBytes:])}
}

func (a *arena) setChain(id place, c chain) {
	binary.LittleEndian.PutUint64(a.from(id), uint64(c.newest)|uint64(c.loose)<<32)
}

// prefetch brings the first bytes at a place into the processor's cache.
func (a *arena) prefetch(p place, bytes int) {
	b := a.from(p)
	prefetch.All(b[:min(len(b), bytes)])
}

// prefetchRoom does the same for the bytes that will be reserved next.
func (a *arena) prefetchRoom(bytes int) {
	if len(a.chunks) > 0 {
		room := a.chunks[len(a.chunks)-1][a.used:]
		prefetch.All(room[:min(len(room), bytes)])
	}
}

// below counts the keys of a sorted run that are below key.
func (a *arena) below(sortedRun []place, key []byte) int {
	compare := func(id place, key []byte) int { return bytes.Compare(a.key(id), key) }
	n, _ := slices.BinarySearchFunc(sortedRun, key, compare)
	return n
}
