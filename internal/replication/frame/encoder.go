package frame

import (
	"encoding/binary"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/codec"
	"depotledger.example/depot/internal/prefetch"
)

// An Encoder makes frames. The zero value is ready.
type Encoder struct {
	past
	originNumbers []uint32 // a hash table of their numbers, in a quarter of what a map would take
	authorNumbers map[string]int
	batch         causal.Batch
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
	const originsPerBatch = 128
	if len(e.origins) <= batches*originsPerBatch {
		prefetch.All(e.originNumbers)
		prefetch.All(e.origins)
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
		*e = Encoder{originNumbers: make([]uint32, 16), authorNumbers: map[string]int{}, loans: e.loans}
	}
	b := &e.batch
	if err := b.Parse(encoded); err != nil {
		panic("send a batch that was never parsed: " + err.Error())
	}
	frame = e.appendHeader(frame, b)
	for i := range b.Edits {
		frame = e.appendEdit(frame, &b.Edits[i], b.Time, lend)
	}
	b.Reset()
	return frame
}

func (e *Encoder) appendHeader(frame []byte, b *causal.Batch) []byte {
	at := len(frame)
	frame, number := e.appendOrigin(append(frame, 0), b.First.Origin, 0, 0)
	last := e.sources[number-1]
	now := source{next: b.Last().Counter + 1, time: b.Time, hash: b.Hash, needs: b.Needs, author: last.author}
	if b.First.Counter != last.next {
		frame[at] |= batchJumps
		frame = codec.AppendUint(frame, b.First.Counter)
	}
	frame = codec.AppendInt(frame, b.Time-last.time)
	if b.Follows != last.hash {
		frame[at] |= batchLink
		frame = b.Follows.Append(frame)
	}
	if b.Needs != last.needs {
		frame[at] |= batchNeeds
		frame = e.appendDot(frame, b.Needs, 0, 0)
	}
	if e.author(last.author) != string(b.Author) {
		frame[at] |= batchAuthor
		frame, now.author = e.appendAuthor(frame, b.Author)
	}
	if len(b.Edits) > 1 {
		frame[at] |= batchSeveral
		frame = codec.AppendUint(frame, len(b.Edits))
	}
	e.sources[number-1] = now
	return frame
}

// appendOrigin appends an origin's number, with some flags under it, or else 0 and the origin.
func (e *Encoder) appendOrigin(frame []byte, o causal.Origin, flags uint64, flagBits int) (_ []byte, number int) {
	slot := e.slot(o)
	number = int(*slot)
	if frame = codec.AppendUint(frame, uint64(number)<<flagBits|flags); number > 0 {
		return frame, number
	}
	number = e.addOrigin(o)
	if *slot = uint32(number); number > len(e.originNumbers)*5/8 {
		e.originNumbers = make([]uint32, 2*len(e.originNumbers))
		for i, o := range e.origins {
			*e.slot(o) = uint32(i + 1)
		}
	}
	return codec.AppendFixed(frame, uint64(o)), number
}

// slot returns the place in originNumbers that has o's number, or the empty one that would.
func (e *Encoder) slot(o causal.Origin) *uint32 {
	const spread = 0x9e3779b97f4a7c15
	for i := uint64(o^o>>32) * spread >> 32; ; i++ {
		if slot := &e.originNumbers[i&uint64(len(e.originNumbers)-1)]; *slot == 0 || e.origins[*slot-1] == o {
			return slot
		}
	}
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

func (e *Encoder) appendEdit(frame []byte, edit *causal.Edit, time int64, lend bool) []byte {
	value, sameHead := edit.Value, false
	if len(value) >= headBytes {
		if head := [headBytes]byte(value); head == e.head {
			value, sameHead = value[headBytes:], true
		} else {
			e.head = head
		}
	}
	flags := flag(len(value) > 0, editValue) | flag(sameHead, editSameHead) | flag(edit.HasExtras(), editExtras)
	frame = e.appendKey(codec.AppendUint(frame, uint64(len(edit.Awaits))<<editFlagBits|flags), edit.Key)
	for _, a := range edit.Awaits {
		frame = a.AppendDetail(e.appendDot(frame, a.Dot, uint64(a.Effect), causal.EffectBits), time)
	}
	if flags&editExtras != 0 {
		frame = edit.AppendExtras(frame)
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
func (e *Encoder) appendKey(frame []byte, key string) []byte {
	compared := min(len(key), len(e.key), maskedBytes)
	var differing [maskedBytes + 1]byte
	var mask uint64
	n := 0
	for i := range compared {
		differs := flag(key[i] != e.key[i], 1)
		differing[n], n, mask = key[i], n+int(differs), mask|differs<<i
	}
	frame, e.key = codec.AppendUint(frame, len(key)), key
	frame = binary.LittleEndian.AppendUint64(frame, mask)[:len(frame)+(compared+7)/8]
	return append(append(frame, differing[:n]...), key[compared:]...)
}
