package causal

import "slices"

// A History is a cover that advances as edits are delivered.
type History struct{ Cover }

// NewHistory returns the history of a replica that has delivered nothing.
func NewHistory() History { return History{Cover{Clock: Clock{}}} }

// A Readiness says whether a batch can be delivered now.
type Readiness int

const (
	Ready     Readiness = iota
	Duplicate           // already delivered, so it must be dropped (R2)
	Early               // its origin's earlier edits come first (R2)
	Dependent           // it replaces or needs a dot that must come first (R3)
)

// Readiness says whether a replica that has had c can deliver b.
func (c Cover) Readiness(b Batch) Readiness {
	switch next := c.Last(b.First.Origin) + 1; {
	case b.First.Counter < next:
		return Duplicate
	case b.First.Counter > next:
		return Early
	}
	if _, lacks := c.Dependency(b); lacks {
		return Dependent
	}
	return Ready
}

// Dependency returns a dot that b must wait for, if c lacks any (R3).
func (c Cover) Dependency(b Batch) (d Dot, lacks bool) {
	if !c.Delivered(b.Needs) {
		return b.Needs, true
	}
	for _, e := range b.Edits {
		for _, p := range e.Replaces {
			if !p.Unseen && !c.Delivered(p.Dot) {
				return p.Dot, true
			}
		}
	}
	return Dot{}, false
}

// An Effect is what delivering one edit does to a replica's stored state.
type Effect struct {
	Change Change
	// Pends lists the removals that must wait for their dots (R4).
	Pends []Pending
	// Retires has the last dot of each origin that the edit retires (R17).
	Retires []Dot

	line []Ancestor // memory for the new version's ancestors
}

// Deliver advances h over the i-th edit of a Ready batch, and returns what
// that does to the edit's record. The edits must be delivered in order. The caller
// keeps the pending removals, and takes from the new version those that have waited for it.
func (h *History) Deliver(b Batch, i int) (effect Effect) {
	h.DeliverInto(&effect, &b, i)
	return effect
}

// DeliverInto is Deliver for a caller that has done with the last effect, whose memory it uses again.
func (h *History) DeliverInto(effect *Effect, b *Batch, i int) {
	*effect = Effect{Change: Change{Adds: effect.Change.Adds[:0], Removes: effect.Change.Removes[:0]}, line: effect.line[:0]}
	e, carrier, dot := &b.Edits[i], b.Dot(i), b.Original(i)
	if b.IsCopy() && carrier.Counter == 1 {
		h.Copies = h.Copies.With(Stretch{carrier.Origin, dot})
	}
	if len(h.Copies) > 0 && h.Covers(dot) { // it has come already, by another carrier (R12)
		h.Clock[carrier.Origin] = carrier.Counter
		return
	}
	effect.Retires = h.retires(e)
	version := Version{Dot: dot, Time: b.Time, Hash: b.Hash, Author: b.Author, Tombstone: e.Tombstone, Value: e.Value}
	for _, p := range e.Replaces {
		if p.IsWait() {
			continue
		} else if !h.Covers(p.Dot) {
			effect.Pends = append(effect.Pends, Pending{e.Key, Removal{p.Dot, p.Cut, p.Mark}})
		} else if p.Cut == "" {
			effect.Change.Removes = append(effect.Change.Removes, p.Dot)
		} else {
			effect.Change.cut(Removal{Dot: p.Dot, Cut: p.Cut})
		}
	}
	version.Ancestors, version.Truncated = effect.trace(e, b.IsCopy())
	slices.SortFunc(effect.Change.Removes, Dot.Compare)
	effect.Change.Adds = append(effect.Change.Adds, version)
	h.Clock[carrier.Origin] = carrier.Counter
}

// trace returns the line that an edit names, and whether that may lack some of its parents. The store adds the lines of
// the versions that the edit's origin had. Of any other the edit names all the parents (R29), unless it is a patch or has been recovered.
func (f *Effect) trace(e *Edit, recovered bool) (line []Ancestor, truncated bool) {
	traced := !recovered && !slices.ContainsFunc(e.Replaces, func(p Replaced) bool { return p.Cut != "" })
	for _, p := range e.Replaces {
		a := Ancestor{Marked: Marked{p.Dot, p.Mark}, Back: 1, Reach: Untraced}
		if p.Cut != "" && (p.Unseen || p.Inherited) { // whoever reads this version may never have seen the rest of that one
			if a.Cut = p.Cut; p.Inherited || recovered || !p.fitsLine() {
				truncated = truncated || !p.Inherited
				continue
			}
		}
		if p.Inherited {
			a.Back = 2
		}
		if p.Unseen && traced {
			a.Reach = 2
		}
		f.line = append(f.line, a)
	}
	if len(f.line) == 0 {
		return nil, truncated
	}
	line, tooMany := tidy(f.line, LineMax)
	return line, truncated || tooMany
}

// fitsLine reports whether a line can say how much p cuts: only by description, and only in format 2.
func (p Replaced) fitsLine() bool {
	return p.Mark.IsHash() && p.Cut.Describes() && len(p.Cut) <= lineCutBytesMax
}
