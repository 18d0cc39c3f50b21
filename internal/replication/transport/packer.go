package transport

import (
	"bytes"
	"fmt"
	"runtime"
	"slices"
	"sync"

	"github.com/klauspost/compress/s2"
	"github.com/klauspost/compress/zstd"

	"depotledger.example/depot/internal/storage/dict"
)

const (
	// windowBytes is how far back compression looks: a few hundred edits.
	windowBytes = 128 << 10
	// packBytesMin is the least that is worth compressing.
	packBytesMin = 512
	// ratioMax is the most that zstd can shrink anything.
	ratioMax = 1 << 15
	// encodersMax is more than the links of one member can keep busy.
	encodersMax = 4
	// hurriedBytesMax keeps a link that has a backlog from spending more bytes.
	hurriedBytesMax = 32 << 10
	// packedLightly comes before an S2 block. No zstd frame starts with it.
	packedLightly = 's'
)

// A packer compresses the frames of all of a member's connections, each frame
// on its own. A stream for each link would save a tenth of the bytes, but its
// tables would never be in the cache: see journal/real-machines.md.
type packer struct {
	encoder *zstd.Encoder
	decoder *zstd.Decoder
	learner dict.Learner

	mu            sync.Mutex
	plain, packed []byte // the last payload that was queued as shared
}

func newPacker() *packer {
	// Both constructors fail only on invalid options. Used this way they start
	// no goroutine, so neither needs closing.
	concurrency := min(runtime.GOMAXPROCS(0), encodersMax)
	encoder, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(concurrency),
		zstd.WithWindowSize(windowBytes), zstd.WithEncoderCRC(false), zstd.WithLowerEncoderMem(true))
	decoder, _ := zstd.NewReader(nil, zstd.WithDecoderConcurrency(concurrency), zstd.WithDecoderMaxWindow(windowBytes),
		zstd.WithDecodeAllCapLimit(true))
	return &packer{encoder: encoder, decoder: decoder}
}

// packShared appends payload's compressed form to buf, and compresses it only
// if it is not the same as the last.
func (p *packer) packShared(payload, buf []byte) []byte {
	p.mu.Lock()
	defer p.mu.Unlock()
	if !bytes.Equal(payload, p.plain) {
		p.plain, p.packed = append(reusable(p.plain), payload...), p.encoder.EncodeAll(payload, reusable(p.packed))
	}
	return append(buf, p.packed...)
}

// packLightly appends a form of payload that is larger, and cheaper to make and to read.
func packLightly(payload, buf []byte) []byte {
	buf = slices.Grow(append(buf, packedLightly), s2.MaxEncodedLen(len(payload)))
	return buf[:len(buf)+len(s2.Encode(buf[len(buf):cap(buf)], payload))]
}

// unpack returns the payload, which must be of the given length.
func (p *packer) unpack(packed []byte, length int) (payload []byte, err error) {
	const slack = 16 // lets the decoder copy in whole words
	if length > len(packed)*ratioMax {
		return nil, fmt.Errorf("%d bytes cannot hold a frame of %d", len(packed), length)
	}
	payload = make([]byte, 0, length+slack)
	if packed[0] != packedLightly {
		payload, err = p.decoder.DecodeAll(packed, payload)
	} else if claimed, _ := s2.DecodedLen(packed[1:]); claimed == length {
		payload, err = s2.Decode(payload, packed[1:])
	}
	if err == nil && len(payload) != length {
		err = fmt.Errorf("a frame does not have the %d bytes that it claims", length)
	}
	return payload, err
}
