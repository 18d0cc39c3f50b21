package kv

import (
	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/document"
	"depotledger.example/depot/internal/engine"
)

// An Annotator gives the edits of documents their Terms.
type Annotator interface {
	// Draft is doc.Prepare, and also drafts the edit's terms. Several calls may run at once.
	Draft(key string, doc *document.Document, w document.Write) (document.Drafted, error)
	// Describe drafts the terms of an edit that was drafted elsewhere. It calls documents only if it needs them.
	Describe(e *causal.Edit, patch []byte, documents func() (before, after *document.Document, ok bool)) []byte
	// Wants reports whether a key's edits get terms.
	Wants(key string) bool
	// Seal completes the terms of an edit that is about to be made. It is called with the write lock,
	// once the record is known to be as its terms were drafted from. f is the frontier before the edit.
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

// describeTerms drafts those of a batch that has no dots yet, and returns the moment whose records they are of.
// It drops any that the batch has, since a salvage may have copied them from other edits.
func (db *DB) describeTerms(b *causal.Batch) engine.Moment {
	at, a, edits := db.eng.Moment(), db.annotator.Load(), map[string]int{}
	for i := range b.Edits {
		if b.Edits[i].Terms = nil; a != nil && (*a).Wants(b.Edits[i].Key) {
			edits[b.Edits[i].Key]++
		}
	}
	for i := range b.Edits {
		e := &b.Edits[i]
		if edits[e.Key] != 1 || len(e.Value) > SmallDocumentBytes { // a key's second edit would meet another record
			continue
		}
		var patch []byte
		var err error
		if len(e.Value) > 0 {
			patch, err = db.values.Decode(e.Value)
		}
		if err == nil {
			e.Terms = (*a).Describe(e, patch, func() (_, _ *document.Document, ok bool) { return db.documentsAround(b, i) })
		}
	}
	return at
}

// documentsAround returns a small document as it is, and as a batch's i-th edit would leave it. That edit's parts have the zero dot.
func (db *DB) documentsAround(b *causal.Batch, i int) (before, after *document.Document, ok bool) {
	record, err := db.eng.Store().Read(b.Edits[i].Key)
	if err != nil {
		return nil, nil, false
	}
	defer record.Close()
	if documentBytes(record) > SmallDocumentBytes || len(b.Edits[i].Sums) > 0 { // sums would need their origin
		return nil, nil, false
	}
	whole, _ := record.Narrow()
	alone := causal.Batch{Author: b.Author, Edits: b.Edits[i : i+1]}
	decode := func(v causal.Version) ([]byte, error) { return db.values.Decode(v.Value) }
	if before, err = document.Merge(whole, decode); err == nil {
		after, err = document.Merge(whole.Change().Clone().Then(alone.Change(0)).Record(), decode)
	}
	return before, after, err == nil
}

// sealDescribed completes what describeTerms has drafted. It needs the write lock.
func (db *DB) sealDescribed(b *causal.Batch, at engine.Moment, f *causal.Frontier) {
	for i := range b.Edits {
		db.sealTermsAsOf(&b.Edits[i], at, f)
	}
}

// sealTermsAsOf is sealTerms for terms that were drafted from a record as it was at a moment, or later. It drops their rows if
// the record may have changed since. Brief terms come of the edit alone.
func (db *DB) sealTermsAsOf(e *causal.Edit, at engine.Moment, f *causal.Frontier) {
	if len(e.Terms) > len(causal.BriefTerms{}) && !db.eng.UnchangedSince(e.Key, at) {
		e.Terms = nil
	}
	db.sealTerms(e, f)
}
