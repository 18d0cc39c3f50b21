package causal

import (
	"encoding/binary"
	"iter"

	"depotledger.example/depot/internal/codec"
)

// A Trail is an origin's digests after some consecutive batches, in about nine bytes each.
// It tells two branches apart long after every log has dropped their edits (R15).
type Trail struct {
	Origin Origin
	// After is the counter before its first batch, and Last the one that ends its last.
	After, Last uint64
	Batches     []byte // the number of edits in each, the digest after it, and its note if it has one
}

// TrailBatchBytes is what a batch of under 64 edits takes in a trail, without a note.
const TrailBatchBytes = 2 + hashBytes

// NewTrail returns an empty trail, which goes on from a dot.
func NewTrail(after Dot) Trail {
	return Trail{Origin: after.Origin, After: after.Counter, Last: after.Counter}
}

// Extend adds the next batch, with a note of whatever else a rename would need to know of it.
func (t *Trail) Extend(h Head, note []byte) {
	shape := (h.Counter-t.Last)<<1 | uint64(min(len(note), 1))
	if h.Digest.IsHash() { // no shape is zero
		t.Batches = Hash(h.Digest).append(codec.AppendUint(append(t.Batches, 0), shape))
	} else {
		t.Batches = binary.BigEndian.AppendUint32(codec.AppendUint(t.Batches, shape), uint32(h.Digest))
	}
	if t.Last = h.Counter; len(note) > 0 {
		t.Batches = codec.AppendBytes(t.Batches, note)
	}
}

// Heads visits the end of each batch, and its note.
func (t Trail) Heads() iter.Seq2[Head, []byte] {
	return func(yield func(Head, []byte) bool) {
		at := Dot{t.Origin, t.After}
		for r := codec.NewReader(t.Batches); r.More(); {
			var note []byte
			shape, digest := readShape(r)
			if shape&1 != 0 {
				note = r.Bytes()
			}
			if at.Counter += shape >> 1; !yield(Head{at, digest}, note) {
				return
			}
		}
	}
}

func readShape(r *codec.Reader) (shape uint64, _ Digest) {
	if shape = r.Uint(); shape != 0 {
		return shape, Digest(r.Narrow(4))
	}
	return r.Uint(), Digest(readHash(r))
}

// Split parts the batches that end by a counter from the rest.
func (t Trail) Split(at uint64) (before, beyond Trail) {
	before = NewTrail(Dot{t.Origin, t.After})
	for h, note := range t.Heads() {
		if h.Counter > at {
			break
		}
		before.Extend(h, note)
	}
	return before, Trail{t.Origin, before.Last, t.Last, t.Batches[min(len(before.Batches), len(t.Batches)):]}
}

// WithoutNotes returns a copy of t that has only its digests.
func (t Trail) WithoutNotes() Trail {
	bare := NewTrail(Dot{t.Origin, t.After})
	for h := range t.Heads() {
		bare.Extend(h, nil)
	}
	return bare
}

// A Finding is what a replica can say of a peer's Head.
type Finding byte

// A head is Common if it is on this replica's branch too, and Parted if it is not.
const (
	Unknown Finding = iota
	Common
	Parted
)

// Judge compares the head with another of its origin, which ends the batch that has its dot.
func (h Head) Judge(own Head) Finding {
	switch {
	case own.Digest == h.Digest && h.Digest.IsHash(): // so h is in that batch, if only by the mark of one of its edits
	case own.Counter != h.Counter || own.Digest.Differs(h.Digest):
		return Parted
	case own.Digest == 0 || h.Digest == 0:
		return Unknown
	}
	return Common
}

// Reaching returns the end of the batch that has a counter, if the trail has that batch.
func (t Trail) Reaching(counter uint64) (end Head, found bool) {
	if counter > t.After && counter <= t.Last {
		for h := range t.Heads() {
			if h.Counter >= counter {
				return h, true
			}
		}
	}
	return Head{}, false
}

// Append appends t's encoding to b.
func (t Trail) Append(b []byte) []byte {
	return codec.AppendBytes(codec.AppendUint(Dot{t.Origin, t.Last}.Append(b), t.After), t.Batches)
}

// ReadTrail reads what Trail.Append wrote of one that is not empty. Its batches alias the input.
func ReadTrail(r *codec.Reader) Trail {
	last := ReadDot(r)
	t := Trail{last.Origin, r.Uint(), last.Counter, r.Bytes()}
	if t.After >= t.Last {
		r.Fail()
	}
	return t
}
