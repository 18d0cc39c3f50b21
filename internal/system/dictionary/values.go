package dictionary

import (
	"errors"
	"fmt"
	"sync/atomic"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/engine"
	"depotledger.example/depot/internal/format"
	"depotledger.example/depot/internal/storage/envelope"
)

// Values encodes what clients write, and decodes what they read. Between the two a value stays in its envelope.
type Values struct {
	codec   *envelope.Codec
	of      *Dictionaries
	current atomic.Pointer[Encoder]
}

// An Encoder makes the envelopes of one batch.
type Encoder struct {
	codec      *envelope.Codec
	dictionary *envelope.Dictionary // or nil
	Needs      causal.Dot           // for the batch
}

// Encoder returns the encoder to use now.
func (v *Values) Encoder() *Encoder { return v.current.Load() }

// Append appends a value's envelope to b.
func (e *Encoder) Append(b, value []byte) []byte { return e.codec.Append(b, value, e.dictionary) }

// Decode returns the value in an envelope. It may share the envelope's memory.
func (v *Values) Decode(stored []byte) ([]byte, error) { return v.codec.Decode(stored) }

// NewExpander returns one for envelopes that are about to be decoded.
func (v *Values) NewExpander() *envelope.Expander { return v.codec.NewExpander() }

// An Undecodable is a version whose envelope does not hold a value, or in a document a patch. No sound member makes one.
// Its key cannot be read until a write has replaced it, and every other key can.
type Undecodable struct {
	Key     string
	Context causal.Context // which has seen that version alone
}

// UndecodableVersion returns the Undecodable for one of a key's versions.
func UndecodableVersion(key string, v causal.Version) error {
	return Undecodable{key, causal.Context{Seen: causal.DotSet{causal.Only(v.Dot)}}}
}

func (u Undecodable) Error() string { return fmt.Sprintf("%q: %v", u.Key, envelope.ErrUndecodable) }
func (u Undecodable) Unwrap() error { return envelope.ErrUndecodable }

// Of returns the value of one of a key's versions.
func (v *Values) Of(key string, version causal.Version) ([]byte, error) {
	value, err := v.Decode(version.Value)
	if NeverDecodes(err) {
		err = UndecodableVersion(key, version)
	}
	return value, err
}

// NeverDecodes reports whether an error from Decode is one that no repair will end.
func NeverDecodes(err error) bool {
	return errors.Is(err, envelope.ErrUndecodable) && !errors.Is(err, engine.ErrDamaged)
}

// Comparable returns bytes for a version that are the same at every member, and fails as a read would if the replica lacks
// its dictionary. At level 3 they are its envelope, as release 3.0 has it. From level 4 each member recodes when it likes.
func (v *Values) Comparable(key string, version causal.Version) ([]byte, error) {
	ready := v.codec.Ready(version.Value)
	if ready && v.of.eng.Format().Level() < format.Current {
		return version.Value, nil
	}
	value, err := v.Of(key, version)
	if ready && err != nil { // it never decodes, and so is never recoded
		return version.Value, nil
	}
	return value, err
}
