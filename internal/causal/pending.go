package causal

import (
	"maps"
	"slices"

	"depotledger.example/depot/internal/codec"
)

// A Pending removal is what one edit takes from a version that has not arrived (R4). A dot may have any number.
type Pending struct {
	Key string
	Removal
}

// Append appends p's encoding to b. No key is empty, so a zero ahead of it says that the mark is a hash.
func (p Pending) Append(b []byte) []byte {
	if p.Mark.IsHash() {
		b = append(b, 0)
	}
	return p.Mark.Append(p.Removal.append(codec.AppendBytes(b, p.Key)))
}

// Size returns about how many bytes p's encoding takes.
func (p Pending) Size() int { return len(p.Key) + len(p.Cut) + 2*dotBytes + hashBytes }

// ReadPendings reads a list of what Pending.Append wrote.
func ReadPendings(r *codec.Reader) []Pending {
	return codec.ReadList(r, dotBytes+markBytes+3, func(r *codec.Reader) Pending {
		key := r.Bytes()
		isHash := len(key) == 0
		if isHash {
			key = r.Bytes()
		}
		p := Pending{Key: string(key), Removal: readRemoval(r)}
		if p.Mark = ReadMark(r, isHash); p.Key == "" {
			r.Fail()
		}
		return p
	})
}

// A RemovalSum adds up removals of one version. It keeps only the descriptions that
// fit one of the version's parts, so its size follows the version and not the removals (R21).
type RemovalSum struct {
	Dot  Dot
	Fits func(description string) bool

	whole        bool
	numbered     Cut
	descriptions map[string]bool
}

// Add adds a cut or, if that is empty, the whole version.
func (s *RemovalSum) Add(c Cut) {
	if s.whole = s.whole || c == ""; s.whole {
		return
	}
	s.numbered, s.whole = s.numbered.With(c.bitmap())
	for _, d := range c.Descriptions() {
		if s.descriptions == nil {
			s.descriptions = map[string]bool{}
		}
		if s.Fits(d) {
			s.descriptions[d] = true
		}
	}
}

// Change returns the change that carries out all that has been added.
func (s *RemovalSum) Change() Change {
	if s.whole {
		return Removal{Dot: s.Dot}.Change()
	} else if cut := joinCut(s.numbered, slices.Collect(maps.Keys(s.descriptions))); cut != "" {
		return Removal{Dot: s.Dot, Cut: cut}.Change()
	}
	return Change{}
}
