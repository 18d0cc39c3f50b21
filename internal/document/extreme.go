package document

import (
	"fmt"
	"slices"

	"depotledger.example/depot/internal/causal"
)

// An extreme is a part that {"$max": v} or {"$min": v} left. It replaces nothing by its context. A read shows the best
// of the extremes that compete, or a plain value of the same type if that is better still.

func (f field) isExtreme() bool { return f.kind == kindMax || f.kind == kindMin }

// operator returns the name of an extreme's.
func (k kind) operator() string {
	if k == kindMax {
		return "$max"
	}
	return "$min"
}

// competes reports whether other is an extreme with f's operator and type.
func (f field) competes(other field) bool {
	return f.kind == other.kind && sameType(f.text, other.text)
}

// rank is positive if f's operator prefers f's value to another of its type, and zero if the two are equal.
func (f field) rank(other []byte) int {
	if f.kind == kindMin {
		return compareValues(other, f.text)
	}
	return compareValues(f.text, other)
}

// spelled returns an extreme as a value whose text is what a patch has there. It returns any other field as it is.
func (f field) spelled() field {
	if f.isExtreme() {
		f.kind, f.text = kindValue, fmt.Appendf(nil, `{%q:%s}`, f.kind.operator(), f.text)
	}
	return f
}

// extreme reads the operand of a field whose kind has been set, and the end of its object.
func (p *patchParser) extreme(f *field, depth int) (err error) {
	if f.text, err = p.leaf(depth); err != nil {
		return err
	}
	switch name := f.kind.operator(); {
	case !isString(f.text) && !isNumber(f.text):
		return fmt.Errorf("%w: the %s of %q must be a number or a string, and is %.40s", ErrBadPatch, name, f.path, f.text)
	case len(f.text) > OperandBytesMax:
		return fmt.Errorf("%w: the %s of %q is over %d bytes", ErrTooLarge, name, f.path, OperandBytesMax)
	case isNumber(f.text) && !parseDecimal(f.text).exact():
		return fmt.Errorf("%w: the %s of %q has an exponent of more than nine digits", ErrBadPatch, name, f.path)
	case p.peek() != '}':
		return fmt.Errorf("%w: the %s of %q must be alone in its object", ErrBadPatch, name, f.path)
	}
	p.at++
	return nil
}

// bestExtremes returns the best live extreme of each operator and type. Of equal ones it takes the first.
func (n *node) bestExtremes() (best []*part) {
	for _, p := range n.parts {
		if p.dead || !p.isExtreme() {
			continue
		}
		if i := slices.IndexFunc(best, func(b *part) bool { return b.competes(p.field) }); i < 0 {
			best = append(best, p)
		} else if p.rank(best[i].text) > 0 {
			best[i] = p
		}
	}
	return best
}

func (n *node) hasExtreme() bool {
	return slices.ContainsFunc(n.parts, func(p *part) bool { return !p.dead && p.isExtreme() })
}

// applyExtremes returns what a field's values come to under the best of its extremes. Each extreme takes the place of
// the plain values that it beats. One that has no plain value of its type to be compared with is a value by itself.
func applyExtremes(values []Value, best []*part) []Value {
	var distinct distinctValues
	compared := make([]bool, len(best))
	for _, v := range values {
		alone := true
		for i, p := range best {
			if v.counted || !sameType(p.text, v.JSON) {
				continue
			}
			if alone, compared[i] = false, true; p.rank(v.JSON) > 0 {
				distinct.add(p.value())
			} else {
				distinct.add(v)
			}
		}
		if alone {
			distinct.add(v)
		}
	}
	for i, p := range best {
		if !compared[i] {
			distinct.add(p.value())
		}
	}
	return distinct.values
}

// checkExtreme passes an extreme unless it would begin a conflict at its own replica.
func (n *node) checkExtreme(f field) error {
	if !n.present() || slices.ContainsFunc(n.parts, func(p *part) bool { return !p.dead && f.competes(p.field) }) {
		return nil
	}
	var holds string
	switch {
	case n.object != nil:
		holds = "is an object"
	case n.counter != nil:
		holds = "is a counter"
	case slices.ContainsFunc(n.values, func(v Value) bool { return !sameType(f.text, v.JSON) }):
		holds = "holds another type of value"
	case n.hasExtreme():
		holds = "is kept by the opposite operator"
	default:
		return nil
	}
	return fmt.Errorf("%q %s, so its %s %w: set or remove the field first", f.path, holds, f.kind.operator(), ErrNotComparable)
}

// betterValuesMax is how many different values an extreme leaves that are better than its own. The best is the one shown.
// The second shows if a concurrent write replaces the best, as when an odometer is reset while its new readings arrive elsewhere.
const betterValuesMax = 2

// thinExtremes cuts the extremes that f competes with, but for the few best that beat it, whether or not the context has seen them.
// A part is cut only for one that is strictly better or causally later, so concurrent writes never cut all of the best between them.
//
// An edge's write outlives its member's disk, and the better values may not. So it leaves those that members wrote, which members thin,
// and it counts each stream's apart: a stream is made in order, so its earlier values come back before its later ones do.
func (d *draft) thinExtremes(n *node, f field) {
	if n == nil {
		return
	}
	better := map[causal.Origin][]*part{}
	for _, p := range n.parts {
		if p.dead || !f.competes(p.field) {
			continue
		}
		d.metUnseen = d.metUnseen || !d.sees(p)
		if p.rank(f.text) <= 0 {
			d.thinned[p] = true
		} else if !d.AtEdge {
			better[0] = append(better[0], p)
		} else if stream, isEdges := p.stream(); isEdges {
			better[stream] = append(better[stream], p)
		}
	}
	for _, rivals := range better {
		d.keepBest(rivals)
	}
}

// keepBest cuts the rivals that are behind betterValuesMax different values.
func (d *draft) keepBest(rivals []*part) {
	slices.SortFunc(rivals, func(a, b *part) int { return b.rank(a.text) })
	values := 0
	for i, p := range rivals {
		if i == 0 || p.rank(rivals[i-1].text) != 0 {
			values++
		}
		d.thinned[p] = values > betterValuesMax
	}
}

// stream returns that of a part which an edge wrote.
func (p *part) stream() (_ causal.Origin, isEdges bool) {
	label := causal.ParseByline(p.of.Author).Label
	return label.Origin, label.Counter > 0 && !label.IsCopyLabel()
}
