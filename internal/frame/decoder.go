package frame

import (
	"slices"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/codec"
	"depotledger.example/depot/internal/prefetch"
)

// BytesMax bounds a frame, and the batches that it holds. It is above the largest batch, with its contexts.
const BytesMax = 32 << 20

// A Decoder reads frames. The zero value is ready.
type Decoder struct {
	Short bool // as its Encoder
	past
	plain []byte // the frame's batches
	ends  []int
}

// reusedBytesMax keeps the buffers of one large frame from being held for good.
const reusedBytesMax = 512 << 10

// Reset is Encoder.Reset.
func (d *Decoder) Reset() { d.reset() }

// Batches returns a frame's batches, encoded as they were given to Append. The caller
// may keep them, and must parse them: the decoder checks only the frame.
func (d *Decoder) Batches(frame []byte) ([][]byte, error) {
	prefetch.All(d.origins[:min(len(d.origins), len(frame))]) // a short frame names too few to repay all
	r, plain, ends := codec.NewReader(frame), d.plain[:0], d.ends[:0]
	for r.More() {
		if d.full() {
			d.Reset()
		}
		if plain = d.readBatch(plain, r); r.Failed() || len(plain) > BytesMax {
			return nil, codec.ErrMalformed
		}
		ends = append(ends, len(plain))
	}
	if cap(plain) <= reusedBytesMax {
		d.plain, d.ends, plain = plain, ends, slices.Clone(plain)
	}
	batches, start := make([][]byte, len(ends)), 0
	for i, end := range ends {
		batches[i], start = plain[start:end:end], end
	}
	return batches, nil
}

// readBatch appends the next batch to plain.
func (d *Decoder) readBatch(plain []byte, r *codec.Reader) []byte {
	flags := r.Uint()
	number := d.readOrigin(r, r.Uint())
	if r.Failed() {
		return plain
	}
	s := d.sourceOf(number)
	if flags&batchJumps != 0 {
		s.next = r.Uint()
	}
	s.time += r.Int()
	if flags&batchLink != 0 {
		s.hash = causal.ReadHash(r)
	}
	if flags&batchNeeds != 0 {
		s.needs = d.readDot(r, r.Uint())
	}
	if flags&batchAuthor != 0 {
		s.author = d.readAuthor(r)
	}
	edits := 1
	if flags&batchSeveral != 0 {
		edits = r.Count(2)
	}
	start := len(plain)
	plain = codec.AppendUint(causal.Dot{Origin: d.origins[number-1], Counter: s.next}.Append(plain), s.time)
	plain = codec.AppendUint(codec.AppendBytes(s.needs.AppendOptional(s.hash.Append(plain)), d.author(s.author)), edits)
	for i := 0; i < edits && !r.Failed() && len(plain) <= BytesMax; i++ {
		plain = d.readEdit(plain, r)
	}
	s.next, s.hash = s.next+uint64(edits), hashOf(plain[start:], d.Short)
	d.sources[number-1], d.latest = s, s
	return plain
}

// readOrigin returns the number that it is given, or if that is 0 the number of the origin that follows.
func (d *Decoder) readOrigin(r *codec.Reader, number uint64) int {
	if number == 0 {
		d.addOrigin(causal.NewOrigin(causal.MemberID(r.Uint()), r.Narrow(drawnBytes)))
	} else if number <= uint64(len(d.sources)) {
		return int(number)
	} else {
		r.Fail()
	}
	return len(d.sources)
}

func (d *Decoder) readDot(r *codec.Reader, number uint64) causal.Dot {
	return causal.Dot{Origin: d.origins[d.readOrigin(r, number)-1], Counter: r.Uint()}
}

func (d *Decoder) readAuthor(r *codec.Reader) int {
	number := r.Uint()
	if number == 0 {
		d.authors = append(d.authors, string(r.Bytes()))
		number = uint64(len(d.authors))
	}
	if number > uint64(len(d.authors)) || len(d.authors[number-1]) > causal.AuthorBytesMax {
		r.Fail()
		return 0
	}
	return int(number)
}

func (d *Decoder) readEdit(plain []byte, r *codec.Reader) []byte {
	flags := r.Uint()
	keyStart, keyRest := d.key.read(r, flags)
	plain = codec.AppendUint(plain, flags>>editFlagBits)
	for n := flags >> editFlagBits; n > 0 && !r.Failed() && len(plain) <= BytesMax; n-- {
		flags := r.Uint()
		effect := causal.Effect(flags & (1<<causal.EffectBits - 1))
		plain = copyDetail(append(d.readDot(r, flags>>causal.EffectBits).Append(plain), byte(effect)), r, effect)
	}
	if flags&editExtras != 0 {
		plain = append(plain, d.terms.restore(causal.SkipExtras(r))...)
	} else {
		plain = append(plain, 0)
	}
	plain = append(append(codec.AppendUint(plain, len(keyStart)+len(keyRest)), keyStart...), keyRest...)
	var value []byte
	if flags&editValue != 0 {
		value = r.Bytes()
	}
	if flags&editSameHead != 0 {
		return append(append(codec.AppendUint(plain, headBytes+len(value)), d.head[:]...), value...)
	} else if len(value) >= headBytes {
		d.head = [headBytes]byte(value)
	}
	return codec.AppendBytes(plain, value)
}
