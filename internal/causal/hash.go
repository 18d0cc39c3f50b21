package causal

import (
	"encoding/binary"

	"github.com/cespare/xxhash/v2"

	"depotledger.example/depot/internal/codec"
)

// A Hash stands for a batch, and for all that its origin wrote before it, since each batch names the hash of the one before.
// Time cannot tell two lives of a resumed machine apart, since both run through the same milliseconds. Only what they wrote can.
// Zero is no hash.
type Hash uint64

const hashBytes = 7

// HashOf returns the hash of an encoded batch.
func HashOf(encoded []byte) Hash { return max(Hash(xxhash.Sum64(encoded)>>(64-8*hashBytes)), 1) }

// FirstLink returns what an origin's first batch follows.
func FirstLink(o Origin) Hash { return HashOf(codec.AppendFixed(nil, uint64(o))) }

// Seal gives a finished batch its Hash.
func (b *Batch) Seal() { b.Hash = HashOf(b.Append(nil)) }

// Short returns the four bytes of h that a history keeps. They are never zero.
func (h Hash) Short() uint32 { return max(uint32(h), 1) }

// Differs reports whether both are known, and are not the same.
func (h Hash) Differs(other Hash) bool { return h != 0 && other != 0 && h != other }

// Append appends h's encoding to b.
func (h Hash) Append(b []byte) []byte {
	return append(b, byte(h>>48), byte(h>>40), byte(h>>32), byte(h>>24), byte(h>>16), byte(h>>8), byte(h))
}

// ReadHash reads what Hash.Append wrote.
func ReadHash(r *codec.Reader) Hash {
	b := r.Take(hashBytes)
	if b == nil {
		return 0
	}
	return Hash(binary.BigEndian.Uint32(b))<<24 | Hash(binary.BigEndian.Uint32(b[3:]))&(1<<24-1)
}

// A Head is the last dot of a batch, and its hash.
type Head struct {
	Dot
	Digest Hash
}

// Append appends h's encoding to b.
func (h Head) Append(b []byte) []byte { return h.Digest.Append(h.Dot.Append(b)) }

// ReadHead reads what Head.Append wrote.
func ReadHead(r *codec.Reader) Head { return Head{ReadDot(r), ReadHash(r)} }

// AppendOptional is Append for a head that may be zero.
func (h Head) AppendOptional(b []byte) []byte { return h.Digest.Append(h.Dot.AppendOptional(b)) }

// ReadOptionalHead reads what Head.AppendOptional wrote.
func ReadOptionalHead(r *codec.Reader) Head { return Head{ReadOptionalDot(r), ReadHash(r)} }

// ReadHeads reads a list of them.
func ReadHeads(r *codec.Reader) []Head { return codec.ReadList(r, dotBytes+hashBytes, ReadHead) }

// A Finding is what a replica can say of another's head.
type Finding uint8

const (
	// Lacked says that the replica has yet to deliver the head's dot.
	Lacked Finding = iota
	// Unknown says that it has passed the dot, and no longer knows the hash there.
	Unknown
	// Same says that it has that very batch, and so all the origin's earlier ones too.
	Same
	// Forked says that it has another edit under the dot: the origin has used its dots twice.
	Forked
)

// Judge compares two hashes at one dot. The other may be a Short one.
func (h Hash) Judge(other Hash) Finding {
	switch {
	case h == 0 || other == 0:
		return Unknown
	case h == other || Hash(h.Short()) == other:
		return Same
	}
	return Forked
}
