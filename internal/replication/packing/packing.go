// Package packing is the form of edits on a link: packed batches, which a relay copies as they came.
//
// A frame is items, end to end. Each begins with a number.
//
//	2n      a packed batch of n bytes, which follows the last packed batch of its origin on this link
//	8n + 1  the hash that a batch follows, and then n bytes of it, packed
//	8n + 3  a plain batch of n bytes
//	8n + 5  a codebook's edition and then n bytes of it. It takes the oldest's slot, and is in use from here on
//	8n + 7  the codebook in slot n is in use from here on
//
// A link begins with the empty codebook in every slot, and slot 0 always has that. An Encoder and its Decoder must
// see the same frames in the same order, and neither is of use after an error.
//
// Batches are copied only if members pack with the same codebook, which [Codebooks] sees to. Nothing else depends on
// that: any batch can be packed again for any link. See journal/packed-links.md.
package packing

import (
	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/packed"
)

const (
	itemLinked = 1 + 2*iota
	itemPlain
	itemCodebook
	itemSlot
	itemBits = 3
)

const (
	// slots is how many codebooks a link holds, with the empty one.
	slots = 5
	// originsMax bounds the origins whose last hashes each end remembers.
	originsMax = 4096
	// codebookBytesMax is above the largest that a Packer makes.
	codebookBytesMax = 1 << 20
)

var empty = new(packed.Codebook)

// A past is what both ends of a link remember.
type past struct {
	books         [slots]*packed.Codebook // nil for the empty one
	inUse, newest int
	hashes        causal.Table[causal.Hash]
	origins       int
}

func (p *past) book(slot int) *packed.Codebook {
	if p.books[slot] == nil {
		return empty
	}
	return p.books[slot]
}

func (p *past) addBook(book *packed.Codebook) {
	p.newest = p.newest%(slots-1) + 1
	p.books[p.newest], p.inUse = book, p.newest
}

// lastHash returns the place of the hash of an origin's last packed batch, which the caller must set.
func (p *past) lastHash(origin causal.Origin) *causal.Hash {
	if p.origins >= originsMax {
		p.hashes, p.origins = causal.Table[causal.Hash]{}, 0
	}
	hash := p.hashes.At(origin)
	if *hash == 0 {
		p.origins++
	}
	return hash
}
