package causal

import (
	"cmp"
	"slices"

	"depotledger.example/depot/internal/codec"
)

// An edge's context names only the versions that its client was shown, and relies on those having removed the ones before.
// If the members lose such a version, what it had replaced is back until it is made again. So a version that an edge wrote
// lists its ancestors in its byline, and a write that has seen the version replaces them too.
// A member's own version lists none, so its parent and the edge work those out as it is pulled.
//
// The list needs no scopes, because of one invariant: the home that made the version had had every version of the key that
// the list covers, and so has whoever holds the version (R3). Each part of an ancestor is thus either shown or gone.

// AncestorsMax bounds a list of ancestors. It takes about 12 bytes for each stream or origin that has written the key.
const AncestorsMax = 64

// Ancestors are ranges of versions' names, the most recently replaced first. They are never changed in place.
type Ancestors []Range

// Through returns the range that stands for a name among ancestors. Origins and streams are delivered in order, so it
// has their earlier names too. A salvage's copies are not.
func Through(name Dot) Range {
	if name.IsCopyLabel() {
		return Only(name)
	}
	return UpTo(name)
}

// With returns a, and after it as many of some older ranges as there is room for. The last place is for the oldest of all,
// which was stable, and so is the one that comes back if all the others are lost.
func (a Ancestors) With(older ...Range) Ancestors {
	if len(older) == 0 {
		return a
	}
	a = slices.Clone(a)
	for _, r := range older {
		i := slices.IndexFunc(a, func(s Range) bool { return s.Origin == r.Origin && s.After <= r.Through && r.After <= s.Through })
		if i >= 0 {
			a[i].After, a[i].Through = min(a[i].After, r.After), max(a[i].Through, r.Through)
		} else if len(a) < AncestorsMax {
			a = append(a, r)
		} else {
			a[len(a)-1] = r
		}
	}
	return a
}

// Has reports whether a name is among the ancestors.
func (a Ancestors) Has(name Dot) bool {
	return slices.ContainsFunc(a, func(r Range) bool {
		return r.Origin == name.Origin && r.After < name.Counter && name.Counter <= r.Through
	})
}

// An Ancestry is the ancestors of one version, or of all that a context has seen.
type Ancestry struct {
	// Known are those of versions that have been made. A write replaces them as it does the versions that it has seen.
	Known Ancestors
	// Hearsay are those of an edge's pending writes, which its view may lack. They only go on to a write's own list.
	// In a salvage's copy they are the copies that it was made from, which no edge is sent.
	Hearsay Ancestors
	// Cited are a version's citations. No context has any, and no edge is sent them.
	Cited Citations
}

// ancestryBytesMax bounds an encoded Ancestry that has only one list of ancestors, as a version's does.
const ancestryBytesMax = 2 + AncestorsMax*(8+2*9) + citationsBytesMax

// Empty reports whether a has no ancestor or citation.
func (a Ancestry) Empty() bool { return len(a.Known)+len(a.Hearsay)+len(a.Cited) == 0 }

// AncestryOf returns what a reader learns from a record's versions, apart from those with some names, which it is not shown.
func AncestryOf(versions []Version, leftOut DotSet) (all Ancestry) {
	var heirs []*Version
	for i := range versions {
		if v := &versions[i]; len(ancestryIn(v.Author)) > 0 && !leftOut.Has(v.Name()) {
			heirs = append(heirs, v)
		}
	}
	slices.SortStableFunc(heirs, func(a, b *Version) int { return cmp.Compare(b.Time, a.Time) })
	for _, v := range heirs {
		a := v.Ancestry()
		for _, r := range a.Known {
			all.Known = all.Known.With(DotSet{r}.Without(leftOut)...)
		}
		all.Hearsay = all.Hearsay.With(a.Hearsay...)
	}
	return all
}

// Ancestry returns that in v's byline.
func (v *Version) Ancestry() Ancestry { return ParseAncestry(ancestryIn(v.Author)) }

// AddAncestors lists some more in v's byline, after those that it has. It changes no memory that v shares.
func (v *Version) AddAncestors(older ...Range) {
	if a := v.Ancestry(); len(older) > 0 {
		a.Known = a.Known.With(older...)
		v.Author = ParseByline(v.Author).EncodeWith(a)
	}
}

// Append appends a's encoding to b.
func (a Ancestry) Append(b []byte) []byte {
	b = codec.AppendList(codec.AppendList(b, a.Known, Range.append), a.Hearsay, Range.append)
	if len(a.Cited) > 0 {
		b = codec.AppendList(b, a.Cited, Citation.append)
	}
	return b
}

// Encode returns a as a context holds it.
func (a Ancestry) Encode() string {
	if a.Empty() {
		return ""
	}
	return string(a.Append(nil))
}

// ParseAncestry reads what Ancestry.Encode wrote. It returns no ancestor if that is malformed.
func ParseAncestry[S ~string | ~[]byte](data S) Ancestry {
	if len(data) > 0 {
		r := codec.NewReader([]byte(data))
		a := ReadAncestry(r)
		if r.More() {
			a.Cited = codec.ReadList(r, dotBytes+5, readCitation)
		}
		if r.Done() == nil && len(a.Cited) <= CitationsMax {
			return a
		}
	}
	return Ancestry{}
}

// ReadAncestry reads what Ancestry.Append wrote of one that has no citations.
func ReadAncestry(r *codec.Reader) Ancestry {
	a := Ancestry{Known: codec.ReadList(r, dotBytes+1, readRange), Hearsay: codec.ReadList(r, dotBytes+1, readRange)}
	if max(len(a.Known), len(a.Hearsay)) > AncestorsMax {
		r.Fail()
	}
	return a
}

func (r Range) append(b []byte) []byte { return codec.AppendUint(r.Last().Append(b), r.After) }

func readRange(r *codec.Reader) Range {
	last, after := ReadDot(r), r.Uint()
	if after >= last.Counter {
		r.Fail()
	}
	return Range{last.Origin, after, last.Counter}
}
