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
	p := pass{rest: a.known}
	b = codec.AppendUint(slices.Grow(b, 3*len(dots)), len(dots))
	for _, d := range dots {
		b = p.append(b, d)
	}
	a.learn(p.fresh)
	return b
}

// Read reads what the other end's Append wrote.
func (a *Abridger) Read(r *codec.Reader) []Dot {
	p := pass{rest: a.known}
	dots := codec.ReadList(r, 2, p.read)
	a.learn(p.fresh)
	return dots
}

// A pass goes through the known origins once, for one clock.
type pass struct{ rest, fresh []Dot }

func (p *pass) append(b []byte, d Dot) []byte {
	skip := 0
	if len(p.rest) > 0 && p.rest[0].Origin != d.Origin {
		skip, _ = slices.BinarySearchFunc(p.rest, d, byOrigin)
	}
	if skip == len(p.rest) || p.rest[skip].Origin != d.Origin {
		p.fresh = append(p.fresh, d)
		return d.Append(append(b, 0))
	}
	moved := int64(d.Counter - p.rest[skip].Counter)
	p.rest[skip], p.rest = d, p.rest[skip+1:]
	return codec.AppendInt(codec.AppendUint(b, skip+1), moved)
}

func (p *pass) read(r *codec.Reader) Dot {
	place := r.Uint()
	if place == 0 {
		p.fresh = append(p.fresh, ReadDot(r))
		return p.fresh[len(p.fresh)-1]
	} else if place > uint64(len(p.rest)) {
		r.Fail()
		return Dot{}
	}
	d := &p.rest[place-1]
	if d.Counter += uint64(r.Int()); !d.valid() {
		r.Fail()
	}
	p.rest = p.rest[place:]
	return *d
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
