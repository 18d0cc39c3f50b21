package document

import "sync"

// A Scratch has room for a usual document several times over, in about 50 KiB.
const scratchVersions, scratchParts, scratchNodes = 32, 256, 96

// A Scratch is memory for a document that is merged, looked at or patched, and forgotten. Such merges would otherwise make a quarter of
// a loaded member's garbage. What does not fit is allocated, and nothing fits in the zero value.
type Scratch struct {
	versions slab[version]
	parts    slab[part]
	nodes    slab[node]
	children slab[*node]
	byPath   map[string]*node
	focus    string // as in ScratchFor
	parsed   int    // about how much memory the merge has gone through, and has not kept
}

var scratches = sync.Pool{New: func() any {
	return &Scratch{
		versions: make(slab[version], 0, scratchVersions), parts: make(slab[part], 0, scratchParts),
		nodes: make(slab[node], 0, scratchNodes), children: make(slab[*node], 0, scratchNodes), byPath: map[string]*node{},
	}
}}

// NewScratch returns one for a single Merge.
func NewScratch() *Scratch { return scratches.Get().(*Scratch) }

// Release ends the life of s and of its document. The views, fields, contexts and drafts that the document has given stay valid.
func (s *Scratch) Release() {
	if len(s.byPath) > scratchNodes { // a map never shrinks
		return
	}
	s.versions.reset()
	s.parts.reset()
	s.nodes.reset()
	s.children.reset()
	clear(s.byPath)
	s.parsed = 0
	scratches.Put(s)
}

// newMap returns an empty one for about so many nodes.
func (s *Scratch) newMap(nodes int) map[string]*node {
	if len(s.byPath) > 0 {
		panic("merge a second document in one scratch")
	} else if s.byPath == nil || nodes > scratchNodes {
		return make(map[string]*node, nodes)
	}
	return s.byPath
}

// A slab is handed out from its start. All beyond its length is zero.
type slab[T any] []T

// take returns n zero values, with no capacity beyond them.
func (s *slab[T]) take(n int) []T {
	from, to := len(*s), len(*s)+n
	if to > cap(*s) {
		return make([]T, n)
	}
	*s = (*s)[:to]
	return (*s)[from:to:to]
}

func (s *slab[T]) reset() {
	clear(*s)
	*s = (*s)[:0]
}
