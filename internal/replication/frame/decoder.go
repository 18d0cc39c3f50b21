package frame

import (
	"encoding/binary"
	"math/bits"
	"slices"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/codec"
	"depotledger.example/depot/internal/prefetch"
)

// BytesMax bounds a frame, and the batches that it holds. It is above the largest batch, with its contexts.
const BytesMax = 32 << 20

// A Decoder reads frames. The zero value is ready.
type Decoder struct {
	past
	batch  causal.Batch
	joined []byte // the batch's author, and those of its values whose heads were left out
	plain  []byte // the frame's batches
	ends   []int
}

// reusedBytesMax keeps the buffers of one large frame from being held for good.
const reusedBytesMax = 512 << 10

// Batches returns a frame's batches, encoded as they were given to Append. The caller
// may keep them, and must parse them: the decoder checks only the frame.
func (d *Decoder) Batches(frame []byte) ([][]byte, error) {
	prefetch.All(d.origins[:min(len(d.origins), len(frame))]) // a short frame names too few to repay all
	r := codec.NewReader(frame)
	for d.plain, d.ends = d.plain[:0], d.ends[:0]; r.More(); d.batch.Reset() {
		if d.full() {
			d.past = past{}
		}
		if d.readBatch(r); r.Failed() {
			return nil, codec.ErrMalformed
		}
		if len(d.plain) > BytesMax {
			return nil, codec.ErrMalformed
		}
		d.ends = append(d.ends, len(d.plain))
	}
	batches, plain, start := make([][]byte, len(d.ends)), d.plain, 0
	if cap(plain) <= reusedBytesMax {
		plain = slices.Clone(plain)
	}
	for i, end := range d.ends {
		batches[i], start = plain[start:end:end], end
	}
	if cap(d.plain) > reusedBytesMax {
		*d = Decoder{past: d.past}
	}
	return batches, nil
}

// readBatch appends the next batch to d.plain.
func (d *Decoder) readBatch(r *codec.Reader) {
	flags := r.Uint()
	number := d.readOrigin(r, r.Uint())
	if r.Failed() {
		return
	}
	b, s := &d.batch, d.sources[number-1]
	if flags&batchJumps != 0 {
		s.next = r.Uint()
	}
	b.Follows = s.hash
	s.time += r.Int()
	if flags&batchLink != 0 {
		b.Follows = causal.ReadHash(r)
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
	d.joined = append(d.joined[:0], d.author(s.author)...)
	b.First, b.Time, b.Needs, b.Author = causal.Dot{Origin: d.origins[number-1], Counter: s.next}, s.time, s.needs, d.joined
	for i := 0; i < edits && !r.Failed(); i++ {
		d.readEdit(r, b.AddEdit())
	}
	start := len(d.plain)
	d.plain = b.Append(d.plain)
	s.next, s.hash = s.next+uint64(edits), causal.HashOf(d.plain[start:])
	d.sources[number-1] = s
}

// readOrigin returns the number that it is given, or if that is 0 the number of the origin that follows.
func (d *Decoder) readOrigin(r *codec.Reader, number uint64) int {
	if number == 0 {
		d.addOrigin(causal.Origin(r.Fixed()))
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

func (d *Decoder) readEdit(r *codec.Reader, e *causal.Edit) {
	flags := r.Uint()
	e.Key = d.readKey(r)
	for n := flags >> editFlagBits; n > 0 && !r.Failed(); n-- {
		flags := r.Uint()
		a := causal.Awaited{Dot: d.readDot(r, flags>>causal.EffectBits), Effect: causal.Effect(flags & (1<<causal.EffectBits - 1))}
		a.ReadDetail(r, d.batch.Time)
		e.Awaits = append(e.Awaits, a)
	}
	if flags&editExtras != 0 {
		e.ReadExtras(r)
	}
	if flags&editValue != 0 {
		e.Value = r.Bytes()
	}
	if start := len(d.joined); flags&editSameHead != 0 {
		d.joined = append(append(d.joined, d.head[:]...), e.Value...)
		e.Value = d.joined[start:]
	} else if len(e.Value) >= headBytes {
		d.head = [headBytes]byte(e.Value)
	}
}

func (d *Decoder) readKey(r *codec.Reader) string {
	length := r.Uint()
	compared := min(length, uint64(len(d.key)), maskedBytes)
	var packed [8]byte
	copy(packed[:], r.Take((compared+7)/8))
	mask := binary.LittleEndian.Uint64(packed[:])
	differing, rest := r.Take(uint64(bits.OnesCount64(mask))), r.Take(length-compared)
	if length == 0 || mask>>compared != 0 {
		r.Fail()
	}
	if r.Failed() {
		return ""
	}
	var start [maskedBytes]byte
	copy(start[:], d.key)
	for _, b := range differing {
		start[bits.TrailingZeros64(mask)], mask = b, mask&(mask-1)
	}
	d.key = string(append(start[:compared], rest...))
	return d.key
}
