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
}

// Relay parses a patch from CheckPatch, or nil for a delete.
func Relay(patch []byte) (Relayed, error) {
	if patch == nil {
		patch = []byte("null")
	}
	fields, _, err := parsePatch(patch)
	return Relayed{fields, scopeOf(fields)}, err
}

// HasParts reports whether the write leaves more than a tombstone.
func (r Relayed) HasParts() bool { return slices.ContainsFunc(r.fields, field.isPart) }

// Cut returns what the write takes from a version whose value has been decoded, and which its context may have seen.
// It also takes the thinned parts, which its edge has chosen. The result is empty if it takes no live part, and causal.CutAll if it leaves none.
func (r Relayed) Cut(v causal.Version, bans causal.Bans, seen bool, thinned causal.Cut) (causal.Cut, error) {
	parsed, err := parseVersion(v, bans)
	if err != nil {
		return "", err
	}
	took, left := false, false
	for i := range parsed.parts {
		p := &parsed.parts[i]
		p.dead = seen && r.scope.covers(p.path) || thinned.Takes(p.number)
		took, left = took || p.dead, left || !p.dead
	}
	if !left {
		return causal.CutAll, nil
	} else if !took {
		return "", nil
	}
	return parsed.cutOfWrite(), nil
}

// Thinning returns the bans that a write needs beside those of its scopes, if it thins some parts from a decoded version.
func Thinning(v causal.Version, thinned causal.Cut) causal.Bans {
	if thinned == "" || !v.Remade() {
		return nil
	}
	parsed, err := parseVersion(v, nil)
	if err != nil { // which Cut reports
		return nil
	}
	return parsed.thinning(thinned)
}

// Scopes returns those of the write's bans.
func (r Relayed) Scopes() []causal.Scope { return r.scope.sorted() }

// Sums returns the running sums of the write's stream after its increments, given those of the record.
// Each is a copy of own, which has the write's label, time and author.
func (r Relayed) Sums(before causal.Counts, own causal.Count) (sums causal.Counts) {
	for _, f := range r.fields {
		// An operation whose receipt is lost may be made again, and must not count again.
		if f.kind == kindIncrement && !before.Covers(causal.Count{Path: f.path, Dot: own.Dot}) {
			own.Path, own.Amount = f.path, before.Find(f.path, own.Dot.Origin).Amount.Plus(f.amount)
			sums = append(sums, own)
		}
	}
	slices.SortFunc(sums, causal.Count.Compare)
	return sums
}

// Continued returns those of some counts that the write's increments add to, given its label.
func (r Relayed) Continued(counts causal.Counts, label causal.Dot) (continued causal.Counts) {
	for _, f := range r.fields {
		if c := counts.Find(f.path, label.Origin); f.kind == kindIncrement && 0 < c.Dot.Counter && c.Dot.Counter < label.Counter {
			continued = append(continued, causal.Count{Path: c.Path, Dot: c.Dot, Amount: c.Amount})
		}
	}
	slices.SortFunc(continued, causal.Count.Compare)
	return continued
}

// Offsets returns those of the counts seen that the write replaces.
func (r Relayed) Offsets(seen causal.Counts) causal.Counts {
	return seen.Keep(func(c causal.Count) bool { return r.scope.covers(c.Path) })
}
