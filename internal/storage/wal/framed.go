package wal

import (
	"encoding/binary"
	"sync"

	"depotledger.example/depot/internal/codec"
	"depotledger.example/depot/internal/frame"
)

// A framed payload codes its batches as a link does. It needs no other block, so damage spreads no further.
//
//	payload   the frame's length in 4 bytes, the frame, extras, 0, padding
//	extra     the entry's number in the block from 1, whether it is a hole, its twin, its note
//
// An entry has an extra only if it needs one. See journal/frames-in-the-log.md.
//
// Such blocks are written only until the disk number is 4.

// framedEntriesMin is the fewest that gain enough from each other.
const framedEntriesMin = 8

var (
	encoders = sync.Pool{New: func() any { return &frame.Encoder{Short: true} }}
	decoders = sync.Pool{New: func() any { return &frame.Decoder{Short: true} }}
)

// appendFramed appends a payload of about limit bytes at most, and returns how many entries it has.
// It appends nothing unless that gains.
func appendFramed(b []byte, entries []Entry, limit int) (_ []byte, taken int) {
	start, plain := len(b), 0
	for i := range min(len(entries), framedEntriesMin) {
		plain += len(entries[i].Batch) + len(entries[i].Note)
	}
	if len(entries) < framedEntriesMin || plain > limit {
		return b, 0
	}
	encoder := encoders.Get().(*frame.Encoder)
	defer encoders.Put(encoder)
	encoder.Reset()
	var extras []byte
	for b, plain = append(b, 0, 0, 0, 0), 0; taken < len(entries) && len(b)-start+len(extras) < limit; taken++ {
		e := &entries[taken]
		size, hole := len(e.Batch)+len(e.Note), len(e.Batch) == 0
		if size > limit {
			break
		} else if plain += size; !hole {
			var err error
			if b, err = encoder.Try(b, e.Batch); err != nil { // a spool's batches have yet to be parsed
				return b[:start], 0
			}
		}
		if hole || e.twin > 0 || len(e.Note) > 0 {
			extras = codec.AppendBytes(codec.AppendUint(codec.AppendBool(codec.AppendUint(extras, taken+1), hole), e.twin), e.Note)
		}
	}
	binary.BigEndian.PutUint32(b[start:], uint32(len(b)-start-4))
	if b = append(append(b, extras...), 0); len(b)-start >= plain {
		return b[:start], 0
	}
	return b, taken
}

// parseFramed returns the batches, notes and twins of a payload that should have so many entries.
func parseFramed(count int, payload []byte) (entries []Entry, ok bool) {
	r := codec.NewReader(payload)
	decoder := decoders.Get().(*frame.Decoder)
	defer decoders.Put(decoder)
	decoder.Reset()
	batches, err := decoder.Batches(r.Take(r.Narrow(4)))
	if err != nil || count > len(payload) {
		return nil, false
	}
	entries = make([]Entry, count)
	extra := r.Uint()
	for i := range entries {
		e, hole := &entries[i], false
		if extra == uint64(i+1) {
			hole, e.twin, e.Note, extra = r.Bool(), r.Uint(), r.Bytes(), r.Uint()
		}
		if !hole && len(batches) == 0 {
			return nil, false
		} else if !hole {
			e.Batch, batches = batches[0], batches[1:]
		}
	}
	return entries, extra == 0 && len(batches) == 0 && !r.Failed()
}
