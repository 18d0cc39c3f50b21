package store

import (
	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/codec"
)

// Hashes has, for each entry of a clock, the hash of the batch that ends there. An entry and its hash make a head.
type Hashes map[causal.Origin]causal.Hash

// Append appends the hashes of a clock, which the reader must have.
func (h Hashes) Append(b []byte, of causal.Clock) []byte {
	for _, o := range of.Origins() {
		b = codec.AppendFixed(b, uint64(h[o]))
	}
	return b
}

// ReadHashes reads what Hashes.Append wrote.
func ReadHashes(r *codec.Reader, of causal.Clock) Hashes {
	h := make(Hashes, len(of))
	for _, o := range of.Origins() {
		h[o] = causal.Hash(r.Fixed())
	}
	return h
}

// Heads returns the store's heads in some origins, all at one moment. It leaves out the origins that the clock lacks.
func (s *Store) Heads(of causal.Clock) []causal.Head {
	s.mu.Lock()
	defer s.mu.Unlock()
	heads := make([]causal.Head, 0, len(of))
	for o := range of {
		if n, hash := s.heads.head(o); n > 0 {
			heads = append(heads, causal.Head{Dot: causal.Dot{Origin: o, Counter: n}, Digest: hash})
		}
	}
	return heads
}
