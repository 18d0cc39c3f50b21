package causal

import (
	"encoding/hex"
	"errors"
	"slices"

	"depotledger.example/depot/internal/codec"
)

// An Epoch says which salvages a member knew of when it issued a context. It is zero in a cluster that has had none.
type Epoch struct {
	// Generation rises when a cluster gives up records that its clock covers. Equal clocks then mean
	// equal data only within one generation, so no link or context passes from one to another.
	Generation uint64 `json:"generation,omitempty"`
	// Salvage is the highest number of a salvage that has revoked contexts.
	Salvage uint64 `json:"number"`
}

// Join returns the epoch of a member that knows of both.
func (e Epoch) Join(other Epoch) Epoch {
	return Epoch{max(e.Generation, other.Generation), max(e.Salvage, other.Salvage)}
}

// After returns the range of every dot that an origin could make after a counter.
func After(o Origin, counter uint64) Range { return Range{o, counter, counterMax} }

// Meets reports whether s and other have a dot in common.
func (s DotSet) Meets(other DotSet) bool { return !slices.Equal(s.Without(other), s) }

// Names reports whether c covers any of some dots by its ranges, or has seen an increment that one of them made.
func (c Context) Names(dots DotSet) bool {
	named := func(count Count) bool { return dots.Has(count.Dot) }
	return c.Seen.Meets(dots) || slices.ContainsFunc(c.Counts, named) || slices.ContainsFunc(c.Mixed, named)
}

// MarshalText is for records of JSON.
func (s DotSet) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, s.Append(nil)), nil }

// UnmarshalText reads what MarshalText wrote.
func (s *DotSet) UnmarshalText(text []byte) error {
	encoded, err := hex.AppendDecode(nil, text)
	r := codec.NewReader(encoded)
	*s = readDotSet(r)
	return errors.Join(err, r.Done())
}
