// Package codec holds the few primitives that every stored and sent format is
// built from. Its Reader never panics and never allocates more than its input
// could describe, so decoders built on it are safe on hostile bytes.
package codec

import (
	"encoding/binary"
	"errors"
	"math/bits"
)

// ErrMalformed reports bytes that no encoder could have produced.
var ErrMalformed = errors.New("malformed data")

// AppendUint appends n in as few bytes as it needs.
func AppendUint[N ~int | ~int64 | ~uint8 | ~uint32 | ~uint64](b []byte, n N) []byte {
	return binary.AppendUvarint(b, uint64(n))
}

// AppendInt is AppendUint for a number that may be a little below zero.
func AppendInt(b []byte, n int64) []byte { return binary.AppendVarint(b, n) }

// AppendFixed appends n in eight bytes, which sort as n does.
func AppendFixed(b []byte, n uint64) []byte { return binary.BigEndian.AppendUint64(b, n) }

// AppendBytes appends s after its length.
func AppendBytes[S ~string | ~[]byte](b []byte, s S) []byte {
	return append(AppendUint(b, len(s)), s...)
}

// AppendBool appends v in one byte.
func AppendBool(b []byte, v bool) []byte {
	if v {
		return append(b, 1)
	}
	return append(b, 0)
}

// A Reader consumes a byte slice. After the first error every read returns
// zero, so a decoder checks once, at the end.
type Reader struct {
	data []byte
	at   int // moving an offset is cheaper than moving a slice, and needs no write barrier
	bad  bool
}

// NewReader returns a Reader whose results alias b.
func NewReader(b []byte) *Reader { return &Reader{data: b} }

// Uint reads what AppendUint wrote.
func (r *Reader) Uint() uint64 {
	if at := uint(r.at); at < uint(len(r.data)) && r.data[at] < 0x80 { // as most counts, lengths and flags are
		r.at++
		return uint64(r.data[at])
	}
	return r.longUint()
}

func (r *Reader) longUint() uint64 {
	rest := r.Rest()
	if len(rest) >= 8 { // one load, and no branch on the number's length
		if n, size := ShortUint(binary.LittleEndian.Uint64(rest)); size <= 8 {
			r.at += size
			return n
		}
	}
	n, size := binary.Uvarint(rest)
	if size <= 0 {
		r.Fail()
		return 0
	}
	r.at += size
	return n
}

// ShortUint reads what AppendUint wrote at the low end of a word. A size above eight means that it is longer.
func ShortUint(word uint64) (n uint64, size int) {
	ends := ^word & 0x8080808080808080
	word &= ends ^ (ends - 1)
	word = word&0x007f007f007f007f | word&0x7f007f007f007f00>>1
	word = word&0x00003fff00003fff | word&0x3fff00003fff0000>>2
	return word&0x000000000fffffff | word&0x0fffffff00000000>>4, bits.TrailingZeros64(ends)/8 + 1
}

// Int reads what AppendInt wrote.
func (r *Reader) Int() int64 {
	n := r.Uint()
	return int64(n>>1) ^ -int64(n&1)
}

// Fixed reads what AppendFixed wrote.
func (r *Reader) Fixed() uint64 {
	if b := r.Take(8); b != nil {
		return binary.BigEndian.Uint64(b)
	}
	return 0
}

// Narrow reads a big-endian number of fewer bytes than Fixed does.
func (r *Reader) Narrow(bytes uint64) (n uint64) {
	for _, b := range r.Take(bytes) {
		n = n<<8 | uint64(b)
	}
	return n
}

// Bytes reads what AppendBytes wrote, without copying it.
func (r *Reader) Bytes() []byte {
	if rest := r.Rest(); len(rest) > 0 && rest[0] < 0x80 && int(rest[0]) < len(rest) {
		end := 1 + int(rest[0])
		r.at += end
		return rest[1:end:end]
	}
	return r.Take(r.Uint())
}

// Bool reads what AppendBool wrote.
func (r *Reader) Bool() bool { return r.Uint() != 0 }

// Count reads the length of a list whose items take at least itemBytes each,
// and fails if the rest of the input is too short to hold them.
func (r *Reader) Count(itemBytes int) int { return r.Fitting(r.Uint(), itemBytes) }

// Fitting is Count for a length that has been read already.
func (r *Reader) Fitting(n uint64, itemBytes int) int {
	if left := uint64(len(r.data) - r.at); n > left || n*uint64(itemBytes) > left {
		r.Fail()
		return 0
	}
	return int(n)
}

// More reports whether there is anything left to read.
func (r *Reader) More() bool { return r.at < len(r.data) }

// Rest returns what is left to read.
func (r *Reader) Rest() []byte { return r.data[r.at:] }

// Fail marks the input as malformed.
func (r *Reader) Fail() { *r = Reader{bad: true} }

// Failed reports whether the input has been found malformed.
func (r *Reader) Failed() bool { return r.bad }

// Done returns ErrMalformed unless the input was read whole and without error.
func (r *Reader) Done() error {
	if r.bad || r.More() {
		return ErrMalformed
	}
	return nil
}

// Take reads n bytes, without copying them.
func (r *Reader) Take(n uint64) []byte {
	if n > uint64(len(r.data)-r.at) {
		r.Fail()
		return nil
	}
	r.at += int(n)
	return r.data[r.at-int(n) : r.at : r.at]
}

// AppendList appends the number of items, and then each of them.
func AppendList[T any](b []byte, items []T, appendItem func(T, []byte) []byte) []byte {
	b = AppendUint(b, len(items))
	for _, item := range items {
		b = appendItem(item, b)
	}
	return b
}

// ReadList reads what AppendList wrote. Each item takes at least itemBytes.
func ReadList[T any](r *Reader, itemBytes int, readItem func(*Reader) T) []T {
	n := r.Count(itemBytes)
	if n == 0 {
		return nil
	}
	items := make([]T, n)
	for i := range items {
		items[i] = readItem(r)
	}
	return items
}
