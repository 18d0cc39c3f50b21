package causaltest

import (
	"iter"
	"math/big"
	"slices"
	"strings"
)

// A Leaf is what a write did at one path. A plain value's only path is the empty one.
type Leaf struct {
	Path string
	Kind LeafKind
	Text string // of a value, or the amount of an increment
}

// A LeafKind says what a write did.
type LeafKind int

const (
	Value     LeafKind = iota // replaces all at and inside its path
	Null                      // does the same, and leaves nothing
	Object                    // replaces only what is at its path
	Increment                 // replaces nothing
	Max                       // replaces only what [History.outdone] says
	Min                       // likewise
	shown                     // is no write's, and stands for a value to which nothing is added
)

// covers reports whether l replaces another leaf, if it has seen that.
func (l Leaf) covers(other Leaf) bool {
	return l.Kind != Increment && !l.isExtreme() && (other.Path == l.Path || l.Kind != Object && strings.HasPrefix(other.Path, l.Path+"/"))
}

// facts returns what some leaves show, in order, as "path value" for each different value. An object's value is {}.
func facts(live []Leaf) (facts []string) {
	totals, counted := map[string]*big.Int{}, map[string]bool{}
	for _, l := range live {
		if l.Kind == Increment {
			amount, _ := new(big.Int).SetString(l.Text, 10)
			if totals[l.Path] != nil {
				amount.Add(amount, totals[l.Path])
			}
			totals[l.Path] = amount
		}
	}
	counts := func(l Leaf) bool {
		_, number := new(big.Int).SetString(l.Text, 10)
		return number && totals[l.Path] != nil
	}
	for _, l := range withoutExtremes(live, counts) {
		for i, c := range l.Path {
			if c == '/' {
				facts = append(facts, l.Path[:i]+" {}")
			}
		}
		switch base, number := new(big.Int).SetString(l.Text, 10); {
		case l.Kind == Object:
			facts = append(facts, l.Path+" {}")
		case l.Kind == Value && number && totals[l.Path] != nil:
			facts, counted[l.Path] = append(facts, l.Path+" "+base.Add(base, totals[l.Path]).String()), true
		case l.Kind == Value || l.Kind == shown:
			facts = append(facts, l.Path+" "+l.Text)
		}
	}
	for path, total := range totals {
		if !counted[path] {
			facts = append(facts, path+" "+total.String())
		}
	}
	slices.Sort(facts)
	return slices.Compact(facts)
}

// A set is some of a history's leaves, by their places in it. It is never changed in place.
type set struct{ bits big.Int }

func (s set) has(i int) bool { return s.bits.Bit(i) == 1 }
func (s set) empty() bool    { return s.bits.Sign() == 0 }

func (s set) or(other set) (both set) {
	both.bits.Or(&s.bits, &other.bits)
	return both
}

func (s set) and(other set) (common set) {
	common.bits.And(&s.bits, &other.bits)
	return common
}

func (s set) without(other set) (left set) {
	left.bits.AndNot(&s.bits, &other.bits)
	return left
}

func (s set) all() iter.Seq[int] {
	return func(yield func(int) bool) {
		for i := range s.bits.BitLen() {
			if s.has(i) && !yield(i) {
				return
			}
		}
	}
}

// keep returns the members that are chosen.
func (s set) keep(chosen func(int) bool) (kept set) {
	for i := range s.all() {
		if chosen(i) {
			kept.bits.SetBit(&kept.bits, i, 1)
		}
	}
	return kept
}

// span returns the places from first up to end.
func span(first, end int) (s set) {
	s.bits.Lsh(s.bits.Sub(s.bits.Lsh(big.NewInt(1), uint(end-first)), big.NewInt(1)), uint(first))
	return s
}
