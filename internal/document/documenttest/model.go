// Package documenttest is the slow model that tests hold documents to. It keeps every
// write for ever, with all that its client had seen, and works each answer out from the
// rules in docs/documents.md. It knows nothing of cuts, bans, running sums or offsets.
package documenttest

import (
	"encoding/json"
	"fmt"
	"maps"
	"math/big"
	"slices"
	"strings"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/document"
)

// A Sight is the writes that a context has seen.
type Sight map[causal.Dot]bool

// With returns the sight of the context that a write returns.
func (s Sight) With(written causal.Dot) Sight {
	return s.Union(Sight{written: true})
}

// Union returns the writes that are in either.
func (s Sight) Union(other Sight) Sight {
	both := Sight{}
	maps.Copy(both, s)
	maps.Copy(both, other)
	return both
}

// A Write is an accepted patch or delete.
type Write struct {
	Dot   causal.Dot
	Patch string // empty for a delete
	Saw   Sight
	// Read is the part of Saw that came from a read. The rest is the client's own writes since.
	Read Sight
	// Beside has the other writes that the replicas had which answered the client since its read.
	// An answer's context may cover what those had removed, and nothing that was still shown.
	Beside Sight
}

// A Model is every write of one document.
type Model []Write

// A leaf is what a write did at one path.
type leaf struct {
	by   causal.Dot
	path string
	// One of these is set, or none for a null.
	value, increment string
	object           bool
}

// within reports whether path is inside another.
func within(path, other string) bool { return strings.HasPrefix(path, other+"/") }

// covers reports whether l replaces another leaf, if it has seen that.
func (l leaf) covers(other leaf) bool {
	return l.increment == "" && (other.path == l.path || !l.object && within(other.path, l.path))
}

func (w Write) leaves() (leaves []leaf) {
	var walk func(path string, text json.RawMessage)
	walk = func(path string, text json.RawMessage) {
		var members map[string]json.RawMessage
		switch l := (leaf{by: w.Dot, path: path}); {
		case len(text) == 0 || string(text) == "null":
			leaves = append(leaves, l)
		case json.Unmarshal(text, &members) != nil:
			l.value = string(text)
			leaves = append(leaves, l)
		case members["$inc"] != nil:
			l.increment = string(members["$inc"])
			leaves = append(leaves, l)
		default:
			l.object = true
			leaves = append(leaves, l)
			for name, member := range members {
				walk(path+"/"+name, member)
			}
		}
	}
	walk("", json.RawMessage(w.Patch))
	return leaves
}

// Increments reports whether the write increments any field.
func (w Write) Increments() bool { return strings.Contains(w.Patch, "$inc") }

// Sight returns that of a read at a replica which has had the given writes.
func (m Model) Sight(has func(causal.Dot) bool) Sight {
	seen := Sight{}
	for _, w := range m {
		if has(w.Dot) {
			seen[w.Dot] = true
		}
	}
	return seen
}

// live returns what the given writes wrote, and none of them replaced.
func (m Model) live(has func(causal.Dot) bool) (live []leaf) {
	had := slices.DeleteFunc(slices.Clone(m), func(w Write) bool { return !has(w.Dot) })
	for _, w := range had {
		live = append(live, w.leaves()...)
	}
	for _, w := range had {
		for _, by := range w.leaves() {
			live = slices.DeleteFunc(live, func(l leaf) bool {
				return w.Saw[l.by] && by.covers(l)
			})
		}
	}
	return slices.DeleteFunc(live, func(l leaf) bool { return l == leaf{by: l.by, path: l.path} })
}

// Facts returns the document that the given writes make, in order, as "path value" for each
// different value of each field. An object's value is {}. Names must not need escaping.
func (m Model) Facts(has func(causal.Dot) bool) []string {
	live := m.live(has)
	totals, counted := map[string]*big.Int{}, map[string]bool{}
	for _, l := range live {
		if amount, ok := new(big.Int).SetString(l.increment, 10); ok {
			if totals[l.path] != nil {
				amount.Add(amount, totals[l.path])
			}
			totals[l.path] = amount
		}
	}
	var facts []string
	for _, l := range live {
		for i, c := range l.path {
			if c == '/' {
				facts = append(facts, l.path[:i]+" {}")
			}
		}
		if base, ok := new(big.Int).SetString(l.value, 10); ok && totals[l.path] != nil {
			facts, counted[l.path] = append(facts, l.path+" "+base.Add(base, totals[l.path]).String()), true
		} else if l.object {
			facts = append(facts, l.path+" {}")
		} else if l.value != "" {
			facts = append(facts, l.path+" "+l.value)
		}
	}
	for path, total := range totals {
		if !counted[path] {
			facts = append(facts, path+" "+total.String())
		}
	}
	slices.Sort(facts)
	return slices.Compact(facts)
}

// Facts spells a view as [Model.Facts] does. It panics unless the fields that have several values, and only those, are in conflict.
func Facts(v document.View) (facts []string) {
	add := func(path string, text []byte) {
		for _, l := range (Write{Patch: string(text)}).leaves() {
			if l.object {
				l.value = "{}"
			}
			facts = append(facts, path+l.path+" "+l.value)
		}
	}
	if v.JSON != nil {
		add("", v.JSON)
	}
	several := 0
	for _, c := range v.Conflicts {
		several += len(c.Values) - 1
		for _, value := range c.Values {
			add(c.Path, value.JSON)
		}
	}
	slices.Sort(facts)
	paths := map[string]bool{}
	for _, fact := range facts {
		path, _, _ := strings.Cut(fact, " ")
		paths[path] = true
	}
	if len(facts)-len(paths) != several || slices.ContainsFunc(v.Conflicts, func(c document.Conflict) bool { return len(c.Values) < 2 }) {
		panic(fmt.Sprintf("%s has the wrong conflicts for %q", v.JSON, facts))
	}
	return facts
}

// Missing returns the values that facts lack, of those that the given writes made, unless they or any that they saw replaced them.
// A replica that lacks an edit on which another built may show more for a while, but never less.
func (m Model) Missing(has func(causal.Dot) bool, facts []string) (missing []string) {
	known := m.Sight(has)
	for _, w := range slices.Backward(m) {
		if known[w.Dot] {
			maps.Copy(known, w.Saw)
			maps.Copy(known, w.Beside)
		}
	}
	for _, l := range m.live(func(d causal.Dot) bool { return known[d] }) {
		_, number := new(big.Int).SetString(l.value, 10)
		shown := slices.ContainsFunc(facts, func(fact string) bool {
			path, value, _ := strings.Cut(fact, " ")
			return path == l.path && (value == l.value || value == "{}" && l.object || number || l.increment != "")
		})
		if !shown && !l.object && has(l.by) {
			missing = append(missing, l.path+" "+l.value+l.increment)
		}
	}
	return missing
}

// Lingering returns the strings that facts have, though one of the given writes replaced them and its client had been
// shown them or had written them, or values that had replaced them in turn. No missing edit excuses that.
func (m Model) Lingering(has func(causal.Dot) bool, facts []string) (lingering []string) {
	older, replaced := map[leaf][]leaf{}, map[leaf]bool{}
	for _, w := range m {
		known := m.live(func(d causal.Dot) bool { return w.Read[d] })
		for _, own := range m {
			if w.Saw[own.Dot] && !w.Read[own.Dot] {
				known = append(known, own.leaves()...)
			}
		}
		for _, by := range w.leaves() {
			line := map[leaf]bool{}
			for _, l := range known {
				for _, old := range append(slices.Clip(older[l]), l) {
					if !by.covers(l) || !by.covers(old) {
						continue
					} else if !line[old] {
						line[old], older[by] = true, append(older[by], old)
					}
					// An object is merged into an object, so its writer has replaced nothing there.
					replaced[old] = replaced[old] || has(w.Dot) && !(by.object && l.object)
				}
			}
		}
	}
	allowed := map[string]bool{}
	for _, w := range m {
		for _, l := range w.leaves() {
			if has(w.Dot) && !replaced[l] {
				allowed[l.path+" "+l.value] = true
			}
		}
	}
	for _, fact := range facts {
		if !allowed[fact] && strings.HasSuffix(fact, `"`) {
			lingering = append(lingering, fact)
		}
	}
	return lingering
}
