package parent

import (
	"hash/maphash"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/edge/wire"
)

// A hashSet is the hashes of an edge's records, and which of them no record here has matched.
// It adds six bytes to each, where a map would add thirty.
type hashSet struct {
	hashes []uint64
	slots  []uint32 // by open addressing: a place in hashes, from 1
	seed   maphash.Seed
	stale  wire.Stale
}

func newHashSet(hashes []uint64) *hashSet {
	s := &hashSet{hashes, make([]uint32, len(hashes)*3/2+1), maphash.MakeSeed(), make(wire.Stale, (len(hashes)+7)/8)}
	for i, h := range hashes {
		*s.slot(h) = uint32(i + 1)
		s.stale[i/8] |= 1 << (i % 8)
	}
	return s
}

// slot returns the one that has h, or else a free one.
func (s *hashSet) slot(h uint64) *uint32 {
	i := maphash.Comparable(s.seed, h) % uint64(len(s.slots))
	for s.slots[i] != 0 && s.hashes[s.slots[i]-1] != h {
		i = (i + 1) % uint64(len(s.slots))
	}
	return &s.slots[i]
}

// conclude implements holdings.
func (s *hashSet) conclude(frames *wire.Writer, _ causal.Clock, _ func()) { frames.Stale(s.stale) }

// holds implements holdings.
func (s *hashSet) holds(key string, r causal.Record) bool {
	if len(s.hashes) == 0 {
		return false
	}
	h := wire.Hash(key, r)
	place := *s.slot(h)
	if place == 0 || h == 0 {
		return false
	}
	s.stale[(place-1)/8] &^= 1 << ((place - 1) % 8)
	return true
}
