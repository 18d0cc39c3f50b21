package causal

import (
	"cmp"
	"slices"

	"depotledger.example/depot/internal/codec"
)

// An edge's write is made again, under a new dot, if its home may have lost it. The lost making may still turn up,
// from a backup, and clients may hold contexts that saw it. Two rules have all the makings behave as one version:
//
//   - A first making bans every remaking of its write, until it is stable. Whatever has removed the first therefore holds.
//     A context carries that ban as it does any other, so a write that has seen the first also replaces a remaking.
//   - A context that has seen a remaking has its label, which no clock covers. A write with that context
//     therefore bans the label within its scope, for good, and so replaces every other making too.
//
// The first makings of a stream are always its operations from 1 up to some number, and are delivered in that order.

// A Making says how an edit relates to an edge's write. It is zero for a member's own write, and for an edge's that leaves no part.
type Making uint8

const (
	// FirstMaking is one before which there was surely no other.
	FirstMaking Making = iota + 1
	// Remaking is any other.
	Remaking
	// Unmaking is an edit that only drops needless remakings. It deletes nothing that a client wrote, so no feed lists it.
	Unmaking
)

// A First is a first making. In a Selection, it chooses the remakings of its stream up to its label.
type First struct{ Label, Dot Dot }

func (f First) compare(other First) int { return byOrigin(f.Label, other.Label) }

func (f First) later(other First) First {
	if cmp.Or(f.Label.Compare(other.Label), f.Dot.Compare(other.Dot)) < 0 {
		return other
	}
	return f
}

func (f First) append(b []byte) []byte { return f.Dot.Append(f.Label.Append(b)) }

func readFirst(r *codec.Reader) First { return First{ReadDot(r), ReadDot(r)} }

// Bans returns what the making adds to its record.
func (f First) Bans() Bans { return Bans{{Everything, Selection{Firsts: []First{f}}}} }

// The two highest bits of a label's origin say what it is: 01 for a CopyLabel, and 1x for an edge's stream.
// A member that release 1.x added may have those bits set in its own origins. The label of a copy then keeps them
// in its counter, and flips movedBit, so that it never has the origin of the dot that the salvage bans.
const (
	kindShift = 62
	copyBit   = 1 << kindShift
	movedBit  = copyBit >> 1
	// movedShift is far above any origin's count of edits, and leaves the counter exact as a tablet's number.
	movedShift = 50
)

// MaxNewMemberID is the highest ID whose origins cannot be taken for a label's.
const MaxNewMemberID = MaxMemberID >> (64 - kindShift)

// CopyLabel returns the label of the copy that a salvage makes of the version with a lost dot. A salvage revokes the contexts
// that saw the original, but not the writes that edges have acknowledged with those. Such a write bans this label.
func CopyLabel(lost Dot) Dot {
	label := Dot{lost.Origin%copyBit | copyBit, lost.Counter}
	if moved := uint64(lost.Origin >> kindShift); moved != 0 {
		label = Dot{label.Origin ^ movedBit, label.Counter%(1<<movedShift) | moved<<movedShift}
	}
	return label
}

// CopyLabels returns the CopyLabel of each of some lost dots.
func CopyLabels(lost Range) Range {
	last := CopyLabel(lost.Last())
	return Range{last.Origin, last.Counter - (lost.Through - lost.After), last.Counter}
}

// MayBeStream reports whether an origin has the form of an edge's stream. It may also be true of a member's.
func (o Origin) MayBeStream() bool { return o>>kindShift > 1 }

// IsCopyLabel reports whether a label is a CopyLabel. It may also be true of a member's dot.
func (d Dot) IsCopyLabel() bool { return d.Origin>>kindShift == 1 }

// Original returns the lost dot of a CopyLabel. For any other name it returns that name, or a dot that no edit has.
func (d Dot) Original() Dot {
	if !d.IsCopyLabel() {
		return d
	}
	lost := Dot{d.Origin % copyBit, d.Counter % (1 << movedShift)}
	if moved := Origin(d.Counter >> movedShift); moved != 0 {
		lost.Origin ^= movedBit | moved<<kindShift
	}
	return lost
}

// making returns the label in an author, which is zero if it has none, and whether that is of a remaking. It allocates nothing.
func making(author []byte) (label Dot, remade bool) {
	label, flags := labelIn(author)
	return label, flags&flagRemade != 0
}

// Remade reports whether v is a remaking.
func (v *Version) Remade() bool {
	_, remade := making(v.Author)
	return remade
}

// hasMaking reports whether s chooses v by its label.
func (s Selection) hasMaking(v *Version) bool {
	label, remade := making(v.Author)
	if remade {
		i, found := slices.BinarySearchFunc(s.Firsts, First{Label: label}, First.compare)
		if found && label.Counter <= s.Firsts[i].Label.Counter {
			return true
		}
	}
	return label.Counter > 0 && s.Dots.Has(label)
}

// OnlyFirsts reports whether the bans can take nothing but remakings.
func (bans Bans) OnlyFirsts() bool {
	return !slices.ContainsFunc(bans, func(b Ban) bool { return len(b.Dots)+len(b.Until) > 0 })
}

// WithoutFirsts returns the bans less the first makings that are chosen.
func (bans Bans) WithoutFirsts(chosen func(First) bool) (left Bans) {
	for _, b := range bans {
		if b.Firsts = filter(b.Firsts, func(f First) bool { return !chosen(f) }); !b.Empty() {
			left = append(left, b)
		}
	}
	return left
}
