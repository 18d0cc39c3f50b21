package index

import (
	"crypto/sha256"
	"slices"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/document"
	"depotledger.example/depot/internal/storage/store"
)

// catalogMax is how many indexes the terms of an edit have room for. Only concurrent declarations pass CountMax.
const catalogMax = 64

// A shape is what an index's declaration says of the documents and the fields that it has.
type shape struct {
	Declaration
	keys    store.Range
	anchors []string // of its fields
}

func shapeOf(d Declaration) shape {
	s := shape{Declaration: d, keys: keysWith(d.Prefix)}
	for _, path := range d.Fields {
		s.anchors = append(s.anchors, document.Anchor(path))
	}
	return s
}

// A catalog is the indexes that a member knows at one time. An edit's terms are of use only where the catalog is the same.
// It is never changed.
type catalog struct {
	id     id
	shapes []shape  // in the order of their names
	names  [][]byte // the quotedName of every field
}

func newCatalog(declarations []Declaration) *catalog {
	c, hash := new(catalog), sha256.New()
	for _, d := range declarations {
		hash.Write(d.encode())
		c.shapes = append(c.shapes, shapeOf(d))
		for _, path := range d.Fields {
			c.names = append(c.names, quotedName(path))
		}
	}
	c.id = id(hash.Sum(nil))
	return c
}

// holds reports whether some index has a key's document.
func (c *catalog) holds(key string) bool {
	for i := range c.shapes {
		if c.shapes[i].keys.Holds(key) {
			return true
		}
	}
	return false
}

// mayChange reports whether an edit may change some index, as far as its key and its terms tell.
func (c *catalog) mayChange(e *causal.Edit) bool {
	return string(e.Terms) != string(c.id[:]) && c.holds(e.Key)
}

// touched returns a bit for each index whose fields a parsed edit of a key may change.
func (c *catalog) touched(key string, e *edit) (indexes uint64) {
	for i := range c.shapes {
		if s := &c.shapes[i]; s.keys.Holds(key) && slices.ContainsFunc(s.anchors, e.touches) {
			indexes |= 1 << i
		}
	}
	return indexes
}
