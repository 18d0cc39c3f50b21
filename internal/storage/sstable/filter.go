package sstable

import (
	"encoding/binary"

	"github.com/cespare/xxhash/v2"
)

// A Hash stands for a key in every table's filter, so a search works it out once.
type Hash struct {
	place uint32
	bits  [bucketBytes / 8]uint64 // that it sets in its bucket
}

// HashOf returns a key's Hash.
func HashOf(key []byte) Hash { return spread(xxhash.Sum64(key)) }

// spread takes five bits for each word of a bucket.
func spread(sum uint64) (h Hash) {
	fives := sum * 0x9e3779b97f4a7c15 >> (64 - 5*bucketWords)
	for i := range h.bits {
		h.bits[i], fives = 1<<(fives&31)|1<<(32+fives>>5&31), fives>>10
	}
	h.place = uint32(sum >> 32)
	return h
}

const (
	// A key sets one bit in each word of one bucket, so asking costs one cache miss.
	bucketWords, bucketBytes = 8, 32
	// keysPerBucket makes the filter wrong about once in 700 times. A read may ask sixty.
	keysPerBucket = 16
)

// A filter is a Bloom filter. An empty one may hold anything.
type filter []byte

func newFilter(sums []uint64) filter {
	f := make(filter, (len(sums)+keysPerBucket-1)/keysPerBucket*bucketBytes)
	for _, sum := range sums {
		h := spread(sum)
		bucket := f.bucket(&h)
		for i := range h.bits {
			binary.LittleEndian.PutUint64(bucket[8*i:], binary.LittleEndian.Uint64(bucket[8*i:])|h.bits[i])
		}
	}
	return f
}

func (f filter) bucket(h *Hash) *[bucketBytes]byte {
	i := uint64(h.place) * uint64(len(f)/bucketBytes) >> 32
	return (*[bucketBytes]byte)(f[i*bucketBytes:])
}

func (f filter) mayHold(h *Hash) bool {
	if len(f) == 0 {
		return true
	}
	var lacked uint64
	bucket := f.bucket(h)
	for i := range h.bits { // no early exit: a branch would wait for the cache
		lacked |= h.bits[i] &^ binary.LittleEndian.Uint64(bucket[8*i:])
	}
	return lacked == 0
}
