package document

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"depotledger.example/depot/internal/causal"
)

// Remainder returns what is left of a version, whose value is decoded, under some bans. The patch writes just the live
// parts, and is nil if there are none. The cut takes all the others, and is empty if there are none of those.
func Remainder(v causal.Version, bans causal.Bans) (patch []byte, taken causal.Cut, _ error) {
	d, err := Merge(causal.Record{Header: causal.Header{Bans: bans}, Versions: []causal.Version{v}},
		func(v causal.Version) ([]byte, error) { return v.Value, nil })
	if err != nil || !d.nodes[""].present() {
		return nil, causal.CutAll, err
	}
	parts := d.versions[0].parts
	if v.Cut != "" || d.versions[0].banned {
		taken = d.versions[0].cutOfDead()
	}
	for i := range parts {
		parts[i].field = parts[i].spelled()
	}
	d.nodes[""].settle()
	return d.View().JSON, taken, nil
}

// CutDownTo returns the cut of those parts of a patch at whose paths another has none. It is empty if there are none.
func CutDownTo(patch, other []byte) (causal.Cut, error) {
	v, err := parseVersion(causal.Version{Value: patch}, nil)
	if err != nil {
		return "", err
	}
	kept, err := parseVersion(causal.Version{Value: other}, nil)
	if err != nil {
		return "", err
	}
	paths := make(map[string]bool, len(kept.parts))
	for _, p := range kept.parts {
		paths[p.path] = true
	}
	if !slices.ContainsFunc(v.parts, func(p part) bool { return !paths[p.path] }) {
		return "", nil
	}
	return v.cutOf(true, func(p *part) bool { return !paths[p.path] }), nil
}

// Mentions has, for each place that some numbered patches name, the number of the last that does.
type Mentions map[mention]int

type mention struct {
	causal.Scope
	extreme bool // a $max or $min, which takes only others of its kind
}

// Add notes a patch, which is nil for a delete. Numbers are positive, and rise.
func (m Mentions) Add(number int, patch []byte) error {
	if patch == nil {
		patch = []byte("null")
	}
	parser := patchParsers.Get().(*patchParser)
	defer parser.release()
	if _, err := parser.parse(patch); err != nil {
		return fmt.Errorf("%w: %v", ErrUnparsable, err)
	}
	for path, inside := range scopeOf(parser.fields) {
		m[mention{Scope: causal.Scope{Path: strings.Clone(path), Inside: inside}}] = number
	}
	for _, f := range parser.fields {
		if f.isExtreme() {
			m[mention{causal.Scope{Path: strings.Clone(f.path)}, true}] = number
		}
	}
	return nil
}

// CutAfter returns the cut of those parts of a version, whose value is decoded, that the patches after some number name.
func (m Mentions) CutAfter(number int, v causal.Version) (causal.Cut, error) {
	parsed, err := parseVersion(v, nil)
	if err != nil {
		return "", err
	}
	return parsed.cutOf(false, func(p *part) bool {
		at := causal.Scope{Path: p.path}
		last := max(m[mention{Scope: at}], m[mention{at, p.isExtreme()}], m[mention{Scope: causal.Everything}])
		for path := p.path; path != ""; path = parent(path) {
			last = max(last, m[mention{Scope: causal.Scope{Path: path, Inside: true}}])
		}
		return last > number
	}), nil
}

// Patches returns patches that write some of d's values, with a counter's total in place of its increments, and
// a $max or $min as its plain value: an import takes no operator. They remove nothing.
// chosen is given a value's path, and the edit that wrote it or last added to it.
func (d *Document) Patches(chosen func(path string, from causal.Dot) bool) (patches [][]byte) {
	byEdit := map[causal.Dot]*Document{}
	add := func(from causal.Dot, f field) {
		if !chosen(f.path, from) {
			return
		}
		if byEdit[from] == nil {
			byEdit[from] = &Document{nodes: map[string]*node{"": {}}}
		}
		byEdit[from].add(versionOf([]field{f}))
	}
	for path, n := range d.nodes {
		for _, v := range n.values {
			add(v.From.Dot, field{path: path, kind: kindValue, text: v.JSON})
		}
		for _, p := range n.parts {
			if !p.dead && p.kind == kindMarker {
				add(p.of.Dot, p.field)
			}
		}
	}
	for _, dot := range slices.SortedFunc(maps.Keys(byEdit), causal.Dot.Compare) {
		root := byEdit[dot].nodes[""]
		root.settle()
		patches = append(patches, root.appendObject(nil))
	}
	return patches
}
