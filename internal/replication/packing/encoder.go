package packing

import (
	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/codec"
	"depotledger.example/depot/internal/packed"
	"depotledger.example/depot/internal/prefetch"
	"depotledger.example/depot/internal/storage/wal"
)

const (
	// A batch of plainBytesMin is sent plain if its edits have plainEditBytesMin each. Packing would save little of
	// it, and every link would hold a copy.
	plainBytesMin, plainEditBytesMin = 128 << 10, 1 << 10
	// A link is sent a new codebook once it has carried repayFactor times its size since the last. So codebooks take
	// at most a third of it, and one that carries little is spared most.
	repayFactor = 2
)

// An Encoder makes one link's frames. It sends no codebook but its member's current one. If the others travelled with
// the batches that use them, they would never die out.
type Encoder struct {
	past
	codebooks *Codebooks
	// packer has the link's newest codebook, for the batches whose own the link lacks.
	packer *packed.Packer
	// carried counts the bytes of batches since that was sent, and offered is its edition.
	carried int
	offered *edition
	loan    []byte
}

// NewEncoder returns one for a new link.
func NewEncoder(books *Codebooks) *Encoder { return &Encoder{codebooks: books} }

// Append appends to a frame the batch of a log's entry. To copy one, it need not touch its plain bytes.
func (e *Encoder) Append(frame []byte, entry *wal.Entry) []byte {
	if len(frame) == 0 {
		prefetch.All(e.hashes.Memory())
	}
	plain := entry.Batch
	if len(plain) >= max(plainBytesMin, entry.Edits*plainEditBytesMin) {
		e.loan = plain
		return codec.AppendUint(frame, len(plain)<<itemBits|itemPlain)
	}
	batch, book, follows, hash := entry.Packed, entry.Book, entry.Follows, entry.Hash
	if batch == nil {
		own := e.codebooks.pack(plain)
		batch, book, follows, hash = own.Bytes, own.Book, own.follows, own.Hash
	}
	e.carried += len(batch)
	frame = e.offer(frame)
	if slot := e.slotOf(book); slot > 0 || e.newest == 0 && book.Empty() {
		frame = e.useSlot(frame, slot)
	} else {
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

// offer appends the member's codebook, if the link lacks it and has carried enough.
func (e *Encoder) offer(frame []byte) []byte {
	current := e.codebooks.current.Load()
	if current == e.offered || e.carried < repayFactor*current.Size() {
		return frame
	} else if e.offered = current; current.number == 0 {
		return frame
	}
	e.addBook(current.Codebook)
	e.carried, e.packer = 0, nil
	frame = codec.AppendUint(frame, current.Size()<<itemBits|itemCodebook)
	return current.Append(codec.AppendUint(frame, current.number))
}

// slotOf returns zero if the link does not hold a codebook.
func (e *Encoder) slotOf(book *packed.Codebook) int {
	if book == e.books[e.inUse] {
		return e.inUse
	}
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
	if e.packer == nil {
		e.packer = packed.NewFixedPacker(e.book(e.newest))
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
