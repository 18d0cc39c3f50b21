package packing

import (
	"slices"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/codec"
	"depotledger.example/depot/internal/packed"
	"depotledger.example/depot/internal/prefetch"
)

// reusedBytesMax keeps the buffers of one large frame from being held for good.
const reusedBytesMax = 128 << 10

// A Decoder reads one link's frames.
type Decoder struct {
	past
	codebooks *Codebooks
	skip      int    // bytes, before the next batch that those learn from
	plain     []byte // of the frame's packed batches
	batches   []packed.Batch
}

// NewDecoder returns one for a new link.
func NewDecoder(books *Codebooks) *Decoder { return &Decoder{codebooks: books} }

// Batches returns a frame's batches, which share its memory. The caller may keep their bytes, and the slice until the
// next call. It must parse them, since the decoder checks only the packing.
func (d *Decoder) Batches(frame []byte) ([]packed.Batch, error) {
	prefetch.All(d.hashes.Memory())
	clear(d.batches)
	r, plain, batches := codec.NewReader(frame), d.plain[:0], d.batches[:0]
	for r.More() && !r.Failed() {
		item := r.Uint()
		switch kind, n := item&(1<<itemBits-1), item>>itemBits; kind {
		case itemPlain:
			batches = append(batches, packed.Batch{Plain: slices.Clip(r.Take(n))})
		case itemCodebook:
			d.readCodebook(r, n)
		case itemSlot:
			if d.inUse = int(n % slots); n >= slots {
				r.Fail()
			}
		default:
			batches = append(batches, packed.Batch{})
			plain = d.unpack(plain, r, item, &batches[len(batches)-1])
		}
	}
	if r.Failed() {
		return nil, codec.ErrMalformed
	}
	if d.batches = nil; cap(plain) <= reusedBytesMax {
		d.plain, d.batches, plain = plain, batches, slices.Clone(plain)
	}
	for i := range batches {
		if b := &batches[i]; b.Book != nil {
			b.Plain, plain = slices.Clip(plain[:len(b.Plain)]), plain[len(b.Plain):]
			if d.skip -= len(b.Plain); d.skip < 0 {
				d.skip = d.codebooks.learn(b.Plain)
			}
		}
	}
	return batches, nil
}

// unpack reads a packed batch, and appends its plain bytes.
func (d *Decoder) unpack(plain []byte, r *codec.Reader, item uint64, b *packed.Batch) []byte {
	var follows causal.Hash
	bytes, start := item>>1, len(plain)
	if item&1 != 0 {
		bytes, follows = item>>itemBits, causal.ReadHash(r)
	}
	b.Bytes, b.Book = slices.Clip(r.Take(bytes)), d.book(d.inUse)
	last := d.lastHash(b.Book.Origin(b.Bytes))
	if item&1 == 0 {
		follows = *last
	}
	plain, err := b.Book.Unpack(plain, b.Bytes, follows)
	if err != nil || len(plain) > packed.BytesMax {
		r.Fail()
	}
	b.Plain = plain[start:]
	b.Hash = causal.HashOf(b.Plain)
	*last = b.Hash
	return plain
}

func (d *Decoder) readCodebook(r *codec.Reader, bytes uint64) {
	number, encoded := r.Uint(), r.Take(bytes)
	if r.Failed() || number > editionMax || bytes > codebookBytesMax {
		r.Fail()
	} else if book, err := packed.ParseCodebook(encoded); err != nil {
		r.Fail()
	} else {
		d.addBook(d.codebooks.hear(edition{book, number}))
	}
}
