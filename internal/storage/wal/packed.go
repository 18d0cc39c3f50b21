package wal

import (
	"bytes"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/codec"
	"depotledger.example/depot/internal/packed"
	"depotledger.example/depot/internal/prefetch"
)

// From disk number 4 on, the window's blocks hold packed batches. Each entry has its length, so a reader by origin
// passes over it without unpacking it.
//
//	payload  two distances, [codebook], entries, padding
//	entry    twice the length of its batch, plus 1 if a twin and a note follow; [twin, note]; batch
//	batch    the hash that it follows, and its packed form. A hole has none
//
// The distances are back to the blocks, in the same file, that have copies of the codebook. If the first is zero,
// this block has one. A codebook's first two blocks have it, so that a bad bit still costs only its own block. So does
// the first that is blockBytes further on, since a bad page could take both. See journal/packed-batches.md.
const (
	followsBytes = 7
	// prefetchAhead is how many entries before its turn a batch is fetched. It may have waited a second for a sync.
	prefetchAhead = 4
	// Past prefetchBytesMax of a batch, the processor sees for itself what comes next.
	prefetchBytesMax = 256
	// A codebook is extended once that would have saved wasteFactor times its size, and wasteBytesMin more.
	wasteFactor, wasteBytesMin = 2, 256
)

// A blockPacker makes the packed blocks of one file after another. The zero value is ready.
type blockPacker struct {
	packer   *packed.Packer
	salt     uint32
	book     []byte  // the packer's codebook, encoded
	copiesAt []int64 // the offsets of the first and the latest block in this file that have it
	batch    []byte  // the one in hand
	// makeRoom, unless it is nil, is asked for the disk that a copy of a codebook takes, which no entry has reserved.
	makeRoom func(bytes int) bool

	// copied and packed count the batches since the codebook was chosen, or the file began.
	copied, packed int
	// rival is the codebook, other than the packer's, that most batches have lately come with, and lead is by how many.
	rival *packed.Codebook
	lead  int
}

// repaying returns about how many batches must be copied to repay the copies of a codebook in a file.
func repaying(bookBytes int) int { return 64 + bookBytes/8 }

// chooseCodebook comes before each block. It takes the codebook that most batches come with, so that they can be
// copied. If most come with none, the packer makes its own.
func (w *blockPacker) chooseCodebook(newFile bool) {
	switch copying := w.copied > w.packed; {
	case w.packer == nil:
		w.packer = packed.NewPacker(new(packed.Codebook))
	case w.rival != nil && w.lead >= repaying(len(w.book)):
		w.packer, w.rival, w.lead = packed.NewPacker(w.rival), nil, 0
	case newFile && copying && w.copied >= repaying(len(w.book)):
	case newFile:
		w.packer.Renew()
	case !copying && w.packer.Wasted() > wasteFactor*len(w.book)+wasteBytesMin:
		w.packer.Extend()
	default:
		return
	}
	w.copiesAt, w.copied, w.packed = nil, 0, 0
}

// appendBatch appends an entry's batch, after the hash that it follows.
func (w *blockPacker) appendBatch(b []byte, e *Entry) ([]byte, error) {
	if e.Packed != nil && e.Book.ID() == w.packer.Codebook().ID() {
		w.copied, w.lead = w.copied+1, max(w.lead-1, 0)
		return append(e.Follows.Append(b), e.Packed...), nil
	}
	switch w.packed++; {
	case e.Packed == nil:
		w.lead = max(w.lead-1, 0)
	case w.lead == 0 || e.Book.ID() == w.rival.ID():
		w.rival, w.lead = e.Book, w.lead+1
	default:
		w.lead--
	}
	start := len(b)
	b, follows, err := w.packer.Pack(append(b, make([]byte, followsBytes)...), e.Batch)
	follows.Append(b[:start])
	return b, err
}

// appendHead begins the payload of a block that belongs at some place, unless that needs more room than there is.
func (w *blockPacker) appendHead(b []byte, at place) (_ []byte, ok bool) {
	w.chooseCodebook(at.salt != w.salt)
	if w.salt = at.salt; w.copiesAt == nil {
		w.book = w.packer.Codebook().Append(w.book[:0])
	}
	if !w.owesCopy(at.offset) {
		return codec.AppendUint(codec.AppendUint(b, at.offset-w.copiesAt[0]), at.offset-w.copiesAt[1]), true
	} else if w.makeRoom != nil && !w.packer.Codebook().Empty() && !w.makeRoom(len(w.book)) {
		return b, false
	}
	w.copiesAt = append(w.copiesAt[:min(len(w.copiesAt), 1)], at.offset)
	return codec.AppendBytes(append(b, 0, 0), w.book), true
}

// owesCopy reports whether the block at an offset must have the codebook.
func (w *blockPacker) owesCopy(offset int64) bool {
	if len(w.copiesAt) < 2 || w.packer.Codebook().Empty() {
		return true
	}
	far := w.copiesAt[0] + int64(len(w.book)) + blockBytes
	return w.copiesAt[1] < far && far <= offset
}

// appendPayload appends one of about limit bytes at most, beside its codebook, and returns how many entries it has.
// It appends nothing if the disk is full, if the first has no sound header, as a spool's batch may not, or if that
// fills a block by itself. A reader gains nothing by packing there, and a bulk load has no processor time to spare.
func (w *blockPacker) appendPayload(b []byte, at place, entries []Entry, limit int) (_ []byte, taken int) {
	first := entries[0].Batch
	if _, _, err := causal.BatchSpan(first); err != nil && len(first) > 0 || len(first) > blockBytes {
		return b, 0
	}
	b, ok := w.appendHead(b, at)
	if !ok {
		return b, 0
	}
	for limit += len(b); taken < len(entries) && len(b) < limit && len(entries[taken].Batch) <= blockBytes; taken++ {
		if ahead := taken + prefetchAhead; ahead < len(entries) {
			prefetchBatch(&entries[ahead])
		}
		e, batch := &entries[taken], w.batch[:0]
		if len(e.Batch) > 0 {
			var err error
			if batch, err = w.appendBatch(batch, e); err != nil {
				break
			}
		}
		if e.twin == 0 && len(e.Note) == 0 {
			b = codec.AppendUint(b, len(batch)<<1)
		} else {
			b = codec.AppendBytes(codec.AppendUint(codec.AppendUint(b, len(batch)<<1|1), e.twin), e.Note)
		}
		b, w.batch = append(b, batch...), batch
	}
	return b, taken
}

// prefetchBatch brings the start of an entry's batch into the processor's cache, in the form that is likely to be used.
func prefetchBatch(e *Entry) {
	form := e.Packed
	if form == nil {
		form = e.Batch
	}
	prefetch.All(form[:min(len(form), prefetchBytesMax)])
}

// A placedCodebook is the last that a scanner has read, and the block that it was in.
type placedCodebook struct {
	place
	*packed.Codebook
}

// codebook returns that of a packed block and the rest of the block's payload, or nil if no copy can be read.
func (s *scanner) codebook(offset int64, payload []byte) (_ *packed.Codebook, rest []byte) {
	r := codec.NewReader(payload)
	distances := [...]uint64{r.Uint(), r.Uint()}
	if distances[0] == 0 {
		book, err := packed.ParseCodebook(r.Bytes())
		if err != nil || r.Failed() {
			return nil, nil
		}
		s.book = placedCodebook{place{s.salt, offset}, book}
		return book, r.Rest()
	}
	for _, distance := range distances {
		if s.book.Codebook != nil && s.book.place == (place{s.salt, offset - int64(distance)}) {
			return s.book.Codebook, r.Rest()
		}
	}
	for _, distance := range distances {
		if distance > 0 && distance <= uint64(offset) && s.readCodebook(offset-int64(distance)) {
			return s.book.Codebook, r.Rest()
		}
	}
	return nil, nil
}

// readCodebook sets s.book to the copy that the block at an offset has, if that is intact.
func (s *scanner) readCodebook(offset int64) bool {
	h, ok := parseHeader(s.readAt(nil, offset, headerBytes), place{s.salt, offset})
	if !ok || h.coding != packedCoding {
		return false
	}
	payload, ok := h.payload(s.readAt(nil, offset, h.size()))
	if !ok || !bytes.HasPrefix(payload, []byte{0}) {
		return false
	}
	book, _ := s.codebook(offset, payload)
	return book != nil
}

// A packedEntry is one of a packed block's, as it is stored.
type packedEntry struct {
	twin        uint64
	note, batch []byte
}

func readPackedEntry(r *codec.Reader) (e packedEntry) {
	sized := r.Uint()
	if sized&1 != 0 {
		e.twin, e.note = r.Uint(), r.Bytes()
	}
	if e.batch = r.Take(sized >> 1); len(e.batch) > 0 && len(e.batch) <= followsBytes {
		r.Fail()
		e.batch = nil
	}
	return e
}

// unpack returns the entry, without its position. Its batch is appended to plain, and it keeps nothing of the block.
func (e packedEntry) unpack(book *packed.Codebook, plain *[]byte) (_ Entry, ok bool) {
	entry := Entry{twin: e.twin}
	if len(e.note) > 0 {
		entry.Note = bytes.Clone(e.note)
	}
	if len(e.batch) == 0 {
		return entry, true
	}
	const slabBytes, headroom = 32 << 10, 1 << 10
	if cap(*plain)-len(*plain) < 2*len(e.batch)+headroom {
		*plain = make([]byte, 0, max(slabBytes, 2*len(e.batch)+headroom))
	}
	r := codec.NewReader(e.batch)
	follows, room := causal.ReadHash(r), (*plain)[len(*plain):]
	batch, err := book.Unpack(room, r.Rest(), follows)
	if err != nil {
		return Entry{}, false
	} else if len(batch) <= cap(room) {
		*plain = (*plain)[:len(*plain)+len(batch)]
	}
	entry.Batch, entry.Follows = batch[:len(batch):len(batch)], follows
	entry.First, entry.Edits, err = book.Span(r.Rest())
	return entry, err == nil
}

// parsePacked returns so many entries of what follows a packed payload's codebook.
func parsePacked(book *packed.Codebook, count int, rest []byte) (entries []Entry, ok bool) {
	r, plain := codec.NewReader(rest), make([]byte, 0, 3*min(len(rest), 2*blockBytes)+2<<10)
	entries = make([]Entry, r.Fitting(uint64(count), 1))
	for i := range entries {
		if entries[i], ok = readPackedEntry(r).unpack(book, &plain); !ok {
			return nil, false
		}
	}
	return entries, !r.Failed() && bytes.Count(r.Rest(), []byte{endMark}) == len(r.Rest())
}
