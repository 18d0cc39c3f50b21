package document

import (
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
	// offsets has those of the renamed series that the record holds.
	offsets latest
}

// NewBranch returns a Branch that has learned nothing.
func NewBranch(f causal.Fork) *Branch { return &Branch{f, latest{}, latest{}} }

// appendContinued adds to an edit's Sums the sum that it goes on from, which is of its own origin.
func appendContinued(b []byte, path string, s sum) []byte {
	return s.append(codec.AppendUint(codec.AppendBytes(b, path), s.last.Counter))
}

// Learn is given the Sums of the branch's edits. It reports whether the document needs a Correction.
func (b *Branch) Learn(sums []byte) bool {
	for r := codec.NewReader(sums); r.More(); {
		path := string(r.Bytes())
		if s := readSum(r, causal.Dot{Origin: b.fork.Origin, Counter: r.Uint()}); !r.Failed() && validPath(path) && !b.fork.Doubles(s.last) {
			b.shared.raise(path, s)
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
		if p := &v.parts[i]; p.kind == kindOffset && b.fork.Doubles(p.sum.last) {
			b.offsets.raise(p.path, p.sum)
			p.sum, changed = b.renamed(p.sum), true
		}
	}
	if !changed {
		return nil
	}
	return v.respelled(v.Value)
}

func (b *Branch) renamed(s sum) sum {
	s.first.Origin, s.last.Origin = b.fork.As, b.fork.As
	return s
}

// corrects reports whether v is a Correction.
func (v *version) corrects() bool { return len(v.parts) > 0 && v.parts[0].restored }

// renamed returns the first dot of the renamed series, for a restored sum. Its offset is the correction's next part.
func (p *part) renamed() causal.Dot {
	for i := 1; i < len(p.of.parts); i++ {
		if &p.of.parts[i-1] == p {
			return p.of.parts[i].sum.first
		}
	}
	return causal.Dot{}
}

// Correction returns the value of a version to add, once every other has been renamed.
// Any number of replicas may add one.
func (b *Branch) Correction() []byte {
	var parts []part
	for _, key := range (sight{sums: b.shared}).series() {
		shared := b.shared[key]
		parts = append(parts,
			part{field: field{path: key.path, kind: kindSum}, sum: shared, restored: true},
			part{field: field{path: key.path, kind: kindOffset}, sum: b.renamed(shared), loose: true})
		if b.offsets.covers(key.path, shared) { // a write has since replaced it, as part of the renamed series
			parts = append(parts, part{field: field{path: key.path, kind: kindOffset}, sum: shared, loose: true})
		}
	}
	return appendCounters([]byte("null"), parts)
}
