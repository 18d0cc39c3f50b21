package frame

import (
	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/codec"
)

// An Encoder makes frames. The zero value is ready.
type Encoder struct {
	// Short is for a run in which few origins come twice. It spells out each batch's link, so neither end need hash any.
	Short bool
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

// Reset begins a new run, for a new Decoder. It keeps the memory of the last.
func (e *Encoder) Reset() {
	e.reset()
	e.originNumbers.Clear()
	clear(e.authorNumbers)
}

// Append appends to a frame an encoded batch, which must have been parsed once, as those in a log have.
func (e *Encoder) Append(frame, encoded []byte) []byte {
	return parsed(e.append(frame, encoded, false))
}

// Try is Append for a batch that may be malformed. It fails unless a Decoder would give back the batch, and Reset must then follow.
func (e *Encoder) Try(frame, encoded []byte) ([]byte, error) { return e.append(frame, encoded, false) }

// Lend is Append, but leaves the longer values where they are, for Pieces.
func (e *Encoder) Lend(frame, encoded []byte) []byte { return parsed(e.append(frame, encoded, true)) }

func parsed(frame []byte, err error) []byte {
	if err != nil {
		panic("send a batch that was never parsed: " + err.Error())
	}
	return frame
}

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

func (e *Encoder) append(frame, encoded []byte, lend bool) ([]byte, error) {
	if e.full() {
		e.Reset()
	}
	r := codec.NewReader(encoded)
	frame, edits := e.appendHeader(frame, r, hashOf(encoded, e.Short))
	for range edits {
		frame = e.appendEdit(frame, r, lend)
	}
	return frame, r.Done()
}

func (e *Encoder) appendHeader(frame []byte, r *codec.Reader, hash causal.Hash) (_ []byte, edits int) {
	first, time, follows, needs, author := causal.ReadDot(r), int64(r.Uint()), causal.ReadHash(r), causal.ReadOptionalDot(r), r.Bytes()
	at, edits := len(frame), r.Count(1)
	if edits == 0 || len(author) > causal.AuthorBytesMax {
		r.Fail()
	}
	frame, number := e.appendOrigin(append(frame, 0), first.Origin, 0, 0)
	last := e.sourceOf(number)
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
	e.sources[number-1], e.latest = now, now
	return frame, edits
}

// appendOrigin appends an origin's number, with some flags under it, or else 0 and the origin.
func (e *Encoder) appendOrigin(frame []byte, o causal.Origin, flags uint64, flagBits int) (_ []byte, number int) {
	known := e.originNumbers.At(o)
	if frame = codec.AppendUint(frame, uint64(*known)<<flagBits|flags); *known == 0 {
		frame = append(codec.AppendUint(frame, o.Member()), byte(o>>32), byte(o>>24), byte(o>>16), byte(o>>8), byte(o))
		*known = uint32(e.addOrigin(o))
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
	if e.authorNumbers == nil {
		e.authorNumbers = map[string]int{}
	}
	name := string(author)
	e.authors = append(e.authors, name)
	e.authorNumbers[name] = len(e.authors)
	return codec.AppendBytes(frame, author), len(e.authors)
}

func (e *Encoder) appendEdit(frame []byte, r *codec.Reader, lend bool) []byte {
	awaited, awaits := r.Count(1), e.awaits[:0]
	for range awaited {
		dot, effect := causal.ReadDot(r), r.Uint()
		if effect >= 1<<causal.EffectBits {
			r.Fail()
		}
		awaits = copyDetail(e.appendDot(awaits, dot, effect, causal.EffectBits), r, causal.Effect(effect))
	}
	if cap(awaits) <= loanBytesMin {
		e.awaits = awaits
	}
	extras, key, value, sameHead := causal.SkipExtras(r), r.Bytes(), r.Bytes(), false
	if len(key) == 0 {
		r.Fail()
	}
	if len(value) >= headBytes {
		if head := [headBytes]byte(value); head == e.head {
			value, sameHead = value[headBytes:], true
		} else {
			e.head = head
		}
	}
	flags := flag(len(value) > 0, editValue) | flag(sameHead, editSameHead) | flag(string(extras) != "\x00", editExtras)
	at := len(frame) // of the flags' lowest bits
	frame, keyFlags := e.key.append(codec.AppendUint(frame, uint64(awaited)<<editFlagBits|flags), key)
	frame[at] |= keyFlags
	frame = append(frame, awaits...)
	if flags&editExtras != 0 {
		frame = e.terms.append(frame, extras)
	}
	if lend && len(value) >= loanBytesMin {
		frame = codec.AppendUint(frame, len(value))
		e.loans = append(e.loans, loan{len(frame), value})
	} else if len(value) > 0 {
		frame = codec.AppendBytes(frame, value)
	}
	return frame
}
