package causal

import "depotledger.example/depot/internal/codec"

// A Hash stands for a batch, and for all that its origin wrote before it (R15). It serves as the Mark of the batch's versions,
// as the origin's Digest after it, and as the next batch's Link. Time cannot tell two lives of a machine apart, since both run
// through the same milliseconds, and random bits may repeat after a resume. Only what they wrote can.
//
// An origin of format 1 has none. Its marks, digests and links are narrower, and are all below hashMin.
type Hash uint64

const (
	hashBytes = 7
	hashMin   = 1 << 32
)

// FirstLink returns what the first batch of an origin of format 2 follows.
func FirstLink(o Origin) Link { return Link(hasher(o).add(0).sum()) }

// Seal gives a finished batch its Hash, if it follows one. That leaves out what an edit recovery or a rename may
// change: the flags, the dictionary's dot, the origins, and the ancestors beyond an edit's parents. So a copy has the hash of its original.
func (b *Batch) Seal() {
	if b.Hash = 0; b.Follows < hashMin {
		return
	}
	h := addBytes(hasher(b.Follows).add(0).add(uint64(b.Time)), b.Author)
	for i := range b.Edits {
		e := &b.Edits[i]
		h = addBytes(addBytes(h, e.Key), e.Value)
		var parents uint64
		for _, p := range e.Replaces {
			if !p.Inherited {
				h, parents = addBytes(h.add(p.Dot.Counter).add(uint64(p.Mark)), p.Cut), parents+1
			}
		}
		h = h.add(parents<<8 | uint64(tombstoneFlag(e.Tombstone)))
	}
	b.Hash = h.sum()
}

// A hasher takes in numbers, each by the last step of SplitMix64.
type hasher uint64

func (h hasher) add(n uint64) hasher {
	h = h ^ hasher(n) + 0x9e3779b97f4a7c15
	h = (h ^ h>>30) * 0xbf58476d1ce4e5b9
	h = (h ^ h>>27) * 0x94d049bb133111eb
	return h ^ h>>31
}

// addBytes takes in s, eight bytes at a time, and then its length.
func addBytes[S ~string | ~[]byte](h hasher, s S) hasher {
	length, last := len(s), uint64(0)
	for ; len(s) >= 8; s = s[8:] {
		h = h.add(uint64(s[0]) | uint64(s[1])<<8 | uint64(s[2])<<16 | uint64(s[3])<<24 | uint64(s[4])<<32 | uint64(s[5])<<40 | uint64(s[6])<<48 | uint64(s[7])<<56)
	}
	for i := range len(s) {
		last = last<<8 | uint64(s[i])
	}
	return h.add(last).add(uint64(length))
}

func (h hasher) sum() Hash { return max(Hash(h>>(64-8*hashBytes)), hashMin) }

// append appends nothing for zero.
func (h Hash) append(b []byte) []byte {
	if h == 0 {
		return b
	}
	return append(b, byte(h>>48), byte(h>>40), byte(h>>32), byte(h>>24), byte(h>>16), byte(h>>8), byte(h))
}

func readHash(r *codec.Reader) Hash {
	h := Hash(r.Narrow(hashBytes))
	if h < hashMin {
		r.Fail()
	}
	return h
}
