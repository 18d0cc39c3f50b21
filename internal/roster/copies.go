package roster

import (
	"maps"
	"slices"

	"depotledger.example/depot/internal/causal"
)

// FirstCopy is the counter of an origin's first copy. The record of its Copies comes before it.
const FirstCopy = 2

// Copies says that an origin's edits repeat, one for one, those of another from some
// dot on. Salvage makes them, for edits that can never be delivered as themselves.
type Copies struct {
	Origin causal.Origin `json:"origin"`
	Of     causal.Dot    `json:"of"`
	// Swept is the last counter whose copy is gone because its original turned up.
	Swept uint64 `json:"swept,omitempty"`
}

// Copy returns the copy of d, which need not have been made.
func (c Copies) Copy(d causal.Dot) (causal.Dot, bool) {
	return causal.Dot{Origin: c.Origin, Counter: d.Counter - c.Of.Counter + FirstCopy}, d.Origin == c.Of.Origin && d.Counter >= c.Of.Counter
}

func (c Copies) original(d causal.Dot) (causal.Dot, bool) {
	return causal.Dot{Origin: c.Of.Origin, Counter: d.Counter - FirstCopy + c.Of.Counter}, d.Origin == c.Origin && d.Counter >= FirstCopy
}

// Copies returns every origin of copies. Most clusters never have one.
func (r *Roster) Copies() []Copies {
	if len(r.copies) == 0 {
		return nil
	}
	return slices.Collect(maps.Values(r.copies))
}

// Names returns d, and then the other dots of the same write: its original and its copies.
func (r *Roster) Names(d causal.Dot) []causal.Dot {
	names := []causal.Dot{d}
	add := func(name causal.Dot, ok bool) {
		if ok && !slices.ContainsFunc(names, func(known causal.Dot) bool { return known.Origin == name.Origin }) {
			names = append(names, name)
		}
	}
	for i := 0; i < len(names); i++ {
		for _, c := range r.copies {
			add(c.Copy(names[i]))
			add(c.original(names[i]))
		}
	}
	return names
}

// NameOriginals adds to a context, as an ancestor of each copy, its original. The context
// may be carried to a member that holds the original, and has not heard of the copy.
func (r *Roster) NameOriginals(seen causal.Context) {
	if len(r.copies) == 0 {
		return
	}
	for i := range seen {
		s := &seen[i]
		for d, step := s.Dot, 0; step < len(r.copies); step++ { // a copy may itself have been copied
			var copied bool
			if d, copied = r.copies[d.Origin].original(d); !copied {
				break
			}
			s.Ancestors = append(slices.Clip(s.Ancestors), d)
		}
	}
}

// Widen returns a context that has seen the same writes as seen, under all their names.
func (r *Roster) Widen(seen causal.Context) causal.Context {
	wide := slices.Clip(seen)
	for _, s := range seen {
		for _, name := range r.Names(s.Dot)[1:] {
			if !slices.ContainsFunc(wide, func(known causal.Seen) bool { return known.Dot == name }) {
				wide = append(wide, causal.Seen{Dot: name})
			}
		}
	}
	return wide
}
