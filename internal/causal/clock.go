package causal

import (
	"encoding/hex"
	"maps"
	"slices"

	"depotledger.example/depot/internal/codec"
)

// A Clock says, for each origin, up to which counter its edits are covered.
// An absent origin counts as zero, and no entry is zero.
type Clock map[Origin]uint64

// Covers reports whether c includes d.
func (c Clock) Covers(d Dot) bool { return d.Counter <= c[d.Origin] }

// CoversAll reports whether c includes every dot that other does.
func (c Clock) CoversAll(other Clock) bool {
	for o, n := range other {
		if n > c[o] {
			return false
		}
	}
	return true
}

// ClockOf returns the least clock that covers some dots.
func ClockOf(dots []Dot) Clock {
	c := make(Clock, len(dots))
	for _, d := range dots {
		c.Raise(d)
	}
	return c
}

// Raise makes c cover d.
func (c Clock) Raise(d Dot) {
	if !c.Covers(d) {
		c[d.Origin] = d.Counter
	}
}

// Join raises c to cover other.
func (c Clock) Join(other Clock) {
	for o, n := range other {
		c.Raise(Dot{o, n})
	}
}

// Meet lowers c to what other covers too.
func (c Clock) Meet(other Clock) {
	for o, n := range c {
		if m := other[o]; m == 0 {
			delete(c, o)
		} else if m < n {
			c[o] = m
		}
	}
}

// Beyond returns the entries of c that other does not cover.
func (c Clock) Beyond(other Clock) Clock {
	beyond := Clock{}
	for o, n := range c {
		if n > other[o] {
			beyond[o] = n
		}
	}
	return beyond
}

// Of returns the entries of c that belong to the chosen members.
func (c Clock) Of(chosen func(MemberID) bool) Clock {
	of := Clock{}
	for o, n := range c {
		if chosen(o.Member()) {
			of[o] = n
		}
	}
	return of
}

// OfMember returns the entries of c that belong to m.
func (c Clock) OfMember(m MemberID) Clock {
	return c.Of(func(other MemberID) bool { return other == m })
}

// Lacks counts the edits that other covers and c does not.
func (c Clock) Lacks(other Clock) (edits uint64) {
	for o, n := range other {
		edits += n - min(n, c[o])
	}
	return edits
}

// Total counts the edits that c covers.
func (c Clock) Total() uint64 { return Clock(nil).Lacks(c) }

// Clone returns a copy of c that is never nil.
func (c Clock) Clone() Clock {
	if c == nil {
		return Clock{}
	}
	return maps.Clone(c)
}

// Entries returns each origin's last covered dot, in any order.
func (c Clock) Entries() []Dot {
	dots := make([]Dot, 0, len(c))
	for o, n := range c {
		dots = append(dots, Dot{o, n})
	}
	return dots
}

// Dots returns the entries in order.
func (c Clock) Dots() []Dot {
	// Plain numbers sort about twice as fast as dots.
	origins := slices.AppendSeq(make([]Origin, 0, len(c)), maps.Keys(c))
	slices.Sort(origins)
	dots := make([]Dot, len(origins))
	for i, o := range origins {
		dots[i] = Dot{o, c[o]}
	}
	return dots
}

// Digest is equal for two clocks exactly when they are equal.
func (c Clock) Digest() string {
	var sum Sum
	for o, n := range c {
		sum.Raise(Dot{o, n}, 0)
	}
	return sum.Digest()
}

// Append appends c's encoding to b. Equal clocks have equal encodings.
func (c Clock) Append(b []byte) []byte { return appendDots(b, c.Dots()) }

// MarshalText is for files of JSON, in which a map of thousands of origins is slow. Equal clocks have equal texts.
func (c Clock) MarshalText() ([]byte, error) {
	return hex.AppendEncode(nil, c.Append(nil)), nil
}

// UnmarshalText reads what MarshalText wrote.
func (c *Clock) UnmarshalText(text []byte) error {
	encoded, err := hex.AppendDecode(nil, text)
	if err != nil {
		return err
	}
	r := codec.NewReader(encoded)
	*c = ReadClock(r)
	return r.Done()
}

// ReadClock reads what Clock.Append wrote.
func ReadClock(r *codec.Reader) Clock {
	n := r.Count(dotBytes)
	c := make(Clock, n)
	for range n {
		c.Raise(ReadDot(r))
	}
	return c
}
