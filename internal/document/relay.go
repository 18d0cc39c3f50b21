package document

import (
	"slices"

	"depotledger.example/depot/internal/causal"
)

// A Relayed is a patch or a delete that an edge has accepted. Nothing may refuse it any more, so it is not
// judged against the document: a clash becomes a conflict, as with another member's edit.
type Relayed struct {
	fields []field
	scope  scope
	// contests has one for each extreme, by its path.
	contests map[string]*contest
	pending  bool
}

// A contest is a relayed extreme, and the best values that beat it among the versions which it has been shown so far.
type contest struct {
	own    field
	better [][]byte // the best first
}

// Relay parses a patch from CheckPatch, or nil for a delete.
func Relay(patch []byte) (Relayed, error) {
	if patch == nil {
		patch = []byte("null")
	}
	fields, _, err := parsePatch(patch)
	r := Relayed{fields: fields, scope: scopeOf(fields), contests: map[string]*contest{}}
	for _, f := range fields {
		if f.isExtreme() {
			r.contests[f.path] = &contest{own: f}
		}
	}
	return r, err
}

// Pending returns r as an edge shows it. Its extremes then cut only the rivals that its home is sure
// to cut too. Otherwise a later context of that edge could leave out a version which is still live.
func (r Relayed) Pending() Relayed {
	r.pending = true
	return r
}

// CutsUnseen reports whether the write may cut a version that its context has not seen.
func (r Relayed) CutsUnseen() bool { return len(r.contests) > 0 }

// outdoes is [draft.thinExtremes] for versions that come one at a time, in dot order. An origin's
// earlier extremes beat its later ones, or they would have been cut, so each origin is left with only a few.
func (r Relayed) outdoes(p *part) bool {
	c := r.contests[p.path]
	switch {
	case c == nil || !c.own.competes(p.field):
		return false
	case p.rank(c.own.text) <= 0:
		return true
	case r.pending || p.dead:
		return false
	}
	i, known := slices.BinarySearchFunc(c.better, p, func(value []byte, p *part) int { return p.rank(value) })
	if !known && i < betterValuesMax {
		c.better = slices.Insert(c.better[:min(len(c.better), betterValuesMax-1)], i, slices.Clone(p.text))
	}
	return i >= betterValuesMax
}

// HasParts reports whether the write leaves more than a tombstone.
func (r Relayed) HasParts() bool { return slices.ContainsFunc(r.fields, field.isPart) }

// Cut returns what the write takes from a version whose value has been decoded, and which its context may have seen.
// That is empty if it takes no live part, and causal.CutAll if it leaves none.
func (r Relayed) Cut(v causal.Version, bans causal.Bans, seen bool) (causal.Cut, error) {
	parsed, err := parseVersion(v, bans)
	if err != nil {
		return "", err
	}
	took, left := false, false
	cut := causal.CutParts(len(parsed.parts), func(i int) bool {
		p := &parsed.parts[i]
		chosen := seen && r.scope.covers(p.path) || r.outdoes(p)
		took, left = took || chosen && !p.dead, left || !chosen && !p.dead
		return chosen
	})
	if !left {
		return causal.CutAll, nil
	} else if !took {
		return "", nil
	}
	return cut, nil
}

// Sums returns the running sums of the write's stream after its increments, given those of the record.
// Each is a copy of own, which has the write's label, time and author.
func (r Relayed) Sums(before causal.Counts, own causal.Count) (sums causal.Counts) {
	for _, f := range r.fields {
		if f.kind == kindIncrement {
			own.Path, own.Amount = f.path, before.Find(f.path, own.Dot.Origin).Amount.Plus(f.amount)
			sums = append(sums, own)
		}
	}
	slices.SortFunc(sums, causal.Count.Compare)
	return sums
}

// Offsets returns those of the counts seen that the write replaces.
func (r Relayed) Offsets(seen causal.Counts) causal.Counts {
	return seen.Keep(func(c causal.Count) bool { return r.scope.covers(c.Path) })
}
