// Package envelope is the form in which a value is stored and sent. A value is
// encoded once, at its origin. Logs, links, tables and state deltas then carry
// those bytes untouched, and only a read decodes them.
//
// The first byte of an envelope is a tag that no UTF-8 text starts with:
//
//	(none)  the value itself
//	0xff    the value itself, which starts with a tag
//	0xfe    the value's length, then a zstd frame
//	0xfd    a dictionary's ID, the value's length, then its codes
package envelope

import (
	"errors"
	"fmt"
	"runtime"
	"slices"

	"github.com/klauspost/compress/zstd"

	"depotledger.example/depot/internal/codec"
)

// BytesMax is the longest value, and so bounds what decoding any envelope takes.
const BytesMax = 1 << 20

const (
	tagMin     = 0xf8 // the tags below tagCoded are free
	tagCoded   = 0xfd
	tagZstd    = 0xfe
	tagEscaped = 0xff

	// CodedBytesMax is the longest value that a dictionary is tried on. A longer one gains enough from its own repeats.
	CodedBytesMax = 16 << 10
	// From longBytes on, zstd is tried even on a value that suits the dictionary.
	longBytes = 2 << 10
	// zstdBytesMin is about where a value repeats itself enough to repay zstd's headers.
	zstdBytesMin    = 128
	zstdWindowBytes = 128 << 10
	// zstdCodersMax bounds the values that are compressed at once, since each coder keeps its tables.
	zstdCodersMax = 4
)

// ErrUndecodable says that an envelope does not hold the value that it declares.
var ErrUndecodable = errors.New("the value cannot be decoded")

// ErrNoDictionary is the ErrUndecodable of a sound envelope whose dictionary is lost.
var ErrNoDictionary = fmt.Errorf("%w without dictionary", ErrUndecodable)

// A Codec makes and opens envelopes. It is safe for concurrent use.
type Codec struct {
	encoder *zstd.Encoder
	decoder *zstd.Decoder
	find    func(ID) (*Dictionary, error)
}

// NewCodec returns a codec, which needs no closing. It calls find for each dictionary that it decodes with.
func NewCodec(find func(ID) (*Dictionary, error)) *Codec {
	coders := min(runtime.GOMAXPROCS(0), zstdCodersMax)
	// The constructors fail only on invalid options.
	encoder, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(coders),
		zstd.WithWindowSize(zstdWindowBytes), zstd.WithEncoderCRC(false), zstd.WithLowerEncoderMem(true))
	decoder, _ := zstd.NewReader(nil, zstd.WithDecoderConcurrency(coders), zstd.WithDecoderMaxWindow(BytesMax), zstd.WithDecodeAllCapLimit(true))
	return &Codec{encoder: encoder, decoder: decoder, find: find}
}

// Append appends a value's shortest envelope to b, which is at most one byte longer than the value.
// The dictionary may be nil.
func (c *Codec) Append(b, value []byte, d *Dictionary) []byte {
	start := len(b)
	if len(value) > 0 && value[0] >= tagMin {
		b = append(b, tagEscaped)
	}
	b = append(b, value...)
	// offer is given b with another envelope after the best so far, and keeps the shorter.
	offer := func(both []byte) {
		if other := both[len(b):]; len(other) < len(b)-start {
			b = append(both[:start], other...)
		} else {
			b = both[:len(b)]
		}
	}
	if d != nil && len(value) <= CodedBytesMax {
		offer(d.coder.Encode(codec.AppendUint(append(append(b, tagCoded), d.ID[:]...), len(value)), value))
	}
	if suited := len(b)-start < len(value)/2; len(value) >= longBytes || len(value) >= zstdBytesMin && !suited {
		offer(c.encoder.EncodeAll(value, codec.AppendUint(append(b, tagZstd), len(value))))
	}
	return b
}

// An opened envelope has been read as far as its payload.
type opened struct {
	tag        byte
	dictionary ID
	length     int
	payload    []byte
}

// open fills in o, which is zero, and stays so after an error. Every edit is opened, and returning a copy cost more than reading it.
func (o *opened) open(stored []byte) error {
	o.tag, o.length, o.payload = tagEscaped, len(stored), stored
	r := codec.NewReader(stored)
	if len(stored) > 0 && stored[0] >= tagMin {
		switch o.tag = r.Take(1)[0]; o.tag {
		case tagEscaped:
			o.length--
		case tagCoded:
			copy(o.dictionary[:], r.Take(uint64(len(ID{}))))
			fallthrough
		case tagZstd:
			o.length = int(min(r.Uint(), BytesMax+1))
		default:
			r.Fail()
		}
		o.payload = r.Rest()
	}
	if r.Failed() || o.length > BytesMax || len(o.payload) > o.length {
		*o = opened{}
		return codec.ErrMalformed
	}
	return nil
}

// Length returns the length that an envelope declares for its value, without decoding it.
func Length(stored []byte) (int, error) {
	var o opened
	err := o.open(stored)
	return o.length, err
}

// DictionaryOf returns the ID of the dictionary that an envelope needs, if it needs one.
func DictionaryOf(stored []byte) (_ ID, needed bool) {
	var o opened
	_ = o.open(stored) // a malformed one needs none
	return o.dictionary, o.tag == tagCoded
}

// Ready reports whether an envelope's header is sound, and the codec has any dictionary that it names.
// Then every codec that is ready for it decodes it alike.
func (c *Codec) Ready(stored []byte) bool {
	var o opened
	err := o.open(stored)
	if err == nil && o.tag == tagCoded {
		_, err = c.find(o.dictionary)
	}
	return err == nil
}

// Decode returns the value in an envelope. It may share the envelope's memory.
func (c *Codec) Decode(stored []byte) (value []byte, err error) {
	var o opened
	err = o.open(stored)
	switch value = o.payload; o.tag {
	case tagCoded:
		var d *Dictionary
		if d, err = c.find(o.dictionary); err != nil {
			return nil, err
		}
		value, err = d.coder.Decode(o.payload, o.length)
	case tagZstd:
		const slack = 16 // lets the decoder copy in whole words
		value, err = c.decoder.DecodeAll(o.payload, make([]byte, 0, o.length+slack))
	}
	if err != nil || len(value) != o.length {
		return nil, ErrUndecodable
	}
	return slices.Clip(value), nil
}
