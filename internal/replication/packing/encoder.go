package packing

import (
	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/codec"
	"depotledger.example/depot/internal/packed"
	"depotledger.example/depot/internal/storage/wal"
)

const (
	// A batch of plainBytesMin is sent plain if its edits have plainEditBytesMin each. Packing would save little of
	// it, and every link would hold a copy.
	plainBytesMin, plainEditBytesMin = 128 << 10, 1 << 10
	// A codebook is sent once repayFactor times its size has been sent without it. So codebooks take at most a third
	// of a link, however many there are, and a link that carries little is spared them.
	repayFactor = 2
	// wantsMax bounds the codebooks for which that is counted.
	wantsMax = 16
)

// An Encoder makes one link's frames.
type Encoder struct {
	past
	codebooks *Codebooks
	// packer has one of the link's codebooks, for as long as the link lacks this member's.
	packer *packed.Packer
	// wanted counts the bytes that have been sent for want of each codebook, by its ID.
	wanted map[uint64]int
	loan   []byte
}

// NewEncoder returns one for a new link.
func NewEncoder(books *Codebooks) *Encoder {
	return &Encoder{codebooks: books, wanted: map[uint64]int{}}
}

// Append appends to a frame the batch of a log's entry. To copy one, it need not touch its plain bytes.
func (e *Encoder) Append(frame []byte, entry *wal.Entry) []byte {
	plain := entry.Batch
	if len(plain) >= max(plainBytesMin, entry.Edits*plainEditBytesMin) {
		e.loan = plain
		return codec.AppendUint(frame, len(plain)<<itemBits|itemPlain)
	}
	batch, follows, hash := entry.Packed, entry.Follows, entry.Hash
	copied := entry.Book != nil && entry.Book == e.books[e.inUse]
	if !copied && entry.Book != nil && !entry.Book.Empty() {
		frame, copied = e.use(frame, entry.Book, len(batch))
	}
	if !copied {
		own := e.codebooks.pack(plain)
		batch, follows, hash = own.Bytes, own.follows, own.Hash
		frame, copied = e.use(frame, own.Book, len(batch))
	}
	if !copied {
		frame, batch = e.packAgain(frame, plain)
	}
	last := e.lastHash(entry.First.Origin)
	if follows == *last {
		frame = codec.AppendUint(frame, len(batch)<<1)
	} else {
		frame = follows.Append(codec.AppendUint(frame, len(batch)<<itemBits|itemLinked))
	}
	if *last = hash; hash == 0 {
		*last = causal.HashOf(plain)
	}
	return append(frame, batch...)
}

// use puts a codebook in use if the link holds it, or if it has been wanted for enough bytes to be sent.
func (e *Encoder) use(frame []byte, book *packed.Codebook, bytes int) (_ []byte, inUse bool) {
	if slot := e.slotOf(book); slot > 0 || book.Empty() {
		return e.useSlot(frame, slot), true
	}
	if len(e.wanted) >= wantsMax {
		clear(e.wanted)
	}
	if e.wanted[book.ID()] += bytes; e.wanted[book.ID()] < repayFactor*book.Size() {
		return frame, false
	}
	delete(e.wanted, book.ID())
	e.packer = nil
	e.addBook(book)
	frame = codec.AppendUint(frame, book.Size()<<itemBits|itemCodebook)
	return book.Append(codec.AppendUint(frame, e.codebooks.editionOf(book))), true
}

// slotOf returns zero if the link does not hold a codebook.
func (e *Encoder) slotOf(book *packed.Codebook) int {
	for slot, held := range e.books {
		if held != nil && held.ID() == book.ID() {
			return slot
		}
	}
	return 0
}

func (e *Encoder) useSlot(frame []byte, slot int) []byte {
	if slot == e.inUse {
		return frame
	}
	e.inUse = slot
	return codec.AppendUint(frame, slot<<itemBits|itemSlot)
}

// packAgain packs a batch with the link's newest codebook.
func (e *Encoder) packAgain(frame, plain []byte) (_, batch []byte) {
	if book := e.book(e.newest); e.packer == nil || e.packer.Codebook() != book {
		e.packer = packed.NewFixedPacker(book)
	}
	batch, _ = mustPack(e.packer, plain)
	return e.useSlot(frame, e.newest), batch
}

func mustPack(p *packed.Packer, plain []byte) (batch []byte, follows causal.Hash) {
	batch, follows, err := p.Pack(make([]byte, 0, len(plain)/2), plain)
	if err != nil {
		panic("send a batch that was never parsed: " + err.Error())
	}
	return batch, follows
}

// Lending reports whether the frame lacks the bytes of its last batch, so that no other may follow.
func (e *Encoder) Lending() bool { return e.loan != nil }

// Pieces ends a frame, and returns it with any batch that was lent.
func (e *Encoder) Pieces(frame []byte) [][]byte {
	loan := e.loan
	e.loan = nil
	return [][]byte{frame, loan}
}
