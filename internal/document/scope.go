package document

import (
	"maps"
	"slices"
	"strings"

	"depotledger.example/depot/internal/causal"
)

// A scope is the paths at which a patch replaces what its context had seen (R21). An object
// replaces only what is at its own path. A value or a null replaces all that is inside it too.
type scope map[string]bool // true if what is inside goes too

func scopeOf(fields []field) scope {
	s := scope{}
	for _, f := range fields {
		if f.kind != kindIncrement {
			s[f.path] = f.kind == kindValue || f.kind == kindNull
		}
	}
	return s
}

// replaces reports whether s can hold any value. That of a patch which only increments has just the root, which is always an object.
func (s scope) replaces() bool { return len(s) > 1 || s[""] }

func (s scope) covers(path string) bool {
	_, covered := s[path]
	for !covered && path != "" && len(s) > 0 {
		path = parent(path)
		covered = s[path]
	}
	return covered
}

// coversInside reports whether s covers a path and all that is inside it.
func (s scope) coversInside(path string) bool {
	return s[path] || path != "" && s.coversInside(parent(path))
}

// within returns the scope that covers only what both do.
func (s scope) within(other scope) (both scope) {
	if len(other) == 0 {
		return nil
	}
	both = scope{}
	for _, paths := range []scope{s, other} {
		for path := range paths {
			if s.covers(path) && other.covers(path) {
				both[path] = s.coversInside(path) && other.coversInside(path)
			}
		}
	}
	return both
}

func parent(path string) string { return path[:max(0, strings.LastIndexByte(path, '/'))] }

// A description is a path after one of these.
const describesAt, describesInside = "=", "<"

// descriptions spells a scope for a cut of a version that the patch's replica does not hold.
func (s scope) descriptions() (descriptions []string) {
	for _, path := range slices.Sorted(maps.Keys(s)) {
		if s[path] {
			descriptions = append(descriptions, describesInside+path)
		} else {
			descriptions = append(descriptions, describesAt+path)
		}
	}
	return descriptions
}

// describedScope returns the union of the scopes that descriptions came from.
func describedScope(descriptions []string) (s scope) {
	for _, d := range descriptions {
		if s == nil {
			s = scope{}
		}
		if d != "" {
			s[d[1:]] = s[d[1:]] || d[:1] == describesInside
		}
	}
	return s
}

// Parts are the paths at which a description can take something from one version.
type Parts map[string]bool // false if its parts are only inside

// PartsOf returns those of a version whose value has been decoded.
func PartsOf(v causal.Version) (Parts, error) {
	parsed, err := parseVersion(causal.Version{Dot: v.Dot, Value: v.Value})
	if err != nil {
		return nil, err
	}
	parts := Parts{"": false}
	for _, p := range parsed.parts {
		parts[p.path] = true
		for path := parent(p.path); path != ""; path = parent(path) {
			if _, known := parts[path]; known {
				break
			}
			parts[path] = false
		}
	}
	return parts, nil
}

// Fit reports whether a description may cover any of the parts. One that does not can be forgotten.
func (p Parts) Fit(description string) bool {
	at, found := p[description[min(1, len(description)):]]
	return at || found && strings.HasPrefix(description, describesInside)
}
