package causal

import (
	"encoding/hex"
	"slices"

	"depotledger.example/depot/internal/codec"
)

// A Cut names some of a version's parts, so that an edit can remove those and leave
// the rest (R20). A document's patch has a part for each field; a plain value has none.
//
// An origin that holds the version names parts by number, and a version that is left
// with none is removed. One that does not hold it can only describe them. The kernel
// gathers those descriptions, and leaves their meaning to whoever reads the value.
//
// A Cut is its own encoding, and the empty one names nothing. With the lowest bit
// clear it is a bitmap of the parts that stay, from the next bit on. With that bit set,
// a bitmap that may be empty follows, and then the descriptions in order.
type Cut string

const described = 1

// MarshalText is for files of JSON, which would mend a cut as if it were broken text.
func (c Cut) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, []byte(c)), nil }

// UnmarshalText reads what MarshalText wrote.
func (c *Cut) UnmarshalText(text []byte) error {
	b, err := hex.AppendDecode(nil, text)
	*c = Cut(b)
	return err
}

// CutParts returns the cut of those of a version's parts that are chosen. It
// reports whether that is all of them, which is a removal and no cut.
func CutParts(parts int, chosen func(part int) bool) (_ Cut, all bool) {
	stay := make([]byte, parts/8+1)
	for i := range parts {
		if !chosen(i) {
			stay[(i+1)/8] |= 1 << ((i + 1) % 8)
		}
	}
	stay = trimZeros(stay)
	return Cut(stay), len(stay) == 0
}

// CutDescribed returns the cut of the parts that fit any of the descriptions.
func CutDescribed(descriptions ...string) Cut { return joinCut("", slices.Clone(descriptions)) }

// Numbers reports whether c names a part by its number.
func (c Cut) Numbers(part int) bool {
	stay, at := c.bitmap(), (part+1)/8
	return stay != "" && (at >= len(stay) || stay[at]&(1<<((part+1)%8)) == 0)
}

// Describes reports whether c has any description.
func (c Cut) Describes() bool { return c != "" && c[0]&described != 0 }

// Descriptions returns those that c has, in order.
func (c Cut) Descriptions() (descriptions []string) {
	if c.Describes() {
		r := codec.NewReader([]byte(c[1:]))
		for r.Bytes(); r.More(); {
			descriptions = append(descriptions, string(r.Bytes()))
		}
	}
	return descriptions
}

func (c Cut) bitmap() Cut {
	if !c.Describes() {
		return c
	}
	return Cut(codec.NewReader([]byte(c[1:])).Bytes())
}

// With returns the cut of all that c and other name, and reports whether that is every part.
// It is commutative, associative and idempotent, so cuts may repeat or come in any order.
func (c Cut) With(other Cut) (_ Cut, all bool) {
	if c == "" || other == "" || c == other {
		return max(c, other), false
	}
	a, b := c.bitmap(), other.bitmap()
	stay := max(a, b)
	if a != "" && b != "" {
		both := make([]byte, min(len(a), len(b)))
		for i := range both {
			both[i] = a[i] & b[i]
		}
		if stay = Cut(trimZeros(both)); stay == "" {
			return "", true
		}
	}
	return joinCut(stay, append(c.Descriptions(), other.Descriptions()...)), false
}

// includes reports whether c takes all that other does.
func (c Cut) includes(other Cut) bool {
	both, _ := c.With(other)
	return both == c
}

func joinCut(stay Cut, descriptions []string) Cut {
	if len(descriptions) == 0 {
		return stay
	}
	slices.Sort(descriptions)
	b := codec.AppendBytes([]byte{described}, stay)
	for _, d := range slices.Compact(descriptions) {
		b = codec.AppendBytes(b, d)
	}
	return Cut(b)
}

func trimZeros(b []byte) []byte {
	for len(b) > 0 && b[len(b)-1] == 0 {
		b = b[:len(b)-1]
	}
	return b
}

// A Removal takes a cut from a version or, if Cut is empty, the whole version.
type Removal struct {
	Dot  Dot
	Cut  Cut
	Mark Mark // only of one that is pending
}

// Change returns the change that carries r out.
func (r Removal) Change() Change {
	if r.Cut == "" {
		return Change{Removes: []Dot{r.Dot}}
	}
	return Change{Cuts: []Removal{{Dot: r.Dot, Cut: r.Cut}}}
}

// with returns the removal that does both r and another of the same dot.
func (r Removal) with(cut Cut) Removal {
	if r.Cut == "" || cut == "" {
		return Removal{Dot: r.Dot, Mark: r.Mark}
	}
	r.Cut, _ = r.Cut.With(cut) // it is empty if that is every part
	return r
}

func (r Removal) append(b []byte) []byte { return codec.AppendBytes(r.Dot.Append(b), r.Cut) }

func readRemoval(r *codec.Reader) Removal { return Removal{Dot: ReadDot(r), Cut: Cut(r.Bytes())} }

// cut makes c take a cut from a version, after all else that it does. It reuses c's memory.
func (c *Change) cut(r Removal) {
	if i, held := findVersion(c.Adds, r.Dot); held {
		var all bool
		if c.Adds[i].Cut, all = c.Adds[i].Cut.With(r.Cut); all {
			c.Adds = slices.Delete(c.Adds, i, i+1)
		}
	} else if i, found := findRemoval(c.Cuts, r.Dot); !found {
		if _, removed := slices.BinarySearchFunc(c.Removes, r.Dot, Dot.Compare); !removed {
			c.Cuts = slices.Insert(c.Cuts, i, r)
		}
	} else if c.Cuts[i] = c.Cuts[i].with(r.Cut); c.Cuts[i].Cut == "" {
		*c = c.Then(c.Cuts[i].Change())
	}
}

func findRemoval(removals []Removal, d Dot) (int, bool) {
	return slices.BinarySearchFunc(removals, d, func(r Removal, d Dot) int { return r.Dot.Compare(d) })
}
