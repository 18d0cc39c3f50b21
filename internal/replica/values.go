package replica

import (
	"errors"
	"fmt"
	"sync/atomic"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/roster"
	"depotledger.example/depot/internal/storage/envelope"
)

// values encodes what clients write, and decodes what they read. Between the two a value stays in its envelope.
type values struct {
	codec   *envelope.Codec
	current atomic.Pointer[encoder]
}

func (v *values) init(d *Dictionaries) {
	v.codec = envelope.NewCodec(d.find)
	v.current.Store(&encoder{codec: v.codec})
}

// An encoder makes the envelopes of one batch.
type encoder struct {
	codec      *envelope.Codec
	dictionary *envelope.Dictionary // or nil
	Needs      causal.Dot           // for the batch
}

// Encoder returns the encoder to use now.
func (v *values) Encoder() *encoder { return v.current.Load() }

// Append appends a value's envelope to b.
func (e *encoder) Append(b, value []byte) []byte { return e.codec.Append(b, value, e.dictionary) }

// Decode returns the value in an envelope. It may share the envelope's memory.
func (v *values) Decode(stored []byte) ([]byte, error) { return v.codec.Decode(stored) }

// An Undecodable is a version whose envelope does not hold a value, or in a document a patch. No sound member makes one.
// Its key cannot be read until a write has replaced it, and every other key can.
type Undecodable struct {
	Key     string
	Context causal.Context // which has seen that version alone
}

func undecodable(key string, v causal.Version) error {
	return Undecodable{key, causal.Context{Seen: causal.DotSet{causal.Only(v.Dot)}}}
}

func (u Undecodable) Error() string { return fmt.Sprintf("%q: %v", u.Key, envelope.ErrUndecodable) }
func (u Undecodable) Unwrap() error { return envelope.ErrUndecodable }

// of returns the value of one of a key's versions.
func (v *values) of(key string, version causal.Version) ([]byte, error) {
	value, err := v.Decode(version.Value)
	if neverDecodes(err) {
		err = undecodable(key, version)
	}
	return value, err
}

// neverDecodes reports whether an error from Decode is one that no repair will end.
func neverDecodes(err error) bool {
	return errors.Is(err, envelope.ErrUndecodable) && !errors.Is(err, ErrDamaged)
}

// stored returns a version's envelope. It fails as a read would if the replica lacks the dictionary for that.
func (v *values) stored(key string, version causal.Version) ([]byte, error) {
	if v.codec.Ready(version.Value) {
		return version.Value, nil
	}
	_, err := v.of(key, version)
	return version.Value, err
}

// encode returns a request's batch, as far as that can be made without the write lock.
func (e *encoder) encode(req Request) (causal.Batch, error) {
	if len(req.Author) > causal.AuthorBytesMax {
		return causal.Batch{}, fmt.Errorf("an author's name may have %d bytes at most", causal.AuthorBytesMax)
	}
	b := causal.Batch{Needs: e.Needs, Author: []byte(req.Author), Edits: make([]causal.Edit, len(req.Ops))}
	for i, op := range req.Ops {
		switch b.Edits[i] = (causal.Edit{Key: op.Key, Tombstone: op.Delete}); {
		case op.Delete:
		case roster.Reserved(op.Key): // text, which must be readable before any dictionary is
			b.Edits[i].Value = op.Value
		default:
			b.Edits[i].Value = e.Append(nil, op.Value)
		}
	}
	return b, checkLengths(b)
}

// checkLengths keeps out of the log a batch whose values could exhaust the memory of whoever reads them.
func checkLengths(b causal.Batch) error {
	for i := range b.Edits {
		if _, err := envelope.Length(b.Edits[i].Value); err != nil {
			return fmt.Errorf("the value of %q: %w", b.Edits[i].Key, err)
		}
	}
	return nil
}
