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
	ended  latest // those that the other branch has replaced, and so left no sign of
	// These have what the record holds of the renamed series.
	sums, offsets latest
}

// NewBranch returns a Branch that has learned nothing.
func NewBranch(f causal.Fork) *Branch { return &Branch{f, latest{}, latest{}, latest{}, latest{}} }

// sumsBefore returns an edit's Sums: where each of its origin's series stood that it goes on with or ends, and which of those it does.
func (d *draft) sumsBefore(mine *version) (b []byte) {
	spent := latest{}
	for p := range d.spent {
		if d.spent[p] && !p.seenByDot() && p.sum.first.Origin == d.Dot.Origin {
			spent.raise(p.path, p.sum)
		}
	}
	if len(spent) == 0 {
		return nil
	}
	live, going := latest{}, latest{}
	for p := range d.doc.parts {
		if p.kind == kindSum && !p.dead && !d.spent[p] {
			live.raise(p.path, p.sum)
		}
	}
	for _, p := range mine.parts {
		if p.kind == kindSum {
			going.raise(p.path, p.sum)
		}
	}
	for _, key := range (sight{sums: spent}).series() {
		if _, untouched := live[key]; !untouched {
			_, goesOn := going[key]
			b = codec.AppendBool(codec.AppendInt(codec.AppendUint(codec.AppendBytes(b, key.path), key.first.Counter), spent[key].amount), !goesOn)
		}
	}
	return b
}

// eachShared visits those of an edit's Sums whose series began before the fork.
func (b *Branch) eachShared(sums []byte, visit func(path string, s sum, ended bool)) {
	fork := causal.Dot{Origin: b.fork.Origin, Counter: b.fork.Common}
	for r := codec.NewReader(sums); r.More(); {
		path, first, amount, ended := string(r.Bytes()), causal.Dot{Origin: fork.Origin, Counter: r.Uint()}, r.Int(), r.Bool()
		if !r.Failed() && validPath(path) && first.Counter > 0 && !b.fork.Doubles(first) {
			visit(path, sum{first, fork, amount}, ended)
		}
	}
}

// Learn is given the Sums of the branch's edits in order, from its first. It reports whether the document needs a Correction.
func (b *Branch) Learn(sums []byte) bool {
	b.eachShared(sums, func(path string, s sum, _ bool) { b.shared.raise(path, s) })
	return len(b.shared) > 0
}

// LearnOther is given those of the other branch's. It reports whether they end a series that the branches share.
func (b *Branch) LearnOther(sums []byte) (ends bool) {
	b.eachShared(sums, func(path string, s sum, ended bool) {
		if ends = ends || ended; ended {
			b.ended.raise(path, s)
		}
	})
	return ends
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
		if !b.sums.covers(key.path, shared) || b.offsets.covers(key.path, shared) || b.ended.covers(key.path, shared) { // a branch has since replaced it
			old.kind, old.restored = kindOffset, false
		}
		parts = append(parts, old, part{field: field{path: key.path, kind: kindOffset}, sum: b.renamed(shared)})
	}
	return appendCounters([]byte("null"), parts)
}
