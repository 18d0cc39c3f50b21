package causal

import (
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"

	"depotledger.example/depot/internal/codec"
)

// A Sum stands for a set of clock entries. It is the same in whatever order they
// are added, so entries may move between a clock and a table without changing it.
type Sum struct {
	Edits uint64
	Hash  [2]uint64
}

// Raise replaces an origin's entry, whose counter was from, with d.
func (s *Sum) Raise(d Dot, from uint64) {
	if d.Counter <= from {
		return
	}
	was, is := entryHash(Dot{d.Origin, from}), entryHash(d)
	s.Edits += d.Counter - from
	s.Hash[0] += is[0] - was[0]
	s.Hash[1] += is[1] - was[1]
}

func entryHash(d Dot) [2]uint64 {
	if d.Counter == 0 {
		return [2]uint64{}
	}
	var buf [32]byte
	sum := sha256.Sum256(d.Append(buf[:0]))
	return [2]uint64{binary.BigEndian.Uint64(sum[:]), binary.BigEndian.Uint64(sum[8:])}
}

// Digest is equal for two sums exactly when they are of the same entries.
func (s Sum) Digest() string {
	return hex.EncodeToString(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, s.Hash[0]), s.Hash[1]))
}

// Append appends s's encoding to b.
func (s Sum) Append(b []byte) []byte {
	return codec.AppendFixed(codec.AppendFixed(codec.AppendUint(b, s.Edits), s.Hash[0]), s.Hash[1])
}

// ReadSum reads what Sum.Append wrote.
func ReadSum(r *codec.Reader) Sum { return Sum{r.Uint(), [2]uint64{r.Fixed(), r.Fixed()}} }
