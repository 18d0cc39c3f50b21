package frame

import (
	"encoding/binary"
	"math/bits"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/codec"
	"depotledger.example/depot/internal/prefetch"
)

// An Encoder makes frames. The zero value is ready.
type Encoder struct {
	past
	originNumbers causal.Table[uint32]
	authorNumbers map[string]int
	awaits        []byte // of the edit in hand, as they go in the frame
	loans         []loan
}

// A loan is a value that has been left out of a frame, and where it belongs.
type loan struct {
	at    int
	value []byte
}

// loanBytesMin is the least that is worth a write of its own.
const loanBytesMin = 1 << 10

// Prefetch brings into the processor's cache what appending so many batches will look up, if they are enough to repay that.
func (e *Encoder) Prefetch(batches int) {
	const sourcesPerBatch = 8
	if e.originNumbers.Warm(2 * batches); len(e.sources) <= batches*sourcesPerBatch {
		prefetch.All(e.sources)
	}
}

// Append appends to a frame an encoded batch, which must have been parsed once, as those in a log have.
func (e *Encoder) Append(frame, encoded []byte) []byte { return e.append(frame, encoded, false) }

// Lend is Append, but leaves the longer values where they are, for Pieces.
func (e *Encoder) Lend(frame, encoded []byte) []byte { return e.append(frame, encoded, true) }

// Lending reports whether the frame lacks some values.
func (e *Encoder) Lending() bool { return len(e.loans) > 0 }

// Pieces ends a frame, and returns it with the values that were lent in their places.
func (e *Encoder) Pieces(frame []byte) (pieces [][]byte) {
	from := 0
	for _, l := range e.loans {
		pieces, from = append(pieces, frame[from:l.at], l.value), l.at
	}
	e.loans = nil
	return append(pieces, frame[from:])
}

func (e *Encoder) append(frame, encoded []byte, lend bool) []byte {
	if e.authorNumbers == nil || e.full() {
		*e = Encoder{authorNumbers: map[string]int{}, loans: e.loans}
	}
	r := codec.NewReader(encoded)
	frame, edits := e.appendHeader(frame, r, causal.HashOf(encoded))
	for range edits {
		frame = e.appendEdit(frame, r, lend)
	}
	if err := r.Done(); err != nil {
		panic("send a batch that was never parsed: " + err.Error())
	}
	return frame
}

func (e *Encoder) appendHeader(frame []byte, r *codec.Reader, hash causal.Hash) (_ []byte, edits int) {
	first, time, follows, needs, author := causal.ReadDot(r), int64(r.Uint()), causal.ReadHash(r), causal.ReadOptionalDot(r), r.Bytes()
	at, edits := len(frame), r.Count(1)
	frame, number := e.appendOrigin(append(frame, 0), first.Origin, 0, 0)
	last := e.sources[number-1]
	now := source{next: first.Counter + uint64(edits), time: time, hash: hash, needs: needs, author: last.author}
	if first.Counter != last.next {
		frame[at] |= batchJumps
		frame = codec.AppendUint(frame, first.Counter)
	}
	frame = codec.AppendInt(frame, time-last.time)
	if follows != last.hash {
		frame[at] |= batchLink
		frame = follows.Append(frame)
	}
	if needs != last.needs {
		frame[at] |= batchNeeds
		frame = e.appendDot(frame, needs, 0, 0)
	}
	if e.author(last.author) != string(author) {
		frame[at] |= batchAuthor
		frame, now.author = e.appendAuthor(frame, author)
	}
	if edits > 1 {
		frame[at] |= batchSeveral
		frame = codec.AppendUint(frame, edits)
	}
	e.sources[number-1] = now
	return frame, edits
}

// appendOrigin appends an origin's number, with some flags under it, or else 0 and the origin.
func (e *Encoder) appendOrigin(frame []byte, o causal.Origin, flags uint64, flagBits int) (_ []byte, number int) {
	known := e.originNumbers.At(o)
	if frame = codec.AppendUint(frame, uint64(*known)<<flagBits|flags); *known == 0 {
		frame, *known = codec.AppendFixed(frame, uint64(o)), uint32(e.addOrigin(o))
	}
	return frame, int(*known)
}

func (e *Encoder) appendDot(frame []byte, d causal.Dot, flags uint64, flagBits int) []byte {
	frame, _ = e.appendOrigin(frame, d.Origin, flags, flagBits)
	return codec.AppendUint(frame, d.Counter)
}

// appendAuthor appends an author's number, or else 0 and the name.
func (e *Encoder) appendAuthor(frame, author []byte) (_ []byte, number int) {
	number = e.authorNumbers[string(author)]
	if frame = codec.AppendUint(frame, number); number > 0 {
		return frame, number
	}
	e.authors = append(e.authors, string(author))
	e.authorNumbers[string(author)] = len(e.authors)
	return codec.AppendBytes(frame, author), len(e.authors)
}

func (e *Encoder) appendEdit(frame []byte, r *codec.Reader, lend bool) []byte {
	awaited, awaits := r.Count(1), e.awaits[:0]
	for range awaited {
		dot, effect := causal.ReadDot(r), r.Uint()
		awaits = copyDetail(e.appendDot(awaits, dot, effect, causal.EffectBits), r, causal.Effect(effect))
	}
	if cap(awaits) <= loanBytesMin {
		e.awaits = awaits
	}
	extras, key, value, sameHead := causal.SkipExtras(r), r.Bytes(), r.Bytes(), false
	if len(value) >= headBytes {
		if head := [headBytes]byte(value); head == e.head {
			value, sameHead = value[headBytes:], true
		} else {
			e.head = head
		}
	}
	flags := flag(len(value) > 0, editValue) | flag(sameHead, editSameHead) | flag(string(extras) != "\x00", editExtras)
	frame = append(e.appendKey(codec.AppendUint(frame, uint64(awaited)<<editFlagBits|flags), key), awaits...)
	if flags&editExtras != 0 {
		frame = append(frame, extras...)
	}
	if lend && len(value) >= loanBytesMin {
		frame = codec.AppendUint(frame, len(value))
		e.loans = append(e.loans, loan{len(frame), value})
	} else if len(value) > 0 {
		frame = codec.AppendBytes(frame, value)
	}
	return frame
}

// appendKey appends a key's length, a bit for each byte that is compared, and the
// bytes that differ or are not compared. Keys of one kind differ only in their numbers.
func (e *Encoder) appendKey(frame, key []byte) []byte {
	before, compared := e.key, min(len(key), e.keyBytes)
	e.keyBytes = copy(e.key[:], key)
	var mask uint64
	for i := 0; i < compared; i += 8 {
		mask |= nonZeroBytes(binary.LittleEndian.Uint64(before[i:])^binary.LittleEndian.Uint64(e.key[i:])) << i
	}
	mask &= 1<<compared - 1
	frame = codec.AppendUint(frame, len(key))
	for frame = binary.LittleEndian.AppendUint64(frame, mask)[:len(frame)+(compared+7)/8]; mask != 0; mask &= mask - 1 {
		frame = append(frame, key[bits.TrailingZeros64(mask)])
	}
	return append(frame, key[compared:]...)
}

// nonZeroBytes returns a bit for each of a word's bytes, from the lowest.
func nonZeroBytes(word uint64) uint64 {
	const low7, gather = 0x7f7f7f7f7f7f7f7f, 0x0102040810204080
	tops := (word&low7 + low7 | word) &^ low7
	return tops >> 7 * gather >> 56
}
