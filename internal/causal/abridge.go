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
	known   []Dot // by origin, with the counter that each had last
	similar []Dot // the last clock of AppendSimilar or ReadSimilar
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

// AppendSimilar is Append for a series of clocks that are often alike: it sends
// only how each differs from the last. The entries must be in order, and it keeps them.
func (a *Abridger) AppendSimilar(b []byte, dots []Dot) []byte {
	var gone []Dot
	changed, last := make([]Dot, 0, len(dots)), a.similar
	for _, d := range dots {
		for ; len(last) > 0 && last[0].Origin <= d.Origin && last[0] != d; last = last[1:] {
			if last[0].Origin != d.Origin {
				gone = append(gone, last[0])
			}
		}
		if len(last) > 0 && last[0] == d {
			last = last[1:]
		} else {
			changed = append(changed, d)
		}
	}
	a.similar = dots
	return a.Append(a.Append(b, append(gone, last...)), changed)
}

// ReadSimilar reads what the other end's AppendSimilar wrote. The entries are in
// order, and must not be changed.
func (a *Abridger) ReadSimilar(r *codec.Reader) []Dot {
	gone, changed := a.Read(r), a.Read(r)
	dots := make([]Dot, 0, max(len(a.similar)-len(gone), len(changed)))
	for _, d := range a.similar {
		for ; len(changed) > 0 && changed[0].Origin < d.Origin; changed = changed[1:] {
			dots = append(dots, changed[0])
		}
		if len(gone) > 0 && gone[0] == d {
			gone = gone[1:]
		} else if len(changed) == 0 || changed[0].Origin != d.Origin {
			dots = append(dots, d)
		}
	}
	if a.similar = append(dots, changed...); len(gone) > 0 || !ascending(a.similar) {
		r.Fail()
	}
	return a.similar
}

func ascending(dots []Dot) bool {
	for i := 1; i < len(dots); i++ {
		if dots[i-1].Origin >= dots[i].Origin {
			return false
		}
	}
	return true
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
	return codec.AppendUint(codec.AppendUint(b, skip+1), uint64(moved<<1^moved>>63))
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
	d, moved := &p.rest[place-1], r.Uint()
	if d.Counter += moved>>1 ^ -(moved & 1); !d.valid() {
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
