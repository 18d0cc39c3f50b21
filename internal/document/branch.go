package document

import (
	"slices"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/codec"
)

// A Branch keeps one document's counters right while a branch of an origin is renamed (R15).
//
// A running sum that began before the fork goes on in both branches, and once it is two series, each includes what
// they share. So a correction takes that amount off the renamed series, and restores it as a sum of the old one.
// The other branch's next sum, if it has one, then supersedes that as it would any earlier sum.
type Branch struct {
	fork   causal.Fork
	shared latest // each such series, as it was at the fork
	// These have what the record holds of the renamed series.
	sums, offsets latest
}

// NewBranch returns a Branch that has learned nothing.
func NewBranch(f causal.Fork) *Branch { return &Branch{f, latest{}, latest{}, latest{}} }

// sumsBefore returns an edit's Sums: where each of its origin's series stood, that it goes on with or ends.
func (d *draft) sumsBefore() (b []byte) {
	for p := range d.doc.parts {
		if d.spent[p] && p.kind == kindSum && !p.dead && p.sum.first.Origin == d.Dot.Origin {
			b = codec.AppendInt(codec.AppendUint(codec.AppendBytes(b, p.path), p.sum.first.Counter), p.sum.amount)
		}
	}
	return b
}

// Learn is given the Sums of the branch's edits in order, from its first. It reports whether the document needs a Correction.
func (b *Branch) Learn(sums []byte) bool {
	fork := causal.Dot{Origin: b.fork.Origin, Counter: b.fork.Common}
	for r := codec.NewReader(sums); r.More(); {
		path, first, amount := string(r.Bytes()), causal.Dot{Origin: fork.Origin, Counter: r.Uint()}, r.Int()
		if !r.Failed() && validPath(path) && first.Counter > 0 && !b.fork.Doubles(first) {
			b.shared.raise(path, sum{first, fork, amount})
		}
	}
	return len(b.shared) > 0
}

// Rename is given each version in the record, decoded. It returns a new value for one whose offsets name dots of the branch.
func (b *Branch) Rename(stored causal.Version) (patch []byte) {
	v, err := parseVersion(stored)
	if err != nil {
		return nil
	}
	changed := false
	for i := range v.parts {
		p := &v.parts[i]
		if p.seenByDot() || !b.fork.Doubles(p.sum.last) {
			continue
		}
		if p.kind == kindSum && !p.cut {
			b.sums.raise(p.path, p.sum)
		} else if p.kind == kindOffset {
			b.offsets.raise(p.path, p.sum)
			p.sum, changed = b.renamed(p.sum), true
		}
	}
	if !changed {
		return nil
	}
	_, counters, _ := parsePatch(v.Value) // as parseVersion has just done
	return appendCounters(slices.Clip(v.Value[:len(v.Value)-len(counters)]), v.parts)
}

func (b *Branch) renamed(s sum) sum {
	s.first.Origin, s.last.Origin = b.fork.As, b.fork.As
	return s
}

// Correction returns the value of a version to add, once every other has been renamed.
// Any number of replicas may add one.
func (b *Branch) Correction() []byte {
	var parts []part
	for _, key := range (sight{sums: b.shared}).series() {
		shared := b.shared[key]
		old := part{field: field{path: key.path, kind: kindSum}, sum: shared, restored: true}
		if !b.sums.covers(key.path, shared) || b.offsets.covers(key.path, shared) { // the branch has since replaced it
			old.kind, old.restored = kindOffset, false
		}
		parts = append(parts, old, part{field: field{path: key.path, kind: kindOffset}, sum: b.renamed(shared)})
	}
	return appendCounters([]byte("null"), parts)
}
