package causal

import (
	"cmp"
	"slices"

	"depotledger.example/depot/internal/codec"
)

// An Abridger shortens the clocks that go one way over one connection. An origin
// is spelt out once. After that an entry is the origin's place among those known,
// and how far its counter has moved: two bytes or so, in place of ten.
//
// Each end has one, and both must see the same clocks in the same order. The zero
// value is ready to use.
type Abridger struct {
	known []Dot // by origin, with the counter that each had last
}

func byOrigin(a, b Dot) int { return cmp.Compare(a.Origin, b.Origin) }

// Append appends a clock's entries to b. They are shortest if in order.
func (a *Abridger) Append(b []byte, dots []Dot) []byte {
	var fresh []Dot
	b, rest := codec.AppendUint(slices.Grow(b, 3*len(dots)), len(dots)), a.known
	for _, d := range dots {
		skip := 0
		if len(rest) > 0 && rest[0].Origin != d.Origin {
			skip, _ = slices.BinarySearchFunc(rest, d, byOrigin)
		}
		if skip == len(rest) || rest[skip].Origin != d.Origin {
			b, fresh = d.Append(append(b, 0)), append(fresh, d)
			continue
		}
		moved := int64(d.Counter - rest[skip].Counter)
		b = codec.AppendUint(codec.AppendUint(b, skip+1), uint64(moved<<1^moved>>63))
		rest[skip], rest = d, rest[skip+1:]
	}
	a.learn(fresh)
	return b
}

// Read reads what the other end's Append wrote.
func (a *Abridger) Read(r *codec.Reader) []Dot { return a.ReadInto(nil, r) }

// ReadInto is Read, using the memory of buf.
func (a *Abridger) ReadInto(buf []Dot, r *codec.Reader) []Dot {
	var fresh []Dot
	rest, n := a.known, r.Count(2)
	dots := slices.Grow(buf[:0], n)[:n]
	for i := range dots {
		switch place := r.Uint(); {
		case place == 0:
			dots[i] = ReadDot(r)
			fresh = append(fresh, dots[i])
		case place > uint64(len(rest)):
			dots[i] = Dot{}
			r.Fail()
		default:
			d, moved := &rest[place-1], r.Uint()
			if d.Counter += moved>>1 ^ -(moved & 1); !d.valid() {
				r.Fail()
			}
			dots[i], rest = *d, rest[place:]
		}
	}
	a.learn(fresh)
	return dots
}

// learn merges from the back, since a few origins are new and thousands may be known.
func (a *Abridger) learn(fresh []Dot) {
	if len(fresh) == 0 {
		return
	}
	slices.SortFunc(fresh, Dot.Compare)
	old := len(a.known)
	a.known = append(a.known, fresh...)
	for i, d := range slices.Backward(fresh) {
		at, _ := slices.BinarySearchFunc(a.known[:old], d, Dot.Compare)
		copy(a.known[at+i+1:], a.known[at:old])
		a.known[at+i], old = d, at
	}
	a.known = slices.CompactFunc(a.known, func(d, e Dot) bool { return d.Origin == e.Origin })
}
