package document

import (
	"slices"
	"sort"
	"strings"

	"depotledger.example/depot/internal/causal"
)

// A scope is the paths at which a patch replaces what its context had seen. An object
// replaces only what is at its own path. A value or a null replaces all that is inside it too.
type scope map[string]bool // true if what is inside goes too

func scopeOf(fields []field) scope {
	s := make(scope, len(fields))
	for _, f := range fields {
		if f.kind != kindIncrement && !f.isExtreme() {
			s[f.path] = f.kind == kindValue || f.kind == kindNull
		}
	}
	return s
}

// replaces reports whether s can hold any value. The root is always an object, so it holds none itself.
func (s scope) replaces() bool { return len(s) > 1 || s[""] }

func (s scope) covers(path string) bool {
	_, at := s[path]
	return at || s.coversInside(path)
}

// coversInside reports whether s covers a path and all that is inside it.
func (s scope) coversInside(path string) bool {
	return s[path] || path != "" && s.coversInside(parent(path))
}

func parent(path string) string { return path[:max(0, strings.LastIndexByte(path, '/'))] }

// sorted returns s as the kernel's bans name it.
func (s scope) sorted() []causal.Scope {
	scopes := make([]causal.Scope, 0, len(s))
	for path, inside := range s {
		scopes = append(scopes, causal.Scope{Path: path, Inside: inside})
	}
	slices.SortFunc(scopes, causal.Scope.Compare)
	return scopes
}

// meet returns the places that both s and other cover. sorted is s, sorted.
func (s scope) meet(other causal.Scope, sorted []causal.Scope) (both []causal.Scope) {
	if s.coversInside(other.Path) {
		return []causal.Scope{other}
	} else if s.covers(other.Path) {
		both = append(both, causal.Scope{Path: other.Path})
	}
	if !other.Inside {
		return both
	}
	below := other.Path + "/"
	i := sort.Search(len(sorted), func(i int) bool { return sorted[i].Path >= below })
	for ; i < len(sorted) && strings.HasPrefix(sorted[i].Path, below); i++ {
		both = append(both, sorted[i])
	}
	return both
}
