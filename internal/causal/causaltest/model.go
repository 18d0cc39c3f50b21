// Package causaltest is the slow model that tests hold the real code to. It
// keeps every edit for ever, and works each answer out from the invariant.
package causaltest

import (
	"slices"

	"pgregory.net/rapid"

	"depotledger.example/depot/internal/causal"
)

// A Model is every batch that any replica has made, in the order they were made.
type Model []causal.Batch

// WithCopies adds a stretch of copies, as edit recovery would. They may be of copies, and overlap others.
func (m Model) WithCopies(t *rapid.T) Model {
	if len(m) == 0 {
		t.Skip()
	}
	const recoverer = 99
	next := causal.Dot{Origin: causal.NewOrigin(recoverer, uint64(len(m))), Counter: 1}
	of, left := rapid.SampledFrom(m).Draw(t, "first copied").Original(0), rapid.IntRange(1, 3).Draw(t, "copies")
	for _, b := range m {
		if b.Original(0) != of || left == 0 || b.Retires() {
			continue
		}
		b.First, b.Of, b.Edits = next, of, slices.Clone(b.Edits)
		for i := range b.Edits {
			replaces := slices.Clone(b.Edits[i].Replaces)
			for j := range replaces {
				replaces[j].Unseen = replaces[j].Unseen || rapid.Bool().Draw(t, "lost")
			}
			b.Edits[i].Replaces = replaces
		}
		m, next, of, left = append(m, b), b.Dot(len(b.Edits)), b.Original(len(b.Edits)), left-1
	}
	return m
}

// Siblings returns the puts of key that clock covers and no covered edit replaced.
func (m Model) Siblings(clock causal.Clock, key string) []string {
	var puts []causal.Version
	replaced := map[causal.Dot]bool{}
	for _, b := range m {
		for i, e := range b.Edits {
			if e.Key != key || !clock.Covers(b.Dot(i)) {
				continue
			}
			for _, p := range e.Replaces {
				replaced[p.Dot] = true
			}
			if !e.Tombstone {
				puts = append(puts, causal.Version{Dot: b.Original(i), Value: e.Value})
			}
		}
	}
	puts = slices.DeleteFunc(puts, func(v causal.Version) bool { return replaced[v.Dot] })
	slices.SortFunc(puts, func(a, b causal.Version) int { return a.Dot.Compare(b.Dot) })
	return slices.Compact(Describe(puts))
}

// Pending counts the dots that a covered edit replaced, and that clock covers under no name.
func (m Model) Pending(clock causal.Clock) int {
	pending := map[causal.Dot]bool{}
	for _, b := range m {
		for _, e := range b.Edits {
			for _, p := range e.Replaces {
				if clock.Covers(b.First) && !clock.Covers(p.Dot) {
					pending[p.Dot] = true
				}
			}
		}
	}
	for _, b := range m {
		for i := range b.Edits {
			if clock.Covers(b.Dot(i)) {
				delete(pending, b.Original(i))
			}
		}
	}
	return len(pending)
}

// Describe spells versions as Siblings does.
func Describe(versions []causal.Version) []string {
	described := make([]string, len(versions))
	for i, v := range versions {
		described[i] = v.Dot.String() + "=" + string(v.Value)
	}
	return described
}

// MayRefuse reports whether a replica that has some edits may refuse a context (R29): it lacks a version that was seen, and also one at which that version's line ends.
func MayRefuse(ctx causal.Context, has func(causal.Dot) bool) bool {
	missingEnd := func(a causal.Ancestor) bool { return a.Reach == causal.Untraced && !has(a.Dot) }
	return slices.ContainsFunc(ctx, func(s causal.Seen) bool {
		return !has(s.Dot) && (s.Truncated || slices.ContainsFunc(s.Ancestors, missingEnd))
	})
}
