package packed

import (
	"bytes"
	"math/bits"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/codec"
)

// A Packer packs batches with one codebook, and learns from them what the next should list. Use NewPacker.
type Packer struct {
	book                                       *Codebook
	origins                                    list[causal.Origin]
	authors, needs, extras, prefixes, patterns list[string]
	// latest has each listed origin's last counter, missed that of the others, and time is the last batch's.
	latest []uint64
	missed map[causal.Origin]uint64
	time   int64
	awaits []byte // of the edit in hand, which follow its key
}

// keptAwaitsBytesMax keeps the buffer of one large edit from being held for good.
const keptAwaitsBytesMax = 4 << 10

// NewPacker returns one that begins with a codebook, which may be the zero one.
func NewPacker(book *Codebook) *Packer {
	p := new(Packer)
	p.origins.itemsMax, p.authors.itemsMax, p.patterns.itemsMax = originsMax, authorsMax, patternsMax
	p.needs.itemsMax, p.extras.itemsMax, p.prefixes.itemsMax = fewMax, fewMax, fewMax
	p.use(book, false)
	return p
}

// NewFixedPacker returns one that is never to be revised, and so keeps no count of what its codebook lacks.
func NewFixedPacker(book *Codebook) *Packer {
	p := new(Packer) // whose lists have no room
	p.use(book, false)
	return p
}

// Codebook returns the one that Pack uses now.
func (p *Packer) Codebook() *Codebook { return p.book }

// A plainReader reads a plain batch, and counts the bytes in which Unpack would write what it has read.
// That is fewer if a number has needless bytes.
type plainReader struct {
	codec.Reader
	unpacked int
}

func (r *plainReader) number() uint64 {
	n := r.Uint()
	r.unpacked += (bits.Len64(n|1) + 6) / 7
	return n
}

// kept counts some bytes that are packed as they are.
func (r *plainReader) kept(b []byte) []byte {
	r.unpacked += len(b)
	return b
}

func (r *plainReader) bytes() []byte { return r.kept(r.Take(r.number())) }

func (r *plainReader) dot() causal.Dot {
	r.unpacked += 8
	return causal.Dot{Origin: causal.Origin(r.Fixed()), Counter: r.number()}
}

// Pack appends a plain batch's packed form to b, and returns the hash that the batch follows.
// It fails only if causal.BatchSpan does. A batch that is malformed after that comes back as it was.
func (p *Packer) Pack(b, plain []byte) (_ []byte, follows causal.Hash, err error) {
	r := plainReader{Reader: *codec.NewReader(plain)}
	first, time, link := r.dot(), int64(r.number()), r.Rest()
	follows, needs := causal.ReadHash(&r.Reader), r.Rest()
	causal.ReadOptionalDot(&r.Reader)
	needs = needs[:len(needs)-len(r.Rest())]
	r.kept(link[:len(link)-len(r.Rest())])
	author, edits := r.bytes(), r.Fitting(r.number(), 1)
	if edits == 0 || !first.Valid() || len(author) > causal.AuthorBytesMax {
		return b, 0, codec.ErrMalformed
	}
	b, number := p.appendDot(b, first, 0, 0)
	if p.time = time; number > 0 {
		p.latest[number-1] = first.Counter
	}

	authorNumber, needsNumber := numberOfText(&p.authors, author), numberOfText(&p.needs, needs)
	flagsAt := len(b)
	b = codec.AppendInt(appendFlags(b, authorNumber<<authorShift|needsNumber<<needsShift, edits), time-p.book.time)
	if authorNumber == 0 {
		b = codec.AppendBytes(b, author)
	}
	if needsNumber == 0 {
		b = codec.AppendBytes(b, needs)
	}
	var value []byte
	for left := edits; left > 0 && !r.Failed(); left-- {
		b, value = p.packEdit(b, &r, value, left == 1)
	}
	if r.unpacked != len(plain) || r.Done() != nil {
		b = append(appendFlags(b[:flagsAt], batchVerbatim, edits), plain...)
	}
	return b, follows, nil
}

func appendFlags(b []byte, flags, edits int) []byte {
	if edits == 1 {
		return codec.AppendUint(b, flags)
	}
	return codec.AppendUint(codec.AppendUint(b, flags|batchSeveral), edits)
}

// appendDot appends a dot, with some flags under its origin's number, which it returns.
func (p *Packer) appendDot(b []byte, d causal.Dot, flags, flagBits int) (_ []byte, number int) {
	number = int(p.origins.numbers[d.Origin])
	if b = codec.AppendUint(b, number<<flagBits|flags); number == 0 {
		p.missOrigin(d)
		return codec.AppendInt(appendSpelt(b, d.Origin), int64(d.Counter)), 0
	}
	p.origins.hit(number)
	return codec.AppendInt(b, int64(d.Counter-p.book.origins[number-1].Counter)), number
}

// packEdit is given the value of the edit before, and returns this one's.
func (p *Packer) packEdit(b []byte, r *plainReader, before []byte, last bool) (_, value []byte) {
	awaited, awaits := r.Fitting(r.number(), 1), p.awaits[:0]
	for i := 0; i < awaited && !r.Failed(); i++ {
		d, effect := r.dot(), r.number()
		if effect >= 1<<causal.EffectBits {
			r.Fail()
		}
		awaits, _ = p.appendDot(awaits, d, int(effect), causal.EffectBits)
		awaits = append(awaits, r.kept(readDetail(&r.Reader, causal.Effect(effect)))...)
	}
	if cap(awaits) <= keptAwaitsBytesMax {
		p.awaits = awaits
	}
	extras, key, value := r.kept(causal.SkipExtras(&r.Reader)), r.bytes(), r.bytes()
	if r.Failed() {
		return b, nil
	}
	flags, rest := awaited<<awaitsShift, value
	repeats := !last && len(value) <= repeatBytesMax && bytes.Equal(value, before)
	if len(extras) <= extrasBytesMax {
		flags |= numberOfText(&p.extras, extras)
	}
	if !repeats && len(value) >= prefixBytes && value[0] == prefixTag {
		if number := numberOfText(&p.prefixes, value[:prefixBytes]); number > 0 {
			flags, rest = flags|number<<prefixShift, value[len(p.book.prefixes[number-1]):]
		}
	}
	b = append(p.appendKey(codec.AppendUint(b, flags), key), awaits...)
	if flags&fewMax == 0 {
		b = codec.AppendBytes(b, extras)
	}
	if repeats {
		return append(b, 0), value
	} else if !last {
		b = codec.AppendUint(b, len(rest)+1)
	}
	return append(b, rest...), value
}

// appendKey tries the patterns of the whole key, of all up to its last slash, and of all up to its first.
func (p *Packer) appendKey(b, key []byte) []byte {
	var room [patternBytesMax]byte
	text := textOf(&room, key)
	number := numberOfText(&p.patterns, text)
	if number == 0 {
		if last := bytes.LastIndexByte(text, '/'); last >= 0 && last+1 < len(text) {
			text = text[:last+1]
			number = numberOfText(&p.patterns, text)
		}
	}
	if number == 0 {
		if first := bytes.IndexByte(text, '/'); first >= 0 && first+1 < len(text) {
			text = text[:first+1]
			number = numberOfText(&p.patterns, text)
		}
	}
	switch {
	case number == 0:
		return codec.AppendBytes(append(b, 1), key)
	case len(text) == len(key):
		return p.book.patterns[number-1].appendDigits(codec.AppendUint(b, number<<1), key)
	}
	b = p.book.patterns[number-1].appendDigits(codec.AppendUint(b, number<<1|1), key)
	return codec.AppendBytes(b, key[len(text):])
}
