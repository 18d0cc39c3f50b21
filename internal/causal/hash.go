package causal

import (
	"github.com/cespare/xxhash/v2"

	"depotledger.example/depot/internal/codec"
)

// A Hash stands for a batch, and for all that its origin wrote before it, since each batch names the hash of the one before.
// Time cannot tell two lives of a resumed machine apart, since both run through the same milliseconds. Only what they wrote can.
// Zero is no hash.
type Hash uint64

// Digest and Link are a Hash, as that of a head and that of a predecessor.
type (
	Digest = Hash
	Link   = Hash
)

const hashBytes = 7

// HashOf returns the hash of an encoded batch.
func HashOf(encoded []byte) Hash { return max(Hash(xxhash.Sum64(encoded)>>(64-8*hashBytes)), 1) }

// FirstLink returns what an origin's first batch follows.
func FirstLink(o Origin) Hash { return HashOf(codec.AppendFixed(nil, uint64(o))) }

// Seal gives a finished batch its Hash.
func (b *Batch) Seal() { b.Hash = HashOf(b.Append(nil)) }

// Differs reports whether both are known, and are not the same.
func (h Hash) Differs(other Hash) bool { return h != 0 && other != 0 && h != other }

// Admits reports whether b may come next.
func (h Hash) Admits(b Batch) bool { return !h.Differs(b.Follows) }

// Append appends h's encoding to b.
func (h Hash) Append(b []byte) []byte {
	return append(b, byte(h>>48), byte(h>>40), byte(h>>32), byte(h>>24), byte(h>>16), byte(h>>8), byte(h))
}

// ReadHash reads what Hash.Append wrote.
func ReadHash(r *codec.Reader) Hash { return Hash(r.Narrow(hashBytes)) }

// A Head is the last dot of a batch, and its hash.
type Head struct {
	Dot
	Digest Hash
}

// Append appends h's encoding to b.
func (h Head) Append(b []byte) []byte { return h.Digest.Append(h.Dot.Append(b)) }

// ReadHead reads what Head.Append wrote.
func ReadHead(r *codec.Reader) Head { return Head{ReadDot(r), ReadHash(r)} }

// ReadHeads reads a list of them.
func ReadHeads(r *codec.Reader) []Head { return codec.ReadList(r, dotBytes+hashBytes, ReadHead) }
