package kv

import (
	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/document"
)

// An Annotator gives the edits of documents their Terms.
type Annotator interface {
	// Draft is doc.Prepare, and also drafts the edit's terms. Several calls may run at once.
	Draft(key string, doc *document.Document, w document.Write) (document.Drafted, error)
	// Seal completes the terms of an edit that is about to be made. It is called with the write lock,
	// once the record is known to be as Draft saw it. f is the frontier before the edit.
	Seal(e *causal.Edit, f *causal.Frontier)
}

// SetAnnotator has every later write of a document go through a.
func (db *DB) SetAnnotator(a Annotator) { db.annotator.Store(&a) }

func (db *DB) draftDocument(key string, doc *document.Document, w document.Write) (document.Drafted, error) {
	if a := db.annotator.Load(); a != nil {
		return (*a).Draft(key, doc, w)
	}
	return doc.Prepare(w)
}

func (db *DB) sealTerms(e *causal.Edit, f *causal.Frontier) {
	if a := db.annotator.Load(); a != nil {
		(*a).Seal(e, f)
	}
}
