package document

import (
	"crypto/sha256"
	"fmt"
	"hash/maphash"
	"math"
	"slices"
	"strings"
)

// A survey finds whether a partial document has a conflict, in bounded memory. It keeps a node for each path whose hash lies
// in a range, and halves the range when those do not fit. A node has no children, and only the few parts that decide its values.
type survey struct {
	seed          maphash.Seed
	from, through uint64
	nodes         map[string]*node
	memory        int
}

// hasConflictAnywhere goes through the record's patches twice for each range of hashes. Nearly always one range has them all.
func (d *Document) hasConflictAnywhere() bool {
	for s := (survey{seed: maphash.MakeSeed()}); ; s.from = s.through + 1 {
		s.through, s.nodes, s.memory = math.MaxUint64, map[string]*node{}, 0
		if found := s.findsConflict(d); found || s.through == math.MaxUint64 || d.err != nil {
			return found
		}
	}
}

func (s *survey) findsConflict(d *Document) bool {
	for path, merged := range d.nodes {
		if merged.counter == nil {
			continue
		}
		s.noteObjects(parent(path))
		if n := s.node(path); n != nil {
			n.counter = merged.counter
		}
	}
	for p := range d.allParts {
		if s.noteObjects(parent(p.path)); p.kind == kindMarker {
			s.noteObjects(p.path)
		} else if p.isExtreme() {
			s.addExtreme(p)
		}
	}
	for p := range d.allParts { // what a plain value comes to is known only now
		if p.kind == kindValue && s.addValue(p) {
			return true
		}
	}
	for _, n := range s.nodes {
		object := n.object
		n.settle()
		if n.object = object; n.conflicted() {
			return true
		}
	}
	return false
}

func (s *survey) covers(path string) bool {
	hash := maphash.String(s.seed, path)
	return s.from <= hash && hash <= s.through
}

// node returns the one at a path, which it makes if need be, or nil if that is for another range.
func (s *survey) node(path string) *node {
	for s.memory > memoryMax && len(s.nodes) > 1 && s.from < s.through {
		s.halve()
	}
	n := s.nodes[path]
	if n == nil && s.covers(path) {
		n = &node{path: strings.Clone(path)}
		s.nodes[n.path], s.memory = n, s.memory+surveyedBytes(n)
	}
	return n
}

func (s *survey) halve() {
	s.through = s.from + (s.through-s.from)/2
	for path, n := range s.nodes {
		if !s.covers(path) {
			s.memory -= surveyedBytes(n)
			delete(s.nodes, path)
		}
	}
}

func surveyedBytes(n *node) int {
	bytes := partBytes + len(n.path)
	for _, p := range n.parts {
		bytes += p.memory()
	}
	return bytes
}

// noteObjects notes that a path is an object, and so are all above it.
func (s *survey) noteObjects(path string) {
	for ; path != ""; path = parent(path) {
		if n := s.node(path); n != nil && n.object == nil {
			n.object = new(part)
		}
	}
}

func (s *survey) addExtreme(p *part) {
	if n := s.node(p.path); n != nil {
		s.memory -= surveyedBytes(n)
		n.parts = append(n.parts, p.alone(string(p.text)))
		n.parts = n.bestExtremes()
		s.memory += surveyedBytes(n)
	}
}

// addValue keeps a field's first plain value of each sort. It reports whether p comes to something else than that does.
func (s *survey) addValue(p *part) (conflicts bool) {
	n := s.node(p.path)
	if n == nil {
		return false
	}
	text := canonical(p.text)
	if len(text) > 2*sha256.Size && !n.hasExtreme() { // it is no integer, and only its equality matters
		text = fmt.Sprintf(`["%x"]`, sha256.Sum256([]byte(text)))
	}
	p = p.alone(text)
	i := slices.IndexFunc(n.parts, func(q *part) bool { return q.kind == kindValue && sortOf(q.text) == sortOf(p.text) })
	if i < 0 {
		n.parts, s.memory = append(n.parts, p), s.memory+p.memory()
		return false
	}
	return !slices.Equal(n.outcomeOf(p), n.outcomeOf(n.parts[i]))
}

// A valueSort says which counters and extremes act on a value.
type valueSort struct{ integer, number, text bool }

func sortOf(text []byte) valueSort {
	_, isInteger := integer(text)
	return valueSort{isInteger, isNumber(text), isString(text)}
}

// outcomeOf returns the values that n would have if p were its only plain one.
func (n *node) outcomeOf(p *part) (values []string) {
	only := node{counter: n.counter, parts: append(n.bestExtremes(), p)}
	only.settle()
	for _, v := range only.values {
		values = append(values, canonical(v.JSON))
	}
	return values
}
