package store

import (
	"encoding/hex"
	"errors"
	"slices"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/codec"
)

// A Loss is a range whose loss has been accepted (R14), and the edit that declared it.
type Loss struct {
	Keys     Range
	Declared causal.Dot
}

func (l Loss) append(b []byte) []byte { return l.Declared.Append(l.Keys.Append(b)) }

func readLoss(r *codec.Reader) Loss { return Loss{ReadRange(r), causal.ReadDot(r)} }

// MarshalText is for files of JSON, which would spoil a bound that ends inside a character.
func (l Loss) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, l.append(nil)), nil }

// UnmarshalText reads what MarshalText wrote.
func (l *Loss) UnmarshalText(text []byte) error {
	encoded, err := hex.AppendDecode(nil, text)
	r := codec.NewReader(encoded)
	*l = readLoss(r)
	return errors.Join(err, r.Done())
}

// Losses are all that a clock's edits have declared. They go wherever a store's clock does, and not among
// its records, so no hole can hide one. The slice is shared, and is never changed.
type Losses []Loss

// Without returns those that are not among the known.
func (all Losses) Without(known Losses) Losses {
	return slices.DeleteFunc(slices.Clone(all), func(l Loss) bool { return slices.Contains(known, l) })
}

// Hold reports whether any is over a key.
func (all Losses) Hold(key string) bool {
	return slices.ContainsFunc(all, func(l Loss) bool { return l.Keys.Holds(key) })
}

// Ranges returns their keys, as a Union.
func (all Losses) Ranges() []Range {
	holes := make([]Hole, len(all))
	for i, l := range all {
		holes[i].Range = l.Keys
	}
	return Union(holes)
}

func (all Losses) with(others Losses) Losses { return append(slices.Clip(all), others.Without(all)...) }

// Append appends their encoding to b.
func (all Losses) Append(b []byte) []byte { return codec.AppendList(b, all, Loss.append) }

// ReadLosses reads what Losses.Append wrote.
func ReadLosses(r *codec.Reader) Losses { return codec.ReadList(r, 2, readLoss) }

// Concede notes a loss, and makes a hole over its range at once, which is durable no later than the batch.
// Nothing there has been lost up to exact.
func (b *Batch) Concede(l Loss, exact causal.Clock) {
	b.losses = append(b.losses, l)
	b.store.tree.AddHole(Hole{Range: l.Keys, Exact: exact, Conceded: true}.inTree(), nil)
}
