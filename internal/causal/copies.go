package causal

import (
	"slices"

	"depotledger.example/depot/internal/codec"
)

// A Stretch says that an origin's edits are copies, one for one, of another's from some
// dot on. Edit recovery makes them, for edits that follow a lost one and so can never be delivered.
type Stretch struct {
	Origin Origin
	Of     Dot // what its first edit copies
}

// Copies has the Stretch of each origin of copies in a clock. Most clusters never
// have one. It is never changed in place, so it may be shared.
type Copies []Stretch

// With returns c, and those of others that it lacks.
func (c Copies) With(others ...Stretch) Copies { return appendMissing(c, others) }

// appendMissing returns shared, and those of others that it lacks. It never writes to shared's array.
func appendMissing[T comparable](shared, others []T) []T {
	for _, other := range others {
		if !slices.Contains(shared, other) {
			shared = append(slices.Clip(shared), other)
		}
	}
	return shared
}

// Original returns the dot that d is a copy of, or else d.
func (c Copies) Original(d Dot) Dot {
	for _, s := range c {
		if s.Origin == d.Origin {
			return Dot{s.Of.Origin, s.Of.Counter + d.Counter - 1}
		}
	}
	return d
}

// Carry reports whether any are copies of o's edits.
func (c Copies) Carry(o Origin) bool {
	return slices.ContainsFunc(c, func(s Stretch) bool { return s.Of.Origin == o })
}

// Append appends c's encoding to b.
func (c Copies) Append(b []byte) []byte {
	return codec.AppendList(b, c, func(s Stretch, b []byte) []byte { return s.Of.Append(codec.AppendFixed(b, uint64(s.Origin))) })
}

// ReadCopies reads what Copies.Append wrote.
func ReadCopies(r *codec.Reader) Copies {
	return codec.ReadList(r, 8+dotBytes, func(r *codec.Reader) Stretch { return Stretch{Origin(r.Fixed()), ReadDot(r)} })
}

// Fit reports whether every copy that clock covers has a dot for its original.
func (c Copies) Fit(clock Clock) bool {
	return !slices.ContainsFunc(c, func(s Stretch) bool { return s.Of.Counter+clock[s.Origin]-1 > counterMax })
}

// A Cover is the edits that a replica has had, as themselves or as copies (R12).
type Cover struct {
	Clock  Clock
	Copies Copies
	// Retired, unless it is nil, has the origins that Clock may leave out (R17).
	Retired Retired
}

// Covers reports whether the edit that was made as d is among them.
func (c Cover) Covers(d Dot) bool {
	_, covered := c.Carrier(d)
	return covered
}

// Carrier returns a dot of the clock's that brought the edit d: d itself, or a copy.
func (c Cover) Carrier(d Dot) (_ Dot, covered bool) {
	if c.Delivered(d) {
		return d, true
	}
	for _, s := range c.Copies {
		if s.Of.Origin == d.Origin && s.Of.Counter <= d.Counter {
			if carrier := (Dot{s.Origin, d.Counter - s.Of.Counter + 1}); c.Delivered(carrier) {
				return carrier, true
			}
		}
	}
	return d, false
}

// Admits reports whether b, which must be its origin's next batch, keeps to that origin's stretch.
// The origin's dots would otherwise stand for edits that they do not carry, or for no dot at all.
func (c Copies) Admits(b Batch) bool {
	if b.First.Counter == 1 {
		return b.Of.Origin != b.First.Origin
	}
	return c.Original(b.First) == b.Original(0)
}
