// Package abridge shortens the clocks that members send each other, by what the same connection has carried before.
package abridge

import (
	"cmp"
	"slices"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/codec"
)

// An Abridger shortens the clocks that go one way over one connection. An origin
// is spelt out once. After that an entry is the origin's place among those known,
// and how far its counter has moved: two bytes or so, in place of ten.
//
// Each end has one, and both must see the same clocks in the same order. The zero
// value is ready to use.
type Abridger struct {
	known []causal.Dot // by origin, with the counter that each had last
}

func byOrigin(a, b causal.Dot) int { return cmp.Compare(a.Origin, b.Origin) }

// Append appends a clock's entries to b. They are shortest if in order.
func (a *Abridger) Append(b []byte, dots []causal.Dot) []byte {
	p := pass{rest: a.known}
	b = codec.AppendUint(slices.Grow(b, 3*len(dots)), len(dots))
	for _, d := range dots {
		b = p.append(b, d)
	}
	a.learn(p.fresh)
	return b
}

// Read reads what the other end's Append wrote.
func (a *Abridger) Read(r *codec.Reader) []causal.Dot {
	p := pass{rest: a.known}
	dots := codec.ReadList(r, 2, p.read)
	a.learn(p.fresh)
	return dots
}

// A pass goes through the known origins once, for one clock.
type pass struct{ rest, fresh []causal.Dot }

func (p *pass) append(b []byte, d causal.Dot) []byte {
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

func (p *pass) read(r *codec.Reader) causal.Dot {
	place := r.Uint()
	if place == 0 {
		p.fresh = append(p.fresh, causal.ReadDot(r))
		return p.fresh[len(p.fresh)-1]
	} else if place > uint64(len(p.rest)) {
		r.Fail()
		return causal.Dot{}
	}
	d := &p.rest[place-1]
	if d.Counter += uint64(r.Int()); !d.Valid() {
		r.Fail()
	}
	p.rest = p.rest[place:]
	return *d
}

// learn merges from the back, since a few origins are new and thousands may be known.
func (a *Abridger) learn(fresh []causal.Dot) {
	if len(fresh) == 0 {
		return
	}
	slices.SortFunc(fresh, causal.Dot.Compare)
	old := len(a.known)
	a.known = append(a.known, fresh...)
	for i, d := range slices.Backward(fresh) {
		at, _ := slices.BinarySearchFunc(a.known[:old], d, causal.Dot.Compare)
		copy(a.known[at+i+1:], a.known[at:old])
		a.known[at+i], old = d, at
	}
	a.known = slices.CompactFunc(a.known, func(d, e causal.Dot) bool { return d.Origin == e.Origin })
}
