package sstable

import (
	"encoding/binary"

	"github.com/cespare/xxhash/v2"
)

// A Hash stands for a key in every table's filter, so a search works it out once.
type Hash uint64

// HashOf returns a key's Hash.
func HashOf(key []byte) Hash { return Hash(xxhash.Sum64(key)) }

const (
	// A key sets one bit in each word of one bucket, so asking costs one cache miss.
	bucketWords, bucketBytes = 8, 32
	// keysPerBucket makes the filter wrong about once in 700 times. A read may ask sixty.
	keysPerBucket = 16
)

// A filter is a Bloom filter. An empty one may hold anything.
type filter []byte

func newFilter(hashes []Hash) filter {
	f := make(filter, (len(hashes)+keysPerBucket-1)/keysPerBucket*bucketBytes)
	for _, h := range hashes {
		bucket, bits := f.place(h)
		for word := range bucketWords {
			at := bucket[4*word:]
			binary.LittleEndian.PutUint32(at, binary.LittleEndian.Uint32(at)|1<<(bits>>(5*word)&31))
		}
	}
	return f
}

// place returns h's bucket, and five bits for each of its words.
func (f filter) place(h Hash) (bucket *[bucketBytes]byte, bits uint64) {
	const spread = 0x9e3779b97f4a7c15
	i := uint64(h>>32) * uint64(len(f)/bucketBytes) >> 32
	return (*[bucketBytes]byte)(f[i*bucketBytes:]), uint64(h) * spread >> (64 - 5*bucketWords)
}

func (f filter) mayHold(h Hash) bool {
	if len(f) == 0 {
		return true
	}
	bucket, bits := f.place(h)
	all := uint32(1)
	for word := range bucketWords { // no early exit: a branch would wait for the cache
		all &= binary.LittleEndian.Uint32(bucket[4*word:]) >> (bits >> (5 * word) & 31)
	}
	return all == 1
}
