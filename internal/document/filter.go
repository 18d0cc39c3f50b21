package document

import (
	"encoding/binary"
	"iter"

	"github.com/cespare/xxhash/v2"

	"depotledger.example/depot/internal/causal"
)

// A pathFilter is a Bloom filter of the paths that a summary stands for, and of the objects around those. An empty one has every path.
// With 4,096 paths, it wrongly has about one other in a million.
type pathFilter []byte

const filterHashes = 6

func newPathFilter() pathFilter { return make(pathFilter, max(tallyBytesMax/16, 16)) }

// bits yields the byte and the mask of each of a name's bits.
func (f pathFilter) bits(name string) iter.Seq2[*byte, byte] {
	return func(yield func(*byte, byte) bool) {
		var buf [8]byte
		for i, hash := 0, xxhash.Sum64String(name); i < filterHashes && len(f) > 0 && yield(&f[hash/8%uint64(len(f))], 1<<(hash%8)); i++ {
			hash = xxhash.Sum64(binary.BigEndian.AppendUint64(buf[:0], hash))
		}
	}
}

func (f pathFilter) add(counts causal.Counts) {
	set := func(name string) {
		for b, mask := range f.bits(name) {
			*b |= mask
		}
	}
	for _, c := range counts {
		for set(c.Path); c.Path != ""; set(c.Path + "/") {
			c.Path = parent(c.Path)
		}
	}
}

func (f pathFilter) has(name string) bool {
	for b, mask := range f.bits(name) {
		if *b&mask == 0 {
			return false
		}
	}
	return true
}

// meets reports whether a scope may cover one of the paths.
func (f pathFilter) meets(s scope) bool {
	for path, inside := range s {
		if path != "" && f.has(path) || inside && (path == "" || f.has(path+"/")) {
			return true
		}
	}
	return false
}
