package index

import (
	"sync"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/codec"
	"depotledger.example/depot/internal/document"
)

// This file drafts an edit's terms, with no lock. Annotator.Seal then gives them their reference.

// catalogOf returns the catalog, or nil if a key's edits get no terms. It is safe for concurrent use.
func (a *Annotator) catalogOf(key string) *catalog {
	if c := a.catalog.Load(); c != nil && c.holds(key) && a.enabled() {
		return c
	}
	return nil
}

// Wants reports whether a key's edits get terms.
func (a *Annotator) Wants(key string) bool { return a.catalogOf(key) != nil }

// Describe returns the terms that Draft would have given an edit, such as an edge's write.
func (a *Annotator) Describe(made *causal.Edit, patch []byte, documents func() (_, _ *document.Document, ok bool)) []byte {
	c, e := a.catalogOf(made.Key), edit{Edit: made}
	if c == nil {
		return nil
	} else if e.parse(patch, false, c.names); e.opaque {
		return nil
	}
	indexes := c.touched(made.Key, &e)
	if indexes == 0 {
		return c.id[:]
	}
	before, after, ok := documents()
	if !ok || !before.Ordinary() || !after.Ordinary() {
		return nil
	}
	return c.termsOf(indexes, c.rowsOf(before, indexes), c.rowsOf(after, indexes))
}

// Draft is doc.Prepare. Where the edit changes rows, its terms have the catalog's ID in place of a reference's.
func (a *Annotator) Draft(key string, doc *document.Document, w document.Write) (document.Drafted, error) {
	c := a.catalogOf(key)
	if c == nil {
		return doc.Prepare(w)
	}
	e := draftedEdits.Get().(*edit)
	defer releaseDrafted(e)
	e.parse(w.Patch, false, c.names)
	var terms []byte
	var old []row
	indexes := c.touched(key, e)
	switch {
	case e.opaque:
	case indexes == 0:
		terms = c.id[:]
	case doc.Ordinary():
		if !doc.Exists() { // which saves working out a new document, as an import has millions
			terms = c.firstTerms(indexes, e)
		}
		if w.ShowResult = terms == nil; w.ShowResult {
			old = c.rowsOf(doc, indexes)
		}
	}
	drafted, err := doc.Prepare(w)
	if err != nil || len(drafted.Edit.Bans) > 0 {
		return drafted, err
	} else if w.ShowResult {
		terms = c.termsOf(indexes, old, c.rowsOf(doc, indexes))
	}
	drafted.Edit.Terms = terms
	return drafted, nil
}

// draftedEdits stand for patches that have no edit yet. Their dot is only one that is not zero.
var draftedEdits = sync.Pool{New: func() any { return &edit{Edit: new(causal.Edit), dot: causal.Dot{Counter: 1}} }}

func releaseDrafted(e *edit) {
	const stepsMax = 256
	if clear(e.steps); cap(e.steps) <= stepsMax {
		draftedEdits.Put(e)
	}
}

// firstTerms is termsOf for a patch of a document that has no field, or nil if the patch alone does not tell its rows.
func (c *catalog) firstTerms(indexes uint64, e *edit) []byte {
	terms := c.beginTerms(indexes)
	for i := range eachBit(indexes) {
		var old, next row
		if !c.shapes[i].follow(e, &next) {
			return nil
		}
		for j := range next.cells {
			next.cells[j].own = next.cells[j].holder.Dot == e.dot
		}
		terms = appendChange(terms, &old, &next, len(c.shapes[i].Fields))
	}
	return unlessLarge(terms)
}

func (c *catalog) beginTerms(indexes uint64) []byte {
	const usualBytes = 48
	return codec.AppendUint(append(make([]byte, 0, usualBytes), c.id[:]...), indexes)
}

func unlessLarge(terms []byte) []byte {
	if len(terms) > changesBytesMax {
		return nil
	}
	return terms
}

// rowsOf returns a document's rows in the indexes whose bits are set.
func (c *catalog) rowsOf(doc *document.Document, indexes uint64) (rows []row) {
	for i := range eachBit(indexes) {
		rows = append(rows, rowOf(doc, c.shapes[i].Fields))
	}
	return rows
}

// termsOf returns those of an edit that changes some rows, or nil if they are too large.
func (c *catalog) termsOf(indexes uint64, old, next []row) []byte {
	terms := c.beginTerms(indexes)
	for i := range eachBit(indexes) {
		terms, old, next = appendChange(terms, &old[0], &next[0], len(c.shapes[i].Fields)), old[1:], next[1:]
	}
	return unlessLarge(terms)
}
