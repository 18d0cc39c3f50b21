package packed

import "depotledger.example/depot/internal/causal"

// A Batch is a plain batch, with the packed form in which it came, if it came in one.
// Whoever is given one keeps its bytes, so they must never change.
type Batch struct {
	Plain []byte
	// Bytes, unless it is nil, unpacks with Book to just Plain. Holders that use the same codebook copy it.
	Bytes []byte
	Book  *Codebook
	// Hash is that of Plain, or zero if nobody has worked it out yet.
	Hash causal.Hash
}

// Wrap returns some plain batches as Batches that have no packed form.
func Wrap(plain [][]byte) []Batch {
	batches := make([]Batch, len(plain))
	for i := range plain {
		batches[i].Plain = plain[i]
	}
	return batches
}

// Size returns the bytes of both forms.
func (b *Batch) Size() int { return len(b.Plain) + len(b.Bytes) }

// Detach gives b copies of its bytes, so that it keeps no larger buffer alive.
func (b *Batch) Detach() {
	both := append(append(make([]byte, 0, b.Size()), b.Plain...), b.Bytes...)
	if b.Plain = both[:len(b.Plain):len(b.Plain)]; b.Bytes != nil {
		b.Bytes = both[len(b.Plain):]
	}
}
