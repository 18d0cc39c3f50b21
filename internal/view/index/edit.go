package index

import (
	"bytes"
	"slices"

	"github.com/go-json-experiment/json/jsontext"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/document"
	"depotledger.example/depot/internal/storage/store"
	"depotledger.example/depot/internal/view/selector"
)

// An edit is one from the log, with its patch parsed. It is parsed once for all the indexes.
type edit struct {
	*causal.Edit
	dot      causal.Dot
	position uint64
	steps    []document.Step
	// opaque says that the edit may do more than its patch and its cuts show.
	opaque bool
	// record is its document's, at the follower's moment, if it has been read ahead.
	record    store.Record
	hasRecord bool
}

// parse finds the edit's steps, given its decoded patch. It leaves them out if the patch has none of some quoted names.
func (e *edit) parse(patch []byte, undecodable bool, names [][]byte) {
	var err error
	switch e.steps = e.steps[:0]; {
	case len(patch) == 0 || patch[0] != '{': // a delete
		e.steps, undecodable = append(e.steps, document.Step{Removes: true}), undecodable || len(patch) > 0
	case bytes.IndexByte(patch, '\\') >= 0 || slices.ContainsFunc(names, func(name []byte) bool { return bytes.Contains(patch, name) }):
		e.steps, err = document.AppendSteps(e.steps, patch)
	}
	for _, counts := range [...]causal.Counts{e.Sums, e.Offsets, e.Carried} {
		for i := range counts {
			e.steps = append(e.steps, document.Step{Path: counts[i].Path})
		}
	}
	// A ban takes parts that the edit does not name, and even those of versions that have yet to come. A remaking may come under one.
	// An unmaking drops fields that its patch does not name.
	e.opaque = undecodable || err != nil || len(e.Bans) > 0 || e.Making == causal.Remaking || e.Making == causal.Unmaking
}

// quotedName returns the first name of a path, as a patch with no backslash would spell it.
func quotedName(path string) []byte {
	for name := range jsontext.Pointer(path).Tokens() {
		return []byte(`"` + name + `"`)
	}
	return nil
}

// touches reports whether the edit may change a field, of which it is given the document.Anchor.
func (e *edit) touches(anchor string) bool {
	return e.opaque || slices.ContainsFunc(e.steps, func(s document.Step) bool {
		return document.Within(s.Path, anchor) || document.Within(anchor, s.Path)
	})
}

// takes reports whether the edit removes a part.
func (e *edit) takes(part document.PartID) bool {
	return slices.ContainsFunc(e.Awaits, func(a causal.Awaited) bool {
		return a.Dot == part.Dot && (a.Dropped() || a.Effect == causal.Cuts && a.Cut.Takes(part.Number))
	})
}

// follow returns what the edit makes of the cell at a path, or false if that takes a read of the document.
//
// Nearly every edit replaces a field's one value with another. It names the part that it cuts, and the cell
// names the part that holds its value, so the two show that no concurrent value is left beside the new one.
func (e *edit) follow(c cell, path string) (_ cell, known bool) {
	if c.intricate || e.opaque {
		return c, false
	} else if e.takes(c.holder) {
		c = cell{}
	}
	for _, s := range e.steps {
		switch {
		case !document.Within(s.Path, path) || s.Path == path && s.Removes: // it can only cut
		case s.Path != path || s.Value == nil || c.holder != document.PartID{} || e.Tombstone || e.Versionless:
			return c, false
		default:
			terms := selector.Terms(document.Field{Values: [][]byte{s.Value}})
			c = cell{terms: clipped(terms), holder: document.PartID{Dot: e.dot, Number: s.Number}}
		}
	}
	return c, true
}
